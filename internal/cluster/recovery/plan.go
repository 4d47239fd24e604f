package recovery

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/gap"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/engine/lossdetection"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Plan starts one generation of a cluster. Each node stores it in JSON, so its field names are part of the disk format.
type Plan struct {
	Instance   instance.ID
	Generation generation.ID
	// Tokens has the directory of each node that takes part.
	Tokens map[ident.NodeID]generation.Token
	Lost   []ident.NodeID
	Groups []GroupPlan
	// Abandoned, unless zero, has superseded the nodes' generation. The plan gives up its commits.
	Abandoned generation.ID `json:",omitzero"`
	// MinTimestamp is the lowest clock reading of the generation. It exceeds those of the commits that any plan has lost.
	MinTimestamp clock.Timestamp `json:",omitzero"`
	// Inherited has the other groups of earlier plans, which a node may not have stored in its replicas before it froze.
	Inherited []GroupPlan `json:",omitempty"`
}

// GroupPlan continues one group on two or three voters. The first is the source.
type GroupPlan struct {
	ID         ident.GroupID
	Descriptor topology.Descriptor
	// StartTerm is above every term that a lost node can have used. It is 0 in a plan of cluster version 8.
	StartTerm uint64 `json:",omitzero"`
	// Losses has the gaps of this plan and of earlier ones.
	Losses gap.PlannedLosses `json:",omitempty"`
	// IsOnlyUnverified reports a group that needs no recovery, except that a lost node may have had evidence of a loss.
	IsOnlyUnverified bool `json:",omitzero"`
	// Kept has the voters that keep their replicas. It is empty if the group starts again without data.
	Kept []ident.NodeID
	// SetAside has the other nodes with data of the group.
	SetAside []ident.NodeID `json:",omitempty"`
	// SalvagedLog is nil unless the source is damaged. It is then the end of the source's log.
	SalvagedLog *topology.LogPosition `json:",omitempty"`
	// MayLoseCommits is false if the source has every commit of the group.
	MayLoseCommits bool `json:",omitzero"`
	// Assumed has the voters on whose disks that rests. Nothing shows whether one is an earlier copy.
	Assumed []ident.NodeID `json:",omitempty"`
	// IsCheckpointDamaged reports that records of any age may be lost.
	IsCheckpointDamaged bool `json:",omitzero"`
	// UnfinishedRestore is the backup's ID for a shard that must stay closed if it has lost its restore marker.
	UnfinishedRestore string `json:",omitzero"`
	// LoggedAt is the last wall clock reading in the source's log, in Unix seconds, or 0. It only informs the operator.
	LoggedAt int64
	// Loss is the latest evidence of entries that the source lacks, or zero.
	Loss lossdetection.Loss `json:",omitzero"`
}

// MayLoseCommits reports whether the cluster may lack an acknowledged commit afterwards.
func (p *Plan) MayLoseCommits() bool {
	return p.Abandoned.IsValid() ||
		slices.ContainsFunc(p.Groups, func(group GroupPlan) bool { return group.MayLoseCommits })
}

// ListEmptyGroups returns the groups that start again without data.
func (p *Plan) ListEmptyGroups() (groups []ident.GroupID) {
	for _, group := range p.Groups {
		if len(group.Kept) == 0 {
			groups = append(groups, group.ID)
		}
	}
	return groups
}

// ListAssumedNodes returns the nodes whose disks the plan takes to be current.
func (p *Plan) ListAssumedNodes() (nodes []ident.NodeID) {
	for _, group := range p.Groups {
		nodes = append(nodes, group.Assumed...)
	}
	return slices.Compact(slices.Sorted(slices.Values(nodes)))
}

// indexGroups returns the last plan of each group that a recovery has changed.
func (p *Plan) indexGroups() map[ident.GroupID]GroupPlan {
	groups := map[ident.GroupID]GroupPlan{}
	for _, group := range slices.Concat(p.Inherited, p.Groups) {
		groups[group.ID] = group
	}
	return groups
}

// GetLosses returns the GroupPlan.Losses of each group.
func (p *Plan) GetLosses() map[ident.GroupID]gap.PlannedLosses {
	losses := map[ident.GroupID]gap.PlannedLosses{}
	for id, group := range p.indexGroups() {
		losses[id] = group.Losses
	}
	return losses
}

// ReadPlan returns the plan that started the generation of state. It is empty if the node has not applied one.
func ReadPlan(state generation.State) (*Plan, error) {
	plan := &Plan{}
	if state.Generation.Counter == 0 || len(state.Plan) == 0 {
		return plan, nil
	}
	if err := json.Unmarshal(state.Plan, plan); err != nil {
		return nil, fmt.Errorf("decode the plan of generation %s: %w", state.Generation, err)
	}
	return plan, nil
}

func (p *Plan) encodeJSON() []byte {
	encoded, err := json.Marshal(p)
	invariant.Check(err == nil, "a plan has a JSON encoding")
	return encoded
}

// ApplyTo is a node's one durable step of a recovery. It fails unless the plan names the token of node's directory.
func (p *Plan) ApplyTo(node ident.NodeID, lifecycle *generation.Lifecycle) error {
	return lifecycle.Apply(p.Tokens[node], p.Instance, p.Generation, p.encodeJSON())
}

// GetNodeGroups returns the consensus.Config.Plan of node.
func (p *Plan) GetNodeGroups(node ident.NodeID) map[ident.GroupID]consensus.PlannedGroup {
	groups := map[ident.GroupID]consensus.PlannedGroup{}
	for index, group := range slices.Concat(p.Inherited, p.Groups) {
		planned := consensus.PlannedGroup{Descriptor: group.Descriptor, StartTerm: group.StartTerm, KeepsReplica: slices.Contains(group.Kept, node)}
		if node == group.Descriptor.Voters[0] {
			planned.SalvagedLog = group.SalvagedLog
			// An earlier plan has named another token.
			planned.IsCreator = index >= len(p.Inherited) && (len(group.Kept) == 0 || group.SalvagedLog != nil)
		}
		groups[group.ID] = planned
	}
	return groups
}
