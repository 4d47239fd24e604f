package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Damping of the return to the preferred replica, in election timeouts. That replica must be eligible for
// minEligibleTimeouts. The period doubles, up to maxDampingShift times, with each handover that follows the
// previous one within dampingResetTimeouts.
const (
	minEligibleTimeouts  = 2
	maxDampingShift      = 4
	dampingResetTimeouts = 100
)

// maxCatchUpTimeouts is the number of election timeouts after a node's start for which its catch-up postpones the return
// of its leaderships. One replica that cannot catch up must not keep the others away for ever.
const maxCatchUpTimeouts = 100

// yieldTimeouts is the number of election timeouts for which YieldLeadership lasts.
const yieldTimeouts = 10

// requestTimeouts is the number of election timeouts for which RequestHandover lasts, and by which its target may lag.
// A slow leader sees every follower lag.
const requestTimeouts = 5

// handover moves the leadership to target. The machine prepares and steps down first, so no proposal
// can be dropped. The leader then resigns in any case: if the target does not take over, an ordinary
// election starts a new term.
type handover struct {
	target *member
	// isTransferring reports that the machine has stepped down, at startedAt.
	isTransferring bool
	startedAt      time.Duration
	dampingShift   int
	// stalledAt is the time since which a follower's disk is ahead of the leader's slow disk, or 0.
	stalledAt time.Duration
	// requested is the target of a RequestHandover, which lapses at requestedUntil.
	requested      ident.NodeID
	requestedUntil time.Duration
}

// YieldLeadership makes the local replica of a group hand over its leadership, and not campaign, for
// yieldTimeouts election timeouts.
func (h *Host) YieldLeadership(id ident.GroupID) {
	if g := h.groupsByID[id]; g != nil {
		g.yieldUntil = h.now + yieldTimeouts*h.config.ElectionTimeout
	}
}

// RequestHandover makes the local leader of a group hand over to target, if that is current. A repeated request keeps
// its first target.
func (h *Host) RequestHandover(id ident.GroupID, target ident.NodeID) {
	g := h.groupsByID[id]
	if g == nil || !g.isServing {
		return
	}
	if g.findRequestedSuccessor() == nil {
		g.handover.requested = target
	}
	g.handover.requestedUntil = h.now + requestTimeouts*h.config.ElectionTimeout
}

// GetHandoverTarget returns the successor of a group's local leader. The machine may call it from PrepareHandover.
func (h *Host) GetHandoverTarget(id ident.GroupID) ident.NodeID {
	return h.groupsByID[id].handover.target.peer.id
}

func (g *group) findRequestedSuccessor() *member {
	h, m := g.host, g.findMember(uint64(g.handover.requested))
	if m == nil || h.now >= g.handover.requestedUntil || !m.IsVoter || !m.isEligible || !g.isReachable(m) ||
		h.now-m.replicatedAsOf > requestTimeouts*h.config.ElectionTimeout {
		return nil
	}
	return m
}

func (h *Host) isSlow(node ident.NodeID) bool { return h.config.IsSlow != nil && h.config.IsSlow(node) }

// hasLaggingReplica reports that a voter of a recently started node is copying what it has missed. That takes the node's
// links and processors, so the requests of a group that it led meanwhile would queue behind the copies.
func (h *Host) hasLaggingReplica() bool {
	return h.now < maxCatchUpTimeouts*h.config.ElectionTimeout &&
		slices.ContainsFunc(h.groups, func(g *group) bool { return g.leader != 0 && g.isVoter() && !g.recovery.IsComplete() })
}

func (g *group) isHeld() bool { return g.host.config.IsHeld != nil && g.host.config.IsHeld(g.id) }

func (g *group) isYielding() bool { return g.host.isDraining || g.host.now < g.yieldUntil }

func (g *group) trackEligibility(m *member) {
	now, timeout := g.host.now, g.host.config.ElectionTimeout
	if m.matchIndex >= m.targetIndex {
		if now-m.caughtUpAt < timeout {
			m.snapshotBytes = 0
		}
		m.replicatedAsOf = m.caughtUpAt
		m.targetIndex, m.caughtUpAt = g.log.GetLastIndex(), now
	}
	if !m.IsVoter || !m.isEligible || now-m.caughtUpAt >= timeout || now-m.lastReceivedAt >= timeout {
		m.ineligibleAt = now
	}
}

