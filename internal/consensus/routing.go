package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/galloway-freight/fencetx/internal/consensus/entrylog"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// deferredMessage is a message that promises durability of the group's records up to position.
type deferredMessage struct {
	position storage.Position
	message  *raftpb.Message
}

func (g *group) handleMessage(m *member, kind messageKind, r *wire.Reader) {
	if g.isDetachedFromGroup() {
		return
	}
	switch kind {
	case kindRaft:
		if message, flags := decodeRaftMessage(r, m.getRaftID(), g.getRaftID()); r.Err == nil && g.node != nil {
			g.handleRaftMessage(m, message, flags)
		}
	case kindPositionRequest:
		g.handlePositionRequest(m, r)
	case kindPositionReport:
		g.handlePositionReport(m, r)
	case kindSuspension:
		g.handleSuspensionState(m, r)
	case kindSnapshotChunk:
		g.handleSnapshotChunk(m, r)
	case kindSnapshotAck:
		g.handleSnapshotAck(m, r)
	case kindDigest:
		g.handleDigest(m, r)
	case kindLogRequest:
		g.handleLogRequest(m, r)
	case kindLogEntries:
		g.handleLogEntries(m, r)
	}
}

// handleRaftMessage also drops the messages on which the library would panic.
func (g *group) handleRaftMessage(m *member, message *raftpb.Message, flags raftFlags) {
	m.isEligible, m.isRecovered, m.isCatchingUp = flags&flagEligible != 0, flags&flagRecovered != 0, flags&flagCatchingUp != 0
	g.trackRepair(m, flags&flagDamaged != 0)
	messageType := message.GetType()
	if messageType != raftpb.MsgApp && messageType != raftpb.MsgAppResp {
		// The checks below need exact state. The frequent types do not, and are processed in batches.
		g.processReady()
	}
	switch messageType {
	case raftpb.MsgApp:
		m.isAckUrgent = flags&flagUrgent != 0
		g.host.wal.isUrgent = g.host.wal.isUrgent || m.isAckUrgent
		g.recordLeaderContact(message.GetTerm())
		g.detectDivergence(message)
		if message.GetTerm() == g.divergentTerm {
			return
		}
	case raftpb.MsgHeartbeat:
		if message.GetCommit() > g.log.GetLastIndex() {
			return
		}
		g.recordLeaderContact(message.GetTerm())
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if message.GetIndex() > g.log.GetLastIndex() {
			return
		}
		if message.GetTerm() == g.term {
			m.lastReceivedAt, m.peer.answeredAt = g.host.now, g.host.now
		}
		if message.GetTerm() == g.term && messageType == raftpb.MsgHeartbeatResp {
			// The library may answer each response with a full append, and a resumed follower sends one for
			// every heartbeat in its socket buffer. Heartbeats also overtake a large append.
			if !m.hasUnansweredHeartbeat || g.getUnsentBytes(m) > 0 {
				return
			}
			m.hasUnansweredHeartbeat, m.isProbeAllowed = false, true
		}
	case raftpb.MsgVote, raftpb.MsgPreVote:
		candidate := entrylog.ID{Term: message.GetLogTerm(), Index: message.GetIndex()}
		g.announceLog(m, candidate)
		if g.hasDamagedQuorum() {
			return
		}
		if !g.mayVoteFor(candidate) || messageType == raftpb.MsgPreVote && g.hasPrecedenceOver(m, candidate) {
			return
		}
	case raftpb.MsgTimeoutNow:
		if !g.mayCampaign() {
			return
		}
		g.election.handoverTerm = message.GetTerm()
	}
	g.stepNode(message)
}

// routeMessage handles one message of a Ready whose entries and term are already in the logs.
func (g *group) routeMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgStorageAppend, raftpb.MsgStorageApply:
		for _, response := range message.Responses {
			g.routeMessage(response)
		}
	case raftpb.MsgStorageAppendResp, raftpb.MsgStorageApplyResp:
		// These only release the library's buffers. Quorums count the deferred messages below.
		g.stepNode(message)
	case raftpb.MsgAppResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp:
		// A vote request waits too: recovery relies on a candidate's term being on its disk.
		g.deferred = append(g.deferred, deferredMessage{position: g.lastPosition, message: message})
	default:
		g.deliverMessage(message)
	}
}

