package shard

import (
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// maxReadAheadCount is the number of a pending commit's records whose reads from the store start together.
const maxReadAheadCount = 32

// pendingCommit is a commit that is installed record by record, because it exceeded its step's budget or may need the store.
//
// Until it has finished, the shard behaves as if the outcome had not arrived: the transaction is a prepared holder of
// its remaining records, and the closed timestamp that snapshots use, that the log has and that is acknowledged stays
// below the commit. So the coordinator repeats the commit to a new leader, which installs the rest.
type pendingCommit struct {
	transaction *transaction
	timestamp   clock.Timestamp
	decision    lock.Decision
	// closed is coordinatorState.closed at the arrival of the commit.
	closed                 clock.Timestamp
	originLink, leaderLink container.Link[*pendingCommit]
}

// commitTransaction installs the writes of t and releases it, now or in later steps.
func (l *Leader) commitTransaction(t *transaction, commit *protocol.Commit) {
	if t.isCommitting {
		return
	}
	t.evictResidents(txerror.Aborted)
	if replacement := commit.Replacement; replacement != nil && !l.env.Topology.IsSplitFrom(l.replica.group, replacement.Shard) {
		// The sender did not know this shard's origin.
		commit.Replacement = nil
	}
	// Each record of a restored transaction may need a read from the store.
	if t.isRestored || !l.table.Budget.CanAfford(t.GetCommitUnits()) {
		l.queueCommit(t, commit)
		return
	}
	w := l.batcher.BeginRecord(recordEnd)
	protocol.PutTransactionID(w, t.ID)
	l.table.Commit(&t.Transaction, lock.NewDecision(commit), func(record *lock.Record, previous protocol.Value, isDelta bool) {
		l.recordChange(record, previous, isDelta, t.ID.Coordinator, commit.Timestamp)
		l.logWrite(w, record)
	})
	l.freeTransaction(t)
}

// recordChange follows a change of record by a commit.
func (l *Leader) recordChange(record *lock.Record, previous protocol.Value, isDelta bool, coordinator ident.GroupID, timestamp clock.Timestamp) {
	now := l.env.Clock.GetNow()
	invariant.Check(timestamp <= now, "the clock has merged a commit's timestamp before the commit is installed")
	l.versions.addVersion(record, previous, isDelta, coordinator, timestamp, now)
	l.cache.handleWrite(record, previous, now)
	if l.split.copy != nil {
		l.trackChange(record)
	}
}

func (l *Leader) queueCommit(t *transaction, commit *protocol.Commit) {
	t.release, t.isCommitting = t.getRelease(), true
	if long := t.long; long != nil {
		long.memberLink.Remove()
		long.inDoubtLink.Remove()
	}
	// The changes of each step are then only its removals, which fit in its entry.
	l.logTransaction(t)
	c := &pendingCommit{transaction: t, timestamp: commit.Timestamp, decision: lock.NewDecision(commit), closed: t.origin.closed}
	t.origin.commits.PushBack(&c.originLink, c)
	t.origin.updateProgress()
	l.commits.PushBack(&c.leaderLink, c)
}

// canAdvanceCommits is false while the log is congested, because a lease renewal waits behind their entries.
func (l *Leader) canAdvanceCommits() bool {
	return l.commits.GetLength() > 0 && !l.batcher.IsCongested()
}

// advanceCommits continues the pending commits in turn, within the budget.
func (l *Leader) advanceCommits() {
	for l.canAdvanceCommits() && l.table.Budget.CanAfford(1) {
		c := l.commits.PopFront()
		l.loadLastRecords(c.transaction)
		if needsLoad(c.transaction) {
			l.waitForLoad(c.transaction.GetRecordFromEnd(0), func() { l.commits.PushBack(&c.leaderLink, c) })
			continue
		}
		l.installRecords(c)
		if c.transaction.HasLocks() {
			l.commits.PushBack(&c.leaderLink, c)
			continue
		}
		c.originLink.Remove()
		c.transaction.origin.updateProgress()
		c.transaction.origin.hasFinishedCommit = true
		l.freeTransaction(c.transaction)
	}
	for _, o := range l.originList {
		if o.hasFinishedCommit {
			o.hasFinishedCommit = false
			o.logClosed()
			o.handleClosed()
		}
	}
}

// needsLoad reports whether the record that the commit of t installs next is unloaded.
func needsLoad(t *transaction) bool { return t.HasLocks() && t.GetRecordFromEnd(0).IsUnloaded }

// loadLastRecords loads the records that the commit of t installs next, or starts their reads.
func (l *Leader) loadLastRecords(t *transaction) {
	for offset := 0; offset < maxReadAheadCount && l.table.Budget.CanAfford(1); offset++ {
		record := t.GetRecordFromEnd(offset)
		if record == nil {
			return
		}
		if record.IsUnloaded {
			l.loadValue(record, readInBackground)
			l.table.Budget.Spend(1 + len(record.Value.Bytes)/lock.BytesPerUnit)
		}
	}
}

// installRecords logs the writes and the removal of their locks in one entry, so that no successor repeats a delta.
func (l *Leader) installRecords(c *pendingCommit) {
	t := c.transaction
	w := l.beginTimedRecords()
	l.table.Budget.Spend(1)
	for hasBudget := true; hasBudget && t.HasLocks() && !needsLoad(t); hasBudget = l.table.Budget.CanAfford(1) {
		l.table.CommitLastRecord(&t.Transaction, c.decision, func(record *lock.Record, previous protocol.Value, isDelta bool) {
			l.recordChange(record, previous, isDelta, t.ID.Coordinator, c.timestamp)
			l.logWrite(w, record)
		})
	}
	if t.HasLocks() {
		l.logLocks(w, t, t.GetChanges())
		l.table.ClearChanges(&t.Transaction)
		return
	}
	w.PutByte(recordEnd)
	protocol.PutTransactionID(w, t.ID)
}
