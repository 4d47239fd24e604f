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
// Only answers to probes count as contact, because a peer that does not receive the marks reports no conflict.

const (
	quarantinePeriod = 3 * time.Second
	// maxQuarantineSilence is the time without an answer of a peer after which its quarantinePeriod starts again.
	maxQuarantineSilence = 2 * time.Second
	// quarantineProbeTicks is the number of calls of Tracker.RunTimers between two probes of a quarantined peer.
	quarantineProbeTicks = 5
)

type quarantinedPeer struct {
	node ident.NodeID
	// contactSince is the start of the peer's contact with a leader that serves, or 0.
	contactSince time.Duration
	// answeredAt is the local time of the peer's last answer to a probe, or 0.
	answeredAt time.Duration
}

// getProbeNonce differs from the leadership's nonce, which is even. A voter takes a query with that nonce as a check of its log.
func (g *Guard) getProbeNonce() uint32 { return g.nonce | 1 }

// recordProbeAnswer takes the sender and the nonce of a messageEvidence.
func (g *Guard) recordProbeAnswer(from ident.NodeID, nonce uint32) {
	index := slices.IndexFunc(g.quarantined, func(p quarantinedPeer) bool { return p.node == from })
	if index >= 0 && nonce == g.getProbeNonce() {
		g.quarantined[index].answeredAt = g.tracker.config.Clock.GetElapsed()
	}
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
		if p.answeredAt == 0 || now-p.answeredAt > maxQuarantineSilence {
			p.contactSince = 0
		} else if p.contactSince == 0 {
			p.contactSince = now
			t.host.SendDescriptor(p.node, g.group)
		}
		t.sendMark(p.node, g.group, current)
		if p.contactSince == 0 || t.tickCount%quarantineProbeTicks == 0 {
			t.sendQuery(p.node, g.group, g.getProbeNonce())
		}
	}
	previousCount := len(g.quarantined)
	g.quarantined = slices.DeleteFunc(g.quarantined, func(p quarantinedPeer) bool {
		return p.contactSince != 0 && p.answeredAt-p.contactSince >= quarantinePeriod
	})
	if len(g.quarantined) != previousCount {
		g.publishQuarantine()
	}
}
