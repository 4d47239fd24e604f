package shard

import (
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// The kinds of log records. A checkpoint is a sequence of the same records. docs/reference/formats.md lists the other kinds.
const (
	// recordLease is the leader's lease, which replaces the previous one.
	recordLease byte = iota + 1
	// recordLocks is a transaction's ID, its new header, and changes to append to its locks.
	recordLocks
	// recordWrite is a key and its committed value. The same entry ends or removes the lock under which it was written.
	recordWrite
	// recordEnd is the ID of a transaction that has no locks any more.
	recordEnd
	// recordClosed is a coordinator and the timestamp up to which its commits are completely in the log.
	recordClosed
	// recordCohort is a coordinator and the release time of its cohort's members.
	recordCohort
	// recordBase is the coarse time to which the later timestamps of its entry or checkpoint are relative.
	recordBase
	// recordSlotGrants is a run of calls of one coordinator's term, with the grants of their slots.
	recordSlotGrants
	// recordSlotEnds is a run of transactions of one coordinator's term that have no slots any more.
	recordSlotEnds
	// recordSlotWrite is a recordWrite of the key and the value in a grant. It has the grant's distance from the end of the slot log.
	recordSlotWrite
	// recordSlotTrim is the number of bytes at the end of the slot log that remain.
	recordSlotTrim
	// recordSlotConversion turns the slots of earlier leaders into transactions with a recordLocks. It is a leader's first record.
	recordSlotConversion
	// recordSlotLog is the slot log, in a checkpoint.
	recordSlotLog
	// recordReceived is a coordinator and a timestamp up to which its commits may be partly in the log.
	recordReceived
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
	headerHasSplitTargets
	headerMovedHere
)

// header is the logged state of a transaction, apart from its locks.
type header struct {
	flags byte
	// The encoding rounds release up and vote down, so the commit timestamp stays between them.
	release, vote, age    clock.Timestamp
	callees, splitTargets []ident.GroupID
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
	if len(t.getSplitTargets()) > 0 {
		flags |= headerHasSplitTargets
	}
	if t.long != nil && t.long.isMovedHere {
		flags |= headerMovedHere
	}
	h := header{flags: flags, release: t.release, vote: t.GetVoteTimestamp(), age: t.Age, callees: t.getCallees(), splitTargets: t.getSplitTargets()}
	h.encode(w, base)
}

func (h *header) encode(w *wire.Writer, base coarseTime) {
	w.PutByte(h.flags)
	w.PutInt(int64(roundUp(h.release) - base))
	w.PutInt(int64(base.getTimestamp() - h.age))
	if h.flags&headerPrepared != 0 {
		w.PutInt(int64(base - roundDown(h.vote)))
	}
	if h.flags&headerHasCallees != 0 {
		wire.PutList(w, h.callees, protocol.PutGroup)
	}
	if h.flags&headerHasSplitTargets != 0 {
		wire.PutList(w, h.splitTargets, protocol.PutGroup)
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
	if h.flags&headerHasSplitTargets != 0 {
		h.splitTargets = wire.GetList(r, protocol.GetGroup)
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
	if d := l.split.drain; d != nil {
		d.trackLocks(t, t.batch, changes)
	}
}

// beginWrite adds the kind of a write of record to w, the records of the open entry.
func (l *Leader) beginWrite(w *wire.Writer, kind byte, record *lock.Record) {
	record.LastBatch, record.LastWriteOffset = l.batcher.GetOpenBatch(), uint32(len(w.Data))
	w.PutByte(kind)
}

// logWrite logs the value of record. An entry is applied as a whole, so a value of the same length
// overwrites the record's last one in it, and a replica stores a hot counter once for each entry.
func (l *Leader) logWrite(w *wire.Writer, record *lock.Record) {
	l.scratch.Reset()
	protocol.PutValue(&l.scratch, record.Value)
	if offset := record.LastWriteOffset; record.LastBatch == l.batcher.GetOpenBatch() && w.Data[offset] == recordWrite {
		r := wire.Reader{Data: w.Data[offset+1:]}
		r.GetBytes()
		logged := r.GetBytes()
		if len(logged) == len(l.scratch.Data) {
			copy(logged, l.scratch.Data)
			return
		}
	}
	l.beginWrite(w, recordWrite, record)
	w.PutCount(1 + len(record.Key.Name))
	w.Data = appendStoredKey(w.Data, record.Key)
	w.PutBytes(l.scratch.Data)
}
