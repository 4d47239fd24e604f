package testbed

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
)

// FindNode returns the index of the node with the given name, or -1.
func (t *Testbed) FindNode(name string) int {
	return slices.IndexFunc(t.Nodes, func(node Node) bool { return node.Name == name })
}

// GetGroups returns the descriptors that a node knows.
func (t *Testbed) GetGroups(ctx context.Context, index int) ([]*adminv1.GroupPlacement, error) {
	response, err := t.Nodes[index].admin.GetTopology(ctx)
	return response.GetGroups(), err
}

// Move names a group and two nodes.
type Move struct{ Group, Source, Target string }

// MoveReplica returns once the move is complete. The node with the given index controls it.
func (t *Testbed) MoveReplica(ctx context.Context, index int, move Move, handoverTimeout time.Duration) error {
	goal := admin.EncodeChange(topology.Change{Kind: topology.ChangeMoveReplica, Group: move.Group, Node: move.Target})
	var waitReason string
	err := t.Nodes[index].admin.ChangeTopology(ctx, &adminv1.ChangeTopologyRequest{Goal: goal, Source: move.Source}, handoverTimeout,
		func(step *adminv1.ChangeTopologyResponse) { waitReason = step.WaitReason })
	if err != nil {
		return fmt.Errorf("move %+v, which last waited because %q: %w", move, waitReason, err)
	}
	return nil
}

// SplitShard splits shard once more, through the node with the given index. The node leader leads the new shard.
func (t *Testbed) SplitShard(ctx context.Context, index int, shard, leader string) error {
	return t.Nodes[index].admin.SplitShard(ctx, shard, leader)
}
