package consensus

import (
	"iter"

	"go.etcd.io/raft/v3"

	"github.com/galloway-freight/fencetx/internal/consensus/directory"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Role is the part that a replica has in its group.
type Role string

// The roles of a replica.
const (
	RoleRecovering Role = "recovering"
	RoleFollower   Role = "follower"
	RoleCandidate  Role = "candidate"
	RoleLeader     Role = "leader"
	RoleLearner    Role = "learner"
	// RoleRemoved is that of a former member, which keeps its data until its replacement votes or it is set aside.
	RoleRemoved Role = "removed"
	// RoleDisputed is that of a replica of another generation than the group's descriptor.
	RoleDisputed Role = "disputed"
)

// IsVoter reports whether a replica with the role is a voter.
func (r Role) IsVoter() bool { return r != RoleLearner && r != RoleRemoved && r != RoleDisputed }

// GroupStatus describes one replica.
type GroupStatus struct {
	Group ident.GroupID
	Role  Role
	Term  uint64
	// Epoch is that of the replica's descriptor.
	Epoch uint64
	// Generation is that of the replica's data.
	Generation uint64
	// Leader is 0 if the replica knows no leader of Term.
	Leader ident.NodeID
	// CheckpointIndex is the last entry that the durable checkpoint includes.
	CheckpointIndex, AppliedIndex, CommitIndex, LastIndex uint64
	// LastTerm is the term of the entry at LastIndex.
	LastTerm uint64
	// IsRecovered reports that the replica has caught up since its restart, and counts in quorums.
	IsRecovered bool
	// WaitingFor lists the members that a recovering replica without a leader needs to hear, and does not.
	WaitingFor []ident.NodeID
	// IsReceivingSnapshot reports that a snapshot transfer to this replica is in progress.
	IsReceivingSnapshot bool
	// IsWaitingForSpace reports that the replica needs a snapshot for which the disk has no space.
	IsWaitingForSpace bool
	// Damage describes the damage that the replica's peers have yet to repair, or is empty.
	Damage string
	// IsCheckpointDamaged is false if only the log is damaged.
	IsCheckpointDamaged bool
	// MayLackEntries reports that the replica is blank, empty or damaged, and so may lack entries that it has acknowledged.
	MayLackEntries bool
	// HasBlankQuorum reports that the replica has stopped, because a quorum of the voters is blank.
	HasBlankQuorum bool
	// IsCheckpointLost reports that no key of the checkpoint is readable, and that the log cannot replace it.
	IsCheckpointLost bool
	// IsDivergent reports that the leader of Term lacks a committed entry of the replica.
	IsDivergent bool
	// IsSetAsideDue reports that the group has given the replica up, and that the node is copying it to Config.SetAside.
	IsSetAsideDue bool
	// RepairCount counts the repairs since the replica's start.
	RepairCount int
	// VerifiedIndex is the last entry at which the replica's records were found equal to those of a quorum, or 0.
	VerifiedIndex uint64
	// IsDigestDisputed reports that another replica has other records, and that no quorum confirms these.
	IsDigestDisputed bool
}

// GetStatus describes the replicas in the order of their start.
func (h *Host) GetStatus() []GroupStatus {
	statuses := make([]GroupStatus, len(h.groups))
	for index, g := range h.groups {
		statuses[index] = GroupStatus{
			Group: g.id, Role: g.getRole(), Term: g.term, Epoch: g.descriptor.Epoch, Leader: g.leader,
			Generation:      g.getDataGeneration(),
			CheckpointIndex: g.manifest.last.Index, AppliedIndex: g.appliedIndex,
			CommitIndex: g.commitIndex, LastIndex: g.log.GetLastIndex(), LastTerm: g.log.GetLastID().Term,
			IsRecovered: g.recovery.IsComplete() && g.directoryEntry.Damage.GetReason() == "",
			Damage:      g.getReportedDamage(), IsCheckpointDamaged: g.isCheckpointDamaged(), RepairCount: g.repairCount,
			VerifiedIndex: g.verifiedIndex, IsDigestDisputed: g.isDigestDisputed(),
			IsCheckpointLost: g.isCheckpointLost(), IsDivergent: h.GetDivergentTerm(g.id) != 0,
			MayLackEntries: g.mayLackEntries() || !g.hasEntries(),
			HasBlankQuorum: !g.recovery.IsComplete() && g.hasBlankQuorum(),
			WaitingFor:     g.getAwaitedMembers(), IsReceivingSnapshot: g.inbound != nil,
			IsSetAsideDue: g.directoryEntry.IsSetAsideDue(), IsWaitingForSpace: g.isWaitingForSpace(),
		}
	}
	return statuses
}

func isProposal(data []byte) bool {
	return len(data) > 0 && !isDescriptorEntry(data) && !isDigestEntry(data)
}

// IterateUnapplied yields the term and the data of each proposal in the log of a hosted group that its machine lacks.
func (h *Host) IterateUnapplied(id ident.GroupID) iter.Seq2[uint64, []byte] {
	g := h.groupsByID[id]
	return func(yield func(uint64, []byte) bool) {
		for index := max(g.appliedIndex, g.log.Base.Index) + 1; index <= g.log.GetLastIndex(); index++ {
			entry := g.log.GetEntry(index)
			if isProposal(entry.Data) && !yield(entry.GetTerm(), entry.Data) {
				return
			}
		}
	}
}

func (g *group) getRole() Role {
	switch {
	case g.state == raft.StateLeader:
		return RoleLeader
	case g.directoryEntry.GetState() == directory.ReplicaDisputed:
		return RoleDisputed
	case !g.isMember():
		return RoleRemoved
	case !g.isVoter():
		return RoleLearner
	case !g.recovery.IsComplete() || g.isCheckpointDamaged():
		return RoleRecovering
	case g.state == raft.StateFollower:
		return RoleFollower
	default:
		return RoleCandidate
	}
}

func (g *group) getAwaitedMembers() []ident.NodeID {
	if g.recovery.IsComplete() || g.leader != 0 || !g.isMember() {
		return nil
	}
	var awaited []ident.NodeID
	for _, m := range g.members {
		if g.host.now-m.ReportedAt > g.host.config.ElectionTimeout {
			awaited = append(awaited, m.peer.id)
		}
	}
	return awaited
}
