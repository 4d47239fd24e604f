package coordinator

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
)

// cohort is the long transactions that hold locks at one shard. One round extends them all (rule F8).
type cohort struct {
	stream *stream
	// joining has the members that no round has named yet, and members the rest.
	joining, members container.List[*Membership]
	// failing has the members whose failures the next round carries.
	failing container.List[*Membership]
	leaves  []uint64

	round, ackedRound uint64
	ackedRelease      clock.Timestamp
	// fullRound is the last round with the whole membership, which was sent to node.
	fullRound uint64
	node      ident.NodeID
	needsFull bool
	// isUrgent sends the next round without waiting for the period.
	isUrgent     bool
	unackedSince time.Duration

	// unsent is the round that continueRound has yet to finish, or nil. A full one
	// has yet to name the first unnamedCount of members.
	unsent       *protocol.Extend
	unnamedCount int
}

// Membership is one transaction's enrolment at one shard.
type Membership struct {
	cohort *cohort
	entry  *Entry
	// enrolRound is the last round that began before Enrol.
	enrolRound uint64
	// joinRound is the first round that extends the member, or 0 before it.
	joinRound         uint64
	link, failingLink container.Link[*Membership]
}

// Enrol makes the rounds to shard extend the transaction's release time, until Leave.
func (l *Leader) Enrol(entry *Entry, shard ident.GroupID) *Membership {
	c := &l.getStream(shard).cohort
	m := &Membership{cohort: c, entry: entry, enrolRound: c.round}
	c.joining.PushBack(&m.link, m)
	m.ReportFailures()
	return m
}

// Leave stops the extension.
func (m *Membership) Leave() {
	m.link.Remove()
	m.failingLink.Remove()
	if m.joinRound != 0 {
		m.cohort.leaves = append(m.cohort.leaves, m.entry.ID.Sequence)
	}
}

// GetRelease returns the release time that the shard has acknowledged for the member, or 0.
func (m *Membership) GetRelease() clock.Timestamp {
	if m.joinRound == 0 || m.cohort.ackedRound < m.joinRound {
		return 0
	}
	return m.cohort.ackedRelease
}

// ReportFailures puts the root's failed activities in the next round, so that their locks are not extended.
func (m *Membership) ReportFailures() {
	if len(m.entry.root.GetFailures()) > 0 {
		m.cohort.failing.PushBack(&m.failingLink, m)
	}
}

// Expedite sends the next round early.
func (m *Membership) Expedite() { m.cohort.isUrgent = true }

func (c *cohort) sendDueRound(now time.Duration, isRoundDue bool) {
	if c.unsent != nil || c.joining.GetLength()+c.members.GetLength()+len(c.leaves) == 0 {
		return
	}
	env, shard := c.stream.leader.env, c.stream.shard
	if c.ackedRound == c.round {
		c.unackedSince = now
	} else if now-c.unackedSince > env.GetPairTimers(c.node).RoundTimeout {
		env.Routes.Probe(shard)
		// Hop batches may have lost the round or its acknowledgement, and a full round does not use them.
		c.needsFull = c.needsFull || isRoundDue && env.Links.IsRelayed(c.node)
	}
	if leader := env.Routes.GetLeader(shard); leader != c.node {
		c.node, c.needsFull = leader, true
	}
	// An urgent round waits for the previous one, so that a silent shard is not flooded.
	if isRoundDue || c.needsFull || (c.isUrgent && c.ackedRound == c.round) {
		c.beginRound()
	}
}

func (c *cohort) beginRound() {
	l := c.stream.leader
	c.round++
	c.unsent = &protocol.Extend{Pair: protocol.Pair{Coordinator: l.replica.group, Shard: c.stream.shard}, Term: l.term, Round: c.round,
		Release: l.env.Clock.GetNow().Add(l.env.Policy.RoundDeadline), IsFull: c.needsFull, Leaves: c.leaves}
	if c.needsFull {
		c.fullRound, c.unnamedCount = c.round, c.members.GetLength()
	}
	c.leaves, c.needsFull, c.isUrgent = nil, false, false
	l.unsentRounds.Push(c)
}

// advanceRounds names at most StepBudget members, and sends the rounds that are then complete.
func (l *Leader) advanceRounds() {
	for budget := l.env.Settings.StepBudget; budget > 0 && l.unsentRounds.GetLength() > 0; budget-- {
		isComplete := (*l.unsentRounds.Get(0)).continueRound()
		if isComplete {
			l.unsentRounds.Pop().sendRound()
		}
	}
}

// continueRound names one member. A transaction that has enrolled since the round began waits for the next,
// which may carry the end of its earlier membership.
func (c *cohort) continueRound() (isComplete bool) {
	var m *Membership
	// After a Leave the count is too high, so that another member is named twice.
	c.unnamedCount = min(c.unnamedCount, c.members.GetLength())
	switch {
	case c.unnamedCount > 0:
		m = c.members.GetFront()
		m.ReportFailures()
		c.unnamedCount--
	case c.joining.GetLength() > 0 && c.joining.GetFront().enrolRound < c.round:
		m = c.joining.GetFront()
		m.joinRound = c.round
	default:
		return true
	}
	c.unsent.Joins = append(c.unsent.Joins, m.entry.ID.Sequence)
	c.members.PushBack(&m.link, m)
	return false
}

func (c *cohort) sendRound() {
	message := c.unsent
	for byteCount := 0; c.failing.GetLength() > 0 && byteCount < maxMessageBytes; {
		entry := c.failing.PopFront().entry
		byteCount += nesting.GetMaxEncodedBytes(entry.root.GetFailures())
		message.Failures = append(message.Failures, protocol.MemberFailures{Sequence: entry.ID.Sequence, Failures: entry.root.GetFailures()})
	}
	c.unsent, c.isUrgent = nil, c.isUrgent || c.failing.GetLength() > 0
	c.stream.leader.env.Links.Send(c.node, message)
}

func (l *Leader) namesUnknownTarget(member protocol.MemberCallees) bool {
	return slices.ContainsFunc(member.SplitTargets, func(id ident.GroupID) bool { return !l.env.Topology.HasShard(id) })
}

// HandleExtendAck records the release time that a shard has logged.
func (l *Leader) HandleExtendAck(ack *protocol.ExtendAck) {
	c := &l.getStream(ack.Shard).cohort
	if ack.Term != l.term || ack.Round <= c.ackedRound {
		return
	}
	if ack.HasGap {
		c.needsFull = c.needsFull || ack.Round > c.fullRound
		return
	}
	if slices.ContainsFunc(ack.Callees, l.namesUnknownTarget) {
		// The root cannot enrol there yet, and must not count the release time without it.
		return
	}
	// The callees come first: the release time counts only together with theirs.
	for _, member := range ack.Callees {
		if entry := l.entries[member.Sequence]; entry != nil {
			entry.root.HandleCallees(ack.Shard, member.Shards)
			for _, target := range member.SplitTargets {
				entry.root.HandleSplitTarget(target)
			}
		}
	}
	c.ackedRound, c.ackedRelease, c.unackedSince = ack.Round, ack.Release, l.env.Clock.GetElapsed()
}
