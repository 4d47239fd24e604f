package shard

import (
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// cohort is the long transactions of one coordinator, which share one release time (rule F8).
type cohort struct {
	// term and round identify the last round applied. A new leader has none, and so asks for a full one.
	term    uint32
	round   uint64
	release clock.Timestamp
	// callers has the members with callees or split targets, and others the rest, so that a round does not visit them.
	callers, others container.List[*transaction]
	// unnamed has the members that the full round in progress has not named yet.
	unnamed container.List[*transaction]
}

func (c *cohort) addMember(t *transaction) {
	switch long := t.getLongState(); {
	case long.isUnnamed:
	case long.callees != nil || long.splitTargets != nil:
		c.callers.PushBack(&long.memberLink, t)
	default:
		c.others.PushBack(&long.memberLink, t)
	}
}

func (c *cohort) markUnnamed(t *transaction) {
	t.long.isUnnamed = true
	c.unnamed.PushBack(&t.long.memberLink, t)
}

// canApplyRound is false after a gap, and for a full round that a later one has overtaken. That round would remove a member
// which has joined since, and whose call may still be in flight with an earlier release time than the acknowledged one.
func (c *cohort) canApplyRound(message *protocol.Extend) bool {
	switch {
	case !message.IsFull:
		return message.Term == c.term && message.Round == c.round+1
	case c.term == 0:
		// The log has no round numbers, but the release time rises with each round.
		return message.Release >= c.release || c.callers.GetLength()+c.others.GetLength() == 0
	default:
		return message.Term != c.term || message.Round >= c.round
	}
}

// removeMember fixes the release time of t at its current value.
func (l *Leader) removeMember(t *transaction) {
	t.release, t.isHeaderDirty = t.getRelease(), true
	t.long.memberLink.Remove()
	t.long.isUnnamed = false
	l.logTransaction(t)
	l.endIfUnused(t)
}

// extensionRound is a round from its arrival to its acknowledgement. It is applied in steps, and only the last
// raises the cohort's release time, so an unfinished round is no more than a late message.
type extensionRound struct {
	origin *coordinatorState
	from   ident.NodeID
	// message has the elements that are not applied yet.
	message   protocol.Extend
	isStarted bool
	ack       protocol.ExtendAck
}

func (r *extensionRound) HandleDurable() { r.origin.leader.env.Links.Send(r.from, &r.ack) }

func (r *extensionRound) getID(sequence uint64) ident.TransactionID {
	return ident.TransactionID{Coordinator: r.origin.coordinator, Term: r.message.Term, Sequence: sequence}
}

// HandleExtend applies an extension round, and keeps the lists of message. Only its acknowledgement waits for the end
// of the inherited lease, within which an earlier leader expires locks at the release times that it has.
func (l *Leader) HandleExtend(from ident.NodeID, message *protocol.Extend) {
	l.rounds.Push(&extensionRound{origin: l.getOrigin(message.Coordinator), from: from, message: *message,
		ack: protocol.ExtendAck{Pair: message.Pair, Term: message.Term, Round: message.Round, Release: message.Release,
			IsFull: message.IsFull}})
	l.advanceRounds()
}

// advanceRounds continues the rounds in the order of their arrival, within roundBudget.
func (l *Leader) advanceRounds() {
	for l.rounds.GetLength() > 0 && l.roundBudget.CanAfford(1) && !l.isRestoringHeaders() {
		isFinished := l.continueRound(*l.rounds.Get(0))
		if isFinished {
			l.rounds.Pop()
		}
	}
}

func (l *Leader) continueRound(r *extensionRound) (isFinished bool) {
	c, message := &r.origin.cohort, &r.message
	if l.env.Revocations.Covers(r.getID(0)) {
		return true
	}
	if !r.isStarted && !c.canApplyRound(message) {
		r.ack.HasGap = true
		r.HandleDurable()
		return true
	}
	for r.isStarted = true; l.roundBudget.CanAfford(1); l.roundBudget.Spend(transactionUnits) {
		hasChanged := l.applyNextChange(r)
		if !hasChanged {
			l.finishRound(r)
			return true
		}
	}
	return false
}

// applyNextChange applies what r says about one transaction, and reports false if nothing remains.
func (l *Leader) applyNextChange(r *extensionRound) (hasChanged bool) {
	c, message := &r.origin.cohort, &r.message
	// Once every member is unnamed, the rest of a full round is like any other.
	message.IsFull = message.IsFull && c.callers.GetLength()+c.others.GetLength() > 0
	switch {
	case message.IsFull && c.callers.GetLength() > 0:
		c.markUnnamed(c.callers.GetFront())
	case message.IsFull:
		c.markUnnamed(c.others.GetFront())
	case len(message.Leaves) > 0:
		if t := l.transactions.Get(r.getID(message.Leaves[0])); t != nil && t.isMember() {
			l.removeMember(t)
		}
		message.Leaves = message.Leaves[1:]
	case len(message.Joins) > 0:
		if id := r.getID(message.Joins[0]); !l.env.Revocations.Covers(id) {
			l.addMember(id, message.Release)
		}
		message.Joins = message.Joins[1:]
	case c.unnamed.GetLength() > 0:
		l.removeMember(c.unnamed.GetFront())
	case len(message.Failures) > 0:
		if t := l.findUndecided(r.getID(message.Failures[0].Sequence)); t != nil && t.hasIncompleteLocks() {
			l.restoration.failures[t] = message.Failures[0].Failures
		} else if t != nil {
			l.applyFacts(t, message.Failures[0].Failures)
		}
		message.Failures = message.Failures[1:]
	default:
		return false
	}
	return true
}

func (l *Leader) finishRound(r *extensionRound) {
	c, message := &r.origin.cohort, &r.message
	c.term, c.round, c.release = message.Term, message.Round, max(c.release, message.Release)
	putCoordinatorTime(l.batcher.BeginRecord(recordCohort), r.origin.coordinator, c.release)
	for t := range c.callers.Iterate() {
		r.ack.Callees = append(r.ack.Callees, protocol.MemberCallees{Sequence: t.ID.Sequence, Shards: t.getCallees(),
			SplitTargets: t.getSplitTargets()})
	}
	l.waitDurable(durableWait{batch: l.batcher.GetOpenBatch(), waiter: r})
}

// addMember records the release time even if the transaction has no lock, because its call may be in flight.
func (l *Leader) addMember(id ident.TransactionID, release clock.Timestamp) {
	existing := l.transactions.Get(id)
	if existing != nil && existing.isMember() {
		existing.long.isUnnamed = false
		existing.origin.cohort.addMember(existing)
	}
	if existing != nil && (existing.isCommitting || existing.isMember() && !existing.IsInDoubt()) {
		return
	}
	t := l.getTransaction(id, release)
	t.origin.cohort.addMember(t)
	t.isHeaderDirty = true
	l.logTransaction(t)
}
