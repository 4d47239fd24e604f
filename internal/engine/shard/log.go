package shard

import (
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// The kinds of log records. A checkpoint is a sequence of the same records. docs/formats.md has their fields.
const (
	// recordLease is the leader's lease, which replaces the previous one.
	recordLease byte = iota + 1
	// recordLocks is a transaction's ID, its new header, and changes to append to its locks.
	recordLocks
	// recordWrite is a key and the value that the preceding commit gives it.
	recordWrite
	// recordEnd is the ID of a transaction that has no locks any more.
	recordEnd
	// recordClosed is a coordinator and the timestamp up to which its commits are completely in the log.
	recordClosed
	// recordCohort is a coordinator and the release time of its cohort's members.
	recordCohort
	// recordBase is the coarse time to which the later timestamps of its entry or checkpoint are relative.
	recordBase
	// recordCommit is a recordEnd and a commit timestamp. The transaction's writes follow it.
	recordCommit
	// recordPartialCommit is a recordCommit that does not end the transaction. Some of its writes follow it, and
	// then in the same entry a recordLocks that removes their locks, or a recordEnd.
	recordPartialCommit
	// recordDelta is a counter's key, the delta of the preceding commit, and the value after that delta and
	// after each recordRepeatedDelta that refers to it.
	recordDelta
	// recordRepeatedDelta is the distance in bytes to a recordDelta of the same entry, and a further delta.
	recordRepeatedDelta
)

// maxUnloggedBytes is the size at which a transaction's changes are logged unasked, and at which a recordLocks ends.
const maxUnloggedBytes = 256 << 10

// coarseTime is a clock reading in units of 1.05 ms, which shortens the timestamps that may be rounded.
type coarseTime int64

const coarseShift = 20

func roundDown(timestamp clock.Timestamp) coarseTime { return coarseTime(timestamp >> coarseShift) }

func roundUp(timestamp clock.Timestamp) coarseTime { return roundDown(timestamp-1) + 1 }

func (c coarseTime) getTimestamp() clock.Timestamp { return clock.Timestamp(c << coarseShift) }

// The flags of a header.
const (
	headerInteractive = 1 << iota
	headerPrepared
	headerMember
	// headerRelative is absent from the headers of release 0.1.0, which have an absolute release time and no vote.
	headerRelative
	headerHasCallees
)

// header is the logged state of a transaction, apart from its locks.
type header struct {
	flags byte
	// The encoding rounds release up and vote down, so the commit timestamp stays between them.
	release, vote, age clock.Timestamp
	callees            []ident.GroupID
}

func putHeader(w *wire.Writer, t *transaction, base coarseTime) {
	flags := byte(headerRelative)
	if t.IsInteractive {
		flags |= headerInteractive
	}
	if t.IsPrepared() {
		flags |= headerPrepared
	}
	if t.isMember() {
		flags |= headerMember
	}
	if len(t.getCallees()) > 0 {
		flags |= headerHasCallees
	}
	w.PutByte(flags)
	w.PutInt(int64(roundUp(t.release) - base))
	w.PutInt(int64(base.getTimestamp() - t.Age))
	if flags&headerPrepared != 0 {
		w.PutInt(int64(base - roundDown(t.GetVoteTimestamp())))
	}
	if flags&headerHasCallees != 0 {
		wire.PutList(w, t.getCallees(), protocol.PutGroup)
	}
}

func decodeHeader(logged *loggedTransaction) (header, error) {
	r := &wire.Reader{Data: logged.header}
	h := header{flags: r.GetByte()}
	if h.flags&headerRelative == 0 {
		h.release = protocol.GetTimestamp(r)
		h.age, h.callees = h.release-clock.Timestamp(r.GetInt()), wire.GetList(r, protocol.GetGroup)
		return h, r.Err
	}
	h.release = (logged.base + coarseTime(r.GetInt())).getTimestamp()
	h.age = logged.base.getTimestamp() - clock.Timestamp(r.GetInt())
	if h.flags&headerPrepared != 0 {
		h.vote = (logged.base - coarseTime(r.GetInt())).getTimestamp()
	}
	if h.flags&headerHasCallees != 0 {
		h.callees = wire.GetList(r, protocol.GetGroup)
	}
	return h, r.Err
}

func putBase(w *wire.Writer, base coarseTime) {
	w.PutByte(recordBase)
	w.PutInt(int64(base))
}

// beginTimedRecords returns the writer for records that share one entry, and whose timestamps are relative to l.base.
func (l *Leader) beginTimedRecords() *wire.Writer {
	w := l.batcher.BeginRecords()
	if batch := l.batcher.GetOpenBatch(); batch != l.baseBatch {
		l.base, l.baseBatch = roundDown(l.env.Clock.GetNow()), batch
		putBase(w, l.base)
	}
	return w
}

// logTransaction logs the changes of t since its last record.
func (l *Leader) logTransaction(t *transaction) {
	if t.isLogged && !t.isHeaderDirty && len(t.GetChanges()) == 0 || !t.isLogged && t.isEmpty() {
		return
	}
	changes, rest := lock.SplitChanges(t.GetChanges(), maxUnloggedBytes)
	l.logLocks(l.beginTimedRecords(), t, changes)
	for len(rest) > 0 {
		changes, rest = lock.SplitChanges(rest, maxUnloggedBytes)
		l.logLocks(l.beginTimedRecords(), t, changes)
	}
	l.table.ClearChanges(&t.Transaction)
}

// logLocks adds a recordLocks to w, the result of beginTimedRecords.
func (l *Leader) logLocks(w *wire.Writer, t *transaction, changes []byte) {
	l.scratch.Reset()
	putHeader(&l.scratch, t, l.base)
	w.PutByte(recordLocks)
	putLocks(w, t.ID, l.scratch.Data, changes)
	t.batch, t.isLogged, t.isHeaderDirty = l.batcher.GetOpenBatch(), true, false
}

// logCommit begins a recordCommit or a recordPartialCommit, and returns the writer for its writes.
func (l *Leader) logCommit(kind byte, id ident.TransactionID, timestamp clock.Timestamp) *wire.Writer {
	w := l.beginTimedRecords()
	w.PutByte(kind)
	protocol.PutTransactionID(w, id)
	w.PutInt(int64(l.base.getTimestamp() - timestamp))
	return w
}

// beginWrite adds the kind and the key of a write of record to w, the records of the open entry.
func (l *Leader) beginWrite(w *wire.Writer, kind byte, record *lock.Record) {
	record.LastBatch, record.LastWriteOffset = l.batcher.GetOpenBatch(), uint32(len(w.Data))
	w.PutByte(kind)
	w.PutCount(1 + len(record.Key.Name))
	w.Data = appendStoredKey(w.Data, record.Key)
}

func (l *Leader) encodeValue(value protocol.Value) []byte {
	l.scratch.Reset()
	protocol.PutValue(&l.scratch, value)
	return l.scratch.Data
}

func (l *Leader) logWrite(w *wire.Writer, record *lock.Record) {
	l.beginWrite(w, recordWrite, record)
	w.PutBytes(l.encodeValue(record.Value))
}

// logDelta logs the addition of delta to record. An entry is applied as a whole, so a value of the same length
// overwrites the counter's last one in it, and a replica stores a hot counter once for each entry.
func (l *Leader) logDelta(w *wire.Writer, record *lock.Record, delta int64) {
	value := l.encodeValue(record.Value)
	if offset := int(record.LastWriteOffset); record.LastBatch == l.batcher.GetOpenBatch() && w.Data[offset] == recordDelta {
		if _, _, logged := readDelta(&wire.Reader{Data: w.Data[offset+1:]}); len(logged) == len(value) {
			copy(logged, value)
			distance := len(w.Data) - offset
			w.PutByte(recordRepeatedDelta)
			w.PutUint(uint64(distance))
			w.PutInt(delta)
			return
		}
	}
	l.beginWrite(w, recordDelta, record)
	w.PutInt(delta)
	w.Data = append(w.Data, value...)
}

// readDelta reads the fields of a recordDelta. key and value are in their stored form, and alias the input.
func readDelta(r *wire.Reader) (key []byte, delta int64, value []byte) {
	key, delta = r.GetBytes(), r.GetInt()
	value = r.Data
	if protocol.ValueKind(r.GetByte()) != protocol.ValueCounter {
		r.Fail()
	}
	r.GetInt()
	return key, delta, value[:len(value)-len(r.Data)]
}
