package admin

import (
	"cmp"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// ListShardLoads returns the loads of at most limit shards, as their leaders report them, the busiest first.
func ListShardLoads(nodes []*adminv1.NodeStatus, limit int) (loads []*adminv1.ReplicaLoad) {
	for _, node := range nodes {
		for _, replica := range node.Load.GetReplicas() {
			if replica.ShardLeader != "" {
				loads = append(loads, replica)
			}
		}
	}
	truncateList(&loads, limit, func(left, right *adminv1.ReplicaLoad) int {
		return cmp.Or(cmp.Compare(right.BusyCores, left.BusyCores), cmp.Compare(left.GroupId, right.GroupId))
	})
	return loads
}

// ListBalancingOperations returns at most limit operations of the sites' planners, the newest first.
func ListBalancingOperations(nodes []*adminv1.NodeStatus, limit int) (operations []*adminv1.BalancingOperation) {
	for _, node := range nodes {
		operations = append(operations, node.Planner.GetOperations()...)
	}
	truncateList(&operations, limit, func(left, right *adminv1.BalancingOperation) int {
		return cmp.Compare(left.Age.AsDuration(), right.Age.AsDuration())
	})
	return operations
}
