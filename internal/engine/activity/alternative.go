package activity

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
)

// The participants and the required failure of an alternative stay with it until its selector has finished, because
// a loser passes no data (rule N12).

// findAlternative returns the innermost alternative of the tree that is c or contains it, or nil. c may be nil.
func (c *Child) findAlternative() *Child {
	for ; c != nil && c.parent.isHedged; c = c.parent.self {
		if c.parent.isSelector {
			return c
		}
	}
	return nil
}

// passParticipant adds a shard whose locks are in the view of the parent of c.
func (c *Child) passParticipant(reported protocol.Participant) *participant {
	t, alternative := c.parent.tree, c.findAlternative()
	if alternative == nil {
		p := t.addParticipant(reported.Shard, reported.Flags|protocol.ParticipantInView)
		p.isInFinalView = true
		return p
	}
	p, extra := t.addParticipant(reported.Shard, protocol.ParticipantInView), alternative.ensureExtra()
	if known := alternative.findParticipant(reported.Shard); known != nil {
		known.Flags = mergeFlags(known.Flags, reported.Flags)
		return p
	}
	extra.participants = append(extra.participants, reported)
	p.alternativeCount++
	return p
}

// settleAlternatives follows the end of all alternatives of the selector a. Without a winner, its error depends on each.
func (a *Activity) settleAlternatives() {
	a.self.setUndecidedFailure(false)
	winnerIndex := slices.IndexFunc(a.children, func(c *Child) bool { return c.outcome.IsAccepted() })
	for _, c := range a.children {
		passesData := c.outcome.IsAccepted() || winnerIndex < 0 && !a.isFenced
		c.settleCallees(passesData)
		participants := c.getExtra().participants
		for _, reported := range participants {
			if !c.outcome.IsAccepted() {
				reported.Flags = 0
			}
			if passesData {
				a.self.passParticipant(reported)
			}
			a.tree.addParticipant(reported.Shard, 0).removeAlternative()
		}
		if !passesData && len(participants) > 0 && !c.mayAccessInPlace() && (winnerIndex < 0 || !c.sharesShard(a.children[winnerIndex])) {
			a.tree.addFacts(nesting.NewFact(nesting.Aborted, c.getPath()))
		}
		if (passesData || winnerIndex < 0) && c.flags&protocol.CallRequiredFailed != 0 {
			a.markRequiredFailure()
		}
	}
	a.tree.reportRequiredHeld()
}

// mayAccessInPlace reports a local child of a called activity. The reply reports its writes whatever its outcome, so it
// is never aborted: the shard would forget the transaction and its vote.
func (c *Child) mayAccessInPlace() bool { return c.parent.tree.root == nil && c.local != nil }

// sharesShard reports whether one of two alternatives may have used a lock of the other.
func (c *Child) sharesShard(other *Child) bool {
	if c.mayAccessInPlace() || other.mayAccessInPlace() {
		return true
	}
	return slices.ContainsFunc(c.getExtra().participants, func(p protocol.Participant) bool { return other.findParticipant(p.Shard) != nil })
}

func (c *Child) findParticipant(shard ident.GroupID) *protocol.Participant {
	participants := c.getExtra().participants
	if index := slices.IndexFunc(participants, func(p protocol.Participant) bool { return p.Shard == shard }); index >= 0 {
		return &participants[index]
	}
	return nil
}

// removeAlternative takes a shard out of the view if only losers have used it, so that its loss aborts nothing.
func (p *participant) removeAlternative() {
	p.alternativeCount--
	if p.alternativeCount == 0 && !p.isInFinalView {
		p.Flags &^= protocol.ParticipantInView
		p.stopUnusedExtension()
	}
}
