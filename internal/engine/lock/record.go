// Package lock is a shard leader's lock table: shared, exclusive and escrow locks with Moss's
// nesting rules (rule F7).
//
// Invariant: every result that a transaction has received stays true under every outcome of the
// other transactions that hold locks, until that transaction is released or in doubt.
//
// The table never takes a lock away and never calls its user while it is changing. A grant to a
// waiter is reported from Advance. The cost of an operation that does not wait is independent of the
// number of other holders, apart from one insertion into the heap of their distinct bounds. Work on all
// locks of a transaction is limited by a Budget, and continues in a sweep.
package lock

import (
	"math"

	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// Record is a committed value and its locks.
type Record struct {
	Key   protocol.Key
	Value protocol.Value
	locks *recordLocks
	slots slotTotals
	// The next seven fields belong to the shard that owns the record.
	SlotOrigins                         uint64
	LastVersion, LastBatch              uint64
	LastWriteOffset, Reference          uint32
	VersionRunLength, SpareVersionCount uint8
	// isClaimed reports that Table.claims has the record.
	isClaimed    bool
	hasWriteSlot bool
	// IsUnloaded reports that Value has no meaning: the record has only restored locks so far, or was evicted.
	IsUnloaded bool
}

// CheckLoaded precedes a use of Value.
func (r *Record) CheckLoaded() {
	invariant.Check(!r.IsUnloaded, "a record's value is used only between its load and its eviction")
}

// IsLocked reports whether the record has a holder, a slot, a waiter or a claim.
func (r *Record) IsLocked() bool { return r.locks != nil || r.isClaimed || r.HasSlots() }

// recordLocks exists while a record has holders or waiters. Its totals are the sum of their summaries.
type recordLocks struct {
	record *Record
	// writerGroups has the prepared holders that change the record, and others the rest.
	writerGroups writerGroups
	others       holderList
	totals       totals
	// floors and ceilings have the bounds that protected escrow results put on the lowest and the
	// highest value that the counter can reach. A ceiling is stored as its complement, which reverses the order.
	floors, ceilings boundSet
	// idleCeilings has the ceilings of open interactive transactions.
	idleCeilings boundSet
	// waitQueue is nil unless the record has a waiter or is a scarce counter.
	*waitQueue
}

// totals count holders by what they have, and sum their pending deltas by sign. The sums may wrap,
// because only their total with the committed value is used, and that is in range.
type totals struct {
	holders, readers, writers, adders, inDoubt, idle int32
	negative, positive                               int64
	// idleNegative and idlePositive are the parts of open interactive transactions.
	idleNegative, idlePositive int64
}

// getValueRange returns the lowest and the highest value that the holders can give a counter. Restored holders may lack
// the facts that exclude an overflow, so the sums are taken as unsigned, and the results are clamped.
func (t *totals) getValueRange(committed int64) interval {
	value := newWide(committed)
	return newInterval(interval{value.subtractWide(wide{low: -uint64(t.negative)}), value.addWide(wide{low: uint64(t.positive)})}.clampToInt64())
}

// hasOnlyIdleDecreases is false if an open interactive transaction may have a read, a write or an increase.
func (t *totals) hasOnlyIdleDecreases() bool { return t.readers+t.writers == 0 && t.idlePositive == 0 }

func (t *totals) addSummary(s *summary, sign int32) {
	t.holders += sign * int32(s.holders)
	t.readers += sign * int32(s.readers)
	t.writers += sign * int32(s.writers)
	t.adders += sign * int32(s.adders)
	t.inDoubt += sign * int32(s.inDoubt)
	t.idle += sign * int32(s.idle)
	t.negative += int64(sign) * s.negative
	t.positive += int64(sign) * s.positive
	if s.idle > 0 {
		t.idleNegative += int64(sign) * s.negative
		t.idlePositive += int64(sign) * s.positive
	}
}

// summary is one holder's contribution to recordLocks. Each count is 0 or 1.
type summary struct {
	holders, readers, writers, adders, inDoubt, idle uint8
	negative, positive, floor, ceiling               int64
}

var emptySummary = summary{floor: math.MinInt64, ceiling: math.MaxInt64}

func (l *recordLocks) updateTotals(s *summary, sign int32) {
	l.totals.addSummary(s, sign)
	if s.floor != math.MinInt64 {
		l.floors.addBound(s.floor, sign)
	}
	if s.ceiling != math.MaxInt64 {
		l.ceilings.addBound(^s.ceiling, sign)
		if s.idle > 0 {
			l.idleCeilings.addBound(^s.ceiling, sign)
		}
	}
}

// maxCheckedHolders bounds the cost of checkTotals.
const maxCheckedHolders = 64

// checkTotals asserts that the totals are the sum of the holders' summaries.
func (l *recordLocks) checkTotals() {
	if l.totals.holders > maxCheckedHolders {
		return
	}
	var sum totals
	for h := range l.iterateHolders() {
		sum.addSummary(&h.summary, 1)
	}
	if sum != l.totals {
		invariant.Fail("record %q has the lock totals %+v, and its holders sum to %+v", l.record.Key.Name, l.totals, sum)
	}
}
