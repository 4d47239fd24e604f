package lock

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
)

const (
	// maxRecentFacts bounds recentFacts.
	maxRecentFacts = 8192
	// A holder looks its entries up in the knowledge if it lacks this many facts more than it has entries.
	maxReplayedFacts = 32
)

// recentFacts has the last facts of a transaction, so that a holder with many entries visits only those that a new fact covers.
type recentFacts struct{ facts []nesting.Fact }

// getFacts returns nil if r is nil.
func (r *recentFacts) getFacts() []nesting.Fact {
	if r == nil {
		return nil
	}
	return r.facts
}

// countFact follows the addition of fact to t.knowledge.
func (t *Transaction) countFact(fact nesting.Fact) {
	t.factCount++
	if r := t.recent; r != nil {
		if len(r.facts) == maxRecentFacts {
			r.facts = slices.Delete(r.facts, 0, maxRecentFacts/2)
		}
		r.facts = append(r.facts, fact)
	}
}

// staleFactCount is the factCount of a holder that may lack any fact.
const staleFactCount = -1

func (h *holder) hasPendingFacts() bool { return h.entries.factCount != h.transaction.factCount }

// applyFacts makes the entries reflect the transaction's knowledge. Afterwards no failure applies to any, and none
// belongs to a settled activity. It reports whether a failure changed one. The caller updates the holder's record.
func (h *holder) applyFacts() (hasFailure bool) {
	t, recent := h.transaction, h.transaction.recent.getFacts()
	pendingCount := int(t.factCount - h.entries.factCount)
	h.entries.factCount = t.factCount
	if pendingCount > min(len(recent), h.entries.getCount()+maxReplayedFacts) {
		hasFailure = h.applyKnownFailures("")
		h.passSettledEntries()
		return hasFailure
	}
	for _, fact := range recent[len(recent)-pendingCount:] {
		isChanged := h.applyFact(fact)
		hasFailure = hasFailure || isChanged
	}
	return hasFailure
}

// applyFact reports whether a failure changed an entry.
func (h *holder) applyFact(fact nesting.Fact) (hasFailure bool) {
	t, first, traits := h.transaction, fact.Parent.AppendChild(fact.First), traitAny
	if fact.Status == nesting.Undone {
		traits = traitMutation
	}
	for e := h.entries.findEntry(first, traits); e != nil && fact.Covers(e.owner); e = h.entries.findEntry(first, traits) {
		index, _ := e.owner.GetBranch(fact.Parent)
		child, isChanged := fact.Parent.AppendChild(index), true
		switch fact.Status {
		case nesting.Aborted:
			h.entries.removeSubtree(child)
		case nesting.Undone:
			hasRemovedEntry := h.entries.undoSubtree(child)
			t.hasUndoneWrites = t.hasUndoneWrites || hasRemovedEntry
		default:
			isChanged = h.applyKnownFailures(child)
			if e := h.entries.findEntry(child, traitAny); e != nil && child.Contains(e.owner) {
				h.entries.passToParent(child, t.knowledge)
			}
		}
		hasFailure = hasFailure || isChanged
	}
	return hasFailure
}

// applyKnownFailures applies each failure of the activity at path or of a descendant, and reports whether
// one changed an entry. That of an ancestor keeps its position among the facts, so a restored holder is equal.
func (h *holder) applyKnownFailures(path ident.Path) (hasFailure bool) {
	var failures []nesting.Fact
	var parent ident.Path
	if path != "" {
		parent, _ = path.GetParent()
	}
	for e := range h.entries.iterateEntries(path, traitAny) {
		if !path.Contains(e.owner) {
			break
		}
		if failure, exists := e.findPendingFailure(h.transaction.knowledge); exists && !failure.Covers(parent) {
			failures = append(failures, failure)
		}
	}
	for _, failure := range slices.Compact(failures) {
		h.applyFact(failure)
	}
	return len(failures) > 0
}

// passSettledEntries is applyFact for each known settlement.
func (h *holder) passSettledEntries() {
	var settlements []nesting.Fact
	for e := range h.entries.iterateEntries("", traitAny) {
		if settlement, exists := findOutermostSettlement(h.transaction.knowledge, e.owner); exists {
			settlements = append(settlements, settlement)
		}
	}
	for _, settlement := range slices.Compact(settlements) {
		h.applyFact(settlement)
	}
}

func findOutermostSettlement(knowledge nesting.Knowledge, path ident.Path) (settlement nesting.Fact, exists bool) {
	for path != "" {
		fact := nesting.NewFact(nesting.Settled, path)
		if knowledge.ContainsFact(fact) {
			settlement, exists = fact, true
		}
		path = fact.Parent
	}
	return settlement, exists
}
