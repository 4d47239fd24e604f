package lock

import (
	"iter"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// maxSiblingQueries bounds the queries of one queryOtherSiblings.
const maxSiblingQueries = 1024

// getConflictingTraits returns the traits of the concurrent entries of its own transaction that the access may wait for.
func (a *Access) getConflictingTraits() trait {
	if a.Operation.Kind == protocol.OperationGet {
		return traitMutation
	}
	return traitAny
}

// mustWaitForSibling reports whether the access must wait for locks of its own transaction which it has not inherited.
// Adds commute, so an Add that meets only those waits only if they leave its result open.
func (e *evaluation) mustWaitForSibling() bool {
	traits, _ := e.view.summarizeConcurrent()
	switch {
	case traits&e.access.getConflictingTraits() == 0:
		return false
	case e.access.Operation.Kind != protocol.OperationAdd || e.value.Kind != protocol.ValueCounter:
		return true
	case traits&traitShared != 0:
		return true
	case e.own.writers > 0:
		_, isBelowExclusive := e.findExclusiveBase()
		return !isBelowExclusive || !e.canDecideAdd()
	case e.canDecideAdd():
		return false
	}
	// If the siblings' acceptance would not decide the Add either, it waits for other transactions.
	accepted := *e
	accepted.view = &entryView{levels: []viewLevel{{delta: e.holder.entries.getTotals().sum}}}
	return accepted.canDecideAdd()
}

// canDecideAdd reports whether decideAdd would give the access a result.
func (e evaluation) canDecideAdd() bool {
	trial := *e.access
	e.access = &trial
	return e.decideAdd(&entry{}) || trial.Err != nil
}

// iterateSiblings yields the owners of the entries that conflict with access, and that their common
// ancestor is not known to have inherited.
func (h *holder) iterateSiblings(access *Access) iter.Seq[ident.Path] {
	return func(yield func(ident.Path) bool) {
		for e := range h.entries.iterateEntries("", access.getConflictingTraits()) {
			if h.isConcurrent(e, access.Path) && !yield(e.owner) {
				return
			}
		}
	}
}

func (h *holder) isConcurrent(e *entry, requester ident.Path) bool {
	_, hasInherited := h.transaction.knowledge.FindInheritingAncestor(e.owner, requester)
	return !hasInherited
}

// queryOtherSiblings follows querySibling in a wait that has lasted. A request can depend on many siblings, and
// asking about one at a time would take a round trip for each. The answers serve all the transaction's waiters.
func (r *Request) queryOtherSiblings(now clock.Timestamp) {
	queue, h := r.Record.locks.waitQueue, r.Transaction.findHolder(r.Record)
	if h == nil || !r.isBlockedBySibling || now.Sub(queue.siblingsQueriedAt) < questionDelay {
		return
	}
	queryCount := 0
	for owner := range h.iterateSiblings(&r.Access) {
		if queryCount == maxSiblingQueries {
			return
		}
		if owner != r.queriedOwner {
			r.inquirer.AskAncestor(r, owner)
			queue.siblingsQueriedAt = now
			queryCount++
		}
	}
}
