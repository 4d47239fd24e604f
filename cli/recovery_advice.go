package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/container"
)

// recoveryPlanner is the part of admin.Client that previews a recovery.
type recoveryPlanner interface {
	Recover(context.Context, *adminv1.RecoverRequest) (*adminv1.RecoverResponse, error)
}

// fetchRecoveryAdvice returns the command that continues the groups which wait in status, or "" if none needs one.
func fetchRecoveryAdvice(ctx context.Context, planner recoveryPlanner, status *adminv1.ClusterStatus) string {
	hasJoined := func(node *adminv1.NodeStatus) bool { return node.Instance != "" }
	waitingGroups := admin.ListWaitingGroups(status, nil)
	if len(waitingGroups) == 0 || !slices.ContainsFunc(status.Nodes, hasJoined) || areGroupsStarting(status, waitingGroups) {
		return ""
	}
	if len(status.Nodes)+len(status.UnreachableNodes) > maxListedNodes {
		// A preview collects the evidence of every group from every node, which is too much for each election.
		return "if groups keep waiting, first start the unreachable nodes, which loses nothing; if you cannot, " +
			"`fencetx recover --lost NODE,...` previews a recovery"
	}
	if index := slices.IndexFunc(status.UnreachableNodes, (*adminv1.UnreachableNode).GetIsLate); index >= 0 {
		return fmt.Sprintf("%s has answered its peers within the last seconds, so repeat this command", status.UnreachableNodes[index].Name)
	}
	silent := container.ConvertSlice(status.UnreachableNodes, (*adminv1.UnreachableNode).GetName)
	lost, command, condition := slices.Concat(silent, listSupersededNodes(status)), "fencetx recover", ""
	if len(lost) > 0 {
		command += " --lost " + strings.Join(lost, ",")
	}
	// A frozen node serves again only after a recovery, whichever nodes start.
	isFrozen := func(node *adminv1.NodeStatus) bool { return node.Directory.GetPhase() == "frozen" }
	if len(silent) > 0 && slices.ContainsFunc(status.Nodes, isFrozen) {
		condition = "repeat the interrupted recovery, and omit from --lost each node that you can start first: "
	} else if len(silent) > 0 {
		condition = "first start " + strings.Join(silent, ", ") + ", which loses nothing; if you cannot, "
	}
	hasDispute := func(node *adminv1.NodeStatus) bool { return len(admin.ListDisputedGroups(node)) > 0 }
	switch plan, err := planner.Recover(ctx, &adminv1.RecoverRequest{Lost: lost}); {
	case err != nil && slices.ContainsFunc(status.Nodes, hasDispute):
		return fmt.Sprintf("%s`%s --from NODE,... --accept-loss` continues the waiting groups, and may lose commits: %v",
			condition, command, err)
	case err != nil:
		return fmt.Sprintf("%s`%s` needs a further step: %v", condition, command, err)
	case plan.Generation == "":
		return ""
	case plan.MayLoseCommits:
		return fmt.Sprintf("%s`%s %s` continues the waiting groups, and may lose commits",
			condition, command, formatAcceptanceFlags(plan))
	default:
		return fmt.Sprintf("%s`%s --apply` continues the waiting groups, and loses no commit%s",
			condition, command, formatAssumption(plan))
	}
}

// areGroupsStarting reports that each of groups is new, and gets its first leader unaided. A preview would take its empty
// replicas for lost ones.
func areGroupsStarting(status *adminv1.ClusterStatus, groups []string) bool {
	isNew, isStuck := map[string]bool{}, map[string]bool{}
	for _, node := range status.Nodes {
		if node.Directory.GetPhase() != "" {
			return false
		}
		for _, replica := range node.Replicas {
			isNew[replica.Group] = isNew[replica.Group] || replica.IsEmpty
			isStuck[replica.Group] = isStuck[replica.Group] || replica.HasBlankQuorum || replica.Loss != nil || replica.Damage != "" || replica.IsDivergent
		}
		for _, group := range admin.ListDisputedGroups(node) {
			isStuck[group] = true
		}
	}
	return len(status.UnreachableNodes) == 0 && !slices.ContainsFunc(groups, func(group string) bool { return !isNew[group] || isStuck[group] })
}

// listSupersededNodes returns the stopped nodes whose generation has a lower counter than that of another node.
func listSupersededNodes(status *adminv1.ClusterStatus) (names []string) {
	var maxCounter uint64
	for _, node := range status.Nodes {
		maxCounter = max(maxCounter, node.Directory.GetGenerationCounter())
	}
	for _, node := range status.Nodes {
		if node.Directory.GetPhase() == "stopped" && node.Directory.GetGenerationCounter() < maxCounter {
			names = append(names, node.Name)
		}
	}
	return names
}
