package consensus

import (
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/galloway-freight/fencetx/internal/consensus/entrylog"
)

const (
	// placeholderRaftID is a voter that never answers. It is above every node ID.
	placeholderRaftID = math.MaxUint32 + 1
	// reachableRetentionFactor multiplies RetainedBytes for a follower that answers.
	reachableRetentionFactor = 8
)

// follower is a leader's state for one member in one term.
type follower struct {
	// matchIndex, nextIndex and isReplicating copy the library's Progress.
	matchIndex, nextIndex uint64
	isReplicating         bool
	// hasUnansweredHeartbeat limits the responses that reach the library to one between two heartbeats.
	hasUnansweredHeartbeat bool
	// isProbeAllowed lets one empty append pass after a heartbeat response.
	isProbeAllowed                      bool
	sentAt, heartbeatAt, lastReceivedAt time.Duration
	// The member last reached targetIndex, the leader's last index at the previous such time, at caughtUpAt.
	targetIndex uint64
	caughtUpAt  time.Duration
	// replicatedAsOf is a time at which the leader had no entry that the member lacks now.
	replicatedAsOf time.Duration
	// isCopyingLog reports that the member copies this learner's log. The last part sent follows copiedAfter.
	isCopyingLog bool
	copiedAfter  entrylog.ID
	// ineligibleAt is the last time at which the member could not have taken over.
	ineligibleAt time.Duration
	transfer     *outboundSnapshot
	// repairIndex is 0 unless the member's checkpoint is damaged. It then needs a snapshot that includes this entry.
	repairIndex uint64
	// snapshotBytes is the volume of snapshots sent since the member was last caught up, plus the log's size at each repeat.
	snapshotBytes int
}

func (g *group) beginLeadership() {
	g.proposedEpoch = 0
	for _, m := range g.members {
		g.resetFollower(m)
		// Slow votes predict slow acknowledgements, so the first quorum check is extended as well.
		m.lastReceivedAt += g.election.timeout - g.host.config.ElectionTimeout
	}
}

func (g *group) stopTransfers() {
	for _, m := range g.members {
		g.stopTransfer(m)
	}
}

func (g *group) endLeadership() {
	g.stopTransfers()
	g.handover.target, g.handover.isTransferring, g.handover.stalledAt = nil, false, 0
	g.handover.requested = 0
	g.resetElectionTimer()
	g.stopServing()
}

// resignLeadership makes the leader a follower in the same term. The library has no such call, so a new node
// replaces the old one.
func (g *group) resignLeadership() {
	g.stopNode()
	g.startNode()
}

func (g *group) resetFollower(m *member) {
	g.stopTransfer(m)
	now := g.host.now
	m.follower = follower{
		lastReceivedAt: now, ineligibleAt: now, caughtUpAt: distantPast, replicatedAsOf: distantPast, targetIndex: g.log.GetLastIndex(),
	}
}

// resetProgress makes the library forget the acknowledgements of a member that has restarted, whose
// log may have shrunk. The library never lowers Match, so the member is removed and added in this node's
// memory only. With the placeholder, every intermediate quorum contains a real one.
func (g *group) resetProgress(m *member) {
	addition := raftpb.ConfChangeAddLearnerNode
	if m.IsVoter {
		addition = raftpb.ConfChangeAddNode
	}
	g.applyConfChange(raftpb.ConfChangeAddNode, placeholderRaftID)
	g.applyConfChange(raftpb.ConfChangeRemoveNode, m.getRaftID())
	g.applyConfChange(addition, m.getRaftID())
	g.applyConfChange(raftpb.ConfChangeRemoveNode, placeholderRaftID)
	g.resetFollower(m)
}

func (g *group) refreshProgress() {
	g.node.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if m := g.findMember(raftID); m != nil {
			m.matchIndex, m.nextIndex = progress.Match, progress.Next
			m.isReplicating = progress.State == tracker.StateReplicate
		} else {
			g.durableIndex = progress.Match
		}
	})
}

// isInFastestQuorum reports that a commit is expected to wait for m. Followers are ordered by their
// acknowledgements, and then by rank. A slow one precedes none.
func (g *group) isInFastestQuorum(m *member) bool {
	fasterCount := 0
	for _, other := range g.members {
		isAhead := other.matchIndex > m.matchIndex || other.matchIndex == m.matchIndex && other.rank < m.rank
		if other.IsVoter && isAhead && !g.host.isSlow(other.peer.id) {
			fasterCount++
		}
	}
	return m.IsVoter && fasterCount < g.getRemoteQuorum()
}

func (g *group) isReachable(m *member) bool {
	return g.host.now-m.lastReceivedAt < 2*g.host.config.ElectionTimeout
}

func (g *group) runLeaderTimers() {
	g.refreshProgress()
	reachableCount := 0
	for _, m := range g.members {
		if m.IsVoter && g.isReachable(m) {
			reachableCount++
		}
		g.sendDueHeartbeat(m)
		g.trackEligibility(m)
		g.advanceTransfer(m)
	}
	if reachableCount < g.getRemoteQuorum() {
		g.logger.Warn("leader has no quorum", "term", g.term)
		g.resignLeadership()
		return
	}
	g.planHandover()
}

// sendDueHeartbeat sends nothing while appends and acknowledgements flow. A follower with a slow disk
// delays its acknowledgements but answers heartbeats, and so stays reachable.
func (g *group) sendDueHeartbeat(m *member) {
	now, config := g.host.now, &g.host.config
	isSilent := now-m.lastReceivedAt >= config.ElectionTimeout/2
	if now-m.heartbeatAt < config.HeartbeatInterval || now-m.sentAt < config.HeartbeatInterval && !isSilent {
		return
	}
	m.heartbeatAt, m.hasUnansweredHeartbeat = now, true
	g.deliverMessage(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), To: new(m.getRaftID()), Term: new(g.term), Commit: new(min(m.matchIndex, g.commitIndex)),
	})
}

// isFirstEntryNeeded reports that a follower lacks the first entry in memory, and that the log is
// within the limit for that follower. The limit grows with the snapshots sent to it, since the entries
// that accumulate during a transfer would otherwise force the next one.
func (g *group) isFirstEntryNeeded() bool {
	if g.state != raft.StateLeader {
		return false
	}
	for _, m := range g.members {
		heldIndex, byteLimit := m.matchIndex, g.host.config.RetainedBytes
		if m.transfer != nil {
			heldIndex = max(heldIndex, m.transfer.last.Index)
		}
		if g.isReachable(m) {
			byteLimit = byteLimit*reachableRetentionFactor + m.snapshotBytes
		} else {
			// A short outage must not cost a copy of a large checkpoint.
			byteLimit = min(max(byteLimit, g.storedBytes), byteLimit*reachableRetentionFactor)
		}
		if heldIndex <= g.log.Base.Index && g.log.ByteCount <= byteLimit || g.awaitsCheckpointAtBase(m) {
			return true
		}
	}
	return false
}

// awaitsCheckpointAtBase reports that m needs the pending checkpoint as its snapshot, and that the first entry in
// memory follows that checkpoint. Without the entry, the transfer would wait for the next checkpoint, and so on.
func (g *group) awaitsCheckpointAtBase(m *member) bool {
	return g.checkpoint != nil && g.checkpoint.manifest.last == g.log.Base && m.transfer == nil && g.needsSnapshot(m)
}
