package shard

import (
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// abortRevokedSubtrees ends the activities and the locks that partial revocations cover (rule N12). Their callers
// have had no reply, and so may not know of this shard.
func (l *Leader) abortRevokedSubtrees() {
	for budget := revokedBudget; budget > 0 && l.partialRevocations.GetLength() > 0; budget-- {
		revoked := l.partialRevocations.Pop()
		t := l.findUndecided(revoked.Transaction)
		if t == nil {
			continue
		}
		failure := revoked.Subtrees.GetFact()
		for r := range t.residents.Iterate() {
			if failure.Covers(r.path) {
				r.evictResident(txerror.New(txerror.Aborted, "activity %s%s is revoked", t.ID, r.path))
			}
		}
		l.applyFacts(t, []nesting.Fact{failure})
		l.endIfUnused(t)
	}
}
