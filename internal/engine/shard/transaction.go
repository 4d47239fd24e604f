package shard

import (
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// transaction is the state of one top-level transaction at the shard's leader.
type transaction struct {
	lock.Transaction
	transactionState
}

type transactionState struct {
	origin   *coordinatorState
	term     *termTransactions
	termLink container.Link[*transaction]
	// release never decreases. A cohort member's release time is at least the cohort's.
	release clock.Timestamp
	// batch is the entry with the transaction's last record.
	batch                   uint64
	isLogged, isHeaderDirty bool
	// isRestored reports locks of an earlier term, whose records may be unloaded.
	isRestored bool
	// isCommitting reports a pendingCommit. Nothing else changes or ends the transaction then.
	isCommitting bool
	// lastReply is the number of the transaction's last directReply, if it has had any.
	lastReply uint32
	residents container.List[*ActivityRegistration]
	// long is nil until getLongState is called.
	long *longState
}

// longState is the state that a transaction of a few round trips does not need.
type longState struct {
	timer timer.Timer
	// callees has the shards that tracked activities have called from here, and calleeCounts the number of those
	// calls that run or have passed data.
	callees                 []ident.GroupID
	calleeCounts            map[ident.GroupID]int
	memberLink, inDoubtLink container.Link[*transaction]
	unconfirmedLink         container.Link[*transaction]
	// splitTargets has the shards to which splits have moved locks of the transaction, and isMovedHere marks it at those.
	splitTargets []ident.GroupID
	isMovedHere  bool
	// isUnnamed reports that memberLink is in cohort.unnamed.
	isUnnamed bool
	// hasIncompleteLocks reports that a restoration has yet to add locks. Only that ends the transaction or starts its timer.
	hasIncompleteLocks bool
	// sweepWaits has the replies and calls of a prepared transaction that wait for the end of its sweep.
	sweepWaits []durableWait
}

func (t *transaction) getLongState() *longState {
	if t.long == nil {
		t.long = t.origin.leader.longPool.Get()
	}
	return t.long
}

func (t *transaction) isMember() bool { return t.long != nil && t.long.memberLink.IsLinked() }

func (t *transaction) hasIncompleteLocks() bool { return t.long != nil && t.long.hasIncompleteLocks }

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
	return !t.IsParticipant() && !t.isMember() && len(t.getCallees()) == 0 && !t.hasIncompleteLocks() && !t.hasMovedLocks()
}

// findUndecided returns the transaction with the given ID, or nil if the shard has none or has received its commit.
func (l *Leader) findUndecided(id ident.TransactionID) *transaction {
	t := l.findTransaction(id)
	if t != nil && !t.isCommitting {
		return t
	}
	return nil
}

// getTransaction returns the transaction with the given ID, which it creates if necessary, with a
// release time of at least release.
func (l *Leader) getTransaction(id ident.TransactionID, release clock.Timestamp) *transaction {
	l.getOrigin(id.Coordinator).promoteTransaction(id)
	return l.insertTransaction(id, release)
}

// insertTransaction is getTransaction without a promotion.
func (l *Leader) insertTransaction(id ident.TransactionID, release clock.Timestamp) *transaction {
	element := l.transactions.Insert(id)
	t := *element
	if t == nil {
		t = l.pool.Get()
		t.ID, t.origin, t.release = id, l.getOrigin(id.Coordinator), release
		*element = t
		t.origin.getTerm(id.Term).addTransaction(t)
	}
	if release > t.release && !t.isCommitting {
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

func (l *Leader) newEndedError(id ident.TransactionID, code txerror.Code) *txerror.Error {
	return txerror.New(code, "transaction %s has ended at shard %s", id, l.getName())
}

func (t *transaction) evictResidents(code txerror.Code) {
	for t.residents.GetLength() > 0 {
		t.residents.GetFront().evictResident(t.origin.leader.newEndedError(t.ID, code))
	}
	t.origin.leader.abortDirectReplies(t.ID, t.lastReply, code)
}

// applyFacts applies facts. Lost locks are logged before any other transaction can log that it took them.
func (l *Leader) applyFacts(t *transaction, facts []nesting.Fact) {
	if len(facts) > 0 && l.split.isAwaitingRecords {
		l.deferFacts(t, facts)
		return
	}
	if len(facts) > 0 && l.table.Learn(&t.Transaction, facts) && t.isLogged {
		l.logTransaction(t)
	}
}

// HandleFacts applies the outcomes of activities.
func (l *Leader) HandleFacts(message *protocol.Facts) {
	if t := l.findUndecided(message.Transaction); t != nil {
		l.applyFacts(t, message.Facts)
		l.endIfUnused(t)
	}
}

func (l *Leader) endIfUnused(t *transaction) {
	if t.residents.GetLength() == 0 && t.isEmpty() {
		l.endTransaction(t, txerror.Aborted)
	}
}

// endTransaction releases t without its writes. code is the cause for its remaining activities.
func (l *Leader) endTransaction(t *transaction, code txerror.Code) {
	invariant.Check(!t.isCommitting, "a committed transaction is not released without its writes")
	t.evictResidents(code)
	if t.isLogged {
		protocol.PutTransactionID(l.batcher.BeginRecord(recordEnd), t.ID)
	}
	l.freeTransaction(t)
}

func (l *Leader) freeTransaction(t *transaction) {
	invariant.Check(t.residents.GetLength() == 0, "a transaction is freed after its activities have left")
	l.transactions.Delete(t.ID)
	if d := l.split.drain; d != nil {
		d.trackEnd(t, l.batcher.GetOpenBatch())
	}
	t.origin.reads.markDecided(t.ID)
	t.termLink.Remove()
	if long := t.long; long != nil {
		long.timer.Stop()
		long.memberLink.Remove()
		long.inDoubtLink.Remove()
		long.unconfirmedLink.Remove()
		*long = longState{}
		l.longPool.Put(long)
	}
	isReusable := l.table.Release(&t.Transaction)
	t.transactionState = transactionState{}
	if isReusable {
		l.pool.Put(t)
	}
}

// advanceSweeps continues the lock table's sweeps within the budget.
func (l *Leader) advanceSweeps() {
	for l.table.HasSweeps() && l.table.Budget.CanAfford(1) {
		swept := l.table.AdvanceSweep()
		if swept == nil {
			continue
		}
		if t := l.findUndecided(swept.ID); t != nil {
			l.handleSwept(t)
		}
	}
}

func (l *Leader) handleSwept(t *transaction) {
	if long := t.long; long != nil {
		for _, wait := range long.sweepWaits {
			l.durableWaits.Push(wait)
		}
		long.sweepWaits = nil
	}
	l.endIfUnused(t)
}
