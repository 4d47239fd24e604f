package progress

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// A node may start with an old topology, and its peers may have an old one too. A leader of the topology's shard has
// the committed one, unless it is deposed or has just been elected. Neither lasts topologyCheckTimeouts, so the node
// receives a mark, waits that long, and then requires an answer of the same leadership.

const (
	// topologyCheckTimeouts is in election timeouts. A leader without a quorum steps down within two.
	topologyCheckTimeouts = 3
	// topologyRequestTicks is the number of calls of Tracker.RunTimers per request.
	topologyRequestTicks = 2
)

// topologyCheck establishes once per process that the node has every change that was committed before its start.
type topologyCheck struct {
	isConfirmed bool
	// leadership is the first Mark of the last leader heard, without its EntryCount. The node received it at seenAt.
	leader     ident.NodeID
	leadership Mark
	seenAt     time.Duration
}

// IsTopologyConfirmed reports that each group which the node does not know yet is created after the start of this process.
func (t *Tracker) IsTopologyConfirmed() bool { return t.topologyCheck.isConfirmed }

// recordTopologyLeader takes the mark of a leader that serves, which may be on this node.
func (t *Tracker) recordTopologyLeader(leader ident.NodeID, group ident.GroupID, current Mark) {
	if c := &t.topologyCheck; group == topologyrecord.Shard && !c.isConfirmed && !c.leadership.isSameLeadership(current) {
		*c = topologyCheck{leader: leader, leadership: Mark{Term: current.Term, Nonce: current.Nonce}, seenAt: t.config.Clock.GetElapsed()}
	}
}

func (t *Tracker) isTopologyCheckDue() bool {
	c := &t.topologyCheck
	return !c.isConfirmed && c.leader != 0 && t.config.Clock.GetElapsed()-c.seenAt >= topologyCheckTimeouts*t.config.ElectionTimeout
}

// advanceTopologyCheck requests a descriptor from each voter, because the frame of the leader's answer has its marks.
func (t *Tracker) advanceTopologyCheck() {
	c, self := &t.topologyCheck, t.config.Self
	if c.isConfirmed || t.tickCount%topologyRequestTicks != 0 || t.config.Topology.GetNode(self).IsRemoved {
		return
	}
	d := t.host.GetDescriptor(topologyrecord.Shard)
	for _, voter := range d.Voters {
		if voter != self {
			t.host.RequestDescriptor(voter, topologyrecord.Shard)
		}
	}
	if !t.isTopologyCheckDue() {
		return
	}
	if c.leader != self {
		// The history of that leader has the mark, so a leader that still serves answers with a messageReplacement.
		t.sendEvidence(c.leader, topologyrecord.Shard, c.leadership.Nonce, Evidence{Mark: c.leadership})
	} else if g := t.findGuard(topologyrecord.Shard); g != nil && g.getPublishedMark().isSameLeadership(c.leadership) && !g.withholdsConfirmation(c.leadership) {
		t.confirmTopology()
	}
}

// withholdsConfirmation reports that checked may be the request of a topologyCheck, and that the leader has heard no
// quorum during that node's wait. A pause delays its step-down. The node repeats the request.
func (g *Guard) withholdsConfirmation(checked Mark) bool {
	t := g.tracker
	return g.group == topologyrecord.Shard && checked.EntryCount == 0 &&
		!t.host.HasRecentQuorum(g.group, (topologyCheckTimeouts-1)*t.config.ElectionTimeout)
}

// completeTopologyCheck takes the fields of a messageReplacement.
func (t *Tracker) completeTopologyCheck(from ident.NodeID, group ident.GroupID, checked, current Mark) {
	isAnswer := group == topologyrecord.Shard && checked == t.topologyCheck.leadership && current.isSameLeadership(checked)
	if isAnswer && t.isTopologyCheckDue() && !t.links.HasLaterTopology(from) {
		t.confirmTopology()
	}
}

func (t *Tracker) confirmTopology() {
	t.topologyCheck.isConfirmed = true
	t.host.ConfirmGroups()
}
