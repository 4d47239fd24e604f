package testbed

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
)

// GetProcess returns the paths and the current PID of a node of a local cluster.
func (t *Testbed) GetProcess(index int) devcluster.Node {
	return t.local.GetNodes()[t.findProcess(index)]
}

// DrainNode stops a node of a local cluster with SIGTERM.
func (t *Testbed) DrainNode(ctx context.Context, index int) error {
	t.setKilled(index, true)
	exitCode, err := t.local.Drain(ctx, t.findProcess(index))
	if err == nil && exitCode != 0 {
		err = fmt.Errorf("node %s has the exit code %d after SIGTERM, expected 0", t.Nodes[index].Name, exitCode)
	}
	return err
}

// RunDamagedNode calls damage, after which a node of a local cluster may refuse to continue, and kills
// the node if it is still running at the end of timeout. It reports whether the node stopped by itself.
// Any exit code but 1, such as that of a panic, is an error.
func (t *Testbed) RunDamagedNode(ctx context.Context, index int, timeout time.Duration, damage func() error) (hasStopped bool, err error) {
	t.mutex.Lock()
	t.damagedNode = t.Nodes[index].Name
	t.mutex.Unlock()
	if err := damage(); err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	exitCode, err := t.local.WaitExit(ctx, t.findProcess(index))
	hasStopped = err == nil
	process := t.GetProcess(index)
	if err := t.KillNodes([]int{index}); err != nil {
		return false, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// OnExit may run after this function has returned.
	t.damagedNode, t.damagedPIDs = "", append(t.damagedPIDs, process.PID)
	if hasStopped && exitCode != 1 {
		return true, fmt.Errorf("damaged node %s has the exit code %d, expected 1; see %s", process.Name, exitCode, process.LogPath)
	}
	return hasStopped, nil
}

// WaitReady blocks until every node that is not killed is ready. The error names one that was not when ctx ended.
func (t *Testbed) WaitReady(ctx context.Context) error {
	for index, node := range t.Nodes {
		if t.IsLocal() && t.isNodeKilled(index) {
			continue
		}
		for {
			// The request outlives ctx, so that the error has the node's state and not the cancellation.
			requestContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), statusTimeout)
			status, err := node.admin.GetNodeStatus(requestContext)
			cancel()
			if status.GetIsReady() {
				break
			}
			select {
			case <-ctx.Done():
				return fmt.Errorf("node %s is not ready: %w; error=%v replicas=%v", node.Name, context.Cause(ctx), err, status.GetReplicas())
			case <-time.After(pollInterval):
			}
		}
	}
	return nil
}

// RecoverCluster runs recover --accept-loss at one node, with no lost node. It fails if a group would start empty.
func (t *Testbed) RecoverCluster(ctx context.Context, index int) error {
	plan, err := t.Nodes[index].admin.Recover(ctx, &adminv1.RecoverRequest{AcceptLoss: true})
	if err == nil && plan.Generation != "" && !plan.IsApplied {
		return fmt.Errorf("recover has not applied its plan {%v}", plan)
	}
	return err
}

// InjectLinkFault replaces the faults of the links of one node.
func (t *Testbed) InjectLinkFault(ctx context.Context, index int, request *adminv1.InjectLinkFaultRequest) error {
	return t.Nodes[index].admin.InjectLinkFault(ctx, request)
}

// StallDisk blocks the writes of one node for duration.
func (t *Testbed) StallDisk(ctx context.Context, index int, duration time.Duration) error {
	return t.Nodes[index].admin.InjectDiskFault(ctx, &adminv1.InjectDiskFaultRequest{Stall: durationpb.New(duration)})
}
