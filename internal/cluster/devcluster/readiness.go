package devcluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

const (
	readyPollInterval = 25 * time.Millisecond
	statusTimeout     = 2 * time.Second
)

// WaitNodesReady blocks until the nodes at indexes are ready. If those are all nodes, it also waits
// until every group is served at its home. A node that waits for an operator's command counts as ready.
// If ctx ends first, the error wraps its cause.
func (l *Layout) WaitNodesReady(ctx context.Context, indexes []int) error {
	for _, index := range indexes {
		for {
			err := checkReady(ctx, l.Nodes[index], len(indexes) == len(l.Nodes))
			if err == nil {
				break
			}
			select {
			case <-ctx.Done():
				return fmt.Errorf("%w; last check of node %s: %v", context.Cause(ctx), l.Nodes[index].Name, err)
			case <-time.After(readyPollInterval):
			}
		}
	}
	return nil
}

func checkReady(ctx context.Context, node Node, requireSettled bool) error {
	// The request outlives ctx so that the last check reports the node's state instead of the cancellation.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), statusTimeout)
	defer cancel()
	status, err := admin.NewClient(node.URL).GetNodeStatus(ctx)
	if err != nil || needsOperator(status) || status.IsReady && (status.IsSettled || !requireSettled) {
		return err
	}
	return fmt.Errorf("is_ready=%t is_settled=%t replicas=%v", status.IsReady, status.IsSettled, status.Replicas)
}

func needsOperator(status *adminv1.NodeStatus) bool {
	hasLoss := func(replica *adminv1.ReplicaStatus) bool { return replica.Loss != nil }
	return status.UnfinishedRestore != "" || slices.ContainsFunc(status.Replicas, hasLoss)
}
