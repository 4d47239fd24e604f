package consensus

import (
	"slices"
	"time"
)

// cloneCheckTimeouts is the duration of a clone check, in election timeouts.
const cloneCheckTimeouts = 2

// cloneCheck handles a member that names another process of this node, unknown when the replica joined Raft. That is
// a predecessor, or a clone whose votes and acknowledgements the replica lacks. The replica ignores that member until
// another recovered voter confirms its session, which a clone would have ended in order to join. Without a
// confirmation, the replica repeats its recovery.
type cloneCheck struct {
	// checkedOrdinal is the last ordinal of Host.otherIncarnations that the recovery or a confirmation covers.
	checkedOrdinal int
	// cloneCheckDeadline is 0 unless a check is in progress.
	cloneCheckDeadline time.Duration
}

// recordOtherIncarnation records that p has had a session with another process of this node.
func (h *Host) recordOtherIncarnation(p *peer, incarnation uint64) {
	if incarnation == 0 || incarnation == h.incarnation {
		return
	}
	if h.otherIncarnations[incarnation] == 0 {
		h.otherIncarnations[incarnation] = len(h.otherIncarnations) + 1
		for _, other := range h.peers {
			if other.isConnected() {
				// An echo of the previous challenge may precede that process. A nonce stays odd.
				other.challenge += 2
			}
		}
	}
	p.namedOrdinal = max(p.namedOrdinal, h.otherIncarnations[incarnation])
}

func (g *group) mayHaveMetClone(m *member) bool {
	return g.recovery.hasJoined && m.peer.namedOrdinal > g.recovery.checkedOrdinal
}

func (g *group) advanceCloneCheck() {
	h, check := g.host, &g.recovery.cloneCheck
	if !g.isMember() || !slices.ContainsFunc(g.members, g.mayHaveMetClone) {
		check.cloneCheckDeadline = 0
		return
	}
	for _, m := range g.members {
		if !m.isVoter || !m.isRecovered || g.mayHaveMetClone(m) {
			continue
		}
		if m.peer.confirmedOrdinal == len(h.otherIncarnations) {
			*check = cloneCheck{checkedOrdinal: m.peer.confirmedOrdinal}
			return
		}
		m.peer.needsConfirmation = true
	}
	if check.cloneCheckDeadline == 0 {
		check.cloneCheckDeadline = h.now + cloneCheckTimeouts*h.config.ElectionTimeout
	}
	// The end of an installation starts the Raft node.
	if h.now >= check.cloneCheckDeadline && !g.isInstallingSnapshot() {
		g.repeatRecovery()
	}
}

func (g *group) repeatRecovery() {
	g.logger.Warn("the replica recovers again, because a member has had a session with another process of this node")
	g.stopNode()
	g.stopTransfers()
	g.discardInboundSnapshot()
	g.deferred, g.recovery = nil, recovery{}
	for _, m := range g.members {
		m.report, m.reportedAt = positionReport{}, distantPast
	}
}
