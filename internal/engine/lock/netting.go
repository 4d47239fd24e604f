package lock

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// An open interactive transaction's deltas cancel out only once the shard has applied the settlements of their activities.

// maxNettedEntries bounds the entries of a holder that netSettledDeltas compares with its transaction's failures.
const maxNettedEntries = 64

// mayNetDeltas reports whether h, which may be nil, belongs to an open interactive transaction with several activities on a counter.
func (h *holder) mayNetDeltas() bool {
	return h != nil && h.summary.idle > 0 && h.summary.adders > 0 && !h.entries.hasOnly
}

// netSettledDeltas applies the settlements of the first holders of record, so that deltas which cancel out block no Add.
func (table *Table) netSettledDeltas(record *Record) {
	for _, h := range record.locks.getFirstHolders() {
		if h.mayNetDeltas() && h.hasPendingFacts() && !h.transaction.IsSweeping() && !h.transaction.hasLostObservations() && !h.mayHaveFailedEntry() {
			table.applyPendingFacts(h)
		}
	}
}

// mayHaveFailedEntry is true for an entry of a failed alternative, which may still lose its locks after its settlement.
func (h *holder) mayHaveFailedEntry() bool {
	knowledge := h.transaction.knowledge
	if len(knowledge.GetFailures()) == 0 {
		return false
	}
	if h.entries.getCount() > maxNettedEntries {
		return true
	}
	for e := range h.entries.iterateEntries("", traitAny) {
		if _, hasFailed := knowledge.FindFailure(e.owner); hasFailed {
			return true
		}
	}
	return false
}

// settlementQuerySet has at most maxQuestionedHolders transactions, whose roots are asked from nextSendAt on.
type settlementQuerySet struct {
	ids        []ident.TransactionID
	nextSendAt clock.Timestamp
}

// requestSettlements follows an Add of waiter that the holders of locks leave undecided. Inspect asks their roots,
// which report settlements unasked only with a call to the shard.
func (table *Table) requestSettlements(locks *recordLocks, waiter *Transaction) {
	set := &table.settlementQueries
	for _, h := range locks.getFirstHolders() {
		if h.mayNetDeltas() && h.transaction != waiter && len(set.ids) < maxQuestionedHolders && !slices.Contains(set.ids, h.transaction.ID) {
			set.ids = append(set.ids, h.transaction.ID)
		}
	}
}

func (table *Table) sendSettlementQueries(now clock.Timestamp, inquirer Inquirer) {
	set := &table.settlementQueries
	if len(set.ids) == 0 || now < set.nextSendAt {
		return
	}
	for _, id := range set.ids {
		inquirer.AskForSettlements(id)
	}
	set.ids, set.nextSendAt = set.ids[:0], now.Add(questionDelay)
}