func (g *group) releaseDeferred() {
	count := 0
	for count < len(g.deferred) && g.deferred[count].position <= g.host.wal.durablePosition {
		count++
	}
	for index, deferred := range g.deferred[:count] {
		if index+1 == count || !isSuperseded(deferred.message, g.deferred[index+1].message) {
			g.deliverMessage(deferred.message)
		}
	}
	g.deferred = slices.Delete(g.deferred, 0, count)
}

// isSuperseded reports that both messages are acknowledgements and that next implies message.
func isSuperseded(message, next *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp && next.GetType() == raftpb.MsgAppResp &&
		!message.GetReject() && !next.GetReject() &&
		message.GetTo() == next.GetTo() && message.GetTerm() == next.GetTerm() && message.GetIndex() <= next.GetIndex()
}

func (g *group) deliverMessage(message *raftpb.Message) {
	if message.GetTo() == g.getRaftID() {
		g.stepNode(message)
		return
	}
	m := g.findMember(message.GetTo())
	if m == nil {
		return
	}
	isUrgent := true
	switch message.GetType() {
	case raftpb.MsgApp:
		// The library announces each new commit index with an empty append. The next append or
		// heartbeat carries that index, so only an append that detects a loss is worth two messages.
		if len(message.Entries) == 0 && m.isReplicating && !m.isProbeAllowed {
			return
		}
		isUrgent = len(message.Entries) > 0 && (g.host.config.HedgesAppends || g.isInFastestQuorum(m))
		m.sentAt, m.isProbeAllowed = g.host.now, false
	case raftpb.MsgAppResp:
		isUrgent = m.isAckUrgent
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		isUrgent = false
	}
	var flags raftFlags
	if isUrgent {
		flags |= flagUrgent
	}
	if g.isCheckpointDamaged() {
		flags |= flagDamaged
	} else if g.recovery.IsComplete() {
		flags |= flagRecovered
	}
	if g.recovery.IsComplete() && g.mayCampaign() {
		flags |= flagEligible
	}
	if g.host.isCatchingUp {
		flags |= flagCatchingUp
	}
	encodeRaftMessage(g.beginMessage(m, kindRaft), message, flags)
	switch {
	case message.GetType() == raftpb.MsgApp:
		g.sendData(m, isUrgent, message.GetIndex() < g.commitIndex)
	case message.GetType() == raftpb.MsgTimeoutNow && g.handover.isTransferring && m.matchIndex < g.log.GetLastIndex():
		// The request must not overtake the entries.
		g.sendData(m, isUrgent, false)
	default:
		g.sendMessage(m, isUrgent)
	}
}

func (g *group) discardDeferred(m *member) {
	g.deferred = slices.DeleteFunc(g.deferred, func(d deferredMessage) bool { return d.message.GetTo() == m.getRaftID() })
}

// endSession discards what this replica knows about, and owes to, the previous incarnation of m.
func (g *group) endSession(m *member) {
	g.processReady()
	g.discardDeferred(m)
	m.isEligible, m.isRecovered = false, false
	g.recovery.NextRequestAt = 0
	switch {
	case g.state != raft.StateLeader:
		g.suspectLeader(m)
	case m.IsVoter && g.hasRestartedQuorum():
		// Those voters may have deposed this leader and forgotten it. The machine checks that only at an election.
		g.resignLeadership()
	default:
		g.resetProgress(m)
	}
}

// hasRestartedQuorum reports that the other voters that have not recovered form a quorum.
func (g *group) hasRestartedQuorum() bool {
	restartedCount := 0
	for _, m := range g.members {
		if m.IsVoter && !m.isRecovered {
			restartedCount++
		}
	}
	return restartedCount > g.getRemoteQuorum()
}
