package faults

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// maxSplitFaultDelay is about the duration of an undisturbed split of a small shard.
const maxSplitFaultDelay = 2 * time.Second

// splitShard splits a shard. Meanwhile a node of the source or of the target is killed or loses its disk.
func (s *sequence) splitShard(ctx context.Context) error {
	bed := s.Testbed
	groups, err := s.waitForPlacement(ctx)
	if err != nil {
		return err
	}
	shards := slices.DeleteFunc(groups, func(group *adminv1.GroupPlacement) bool { return !strings.Contains(group.Name, "/shard-") })
	source := shards[s.random.IntN(len(shards))]
	leader := bed.Nodes[s.random.IntN(len(bed.Nodes))].Name
	names := append(slices.Clone(source.Replicas), source.Replicas[0], leader)
	failedNode, isWiped := bed.FindNode(names[s.random.IntN(len(names))]), s.random.IntN(2) == 0
	controller := (failedNode + 1 + s.random.IntN(len(bed.Nodes)-1)) % len(bed.Nodes)
	s.addDescription("%s to=%s killed=%s wiped=%t", source.Name, leader, bed.Nodes[failedNode].Name, isWiped)

	ctx, cancel := context.WithTimeout(ctx, 3*recoveryTimeout)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- bed.SplitShard(ctx, controller, source.Name, leader) }()
	return errors.Join(s.failNode(ctx, failedNode, isWiped, maxSplitFaultDelay), <-result)
}

// failNode kills and restarts a node within maxDelay. With isWiped it returns with an empty disk.
func (s *sequence) failNode(ctx context.Context, index int, isWiped bool, maxDelay time.Duration) error {
	waitForDuration(ctx, s.drawDuration(0, maxDelay))
	if isWiped {
		return s.changeDisk(ctx, index, os.RemoveAll)
	}
	return s.killAndRestart(ctx, []int{index})
}
