package testbed

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// runOnNodes runs action for all indexes at once, so that a fault of several nodes is one event.
func runOnNodes(indexes []int, action func(index int) error) error {
	var actions errgroup.Group
	for _, index := range indexes {
		actions.Go(func() error { return action(index) })
	}
	return actions.Wait()
}

func (t *Testbed) setKilled(index int, isKilled bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isKilled[index] = isKilled
	if !isKilled {
		t.restartCounts[index]++
	}
}

// GetRestartCounts returns, for each node, the number of calls of RestartNodes that have begun.
func (t *Testbed) GetRestartCounts() []int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	counts := make([]int, len(t.Nodes))
	for index := range counts {
		counts[index] = t.restartCounts[index]
	}
	return counts
}

// KillNodes sends SIGKILL to nodes of a local cluster.
func (t *Testbed) KillNodes(indexes []int) error {
	return runOnNodes(indexes, func(index int) error {
		t.setKilled(index, true)
		return t.local.Kill(t.findProcess(index))
	})
}

// CrashNodes is KillNodes for any cluster. The nodes start again by themselves after downtime. RestartNodes must follow.
func (t *Testbed) CrashNodes(ctx context.Context, indexes []int, downtime time.Duration) error {
	return runOnNodes(indexes, func(index int) error {
		t.setKilled(index, true)
		return t.InjectResourceFault(ctx, index, &adminv1.InjectResourceFaultRequest{CrashDowntime: durationpb.New(downtime)})
	})
}

// RestartNodes starts killed nodes again. It does not wait for their readiness.
func (t *Testbed) RestartNodes(indexes []int) error {
	return runOnNodes(indexes, func(index int) error {
		t.setKilled(index, false)
		if !t.IsLocal() {
			return nil
		}
		return t.local.Restart(t.findProcess(index))
	})
}

func (t *Testbed) findProcess(index int) int {
	return slices.Index(t.local.GetURLs(), t.Nodes[index].URL)
}

// CutOffNodes drops all frames between the nodes and the rest of the cluster. Their client ports stay reachable.
func (t *Testbed) CutOffNodes(ctx context.Context, indexes []int) error {
	request := &adminv1.InjectLinkFaultRequest{DropOutbound: true, DropInbound: true}
	for index, node := range t.Nodes {
		if !slices.Contains(indexes, index) {
			request.Peers = append(request.Peers, node.Name)
		}
	}
	return runOnNodes(indexes, func(index int) error { return t.Nodes[index].admin.InjectLinkFault(ctx, request) })
}

// HealNodes ends the link faults of the nodes.
func (t *Testbed) HealNodes(ctx context.Context, indexes []int) error {
	return runOnNodes(indexes, func(index int) error {
		return t.Nodes[index].admin.InjectLinkFault(ctx, &adminv1.InjectLinkFaultRequest{})
	})
}

// ClockFault is a change of a node's clocks. The steps are relative; DriftPPM replaces the earlier drift.
type ClockFault struct {
	WallStep, MonotonicStep time.Duration
	DriftPPM                int64
}

// InjectClockFault changes the clocks of one node.
func (t *Testbed) InjectClockFault(ctx context.Context, index int, fault ClockFault) error {
	return t.Nodes[index].admin.InjectClockFault(ctx, &adminv1.InjectClockFaultRequest{
		Step: durationpb.New(fault.WallStep), MonotonicStep: durationpb.New(fault.MonotonicStep), DriftPpm: &fault.DriftPPM,
	})
}
