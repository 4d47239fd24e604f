package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// roleLearner is consensus.RoleLearner. A learner passes through a loss that a later entry accepted.
const roleLearner = "learner"

// RecoverGroup starts the forced recovery of a group.
func (c *Client) RecoverGroup(ctx context.Context, request *adminv1.RecoverGroupRequest) error {
	_, err := callMethod(ctx, c, c.service.RecoverGroup, request)
	return err
}

// DescribeLoss says which commits a log that ends at logTime lacks, according to evidence. Either may be nil.
func DescribeLoss(logTime *timestamppb.Timestamp, evidence *adminv1.LossEvidence) string {
	commits := "all commits"
	switch {
	case logTime == nil:
	case evidence != nil && logTime.AsTime().After(evidence.ReceiveTime.AsTime()):
		// The group served between the loss and the arrival of the evidence, so logTime does not date the loss.
		commits = "commits of any age"
	default:
		commits = "commits after " + logTime.AsTime().Format(time.RFC3339)
	}
	if evidence == nil {
		return commits + " may be lost"
	}
	return fmt.Sprintf("%s may be lost: the log lacks %d or more entries that node %s knew at %s",
		commits, evidence.MinEntryCount, evidence.Witness, evidence.ReceiveTime.AsTime().Format(time.RFC3339))
}

// listDataProblems describes each reason for which nodes refuse service although they work.
func listDataProblems(nodes []*adminv1.NodeStatus) (problems []string) {
	bySubject, nodesByInstance := map[string]string{}, map[string][]string{}
	for _, node := range nodes {
		if node.Instance != "" {
			nodesByInstance[node.Instance] = append(nodesByInstance[node.Instance], node.Name)
		} else if len(node.AwaitedPeers) > 0 {
			problems = append(problems, fmt.Sprintf("node %s has a new data directory, and waits for %s to learn the cluster's instance",
				node.Name, strings.Join(node.AwaitedPeers, ", ")))
		}
		if node.UnknownPeerId != 0 {
			problems = append(problems, fmt.Sprintf("node %s does not know the running node with ID %d, which may have data; "+
				"restart %[1]s with the deployment's current cluster.toml", node.Name, node.UnknownPeerId))
		}
		if node.UnfinishedRestore != "" {
			bySubject[""] = fmt.Sprintf("the restore of backup %s is unfinished, so applications are refused; repeat it unless it is running",
				node.UnfinishedRestore)
		}
		for _, replica := range node.Replicas {
			if replica.Loss != nil && replica.Role != roleLearner {
				bySubject[replica.Group] = fmt.Sprintf("%s refuses service until the recover command accepts that %s",
					replica.Group, DescribeLoss(replica.LogTime, replica.Loss))
			}
		}
	}
	for _, subject := range slices.Sorted(maps.Keys(bySubject)) {
		problems = append(problems, bySubject[subject])
	}
	if len(nodesByInstance) > 1 {
		for _, instance := range slices.Sorted(maps.Keys(nodesByInstance)) {
			problems = append(problems, fmt.Sprintf("data directories belong to different instances of the cluster: %s has %s",
				instance, strings.Join(nodesByInstance[instance], ", ")))
		}
	}
	return problems
}

type locatedReplica struct {
	node       string
	generation uint64
	*adminv1.ReplicaStatus
}

// PlanRecovery returns an element for each group that has a loss or no leader on nodes, which must not be empty.
func PlanRecovery(groups []string, nodes []*adminv1.NodeStatus) (plan []*adminv1.GroupRecovery) {
	replicasByGroup, replicaCounts := map[string][]locatedReplica{}, map[string]int{}
	for _, node := range nodes {
		replicaCounts[node.Name] = len(node.Replicas)
		for _, replica := range node.Replicas {
			generation := node.ForcedRecoveries[replica.Group].GetGeneration()
			replicasByGroup[replica.Group] = append(replicasByGroup[replica.Group], locatedReplica{node.Name, generation, replica})
		}
	}
	for _, group := range groups {
		replicas := replicasByGroup[group]
		if slices.ContainsFunc(replicas, func(r locatedReplica) bool { return r.Leader != "" }) &&
			!slices.ContainsFunc(replicas, func(r locatedReplica) bool { return r.Leader == r.node && r.Loss != nil }) {
			continue
		}
		if len(replicas) > 0 {
			plan = append(plan, selectReplica(replicas))
			continue
		}
		host := slices.MinFunc(nodes, func(left, right *adminv1.NodeStatus) int {
			return cmp.Compare(replicaCounts[left.Name], replicaCounts[right.Name])
		})
		replicaCounts[host.Name]++
		plan = append(plan, &adminv1.GroupRecovery{Group: group, Node: host.Name, IsEmpty: true})
	}
	for _, group := range plan {
		for _, node := range nodes {
			group.Generation = max(group.Generation, node.ForcedRecoveries[group.Group].GetGeneration())
		}
	}
	return plan
}

// CheckRecovery fails if a recovery of group from source, which was planned at generation, would discard the commits
// of another recovery that source or one of nodes knows.
func CheckRecovery(group string, generation uint64, source *adminv1.NodeStatus, nodes []*adminv1.NodeStatus) error {
	sourceGeneration := source.ForcedRecoveries[group].GetGeneration()
	for _, node := range append(slices.Clip(nodes), source) {
		switch recovery := node.ForcedRecoveries[group]; {
		case node.Instance != source.Instance:
		case recovery.GetIsPending() && node.Name != source.Name:
			return fmt.Errorf("another recovery of group %s is in progress on node %s", group, node.Name)
		case recovery.GetGeneration() > min(generation, sourceGeneration):
			return fmt.Errorf("another recovery has already continued group %s: node %s has generation %d, expected %d",
				group, node.Name, recovery.GetGeneration(), min(generation, sourceGeneration))
		}
	}
	return nil
}

// selectReplica takes the most recent log, as an election would, of a replica with an intact checkpoint if there is one.
// Logs of different generations are not comparable, and only the last generation survives.
func selectReplica(replicas []locatedReplica) *adminv1.GroupRecovery {
	best := slices.MaxFunc(replicas, func(left, right locatedReplica) int {
		return cmp.Or(cmp.Compare(left.generation, right.generation),
			cmp.Compare(RankCheckpoint(left.IsCheckpointDamaged, left.LastIndex), RankCheckpoint(right.IsCheckpointDamaged, right.LastIndex)),
			cmp.Compare(left.LastTerm, right.LastTerm), cmp.Compare(left.LastIndex, right.LastIndex))
	})
	return &adminv1.GroupRecovery{
		Group: best.Group, Node: best.node, IsEmpty: best.LastIndex == 0, LogTime: best.LogTime, Loss: best.Loss,
		IsDamaged: best.IsCheckpointDamaged,
	}
}
