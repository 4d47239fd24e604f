// Package replicastatus converts an engine's status to the messages from which the recover command selects a replica.
// A node and the simulator share it.
package replicastatus

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/engine/progress"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// AddReplicas sets the instance, the replicas and the forced recoveries of node.
func AddReplicas(node *adminv1.NodeStatus, status *engine.Status) {
	node.Instance, node.AwaitedPeers = status.Instance.String(), status.Topology.GetNodeNames(status.AwaitedPeers)
	for _, group := range status.Groups {
		node.Replicas = append(node.Replicas, convertReplica(status, group))
	}
	node.ForcedRecoveries = map[string]*adminv1.ForcedRecovery{}
	for _, state := range status.Recoveries {
		name := status.Topology.GetGroup(state.Group).Name
		node.ForcedRecoveries[name] = &adminv1.ForcedRecovery{Generation: state.Generation, IsPending: state.IsPending}
	}
}

func convertReplica(status *engine.Status, group consensus.GroupStatus) *adminv1.ReplicaStatus {
	layout, step, history := status.Topology, status.Steps[group.Group], status.Progress[group.Group]
	replica := &adminv1.ReplicaStatus{
		Group: layout.GetGroup(group.Group).Name, GroupId: uint32(group.Group), Role: string(group.Role), Term: group.Term,
		CheckpointIndex: group.CheckpointIndex, AppliedIndex: group.AppliedIndex, CommitIndex: group.CommitIndex, LastIndex: group.LastIndex,
		IsRecovered: group.IsRecovered, IsReceivingSnapshot: group.IsReceivingSnapshot,
		Epoch: group.Epoch, WaitingFor: layout.GetNodeNames(slices.Concat(group.WaitingFor, history.AwaitedWitnesses)),
		Damage: group.Damage, IsCheckpointDamaged: group.IsCheckpointDamaged, RepairCount: uint32(group.RepairCount),
		VerifiedIndex: group.VerifiedIndex, IsDigestDisputed: group.IsDigestDisputed,
		IsRecoverySource: group.IsRecoverySource, WaitReason: step.WaitReason, IsHandingOver: step.NeedsHandover,
		LastTerm: cmp.Or(history.LoggedMark.Term, group.LastTerm), IsEmpty: group.IsCheckpointLost, IsDivergent: group.IsDivergent,
		IsRefusing: history.IsRefusing, HasBeenCurrent: history.HasBeenCurrent, LogTime: convertUnixTime(history.LoggedAt),
		Loss: convertLoss(layout, history.Loss), AcceptedLoss: convertLoss(layout, history.AcceptedLoss),
	}
	if !group.IsCheckpointDamaged {
		replica.LastEntryCount = history.LoggedMark.EntryCount
		replica.IsEmpty = !history.HasData
	}
	if group.Role == consensus.RoleSuperseded {
		replica.SupersededGeneration, replica.IsConflicting = &group.Generation, group.IsConflicting
	}
	if leader := layout.GetNode(group.Leader); leader != nil {
		replica.Leader = leader.Name
	}
	return replica
}

func convertLoss(layout *topology.Topology, loss progress.Loss) *adminv1.LossEvidence {
	if loss.Witness == 0 {
		return nil
	}
	witness := layout.GetNodeNames([]ident.NodeID{loss.Witness})[0]
	return &adminv1.LossEvidence{Witness: witness, ReceiveTime: convertUnixTime(loss.ReceivedAt), MinEntryCount: loss.MinEntryCount}
}

func convertUnixTime(seconds int64) *timestamppb.Timestamp {
	if seconds == 0 {
		return nil
	}
	return timestamppb.New(time.Unix(seconds, 0))
}
