package lock

import (
	"math"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

// maxSiblingQueries bounds the queries of one queryOtherSiblings.
const maxSiblingQueries = 1024

// siblingDeltas sums, by sign, the pending deltas of the activities that run concurrently with an Add of
// the same transaction. Each may be serialized before the Add, or after it, or be undone.
type siblingDeltas struct {
	negative, positive int64
	exist              bool
}

// includeSiblings handles an access that meets locks of its own transaction which it has not inherited. Adds
// commute, so it sets e.siblings for an Add that meets only those. It returns verdictSibling if the
// access must wait for the siblings, and otherwise verdictFinished.
func (e *evaluation) includeSiblings() verdict {
	access, h := e.access, e.holder
	if access.Operation.Kind != protocol.OperationAdd || e.value.Kind != protocol.ValueCounter || e.own.writers > 0 {
		return verdictSibling
	}
	withoutSiblings := *e
	e.siblings.exist = true
	for index := range h.entries {
		other := &h.entries[index]
		if _, hasInherited := h.transaction.knowledge.FindInheritingAncestor(other.owner, access.Path); hasInherited {
			continue
		}
		if other.mode != 0 {
			return verdictSibling
		}
		e.siblings.negative += min(other.delta, 0)
		e.siblings.positive += max(other.delta, 0)
	}
	// If the siblings' acceptance would not decide the Add either, it waits for other transactions.
	if !e.canDecideAdd() && withoutSiblings.canDecideAdd() {
		return verdictSibling
	}
	return verdictFinished
}

// canDecideAdd reports whether decideAdd would give the access a result.
func (e evaluation) canDecideAdd() bool {
	trial := *e.access
	e.access = &trial
	return e.decideAdd(&entry{}) || trial.Err != nil
}

// protectSiblings narrows [minimum, maximum], a range of the value before the transaction, so that the earlier
// results of h also hold if delta precedes them. The new entry then carries their bounds to later Adds.
func (h *holder) protectSiblings(delta int64, minimum, maximum wide) (wide, wide) {
	low, high := int64(math.MinInt64), int64(math.MaxInt64)
	for index := range h.entries {
		low, high = max(low, h.entries[index].low), min(high, h.entries[index].high)
	}
	if bound := newWide(low).subtractWide(newWide(min(delta, 0))); minimum.isBelow(bound) {
		minimum = bound
	}
	if bound := newWide(high).subtractWide(newWide(max(delta, 0))); bound.isBelow(maximum) {
		maximum = bound
	}
	return minimum, maximum
}

// queryOtherSiblings follows querySibling in a wait that has lasted. A request can depend on many siblings, and
// asking about one at a time would take a round trip for each. The answers serve all the transaction's waiters.
func (r *Request) queryOtherSiblings(now clock.Timestamp) {
	queue, h := r.Record.locks.waitQueue, r.Transaction.findHolder(r.Record)
	if h == nil || !r.isBlockedBySibling || now.Sub(queue.siblingsQueriedAt) < questionDelay {
		return
	}
	for index, queryCount := 0, 0; index < len(h.entries) && queryCount < maxSiblingQueries; index++ {
		e := &h.entries[index]
		if e.owner != r.queriedOwner && h.isSiblingConflict(e, r.Path, r.Operation.Kind == protocol.OperationGet) {
			r.inquirer.AskAncestor(r, e.owner)
			queue.siblingsQueriedAt = now
			queryCount++
		}
	}
}
