package admin

import (
	"context"
	"fmt"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
)

// DecodeChanges is DecodeChange for each change of response.
func DecodeChanges(response *adminv1.GetTopologyResponse) (changes []topology.Change, err error) {
	changes = make([]topology.Change, len(response.Changes))
	for index, message := range response.Changes {
		if changes[index], err = DecodeChange(message); err != nil {
			return nil, err
		}
	}
	return changes, nil
}

// SplitShard returns once shard has split once more. The node leader, unless that is empty, leads the new shard.
func (c *Client) SplitShard(ctx context.Context, shard, leader string) error {
	response, err := c.GetTopology(ctx)
	if err != nil {
		return err
	}
	changes, err := DecodeChanges(response)
	if err != nil {
		return err
	}
	goal := topology.NewSplitGoal(changes, shard)
	goal.Node = leader
	var waitReason string
	err = c.ChangeTopology(ctx, &adminv1.ChangeTopologyRequest{Goal: EncodeChange(goal)}, 0,
		func(step *adminv1.ChangeTopologyResponse) { waitReason = step.WaitReason })
	if err != nil {
		return fmt.Errorf("split %s, which last waited because %q: %w", shard, waitReason, err)
	}
	return nil
}
