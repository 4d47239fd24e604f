package consensus

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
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
		h.otherIncarnations[incarnation] = h.allocateOrdinal()
	}
	p.namedOrdinal = max(p.namedOrdinal, h.otherIncarnations[incarnation])
}

// allocateOrdinal invalidates every earlier confirmation, including the echoes in flight.
func (h *Host) allocateOrdinal() int {
	for _, p := range h.peers {
		if p.isConnected() {
			// A nonce stays odd.
			p.challenge += 2
		}
	}
	h.lastOrdinal++
	return h.lastOrdinal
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
		if m.peer.confirmedOrdinal == h.lastOrdinal {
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

// putIncarnations ends a position report. Its receiver may be unable to reach a clone that this node has accepted.
func (g *group) putIncarnations(w *wire.Writer, receiver *member) {
	for _, m := range g.members {
		if m != receiver && m.peer.supportsNotices && receiver.peer.supportsNotices {
			w.PutUint(m.getRaftID())
			w.PutFixed(m.peer.incarnation)
		}
	}
}

func (g *group) readIncarnations(r *wire.Reader) {
	for r.HasMore() {
		m, incarnation := g.findMember(r.GetUint()), r.GetFixed()
		if r.Err == nil && m != nil && !slices.Contains(m.reportedIncarnations, incarnation) {
			m.reportedIncarnations = append(m.reportedIncarnations, incarnation)
		}
	}
}

// findPendingNotice returns the index of the first element of reportedIncarnations that m has yet to learn of, or -1.
func (m *member) findPendingNotice() int {
	for index := m.notifiedCount; index < len(m.reportedIncarnations); index++ {
		if m.reportedIncarnations[index] != m.peer.incarnation {
			return index
		}
	}
	return -1
}

func (g *group) sendIncarnationNotices() {
	for _, m := range g.members {
		if index := m.findPendingNotice(); index < 0 {
			m.notifiedCount = len(m.reportedIncarnations)
		} else if m.peer.supportsNotices && g.host.now >= m.nextNoticeAt {
			m.nextNoticeAt = g.host.now + g.host.config.HeartbeatInterval
			g.beginMessage(m, kindIncarnationNotice).PutFixed(m.reportedIncarnations[index])
			g.sendMessage(m, false)
		}
	}
}

func (g *group) handleIncarnationNotice(m *member, r *wire.Reader) {
	if incarnation := r.GetFixed(); r.Err == nil {
		g.recordNotice(m.peer, incarnation)
		g.beginMessage(m, kindIncarnationAck).PutFixed(incarnation)
		g.sendMessage(m, false)
	}
}

// recordNotice ignores a predecessor that the recovery covers. In a later session, the notice stems from a report that
// followed the recovery, so even a known process may have resumed.
func (g *group) recordNotice(p *peer, incarnation uint64) {
	h, state := g.host, &g.recovery
	isLaterSession := state.hasJoined && !slices.Contains(state.memberIncarnations, p.incarnation)
	if h.isPredecessor(incarnation) && !isLaterSession && !state.isDeclared {
		return
	}
	h.recordOtherIncarnation(p, incarnation)
	if isLaterSession && p.namedOrdinal <= state.checkedOrdinal {
		p.namedOrdinal = h.allocateOrdinal()
	}
}

func (m *member) handleIncarnationAck(r *wire.Reader) {
	if index := m.findPendingNotice(); index >= 0 && r.GetFixed() == m.reportedIncarnations[index] {
		m.notifiedCount = index + 1
	}
}

// awaitsCloneCheck reports that this replica and m must not form a quorum yet, because either may have had a clone.
func (g *group) awaitsCloneCheck(m *member) bool {
	return g.mayHaveMetClone(m) || m.findPendingNotice() >= 0 && m.peer.supportsNotices
}
