package admin

import (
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

// roleDisputed is consensus.RoleDisputed.
const roleDisputed = "disputed"

// Recover returns the plan of a forced recovery, and carries it out if request allows that.
func (c *Client) Recover(ctx context.Context, request *adminv1.RecoverRequest) (*adminv1.RecoverResponse, error) {
	return callMethod(ctx, c, c.service.Recover, request)
}

// RunRecoveryStep runs one step of another node's Recover.
func (c *Client) RunRecoveryStep(ctx context.Context, request *adminv1.RunRecoveryStepRequest) (*adminv1.RunRecoveryStepResponse, error) {
	return callMethod(ctx, c, c.service.RunRecoveryStep, request)
}

// ListWaitingGroups returns the groups that have a disputed replica, or no leader that serves, outside excludedNodes.
func ListWaitingGroups(status *adminv1.ClusterStatus, excludedNodes []string) []string {
	groups, isServing, isDisputed := slices.Clone(status.LeaderlessGroups), map[string]bool{}, map[string]bool{}
	for _, node := range status.Nodes {
		for _, replica := range node.Replicas {
			groups = append(groups, replica.Group)
			switch {
			case slices.Contains(excludedNodes, node.Name):
			case replica.Role == roleDisputed:
				isDisputed[replica.Group] = true
			case replica.Leader == node.Name && !replica.IsRefusing:
				isServing[replica.Group] = true
			}
		}
	}
	slices.Sort(groups)
	return slices.DeleteFunc(slices.Compact(groups), func(group string) bool { return isServing[group] && !isDisputed[group] })
}

// ListDisputedGroups returns the groups that a recovery below cluster version 8 has continued without node's replica.
func ListDisputedGroups(node *adminv1.NodeStatus) (groups []string) {
	for _, replica := range node.Replicas {
		if replica.Role == roleDisputed {
			groups = append(groups, replica.Group)
		}
	}
	return groups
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
	const foreignNodeSubject = " "
	bySubject, nodesByInstance := map[string]string{}, map[string][]string{}
	var emptyNodes []*adminv1.NodeStatus
	for _, node := range nodes {
		if node.Instance != "" {
			nodesByInstance[node.Instance] = append(nodesByInstance[node.Instance], node.Name)
		} else {
			emptyNodes = append(emptyNodes, node)
		}
		if node.ForeignNodeId != 0 {
			bySubject[foreignNodeSubject] = fmt.Sprintf("no group serves, because the running node with ID %d has data of another instance, and "+
				"this cluster was bootstrapped from a cluster.toml that lacks it; to give up that data, stop that node; to keep it, stop all "+
				"other nodes, and give them the deployment's current cluster.toml and their earlier directories or empty ones", node.ForeignNodeId)
		} else if node.UnknownPeerId != 0 {
			problems = append(problems, fmt.Sprintf("node %s does not know the running node with ID %d, which may have data; "+
				"restart %[1]s with the deployment's current cluster.toml", node.Name, node.UnknownPeerId))
		}
		if node.UnfinishedRestore != "" {
			bySubject[""] = fmt.Sprintf("the restore of backup %s is unfinished, so applications are refused; repeat it unless it is running",
				node.UnfinishedRestore)
		}
		if groups := ListDisputedGroups(node); len(groups) > 0 {
			problems = append(problems, fmt.Sprintf("node %s has disputed replicas, whose groups were recovered on other "+
				"nodes and may lack their commits: %s", node.Name, strings.Join(groups, ", ")))
		}
		for _, replica := range node.Replicas {
			if replica.HasBlankQuorum && node.Instance != "" {
				bySubject[replica.Group] = replica.Group + " waits for the recover command, because most of its voters have lost their data"
			}
			if replica.AwaitsTopology {
				bySubject[replica.Group] = fmt.Sprintf("%s does not serve, because it has a transaction of a site that node %s does not know; "+
					"restart any node with the deployment's current cluster.toml", replica.Group, node.Name)
			}
			if replica.Loss != nil && replica.Role != roleLearner && replica.Role != roleDisputed {
				bySubject[replica.Group] = fmt.Sprintf("%s refuses service until the recover command accepts that %s",
					replica.Group, DescribeLoss(replica.LogTime, replica.Loss))
			}
		}
	}
	problems = append(problems, describeEmptyNodes(emptyNodes, len(nodes))...)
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
