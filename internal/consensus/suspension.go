package consensus

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus/suspension"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A leader suspends a silent voter, so that it or the other follower, its partner, can restart without that voter's report.
//
//  1. From storing a suspension, a voter is bound: it exchanges no Raft message with the suspended node.
//  2. The follower accepts it once it has the leader's preceding log. Each of the two then has every entry and every
//     term that the other has shared with the suspended node.
//  3. A bound voter is released once it has stored the end, and the partner or a majority of the witnesses has too.
//  4. A restarted voter omits the suspended node's report if its partner reports the suspension as effective, and a
//     majority of the witnesses has no end of it. Its earlier processes have then been bound throughout.

// suspensionTimeouts is the silence of a voter, in election timeouts, after which its leader suspends it.
const suspensionTimeouts = 4

// suspensionProgress is the part of a replica's suspension state that a restart discards.
type suspensionProgress struct {
	// blockedNode is the node of the suspension that binds the replica, or 0.
	blockedNode ident.NodeID
	// storedEnds has the State.Ended of each node that has answered since it stored the replica's incarnation ID.
	storedEnds map[ident.NodeID]suspension.ID
	nextSendAt time.Duration
	// nextRepairAt limits the rate of repairWitnesses.
	nextRepairAt time.Duration
}

// isRaftKind reports the messages that can carry a promise or an entry.
func (k messageKind) isRaftKind() bool {
	return k == kindRaft || k == kindSnapshotChunk || k == kindSnapshotAck || k == kindLogRequest || k == kindLogEntries
}

func (g *group) isBlocked(m *member, kind messageKind) bool {
	return g.suspension.blockedNode == m.peer.id && kind.isRaftKind()
}

// getSuspensionState omits a suspension from before the group's last forced recovery, which has chosen new voters.
func (g *group) getSuspensionState() suspension.State {
	state := g.host.incarnations.suspensions[g.id]
	if state.Current != nil && g.descriptor.Epoch >= state.Current.Epoch+topology.RecoveryEpochGap {
		state.Current = nil
	}
	return state
}

func (g *group) updateBlockedNode() {
	g.suspension.blockedNode = 0
	if current := g.getSuspensionState().Current; current != nil {
		g.suspension.blockedNode = current.Node
	}
}

// storeSuspensionState also delays the replica's reports until state is durable.
func (g *group) storeSuspensionState(state suspension.State) {
	h := g.host
	h.incarnations.suspensions[g.id] = state
	g.admission.position, g.suspension.nextSendAt = h.incarnations.appendVector(&h.wal, g.id), 0
	g.updateBlockedNode()
}

func (g *group) storeSuspension(next suspension.Suspension) {
	g.storeSuspensionState(suspension.State{Current: &next, Ended: g.getSuspensionState().Ended})
}

func (g *group) storeSuspensionEnd(id suspension.ID) {
	if state := g.getSuspensionState(); id.IsAbove(state.Ended) {
		g.storeSuspensionState(suspension.State{Current: state.Current, Ended: id})
	}
}

// recordMemberMessage ends the suspension of a member that answers again.
func (g *group) recordMemberMessage(m *member) {
	m.receivedAt = g.host.now
	if g.suspension.blockedNode == m.peer.id {
		g.ensureIncarnation()
		g.storeSuspensionEnd(g.getSuspensionState().Current.ID)
	}
}

func (g *group) isSilent(m *member) bool {
	return g.host.now-m.receivedAt >= suspensionTimeouts*g.host.config.ElectionTimeout
}

// advanceSuspension runs in each tick.
func (g *group) advanceSuspension() {
	h, state := g.host, g.getSuspensionState()
	if h.now < g.suspension.nextSendAt || !g.isVectorDurable() || g.isDetachedFromGroup() {
		return
	}
	g.suspension.nextSendAt = h.now + h.config.HeartbeatInterval
	switch current := state.Current; {
	case current == nil:
		g.proposeSuspension(state.Ended)
	case state.GetOpen() == nil:
		g.confirmSuspensionEnd(current)
	case g.isSuspensionObsolete(current):
		g.storeSuspensionEnd(current.ID)
	case !g.recovery.HasJoined():
		if g.isSuspensionReported(current) {
			g.queryWitnesses(current)
		}
	default:
		// The suspended node gets no heartbeats, and may send nothing unasked.
		g.sendSuspensionState(g.findMember(uint64(current.Node)), true)
		if !current.IsEffective {
			g.sendSuspensionState(g.findMember(uint64(current.Partner)), true)
		}
		g.repairWitnesses(current, state.Ended)
	}
}

// isSuspensionObsolete reports that s can no longer shorten a restart.
func (g *group) isSuspensionObsolete(s *suspension.Suspension) bool {
	d := &g.descriptor
	isAbandoned := !s.IsEffective && (g.state != raft.StateLeader || g.term != s.ID.Term)
	// A restarted replica may have an old descriptor, and its partner may know that the suspension is effective.
	isRecovering := g.isVoter() && !g.recovery.IsComplete()
	return !isRecovering && (isAbandoned || !g.isVoter() || !d.HasVoter(s.Partner) || !d.HasMember(s.Node))
}

