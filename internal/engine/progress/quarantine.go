package progress

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// A node that was silent during a forced recovery may be on the other side of a partition, where the earlier generation
// still commits. It would abort that generation's intents on the outcomes of this one. So the source of the recovery
// serves it only after quarantinePeriod of contact, in which a conflicting replica on that side stops the leader.

const (
	quarantinePeriod = 3 * time.Second
	// maxQuarantineSilence is the time without a frame of a peer after which its quarantinePeriod starts again.
	maxQuarantineSilence = 2 * time.Second
	// quarantineProbeTicks is the number of calls of Tracker.RunTimers between two requests to a quarantined peer.
	quarantineProbeTicks = 5
)

type quarantinedPeer struct {
	node ident.NodeID
	// contactSince is the start of the peer's contact with a leader that serves, or 0.
	contactSince time.Duration
}

func (g *Guard) startQuarantine(nodes []ident.NodeID) {
	g.quarantined = container.ConvertSlice(nodes, func(node ident.NodeID) quarantinedPeer { return quarantinedPeer{node: node} })
	g.publishQuarantine()
}

func (g *Guard) publishQuarantine() {
	g.tracker.config.Quarantine.SetPeers(g.group, container.ConvertSlice(g.quarantined, func(p quarantinedPeer) ident.NodeID { return p.node }))
}

func (g *Guard) advanceQuarantine() {
	if len(g.quarantined) == 0 {
		return
	}
	t := g.tracker
	if leader, _ := t.host.GetLeader(g.group); leader != 0 && leader != t.config.Self {
		// That leader serves every node.
		g.startQuarantine(nil)
		return
	}
	now, current := t.config.Clock.GetElapsed(), g.getPublishedMark()
	for index := range g.quarantined {
		p := &g.quarantined[index]
		if heardAt := t.peers[p.node].heardAt; current == (Mark{}) || heardAt == 0 || now-heardAt > maxQuarantineSilence {
			p.contactSince = 0
			continue
		}
		if p.contactSince == 0 {
			p.contactSince = now
			t.host.SendDescriptor(p.node, g.group)
		}
		t.sendMark(p.node, g.group, current)
		if t.tickCount%quarantineProbeTicks == 0 {
			// The answer keeps heardAt current.
			t.host.RequestDescriptor(p.node, g.group)
		}
	}
	previousCount := len(g.quarantined)
	g.quarantined = slices.DeleteFunc(g.quarantined, func(p quarantinedPeer) bool {
		return p.contactSince != 0 && t.peers[p.node].heardAt-p.contactSince >= quarantinePeriod
	})
	if len(g.quarantined) != previousCount {
		g.publishQuarantine()
	}
}
