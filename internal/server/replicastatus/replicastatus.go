// Package replicastatus converts the state of replicas, and the plans that recover them, to the operator's messages.
package replicastatus

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/engine/lossdetection"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// maxAwaitedNames bounds the status of a large cluster, in which every leader waits for every node after a start.
const maxAwaitedNames = 64

// AddReplicas sets the instance, the replicas and the unfinished restore of node.
func AddReplicas(node *adminv1.NodeStatus, status *engine.Status) {
	node.Instance, node.AwaitedPeers = status.Instance.String(), status.Topology.GetNodeNames(status.AwaitedPeers)
	node.UnfinishedRestore = status.UnfinishedRestore
	for _, group := range status.Groups {
		node.Replicas = append(node.Replicas, convertReplica(status, group))
	}
}

func convertReplica(status *engine.Status, group consensus.GroupStatus) *adminv1.ReplicaStatus {
	layout, step, history := status.Topology, status.Steps[group.Group], status.Progress[group.Group]
	awaitedNodes := slices.Concat(group.WaitingFor, history.AwaitedWitnesses)
	replica := &adminv1.ReplicaStatus{
		Group: layout.GetGroup(group.Group).Name, GroupId: uint32(group.Group), Role: string(group.Role), Term: group.Term,
		CheckpointIndex: group.CheckpointIndex, AppliedIndex: group.AppliedIndex, CommitIndex: group.CommitIndex, LastIndex: group.LastIndex,
		IsRecovered: group.IsRecovered, IsReceivingSnapshot: group.IsReceivingSnapshot,
		Epoch: group.Epoch, WaitingFor: layout.GetNodeNames(awaitedNodes[:min(len(awaitedNodes), maxAwaitedNames)]),
		Damage: group.Damage, IsCheckpointDamaged: group.IsCheckpointDamaged, RepairCount: uint32(group.RepairCount),
		VerifiedIndex: group.VerifiedIndex, IsDigestDisputed: group.IsDigestDisputed, IndexFailure: status.IndexFailures[group.Group],
		IndexLag:   status.IndexLags[group.Group],
		WaitReason: step.WaitReason, IsHandingOver: step.NeedsHandover,
		LastTerm: cmp.Or(history.LoggedMark.Term, group.LastTerm), IsEmpty: group.IsCheckpointLost, IsDivergent: group.IsDivergent,
		AwaitsTopology: slices.Contains(status.ShardsAwaitingTopology, group.Group),
		IsRefusing:     history.IsRefusing, HasBlankQuorum: group.HasBlankQuorum, LogTime: convertUnixTime(history.LoggedAt),
		Loss: convertLoss(layout, history.Loss), AcceptedLoss: convertLoss(layout, history.AcceptedLoss),
	}
	if !group.IsCheckpointDamaged {
		replica.LastEntryCount = history.LoggedMark.EntryCount
		replica.IsEmpty = !history.HasData
	}
	if leader := layout.GetNode(group.Leader); leader != nil {
		replica.Leader = leader.Name
	}
	return replica
}

func convertLoss(layout *topology.Topology, loss lossdetection.Loss) *adminv1.LossEvidence {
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

// ConvertRecovery names the groups and nodes of result.
func ConvertRecovery(layout *topology.Topology, result recovery.Result) *adminv1.RecoverResponse {
	plan := result.Plan
	if plan == nil {
		return &adminv1.RecoverResponse{}
	}
	response := &adminv1.RecoverResponse{
		Generation: plan.Generation.String(), IsApplied: result.IsApplied, MayLoseCommits: plan.MayLoseCommits() || result.HasCompletedLoss,
		AbandonedGeneration: plan.Abandoned.String(), AssumedNodes: layout.GetNodeNames(plan.ListAssumedNodes()),
	}
	for _, group := range plan.Groups {
		voters := layout.GetNodeNames(group.Descriptor.Voters)
		response.Groups = append(response.Groups, &adminv1.GroupRecovery{
			Group: layout.GetGroup(group.ID).Name, Node: voters[0], SecondNode: voters[1],
			MayLoseCommits: group.MayLoseCommits, IsEmpty: len(group.Kept) == 0, IsDamaged: group.IsCheckpointDamaged,
			LogTime: convertUnixTime(group.LoggedAt), Loss: convertLoss(layout, group.Loss),
			SetAsideNodes: layout.GetNodeNames(group.SetAside),
		})
	}
	return response
}
