package lock

import (
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/memorybudget"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// Table tracks the locked records of one shard. The zero value is empty.
type Table struct {
	// ShardName appears in errors.
	ShardName string
	// Budget is shared with the table's owner, who renews it.
	Budget Budget
	// The owner sets Limits and MemoryPressure.
	Limits         protocol.ShardLimits
	MemoryPressure protocol.MemoryPressure
	// CommitMemory is for the commits of the table's transactions. The owner initializes and closes it.
	CommitMemory memorybudget.Reservation
	// IsDiskFull refuses new data. The owner sets it.
	IsDiskFull bool
	// maxExemptAge is the last Transaction.Age that precedes the current MemoryPressure.
	maxExemptAge clock.Timestamp
	// maxExemptBytes is the changedBytes from which maxExemptAge exempts only small writes.
	maxExemptBytes int
	// largeWriteAt is the value of pressureSampledAt at the last write above maxSmallBytes.
	pressureSampledAt, largeWriteAt clock.Timestamp
	// IsExpired, unless nil, reports whether a key is an ID below its floor. It must not call the table.
	IsExpired func(key protocol.Key) bool
	// IsBelowPendingFloor, unless nil, is the same for a floor that another transaction has written, and that is not yet applied.
	IsBelowPendingFloor func(key protocol.Key, t *Transaction) bool
	Scarcity            ScarcityConfig
	// now is the argument of the last SetTime, and epochStart the start of its epoch.
	now, epochStart clock.Timestamp
	// sweeps has the transactions for which IsSweeping is true.
	sweeps container.List[*Transaction]
	// holderCount and changedBytes are sums over all transactions.
	holderCount, changedBytes int

	holderPool  container.Pool[holder]
	locksPool   container.Pool[recordLocks]
	groupPool   groupPool
	changesPool container.Pool[wire.Writer]
	// These are reused by each evaluation and each new entry.
	evaluationView, insertionView entryView
	// contended has the records with waiters, and dirty those of them whose locks have changed.
	contended, dirty  container.List[*recordLocks]
	finished          container.List[*Request]
	claims            claimSet
	ranges            rangeSet
	skipQueries       skipQuerySet
	settlementQueries settlementQuerySet
}

func (table *Table) getLocks(record *Record) *recordLocks {
	if record.locks == nil {
		record.locks = table.locksPool.Get()
		record.locks.record = record
		record.locks.writerGroups.resetSlots(&table.groupPool)
		if record.isRange() {
			table.ranges.addRecord(record)
		}
	}
	return record.locks
}

// grantLock adds granted to h, which is the holder of t on record or nil.
func (table *Table) grantLock(t *Transaction, h *holder, record *Record, granted *entry) {
	if h == nil {
		h = table.createHolder(t, record)
	}
	h.isImplied = false
	table.addEntry(h, granted)
	table.logGrant(t, record.Key, granted)
}

// createHolder returns a new holder of t on record. addEntry must follow.
func (table *Table) createHolder(t *Transaction, record *Record) *holder {
	h := &t.inlineHolder
	if h.transaction != nil {
		h = table.holderPool.Get()
	}
	h.transaction, h.record, h.locks, h.summary, h.entries.factCount = t, record, table.getLocks(record), emptySummary, t.factCount
	t.addHolder(h)
	table.holderCount++
	return h
}

func (table *Table) addEntry(h *holder, granted *entry) {
	t := h.transaction
	// Neither a sweep nor an access may have reached h.
	h.applyFacts()
	h.entries.insertEntry(granted, &table.insertionView)
	if h.entries.getCount() > 1 && t.recent == nil {
		t.recent = &recentFacts{}
	}
	if t.knowledge.HasEnded(granted.owner) {
		// An implied lock may belong to such an activity.
		h.entries.factCount = staleFactCount
	}
	if subtrees := t.subtrees; subtrees != nil {
		subtrees.addGrant(granted.owner, h.record)
	}
	table.refreshHolder(h)
}

// refreshHolder updates the record of h after a change of h or of its transaction.
func (table *Table) refreshHolder(h *holder) {
	locks := h.locks
	if h.summary.holders > 0 {
		locks.updateTotals(&h.summary, -1)
	}
	h.summarizeEntries()
	locks.updateTotals(&h.summary, 1)
	table.linkHolder(h)
	if invariant.IsExhaustive {
		locks.checkTotals()
	}
	table.settleRecord(locks)
}

func (table *Table) removeHolder(h *holder) {
	locks := h.locks
	locks.updateTotals(&h.summary, -1)
	h.unlinkHolder()
	if h.record.isClaimed {
		table.resumeClaim(h)
	}
	table.holderCount--
	isInline := h == &h.transaction.inlineHolder
	if *h = (holder{}); !isInline {
		table.holderPool.Put(h)
	}
	table.settleRecord(locks)
}

// settleRecord schedules the waiters of a changed record, or frees its locks if nothing uses them.
func (table *Table) settleRecord(locks *recordLocks) {
	if locks.waitQueue != nil {
		if locks.waiters.count > 0 {
			if !locks.dirtyLink.IsLinked() {
				table.dirty.PushBack(&locks.dirtyLink, locks)
			}
			return
		}
		if locks.isScarce() {
			return
		}
		locks.contendedLink.Remove()
		locks.dirtyLink.Remove()
		locks.waitQueue = nil
	}
	if locks.totals.holders == 0 {
		invariant.Check(locks.totals == totals{}, "the lock totals of a record without holders are zero")
		if locks.record.isRange() {
			table.ranges.removeRecord(locks.record)
		}
		locks.record.locks, locks.record = nil, nil
		table.locksPool.Put(locks)
	}
}

// markWaitsDirty schedules the records at which an activity of t may wait for another one.
func (table *Table) markWaitsDirty(t *Transaction) {
	if table.contended.GetLength() < len(t.holders) {
		for locks := range table.contended.Iterate() {
			table.settleRecord(locks)
		}
		return
	}
	for _, h := range t.holders {
		table.settleRecord(h.locks)
	}
}
