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
		h.entries = entrySet{}
	}
	if h.entries.hasOnly {
		// The entry keeps its owner until a relative needs it, because an alternative that has settled may still lose its locks.
		hasFailure = h.applyKnownFailures("")
	} else {
		hasFailure = h.applyFacts()
	}
	if t.hasLostObservations() {
		h.entries.dropObservations()
	}
	table.updateHolder(h)
	return hasFailure
}

// applyPendingFacts precedes an access that depends on the entries of h, which may be nil. It leaves a holder without
// such facts alone, because an update would make the record's waiters retry, and so call it again.
func (table *Table) applyPendingFacts(h *holder) {
	if h != nil && h.hasPendingFacts() {
		h.applyFacts()
		table.updateHolder(h)
	}
}

// Reconcile applies the release of t to its lock on record, ahead of its sweep.
func (table *Table) Reconcile(t *Transaction, record *Record) {
	if h := t.findHolder(record); h != nil && t.isReleased {
		table.reconcileHolder(h)
	}
}

// reconcileAccess precedes an access to record. It removes the released ones among the record's first
// holders, so that the exclusive lock of a transaction that has ended never causes a conflict.
func (table *Table) reconcileAccess(record *Record) {
	if record.locks == nil {
		return
	}
	for _, h := range record.locks.getFirstHolders() {
		if h != nil && h.transaction.isReleased {
			table.reconcileHolder(h)
		}
	}
}

// getFirstHolders pads its result with nil.
func (locks *recordLocks) getFirstHolders() (holders [maxExaminedHolders]*holder) {
	count := 0
	for h := range locks.iterateHolders() {
		holders[count] = h
		if count++; count == maxExaminedHolders {
			break
		}
	}
	return holders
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
