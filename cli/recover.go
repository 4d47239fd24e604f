package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/container"
)

const (
	// outageConfirmationDelay is how long a group must lack a leader, so that an election is not taken for a loss.
	outageConfirmationDelay = 4 * time.Second
	// minObservationTime lets a leader that has just lost its followers step down.
	minObservationTime   = 1500 * time.Millisecond
	recoveryPollInterval = 200 * time.Millisecond
	recoveryTimeout      = 2 * time.Minute
	// maxConcurrentRecoveries overlaps the timeouts for which each recovery waits on the lost nodes.
	maxConcurrentRecoveries = 16
)

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover [GROUP...]",
		Short: "Continue groups that have lost two or three replicas from the best remaining one",
		Long: "List each group, or each GROUP, that has lost commits or has no leader, with its best reachable replica and what\n" +
			"may be lost. With --accept-loss the group continues from that replica, and its other replicas are deleted, also\n" +
			"on nodes that return later. First start every node that still has its data. A group of which no reachable node\n" +
			"has data is recovered only if it is named, and is then empty.",
	}
	remote := AddRemoteFlags(command, recoveryTimeout)
	acceptsLoss := command.Flags().Bool("accept-loss", false, "recover the groups; without it nothing changes")
	sourceNode := command.Flags().String("from", "", "continue each GROUP from the replica on this `node`, in place of the best one")
	command.RunE = func(command *cobra.Command, groups []string) error {
		if *sourceNode != "" && len(groups) == 0 {
			return WithExitCode(errors.New("--from needs at least one GROUP"), ExitUsage)
		}
		ctx, cancel := remote.NewContext(command)
		defer cancel()
		r := recovery{client: remote.newAdminClient(), groups: groups, sourceNode: *sourceNode, report: &adminv1.RecoveryReport{}}
		err := r.planGroups(ctx)
		if err != nil {
			return err
		}
		if *acceptsLoss {
			err = r.recoverGroups(ctx)
		}
		return errors.Join(PrintResult(command, r.report, r.formatReport(*acceptsLoss)), err)
	}
	return command
}

// recovery is one run of the recover command.
type recovery struct {
	client *admin.Client
	// groups has the arguments.
	groups []string
	// sourceNode is the value of --from.
	sourceNode string
	// instance is that of the node at --url.
	instance string
	// reachableNodes has the nodes whose status the plan in report used.
	reachableNodes []*adminv1.NodeStatus
	report         *adminv1.RecoveryReport
}

// fetchNodes returns the reachable nodes of r.instance, and the names of all groups.
func (r *recovery) fetchNodes(ctx context.Context) (nodes []*adminv1.NodeStatus, groups []string, err error) {
	status, err := r.client.GetClusterStatus(ctx)
	if err != nil {
		return nil, nil, err
	}
	groups = status.LeaderlessGroups
	for _, node := range status.Nodes {
		for _, replica := range node.Replicas {
			groups = append(groups, replica.Group)
		}
		if node.Instance == r.instance && r.instance != "" {
			nodes = append(nodes, node)
		}
	}
	if len(nodes) == 0 {
		return nil, nil, errors.New("the node at --url has not joined the cluster; use a node that has data")
	}
	return nodes, slices.Compact(slices.Sorted(slices.Values(groups))), nil
}

