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
	// callers has the members with callees, and others the rest, so that a round does not visit them.
	callers, others container.List[*transaction]
}

func (c *cohort) addMember(t *transaction) {
	if len(t.getCallees()) > 0 {
		c.callers.PushBack(&t.getLongState().memberLink, t)
	} else {
		c.others.PushBack(&t.getLongState().memberLink, t)
	}
}

// removeMember fixes the release time of t at its current value.
func (l *Leader) removeMember(t *transaction) {
	t.release, t.isHeaderDirty = t.getRelease(), true
	t.long.memberLink.Remove()
	l.logTransaction(t)
	l.endIfUnused(t)
}

// extendAck is an acknowledgement that waits for its round to be committed.
type extendAck struct {
	leader  *Leader
	to      ident.NodeID
	message protocol.ExtendAck
}

func (a *extendAck) HandleDurable() { a.leader.env.Links.Send(a.to, &a.message) }

// HandleExtend applies an extension round. It needs no lease, so that holds survive a failover.
func (l *Leader) HandleExtend(from ident.NodeID, message *protocol.Extend) {
	o := l.getOrigin(message.Coordinator)
	c := &o.cohort
	getID := func(sequence uint64) ident.TransactionID {
		return ident.TransactionID{Coordinator: o.coordinator, Term: message.Term, Sequence: sequence}
	}
	if l.env.Revocations.Covers(getID(0)) {
		return
	}
	ack := &extendAck{leader: l, to: from, message: protocol.ExtendAck{Pair: message.Pair, Term: message.Term, Round: message.Round, Release: message.Release}}
	if !message.IsFull && (message.Term != c.term || message.Round != c.round+1) {
		ack.message.HasGap = true
		ack.HandleDurable()
		return
	}
	if message.IsFull {
		l.removeAbsentMembers(c, message)
	}
	for _, sequence := range message.Leaves {
		if t := l.transactions.Get(getID(sequence)); t != nil && t.isMember() {
			l.removeMember(t)
		}
	}
	for _, sequence := range message.Joins {
		if id := getID(sequence); !l.env.Revocations.Covers(id) {
			l.addMember(id, message.Release)
		}
	}
	for _, member := range message.Failures {
		if t := l.findUndecided(getID(member.Sequence)); t != nil {
			l.applyFacts(t, member.Failures)
		}
	}
	c.term, c.round, c.release = message.Term, message.Round, max(c.release, message.Release)
	putCoordinatorTime(l.batcher.BeginRecord(recordCohort), o.coordinator, c.release)
	for t := range c.callers.Iterate() {
		ack.message.Callees = append(ack.message.Callees, protocol.MemberCallees{Sequence: t.ID.Sequence, Shards: t.getCallees()})
	}
	l.waitDurable(durableWait{batch: l.batcher.GetOpenBatch(), waiter: ack})
}

// addMember records the release time even if the transaction has no lock, because its call may be in flight.
func (l *Leader) addMember(id ident.TransactionID, release clock.Timestamp) {
	if t := l.transactions.Get(id); t != nil && (t.isCommitting || t.isMember() && !t.IsInDoubt()) {
		return
	}
	t := l.getTransaction(id, release)
	t.origin.cohort.addMember(t)
	t.isHeaderDirty = true
	l.logTransaction(t)
}

func (l *Leader) removeAbsentMembers(c *cohort, message *protocol.Extend) {
	isPresent := make(map[uint64]bool, len(message.Joins))
	for _, sequence := range message.Joins {
		isPresent[sequence] = true
	}
	for _, members := range [...]*container.List[*transaction]{&c.callers, &c.others} {
		for t := range members.Iterate() {
			if t.ID.Term != message.Term || !isPresent[t.ID.Sequence] {
				l.removeMember(t)
			}
		}
	}
}
