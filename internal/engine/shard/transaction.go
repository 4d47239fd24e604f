package shard

import (
	"errors"
	"slices"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

var errUnknownGroup = errors.New("the topology lacks a group of the transaction")

// The flags of a logged header.
const (
	headerInteractive = 1 << iota
	headerPrepared
	headerMember
)

// transaction is the state of one top-level transaction at the shard's leader.
type transaction struct {
	lock.Transaction
	transactionState
}

type transactionState struct {
	origin   *origin
	term     *termTransactions
	termLink container.Link[*transaction]
	// release never decreases. A cohort member's release time is at least the cohort's.
	release clock.Timestamp
	// batch is the entry with the transaction's last record.
	batch                   uint64
	isLogged, isHeaderDirty bool
	residents               container.List[*Residency]
	// long is nil until getLongState is called.
	long *longState
}

// longState is the state that a transaction of a few round trips does not need.
type longState struct {
	timer timer.Timer
	// callees has the shards that tracked activities have called from here.
	callees                 []ident.GroupID
	memberLink, inDoubtLink container.Link[*transaction]
}

func (t *transaction) getLongState() *longState {
	if t.long == nil {
		t.long = t.origin.leader.longPool.Get()
	}
	return t.long
}

func (t *transaction) isMember() bool { return t.long != nil && t.long.memberLink.IsLinked() }

func (t *transaction) getCallees() []ident.GroupID {
	if t.long == nil {
		return nil
	}
	return t.long.callees
}

func (t *transaction) getRelease() clock.Timestamp {
	if t.isMember() {
		return max(t.release, t.origin.cohort.release)
	}
	return t.release
}

func (t *transaction) isEmpty() bool {
	return !t.IsParticipant() && !t.isMember() && len(t.getCallees()) == 0
}

// getTransaction returns the transaction with the given ID, which it creates if necessary, with a
// release time of at least release.
func (l *Leader) getTransaction(id ident.TransactionID, release clock.Timestamp) *transaction {
	slot := l.transactions.Insert(id)
	t := *slot
	if t == nil {
		t = l.pool.Get()
		t.ID, t.origin, t.release = id, l.getOrigin(id.Coordinator), release
		*slot = t
		t.origin.getTerm(id.Term).addTransaction(t)
	}
	if release > t.release {
		t.release, t.isHeaderDirty = release, true
		// The locks that passed their release time were those of an aborted child, and the transaction runs on.
		// A message that was delayed past its own release time shows no such thing.
		if t.IsInDoubt() && release > l.env.Clock.GetNow() {
			l.table.SetInDoubt(&t.Transaction, false)
			t.long.inDoubtLink.Remove()
			t.setTimer()
		}
	}
	return t
}

func (t *transaction) evictResidents(code txerror.Code) {
	for t.residents.GetLength() > 0 {
		t.residents.GetFront().evictResident(txerror.New(code, "transaction %s has ended at shard %s", t.ID, t.origin.leader.getName()))
	}
}

// logTransaction logs the changes of t since its last record.
func (l *Leader) logTransaction(t *transaction) {
	if t.isLogged && !t.isHeaderDirty && len(t.GetChanges()) == 0 || !t.isLogged && t.isEmpty() {
		return
	}
	header := &l.scratch
	header.Data = header.Data[:0]
	var flags byte
	if t.IsInteractive {
		flags |= headerInteractive
	}
	if t.IsPrepared() {
		flags |= headerPrepared
	}
	if t.isMember() {
		flags |= headerMember
	}
	header.PutByte(flags)
	protocol.PutTimestamp(header, t.release)
	header.PutInt(int64(t.release - t.Age))
	wire.PutList(header, t.getCallees(), protocol.PutGroup)
	putLocks(l.batcher.BeginRecord(recordLocks), t.ID, header.Data, t.GetChanges())
	l.table.ClearChanges(&t.Transaction)
	t.batch, t.isLogged, t.isHeaderDirty = l.batcher.GetOpenBatch(), true, false
}

func (l *Leader) restoreTransaction(id ident.TransactionID, logged *loggedTransaction) error {
	r := &wire.Reader{Data: logged.header}
	flags, release := r.GetByte(), protocol.GetTimestamp(r)
	age, callees := release-clock.Timestamp(r.GetInt()), wire.GetList(r, protocol.GetGroup)
	isUnknown := func(group ident.GroupID) bool { return int(group) > len(l.env.Topology.Groups) }
	if isUnknown(id.Coordinator) || slices.ContainsFunc(callees, isUnknown) {
		return errUnknownGroup
	}
	t := l.getTransaction(id, release)
	if t.Age = age; len(callees) > 0 {
		t.getLongState().callees = callees
	}
	t.IsInteractive, t.isLogged = flags&headerInteractive != 0, true
	if flags&headerMember != 0 {
		t.origin.cohort.addMember(t)
		// No round is acknowledged during a restoration, and two in succession can outlast the deadline.
		l.earliestHandover = l.env.Clock.GetElapsed() + 2*l.env.Settings.CohortPeriod
	}
	if flags&headerPrepared != 0 {
		// The time of the vote is not logged, so every snapshot waits for the transaction.
		l.table.Prepare(&t.Transaction, 0)
	}
	if r.Err != nil {
		return r.Err
	}
	if l.env.Revocations.Covers(t.ID) {
		if !t.IsPrepared() {
			l.env.Counters.RevokedLockHolders++
			l.endTransaction(t, txerror.Aborted)
			return nil
		}
		l.revoked.Push(t.ID)
	}
	// Its outcome may have been sent to the previous leader.
	t.origin.queueQuestion(t.ID, protocol.UrgencyIdle)
	if err := l.table.Restore(&t.Transaction, logged.changes, l.loadRecord); err != nil {
		return err
	}
	if l.env.Policy.ExpiresLocks {
		// The release time may have passed while the shard had no leader.
		t.startTimer()
	}
	return nil
}

// applyFacts applies facts. Lost locks are logged before any other transaction can log that it took them.
func (l *Leader) applyFacts(t *transaction, facts []nesting.Fact) {
	if len(facts) > 0 && l.table.Learn(&t.Transaction, facts) && t.isLogged {
		l.logTransaction(t)
	}
}

// HandleFacts applies the outcomes of activities.
func (l *Leader) HandleFacts(message *protocol.Facts) {
	if t := l.transactions.Get(message.Transaction); t != nil {
		l.applyFacts(t, message.Facts)
		l.endIfUnused(t)
	}
}

func (l *Leader) endIfUnused(t *transaction) {
	if t.residents.GetLength() == 0 && t.isEmpty() {
		l.endTransaction(t, txerror.Aborted)
	}
}

// commitTransaction installs the writes of t and releases it.
func (l *Leader) commitTransaction(t *transaction, commit *protocol.Commit) {
	t.evictResidents(txerror.Aborted)
	w := l.batcher.BeginRecord(recordEnd)
	protocol.PutTransactionID(w, t.ID)
	now, batch := l.env.Clock.GetNow(), l.batcher.GetOpenBatch()
	l.table.Commit(&t.Transaction, commit.Failures, func(record *lock.Record, previous protocol.Value, isDelta bool) {
		l.versions.addVersion(record, previous, isDelta, t.ID.Coordinator, commit.Timestamp, now)
		l.cache.handleWrite(record, previous, now)
		l.logWrite(w, record, batch)
	})
	l.freeTransaction(t)
}

// logWrite adds the value of record to w, the records of batch. An entry is applied as a whole, so a value
// of the same length overwrites the record's last one in it.
func (l *Leader) logWrite(w *wire.Writer, record *lock.Record, batch uint64) {
	value := &l.scratch
	value.Data = value.Data[:0]
	protocol.PutValue(value, record.Value)
	if record.LastBatch == batch {
		r := wire.Reader{Data: w.Data[record.LastWriteOffset:]}
		if logged := r.GetBytes(); len(logged) == len(value.Data) {
			copy(logged, value.Data)
			return
		}
	}
	w.PutByte(recordWrite)
	w.PutCount(1 + len(record.Key.Name))
	w.Data = appendStoredKey(w.Data, record.Key)
	record.LastBatch, record.LastWriteOffset = batch, uint32(len(w.Data))
	w.PutBytes(value.Data)
}

// endTransaction releases t without its writes. code is the cause for its remaining activities.
func (l *Leader) endTransaction(t *transaction, code txerror.Code) {
	t.evictResidents(code)
	if t.isLogged {
		protocol.PutTransactionID(l.batcher.BeginRecord(recordEnd), t.ID)
	}
	l.freeTransaction(t)
}

func (l *Leader) freeTransaction(t *transaction) {
	l.transactions.Delete(t.ID)
	t.origin.reads.markDecided(t.ID)
	t.termLink.Remove()
	if long := t.long; long != nil {
		long.timer.Stop()
		long.memberLink.Remove()
		long.inDoubtLink.Remove()
		*long = longState{}
		l.longPool.Put(long)
	}
	l.table.Release(&t.Transaction)
	t.transactionState = transactionState{}
	l.pool.Put(t)
}
