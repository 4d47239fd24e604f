package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

const (
	// recheckDelay covers a handover between the farthest sites.
	recheckDelay = 300 * time.Millisecond
	// Above maxRecheckedNodes, handovers do not explain the missing leaders.
	maxRecheckedNodes = 64
)

// recheckLeaders replaces the statuses of the nodes that have a replica without a leader by later ones. Each handover leaves its
// group without a leader for a moment, and among hundreds of groups a gather often meets one. nodes must have every member.
func recheckLeaders(ctx context.Context, cluster Cluster, nodes []*adminv1.NodeStatus) {
	layout, leaderTerms := cluster.GetTopology(), findLeaderTerms(nodes)
	var indexes []int
	for index, node := range nodes {
		if node.Instance != "" && slices.ContainsFunc(node.Replicas, func(replica *adminv1.ReplicaStatus) bool {
			_, hasLeader := leaderTerms[replica.GroupId]
			return replica.IsRecovered && (replica.Leader == "" || !hasLeader)
		}) {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 || len(indexes) > maxRecheckedNodes {
		return
	}
	select {
	case <-ctx.Done():
		return
	case <-time.After(recheckDelay):
	}
	ctx, cancel := context.WithTimeout(ctx, localNodeTimeout)
	defer cancel()
	var requests sync.WaitGroup
	for _, index := range indexes {
		if member := layout.FindNode(nodes[index].Name); member != nil {
			requests.Go(func() {
				if status, err := FetchMemberStatus(ctx, cluster, member.ID); err == nil {
					nodes[index] = status
				}
			})
		}
	}
	requests.Wait()
}
