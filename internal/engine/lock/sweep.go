package lock

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/invariant"
)

// maxExaminedHolders bounds the holders of other transactions that one access reconciles.
const maxExaminedHolders = 8

// sweep applies a change of a transaction to its holders in several steps: a vote, a failure, a doubt or its release.
//
// A holder that the sweep has not reached keeps its earlier state, so other transactions see what they would if
// the change had arrived later. The transaction's own accesses reconcile their holder first.
type sweep struct {
	link container.Link[*Transaction]
	// remainingCount is the length of the prefix of Transaction.holders that the current pass has yet to visit.
	remainingCount int
	// needsPass reports a change after the start of the current pass.
	needsPass bool
}

// IsSweeping reports whether some locks of t do not reflect its state yet. Its vote must not leave the shard then.
func (t *Transaction) IsSweeping() bool { return t.sweep != nil }

// IsReleased reports that Release has been called, and that the remaining locks of t protect nothing.
func (t *Transaction) IsReleased() bool { return t.isReleased }

// reconcileHolders applies a change of t to its holders, now or in a sweep. It reports whether they may lose locks or writes.
func (table *Table) reconcileHolders(t *Transaction) (hasLostLocks bool) {
	if !table.Budget.CanAfford(len(t.holders)) && t.HasLocks() {
		table.startSweep(t)
		return true
	}
	for _, h := range slices.Backward(t.holders) {
		isChanged := table.reconcileHolder(h)
		hasLostLocks = hasLostLocks || isChanged
	}
	return hasLostLocks
}

func (table *Table) startSweep(t *Transaction) {
	if t.sweep != nil {
		t.sweep.needsPass = true
		return
	}
	t.sweep = &sweep{remainingCount: len(t.holders)}
	table.sweeps.PushBack(&t.sweep.link, t)
}

// reconcileHolder makes h reflect the state of its transaction, which may remove it. It reports whether a failure changed it.
func (table *Table) reconcileHolder(h *holder) (hasFailure bool) {
	t := h.transaction
	table.Budget.Spend(1)
	if t.isReleased {
		h.entries = nil
	}
	hasFailure = h.applyKnownFailures()
	if t.isInDoubt {
		h.dropObservations()
	}
	table.updateHolder(h)
	return hasFailure
}

// applyKnownFailures undoes or removes the entries that a failure covers, and reports whether that changed any.
func (h *holder) applyKnownFailures() (isChanged bool) {
	for index := len(h.entries) - 1; index >= 0; index = min(index, len(h.entries)) - 1 {
		if failure, exists := h.entries[index].findPendingFailure(h.transaction.knowledge); exists {
			h.applyFailure(failure)
			isChanged = true
		}
	}
	return isChanged
}

// Reconcile applies the failures or the release of t to its lock on record, ahead of its sweep. It leaves any
// other holder alone, because an update would make the record's waiters retry, and so call it again.
func (table *Table) Reconcile(t *Transaction, record *Record) {
	if !t.IsSweeping() {
		return
	}
	h := t.findHolder(record)
	if h == nil {
		return
	}
	hasFailure := h.applyKnownFailures()
	if hasFailure || t.isReleased {
		table.reconcileHolder(h)
	}
}

// reconcileAccess precedes an access of t to record. It also removes the released ones among the record's first
// holders, so that the exclusive lock of a transaction that has ended never causes a conflict.
func (table *Table) reconcileAccess(t *Transaction, record *Record) {
	table.Reconcile(t, record)
	if record.locks == nil {
		return
	}
	examined := make([]*holder, 0, maxExaminedHolders)
	for h := range record.locks.iterateHolders() {
		if len(examined) == maxExaminedHolders {
			break
		}
		examined = append(examined, h)
	}
	for _, h := range examined {
		if h.transaction.isReleased {
			table.reconcileHolder(h)
		}
	}
}

// HasSweeps reports whether AdvanceSweep has work.
func (table *Table) HasSweeps() bool { return table.sweeps.GetLength() > 0 }

// AdvanceSweep continues one sweep within the budget. The sweeps take turns. The result is the transaction
// whose sweep has ended, or nil if that is released or has work left.
func (table *Table) AdvanceSweep() (swept *Transaction) {
	t := table.sweeps.PopFront()
	s := t.sweep
	// A removal moves the last holder to a lower index, so a pass may repeat a holder but misses none.
	s.remainingCount = min(s.remainingCount, len(t.holders))
	for s.remainingCount > 0 && table.Budget.CanAfford(1) {
		s.remainingCount--
		table.reconcileHolder(t.holders[s.remainingCount])
	}
	if s.remainingCount == 0 && s.needsPass {
		s.remainingCount, s.needsPass = len(t.holders), false
	}
	if s.remainingCount > 0 {
		table.sweeps.PushBack(&s.link, t)
		return nil
	}
	t.sweep = nil
	if !t.isReleased {
		return t
	}
	invariant.Check(!t.HasLocks(), "the sweep of a released transaction removes all its locks")
	table.resetTransaction(t)
	return nil
}
