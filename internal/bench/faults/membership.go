package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/bench/driver"
	"github.com/galloway-freight/fencetx/internal/bench/testbed"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
)

const (
	// KindReplace needs nodes whose replacement delay is well below recoveryTimeout, such as ReplacementDelay.
	KindReplace = "replace"
	// ReplacementDelay is also shorter than the longest of the other faults, which then cause replacements too.
	ReplacementDelay = 4 * time.Second

	// maxMoveFaultDelay is about the duration of an undisturbed move of a small group.
	maxMoveFaultDelay = 1500 * time.Millisecond
)

// moveReplica moves a replica and back. During the first move, one of the group's nodes is killed or loses its disk.
func (s *sequence) moveReplica(ctx context.Context) error {
	bed := s.Testbed
	groups, err := s.waitForPlacement(ctx)
	if err != nil {
		return err
	}
	group := groups[s.random.IntN(len(groups))]
	targets := slices.DeleteFunc(slices.Clone(bed.Nodes), func(node testbed.Node) bool {
		return slices.Contains(group.Replicas, node.Name)
	})
	if len(targets) == 0 {
		s.addDescription("skipped: every node has a replica of %s", group.Name)
		return nil
	}
	target := targets[s.random.IntN(len(targets))]
	move := testbed.Move{Group: group.Name, Source: group.Replicas[s.random.IntN(len(group.Replicas))], Target: target.Name}
	for _, name := range group.Replicas {
		if bed.Nodes[bed.FindNode(name)].Site == target.Site {
			move.Source = name
		}
	}
	names := append(slices.Clone(group.Replicas), target.Name)
	order, isWiped := s.random.Perm(len(names)), s.random.IntN(2) == 0
	failedNode, controller := bed.FindNode(names[order[0]]), bed.FindNode(names[order[1]])
	s.addDescription("%s from=%s to=%s killed=%s wiped=%t", move.Group, move.Source, move.Target, bed.Nodes[failedNode].Name, isWiped)

	ctx, cancel := context.WithTimeout(ctx, 3*recoveryTimeout)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- bed.MoveReplica(ctx, controller, move, bed.Deadline) }()
	if err = errors.Join(s.failNode(ctx, failedNode, isWiped, maxMoveFaultDelay), <-result); err != nil {
		return err
	}
	return bed.MoveReplica(ctx, controller, testbed.Move{Group: move.Group, Source: move.Target, Target: move.Source}, bed.Deadline)
}

// replaceNode keeps a node dead until its groups have replaced it and have survived a restart of one of their
// other nodes. It then starts the node, which must get its replicas back.
func (s *sequence) replaceNode(ctx context.Context) error {
	bed, index := s.Testbed, s.drawNodes(1)[0]
	dead := bed.Nodes[index]
	groups, err := s.waitForPlacement(ctx)
	if err != nil {
		return err
	}
	position := slices.IndexFunc(groups, func(group *adminv1.GroupPlacement) bool { return slices.Contains(group.Replicas, dead.Name) })
	if position < 0 || len(bed.Sites) == topology.ReplicaCount && len(bed.GetSiteNodes(dead.Site)) == 1 {
		s.addDescription("skipped: it has no replica that another node could take")
		return nil
	}
	others := slices.DeleteFunc(groups[position].Replicas, func(name string) bool { return name == dead.Name })
	neighbour := bed.FindNode(others[s.random.IntN(len(others))])
	s.addDescription("restarted=%s", bed.Nodes[neighbour].Name)
	if err := bed.KillNodes([]int{index}); err != nil {
		return err
	}
	_, err = s.waitForGroups(ctx, neighbour, func(group *adminv1.GroupPlacement) bool {
		return len(group.Replicas) == topology.ReplicaCount && len(group.Learners) == 0 && !slices.Contains(group.Replicas, dead.Name)
	})
	if err == nil {
		err = errors.Join(s.killAndRestart(ctx, []int{neighbour}), waitReady(ctx, bed))
	}
	if err = errors.Join(err, bed.RestartNodes([]int{index})); err != nil {
		return err
	}
	_, err = s.waitForPlacement(ctx)
	return err
}

// waitForPlacement returns the groups once every node is ready and no group is changing.
func (s *sequence) waitForPlacement(ctx context.Context) ([]*adminv1.GroupPlacement, error) {
	if err := waitReady(ctx, s.Testbed); err != nil {
		return nil, err
	}
	return s.waitForGroups(ctx, 0, func(group *adminv1.GroupPlacement) bool {
		return slices.Equal(group.Replicas, group.Placement) && len(group.Learners) == 0
	})
}

// waitForGroups returns the groups once each of them is as expected at the node with the given index.
func (s *sequence) waitForGroups(ctx context.Context, index int,
	isExpected func(*adminv1.GroupPlacement) bool) ([]*adminv1.GroupPlacement, error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for {
		groups, err := s.Testbed.GetGroups(ctx, index)
		for _, group := range groups {
			if !isExpected(group) {
				err = fmt.Errorf("after %v, a group is still {%v}", recoveryTimeout, group)
			}
		}
		if err == nil || !driver.SleepUntil(ctx, time.Now().Add(retryInterval)) {
			return groups, err
		}
	}
}
