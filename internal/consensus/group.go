package consensus

import (
	"fmt"
	"io"
	"log"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus/directory"
	"github.com/galloway-freight/fencetx/internal/consensus/entrylog"
	"github.com/galloway-freight/fencetx/internal/consensus/recovery"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// Flow control toward one follower. A larger entry travels alone.
const (
	maxAppendBytes     = 1 << 20
	maxInflightBytes   = 8 << 20
	maxInflightAppends = 1024
)

// raftLogger discards the library's messages and keeps its panics. The Host logs state changes itself.
var raftLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// group is the local replica of one Raft group.
type group struct {
	host    *Host
	id      ident.GroupID
	machine Machine
	// waitForApply may be nil.
	waitForApply func() error
	logger       *slog.Logger

	directoryEntry *directory.Entry
	// descriptor is that of directoryEntry, except while updateMembers runs.
	descriptor topology.Descriptor
	// scannedIndex is the last committed entry that was checked for a descriptor.
	scannedIndex uint64
	// proposedEpoch is that of the last descriptor that the leader has proposed in its term, or 0.
	proposedEpoch uint64
	// rank is this replica's index among the voters and then the learners.
	rank int
	// yieldUntil is the end of a YieldLeadership.
	yieldUntil time.Duration
	// members are the other voters and learners, by rank.
	members []*member

	// node is nil while the replica takes no part in Raft: until it has heard every member, and while
	// it installs a snapshot.
	node *raft.RawNode
	// isDirty reports that node may have output. The next five fields are exact only when it is false.
	isDirty     bool
	state       raft.StateType
	leader      ident.NodeID
	term        uint64
	commitIndex uint64
	log         entrylog.Log

	appliedIndex uint64
	// durableIndex is the last entry on the disk of a leader.
	durableIndex uint64
	// isServing holds between Machine.BecomeLeader and Machine.StepDown.
	isServing bool
	// divergentTerm is the last term whose leader lacked a committed entry of this replica, or 0.
	divergentTerm uint64

	// firstPosition is the oldest write-ahead log record that a restart needs, or 0 if it needs none.
	firstPosition, lastPosition storage.Position
	// retainedPosition is a durable record that the log keeps after a checkpoint, or 0. The log then shows the
	// replica's term and last entry even if the store is lost.
	retainedPosition storage.Position
	deferred         []deferredMessage

	admission  admission
	suspension suspensionProgress
	election   election
	handover   handover
	recovery   recovery.Progress
	relocation relocation
	checkpointState
	repairState
	blankState
	digestState
	inbound        *inboundSnapshot
	lastTransferID transferID
	spaceShortage  spaceShortage
}

// member is another replica of a group.
type member struct {
	peer *peer
	rank int
	// firstVersion is that of the descriptor with which this replica learned of the member. A message of an
	// earlier version may be from or for a replica that has since been deleted.
	firstVersion uint64
	// These are the flags of the member's last message.
	isEligible, isRecovered, isCatchingUp bool
	// isAckUrgent is the flagUrgent of the member's last append.
	isAckUrgent bool
	// receivedAt is the time of the member's last message of any kind.
	receivedAt time.Duration
	digest     digest
	recovery.Member
	memberAdmission
	follower
}

func (m *member) getRaftID() uint64 { return uint64(m.peer.id) }

func newGroup(h *Host, e *directory.Entry) *group {
	g := &group{host: h, id: e.Group, directoryEntry: e, logger: h.config.Logger.With("group", e.Group)}
	g.machine, g.waitForApply = h.config.OpenMachine(e.Group)
	g.setDescriptor(e.Descriptor)
	return g
}

func (g *group) getRaftID() uint64 { return uint64(g.host.config.Self) }

func (g *group) findMember(raftID uint64) *member {
	for _, m := range g.members {
		if m.getRaftID() == raftID {
			return m
		}
	}
	return nil
}

// getRemoteQuorum returns how many other voters form a quorum together with this replica.
func (g *group) getRemoteQuorum() int { return len(g.descriptor.Voters) / 2 }

func (g *group) reportFailure(action string, err error) {
	g.host.reportFailure(fmt.Errorf("group %d: %s: %w", g.id, action, err))
}

// startNode joins Raft as a follower without a leader.
func (g *group) startNode() {
	if g.isDetachedFromGroup() {
		return
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID: g.getRaftID(),
		// The node is never ticked. With CheckQuorum it therefore ignores vote requests for as long as
		// it knows a leader, and runElectionTimer decides when it forgets one.
		ElectionTick:              2,
		HeartbeatTick:             1,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		Storage:                   raftStorage{g},
		Applied:                   g.commitIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxInflightBytes:          maxInflightBytes,
		MaxInflightMsgs:           maxInflightAppends,
		Logger:                    raftLogger,
	})
	if err != nil {
		g.reportFailure("start Raft", err)
		return
	}
	g.node = node
	g.resetElectionTimer()
}

