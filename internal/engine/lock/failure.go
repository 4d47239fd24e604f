package lock

import (
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// maxUnindexedFailures is the number of failures up to which each visits every lock of its transaction.
	maxUnindexedFailures = 16
	// indexedHoldersPerFailure is how much of a subtreeIndex each later failure builds.
	indexedHoldersPerFailure = 4096
)

// subtreeIndex keeps the cost of a transaction's failures linear in the number of its locks.
type subtreeIndex struct {
	// records has, for each activity but the root, the records on which it or a descendant was granted a lock.
	// Only an ancestor of that owner inherits, which needs no update. A record may repeat, or be unlocked since.
	records map[ident.Path][]*Record
	// unindexedCount is the length of the prefix of Transaction.holders that records may lack.
	unindexedCount int
}

func (x *subtreeIndex) addGrant(owner ident.Path, record *Record) {
	for ; owner != ""; owner, _ = owner.GetParent() {
		x.records[owner] = append(x.records[owner], record)
	}
}

// buildSubtreeIndex continues t.subtrees within the budget.
func (table *Table) buildSubtreeIndex(t *Transaction) {
	if t.subtrees == nil {
		t.subtrees = &subtreeIndex{records: map[ident.Path][]*Record{}, unindexedCount: len(t.holders)}
	}
	x := t.subtrees
	end := min(x.unindexedCount, len(t.holders))
	if end > 0 && !table.Budget.CanAfford(1) {
		return
	}
	x.unindexedCount = max(end-indexedHoldersPerFailure, 0)
	table.Budget.Spend(end - x.unindexedCount)
	for _, h := range t.holders[x.unindexedCount:end] {
		for e := range h.entries.iterateEntries("", traitAny) {
			x.addGrant(e.owner, h.record)
		}
	}
}

// applyIndexedFailure applies a known failure to the locks that it covers, if the index finds them within the budget.
// Unless isApplied, reconcileHolders must follow.
func (table *Table) applyIndexedFailure(t *Transaction, failure nesting.Fact) (hasLostLocks, isApplied bool) {
	if t.failureCount < maxUnindexedFailures {
		t.failureCount++
		return false, false
	}
	table.buildSubtreeIndex(t)
	if t.subtrees.unindexedCount > 0 || int64(failure.Last-failure.First) >= int64(len(t.holders)) {
		return false, false
	}
	for offset := range failure.Last - failure.First + 1 {
		records := t.subtrees.records[failure.Parent.AppendChild(failure.First+offset)]
		if !table.Budget.CanAfford(1 + len(records)) {
			return hasLostLocks, false
		}
		table.Budget.Spend(1)
		for _, record := range records {
			if h := t.findHolder(record); h != nil {
				isChanged := table.reconcileHolder(h)
				hasLostLocks = hasLostLocks || isChanged
			}
		}
	}
	return hasLostLocks, true
}

// applyFailure undoes or removes the locks of t that a known failure covers, and reports whether there may be any.
func (table *Table) applyFailure(t *Transaction, failure nesting.Fact) bool {
	hasLostLocks, isApplied := table.applyIndexedFailure(t, failure)
	if isApplied {
		return hasLostLocks
	}
	return table.reconcileHolders(t) || hasLostLocks
}

// CheckWaiter returns an error if the activity of an access that has waited is known to have ended. A parent may time
// out or revoke an activity before the shard fences it, and a sibling would inherit a later grant.
func (t *Transaction) CheckWaiter(access *Access) *txerror.Error {
	if !t.knowledge.HasEnded(access.Path) {
		return nil
	}
	return txerror.New(txerror.Aborted, "activity %s%s ended while it waited for record %q", t.ID, access.Path, access.Record.Key.Name)
}