func (g *group) proposeSuspension(ended suspension.ID) {
	h := g.host
	if !g.isServing || !g.recovery.IsComplete() || len(g.descriptor.Voters) != topology.ReplicaCount || h.config.SelectWitnesses == nil {
		return
	}
	// The voters precede the learners.
	silent, partner := g.members[0], g.members[1]
	if g.isSilent(partner) {
		silent, partner = partner, silent
	}
	id := suspension.ID{Term: g.term}
	if ended.Term == g.term {
		id.Counter = ended.Counter + 1
	}
	if !g.isSilent(silent) || g.isSilent(partner) || !id.IsAbove(ended) {
		return
	}
	witnesses, maySuspend := h.config.SelectWitnesses(g.id, silent.peer.id)
	if !maySuspend {
		return
	}
	g.logger.Info("suspending a silent voter", "voter", silent.peer.id, "term", g.term)
	g.storeSuspension(suspension.Suspension{ID: id, Epoch: g.descriptor.Epoch, LastIndex: g.log.GetLastIndex(),
		Node: silent.peer.id, Partner: partner.peer.id, Witnesses: witnesses})
}

// putSuspensionState encodes an ended suspension only as its end.
func (g *group) putSuspensionState(w *wire.Writer) {
	state := g.getSuspensionState()
	suspension.PutState(w, suspension.State{Current: state.GetOpen(), Ended: state.Ended})
}

// sendSuspensionState requires that the state is durable. m may be nil.
func (g *group) sendSuspensionState(m *member, needsReply bool) {
	if m == nil {
		return
	}
	w := g.beginMessage(m, kindSuspension)
	g.putSuspensionState(w)
	w.PutBool(needsReply)
	g.sendMessage(m, false)
}

func (g *group) handleSuspensionState(m *member, r *wire.Reader) {
	received, needsReply := suspension.ReadState(r), r.GetBool()
	if r.Err != nil {
		return
	}
	g.mergeSuspensionState(m, received)
	// Otherwise the sender repeats its message.
	if needsReply && g.isVectorDurable() {
		g.sendSuspensionState(m, false)
	}
}

// mergeSuspensionState returns the ID of an effective suspension that m shares with this replica, or the zero ID.
func (g *group) mergeSuspensionState(m *member, received suspension.State) (effectiveID suspension.ID) {
	g.storeSuspensionEnd(received.Ended)
	if received.Current == nil || received.Current.Partner != g.host.config.Self {
		return effectiveID
	}
	state, shared := g.getSuspensionState(), *received.Current
	shared.Partner = m.peer.id
	if !shared.IsEffective {
		if state.Current == nil && shared.ID.IsAbove(state.Ended) && g.mayAcceptSuspension(m, &shared) {
			shared.IsEffective = true
			g.storeSuspension(shared)
		}
		return effectiveID
	}
	// This node has stored an effective suspension, although it may have forgotten that. So no earlier one binds it.
	if current := state.Current; current == nil || shared.ID.IsAbove(current.ID) || shared.ID == current.ID && !current.IsEffective {
		g.storeSuspension(shared)
	}
	return shared.ID
}

// mayAcceptSuspension relies on the order of the write-ahead log, in which the entries precede the suspension.
func (g *group) mayAcceptSuspension(leader *member, s *suspension.Suspension) bool {
	g.processReady()
	last, suspended := g.log.GetLastID(), g.findMember(uint64(s.Node))
	hasLeaderLog := last.Term == s.ID.Term && last.Index >= s.LastIndex
	isFollower := g.recovery.IsComplete() && g.leader == leader.peer.id && g.term == s.ID.Term
	// A node that only the leader cannot reach would end each suspension at once.
	return isFollower && hasLeaderLog && suspended != nil && g.isSilent(suspended)
}

// isSuspensionReported reports that the partner of s has reported it as effective, together with a complete log.
func (g *group) isSuspensionReported(s *suspension.Suspension) bool {
	partner := g.findMember(uint64(s.Partner))
	return partner != nil && partner.IsVoter && partner.Report.SuspensionID == s.ID && !partner.Report.IsBlank && !partner.Report.IsLogDamaged
}

// omitSuspendedReport counts the suspended member as having reported an empty log, once that is all that a
// restarted voter lacks.
func (g *group) omitSuspendedReport() {
	s := g.getSuspensionState().GetOpen()
	// With five voters, the suspended one could lead without either of the two.
	if s == nil || g.recovery.HasJoined() || !g.isVoter() || len(g.descriptor.Voters) > topology.ReplicaCount+1 || !g.isSuspensionReported(s) {
		return
	}
	for _, m := range g.members {
		if !m.HasReported() && m.peer.id != s.Node {
			return
		}
	}
	hasNoEnd := func(ended suspension.ID) bool { return s.ID.IsAbove(ended) }
	suspended := g.findMember(uint64(s.Node))
	if suspended != nil && !suspended.HasReported() && (len(s.Witnesses) == 0 || g.hasWitnessMajority(s, hasNoEnd)) {
		g.logger.Info("the replica restarts without the report of a suspended voter", "voter", s.Node)
		suspended.ReportedAt = g.host.now
	}
}