// stopNode leaves Raft and ends any leadership.
func (g *group) stopNode() {
	g.processReady()
	g.node = nil
	g.setState(raft.StateFollower, 0)
	g.isDirty = false
}

// stepNode ignores the library's error, which only reports a message that it has dropped.
func (g *group) stepNode(message *raftpb.Message) {
	if g.node != nil {
		_ = g.node.Step(message)
		g.isDirty = true
	}
}

func (g *group) runTimers() {
	g.processReady()
	g.ensureIncarnation()
	g.advanceBlankState()
	if !g.recovery.IsComplete() && g.isMember() {
		g.advanceRecovery()
	}
	g.advanceAdmission()
	g.advanceSuspension()
	g.queryVoters()
	g.expireInboundSnapshot()
	switch {
	case g.node == nil:
	case g.state == raft.StateLeader:
		g.runLeaderTimers()
	default:
		g.advanceLogCopies()
		g.runElectionTimer()
	}
}

// processReady moves the library's output to the logs and the network.
func (g *group) processReady() {
	if !g.isDirty {
		return
	}
	for g.node.HasReady() {
		ready := g.node.Ready()
		previousTerm := g.term
		if !raft.IsEmptyHardState(ready.HardState) {
			g.term, g.commitIndex = ready.GetTerm(), ready.GetCommit()
		}
		// A commit index alone is not written: the next record carries it, or a leader repeats it.
		if len(ready.Entries) > 0 || g.term != previousTerm {
			g.writeRecord(ready.Entries)
		}
		if ready.SoftState != nil {
			g.setState(ready.RaftState, ident.NodeID(ready.Lead))
		}
		if g.term != previousTerm {
			g.resetElectionTimer()
		}
		if g.state == raft.StateLeader {
			g.refreshProgress()
		}
		for _, message := range ready.Messages {
			g.routeMessage(message)
		}
		g.releaseDeferred()
	}
	g.isDirty = false
}

func (g *group) setState(state raft.StateType, leader ident.NodeID) {
	wasLeader := g.state == raft.StateLeader
	if leader != 0 && leader != g.leader {
		g.logger.Debug("leader is known", "leader", leader, "term", g.term)
	}
	g.state, g.leader = state, leader
	switch isLeader := state == raft.StateLeader; {
	case isLeader && !wasLeader:
		g.beginLeadership()
	case wasLeader && !isLeader:
		g.endLeadership()
	}
	if leader != 0 {
		g.election.lastLeader, g.election.backoffShift = leader, 0
		g.resetElectionTimer()
	}
}

// applyCommitted may run ahead of the local disk, because a quorum holds each committed entry.
func (g *group) applyCommitted() {
	for g.appliedIndex < g.commitIndex && g.host.err == nil && !g.isCheckpointDamaged() {
		entry := g.log.GetEntry(g.appliedIndex + 1)
		if g.mustPostponeEntry(entry.Data) {
			return
		}
		g.appliedIndex++
		g.bytesSinceCheckpoint += entrylog.GetEntryBytes(entry)
		if isDescriptorEntry(entry.Data) {
			continue
		}
		if isDigestEntry(entry.Data) {
			g.applyDigestEntry()
		} else if len(entry.Data) > 0 {
			if err := g.machine.Apply(entry.GetTerm(), entry.Data); err != nil {
				g.reportFailure(fmt.Sprintf("apply entry %d", g.appliedIndex), err)
			}
		} else if g.state == raft.StateLeader && entry.GetTerm() == g.term && !g.handover.isTransferring {
			g.isServing = true
			g.logger.Info("became leader", "term", g.term)
			g.machine.BecomeLeader(g.term)
		}
	}
}

func (g *group) isMachineLeading() bool {
	isLeading := g.host.config.IsMachineLeading
	return g.isServing && (isLeading == nil || isLeading(g.id))
}

func (g *group) stopServing() {
	if g.isServing {
		g.isServing, g.isDigestProposed = false, false
		g.logger.Info("stepped down", "term", g.term)
		g.machine.StepDown()
	}
}

// compactLog drops applied entries from memory. Every replica keeps an eighth of RetainedBytes, so
// that after an election it can still serve a follower that is slightly behind.
func (g *group) compactLog() {
	if g.isCheckpointDamaged() || g.hasDamagedQuorum() {
		// The log must continue the snapshot that repairs the replica, and a peer may have to copy it.
		return
	}
	for g.log.Base.Index < g.appliedIndex && g.log.ByteCount > g.host.config.RetainedBytes/8 && !g.isFirstEntryNeeded() {
		g.log.DropFirst()
	}
}