// planGroups reports the groups that have a loss, or no leader throughout outageConfirmationDelay.
func (r *recovery) planGroups(ctx context.Context) error {
	gateway, err := r.client.GetNodeStatus(ctx)
	if err != nil {
		return err
	}
	r.instance = gateway.Instance
	reachable, candidates, err := r.fetchNodes(ctx)
	if err != nil {
		return err
	}
	if r.sourceNode != "" && !slices.Contains(container.ConvertSlice(reachable, (*adminv1.NodeStatus).GetName), r.sourceNode) {
		return WithExitCode(fmt.Errorf("node %q of --from is unknown or does not answer", r.sourceNode), ExitUsage)
	}
	for _, group := range r.groups {
		if !slices.Contains(candidates, group) {
			return WithExitCode(fmt.Errorf("group %q is unknown", group), ExitUsage)
		}
	}
	candidates = slices.DeleteFunc(candidates, func(group string) bool { return len(r.groups) > 0 && !slices.Contains(r.groups, group) })
	start, outageStarts := time.Now(), map[string]time.Time{}
	return r.pollNodes(ctx, func(nodes []*adminv1.NodeStatus) (isDone bool) {
		r.report.Groups = admin.PlanRecovery(candidates, nodes, r.sourceNode)
		r.reachableNodes = nodes
		isDone = time.Since(start) >= minObservationTime
		previous := outageStarts
		outageStarts = map[string]time.Time{}
		for _, group := range r.report.Groups {
			outageStarts[group.Group] = cmp.Or(previous[group.Group], time.Now())
			isDone = isDone && (group.Loss != nil || time.Since(outageStarts[group.Group]) >= outageConfirmationDelay)
		}
		return isDone
	})
}

// pollNodes passes the nodes' status to check until that returns true.
func (r *recovery) pollNodes(ctx context.Context, check func([]*adminv1.NodeStatus) (isDone bool)) error {
	for {
		nodes, _, err := r.fetchNodes(ctx)
		if err != nil || check(nodes) {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(recoveryPollInterval):
		}
	}
}

func (r *recovery) startRecovery(ctx context.Context, group *adminv1.GroupRecovery) error {
	if group.IsEmpty && len(r.groups) == 0 {
		return fmt.Errorf("no reachable node has data of group %s; name it to continue without any", group.Group)
	}
	names := container.ConvertSlice(r.reachableNodes, (*adminv1.NodeStatus).GetName)
	return r.client.RecoverGroup(ctx, &adminv1.RecoverGroupRequest{Group: group.Group, Node: group.Node,
		Generation: group.Generation, ReachableNodes: names, IsSourceNamed: r.sourceNode != ""})
}

func (r *recovery) recoverGroups(ctx context.Context) (err error) {
	var requests errgroup.Group
	requests.SetLimit(maxConcurrentRecoveries)
	failures := make([]error, len(r.report.Groups))
	for index, group := range r.report.Groups {
		requests.Go(func() error {
			failures[index] = r.startRecovery(ctx, group)
			return nil
		})
	}
	err = requests.Wait()
	pending := map[string]*adminv1.GroupRecovery{}
	for index, group := range r.report.Groups {
		if failures[index] == nil {
			pending[group.Group] = group
		}
		err = errors.Join(err, failures[index])
	}
	return errors.Join(err, r.pollNodes(ctx, func(nodes []*adminv1.NodeStatus) (isDone bool) {
		for _, node := range nodes {
			for _, replica := range node.Replicas {
				if group := pending[replica.Group]; group != nil && replica.Leader == node.Name && replica.IsRecovered && !replica.IsRefusing {
					group.IsRecovered, group.Loss = true, replica.AcceptedLoss
					delete(pending, replica.Group)
				}
			}
		}
		return len(pending) == 0
	}))
}

func (r *recovery) formatReport(acceptsLoss bool) string {
	if len(r.report.Groups) == 0 {
		return "No group needs a recovery."
	}
	rows := [][]any{{"GROUP", "STATE", "BEST REPLICA", "LOSS"}}
	for _, group := range r.report.Groups {
		state, source := "not serving", group.Node
		if group.IsRecovered {
			state = "recovered"
		}
		if group.IsEmpty {
			source = "none"
		}
		loss := admin.DescribeLoss(group.LogTime, group.Loss)
		if group.IsDamaged && !group.IsEmpty {
			loss = "every replica is damaged, so records of any age may be absent or have earlier values"
		}
		if len(group.ConflictingNodes) > 0 {
			source, loss = strings.Join(group.ConflictingNodes, " or "), "these replicas may have different commits; name the one to keep with --from"
		}
		rows = append(rows, []any{group.Group, state, source, loss})
	}
	if !acceptsLoss {
		return formatTable(rows) + "\nNothing was changed. Start every node that still has its data, or repeat with --accept-loss."
	}
	return formatTable(rows) + "\nOther groups keep their parts of the lost transactions. Reconcile the records that those changed."
}