// findSuccessor returns the most preferred member that is eligible in this tick, if possible not a slow one, or nil.
func (g *group) findSuccessor() (fallback *member) {
	for _, m := range g.members {
		switch {
		case m.ineligibleAt >= g.host.now:
		case !g.host.isSlow(m.peer.id):
			return m
		case fallback == nil:
			fallback = m
		}
	}
	return fallback
}

func (g *group) planHandover() {
	h, state := g.host, &g.handover
	if state.isTransferring {
		return
	}
	requested := g.findRequestedSuccessor()
	successor, isLeaving := cmp.Or(requested, g.findSuccessor()), requested != nil || g.isYielding()
	if g.detectStall() {
		g.logger.Warn("leader's disk is stalled", "term", g.term, "sync_age", h.wal.getSyncAge(h.now))
		if successor == nil {
			g.resignLeadership()
		} else {
			state.target = successor
			g.beginTransfer()
		}
		return
	}
	if state.target != nil && (successor == nil || !isLeaving && (successor != state.target || successor.rank != 0)) {
		g.cancelHandover()
	}
	if successor == nil || !g.isServing {
		return
	}
	if h.now-state.startedAt > dampingResetTimeouts*h.config.ElectionTimeout {
		state.dampingShift = 0
	}
	isHome := successor.rank == 0 && !successor.isCatchingUp && !h.isSlow(successor.peer.id) && !g.isHeld()
	if isLeaving || isHome && h.now-successor.ineligibleAt >= minEligibleTimeouts*h.config.ElectionTimeout<<state.dampingShift {
		state.target = successor
	}
}

func (g *group) cancelHandover() {
	g.handover.target = nil
	if g.isServing {
		g.machine.CancelHandover()
	}
}

// detectStall reports that the disk has been stalled for three election timeouts. It requires a
// follower with a working disk, because a stall of all disks is no reason for an election.
func (g *group) detectStall() bool {
	h, state := g.host, &g.handover
	if !h.isDiskSlow() || !slices.ContainsFunc(g.members, func(m *member) bool { return m.matchIndex > g.durableIndex }) {
		state.stalledAt = 0
		return false
	}
	if state.stalledAt == 0 {
		state.stalledAt = h.now
	}
	return h.now-state.stalledAt >= 2*h.config.ElectionTimeout
}

func (g *group) beginTransfer() {
	state := &g.handover
	state.isTransferring, state.startedAt = true, g.host.now
	state.dampingShift = min(state.dampingShift+1, maxDampingShift)
	g.stopServing()
}

// mayRequestCampaign reports that target will have the whole log when the request arrives. A slow leader saves its
// long round trip: its request follows the last entry on the same lane.
func (g *group) mayRequestCampaign(target *member) bool {
	lastIndex := g.log.GetLastIndex()
	return target.matchIndex >= lastIndex || g.host.isSlow(g.host.config.Self) && target.isReplicating && target.nextIndex > lastIndex
}

func (g *group) advanceHandover() {
	state := &g.handover
	if g.isServing && g.machine.PrepareHandover() {
		g.beginTransfer()
	}
	if g.processReady(); !state.isTransferring {
		return
	}
	g.refreshProgress()
	if !g.mayRequestCampaign(state.target) && g.host.now-state.startedAt < g.host.config.ElectionTimeout {
		return
	}
	g.logger.Info("transferring leadership", "term", g.term, "target", state.target.peer.id)
	g.deliverMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), To: new(state.target.getRaftID()), Term: new(g.term)})
	g.resignLeadership()
}

// RaiseTerm makes the leader of a group resign, and campaign in a term above term.
func (h *Host) RaiseTerm(id ident.GroupID, term uint64) {
	g := h.groupsByID[id]
	if g == nil || !g.isServing || g.term >= term {
		return
	}
	g.raiseTerm(term)
	g.skipElectionTimeout()
}
