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

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/generation"
)

const (
	recoveryPollInterval = 200 * time.Millisecond
	recoveryTimeout      = 5 * time.Minute
)

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover [--lost NODE,...]",
		Short: "Continue the cluster without nodes or commits that are lost",
		Long: "Print how each group that waits for a lost node, or has lost commits, would continue, and what may be lost.\n" +
			"--lost must name every node that does not answer; first start every node that still has its data.\n\n" +
			"With --apply or --accept-loss, all other nodes pause, abort their open transactions, and continue in a new\n" +
			"generation. A lost node that returns keeps its data and does not serve. Repeat an interrupted command.",
		Args: cobra.NoArgs,
	}
	remote, request, flags := AddRemoteFlags(command, recoveryTimeout), &adminv1.RecoverRequest{}, command.Flags()
	flags.StringSliceVar(&request.Lost, "lost", nil, "the `nodes` without which the cluster continues")
	flags.BoolVar(&request.Apply, "apply", false, "carry out the plan if it loses no commit")
	flags.BoolVar(&request.AcceptLoss, "accept-loss", false, "carry out the plan even if it may lose commits")
	flags.StringSliceVar(&request.AcceptEmpty, "accept-empty", nil,
		"with --accept-loss, the `groups` that may start again without any of their data")
	flags.StringSliceVar(&request.From, "from", nil, "if status lists disputed replicas, the `nodes` of the side to keep")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, cancel := remote.NewContext(command)
		defer cancel()
		client := remote.newAdminClient()
		plan, err := client.Recover(ctx, request)
		switch {
		case err != nil:
			return err
		case plan.IsApplied:
			err = waitForService(ctx, client, request.Lost)
			warnOfSuspendedTokens(ctx, command, client)
		case (request.Apply || request.AcceptLoss) && plan.MayLoseCommits:
			err = fmt.Errorf("the plan may lose commits, so it needs %s", formatAcceptanceFlags(plan))
		}
		return errors.Join(PrintResult(command, plan, formatRecovery(plan)), err)
	}
	return command
}

// waitForService returns once every group serves on a node outside lost, and every record has exactly one owner.
func waitForService(ctx context.Context, client *admin.Client, lost []string) error {
	var coverageErr error
	for {
		status, err := client.GetClusterStatus(ctx)
		if err != nil {
			return fmt.Errorf("the plan is applied and needs no further command, but not every group is known to "+
				"serve yet; see status: %w", errors.Join(coverageErr, err))
		}
		if err := checkNoFrozenNode(status, lost); err != nil {
			return err
		}
		if len(admin.ListWaitingGroups(status, lost)) == 0 {
			if coverageErr = admin.CheckCoverage(status, lost); coverageErr == nil {
				return nil
			}
		}
		time.Sleep(recoveryPollInterval)
	}
}

// checkNoFrozenNode fails if an overlapping command has frozen a node after the plan, because no wait may end that.
func checkNoFrozenNode(status *adminv1.ClusterStatus, lost []string) error {
	for _, node := range status.Nodes {
		if node.Directory.GetPhase() == string(generation.PhaseFrozen) && !slices.Contains(lost, node.Name) {
			return fmt.Errorf("the plan is applied, but another recover command has frozen node %s again; "+
				"repeat the command once that one has ended", node.Name)
		}
	}
	return nil
}

func formatRecovery(plan *adminv1.RecoverResponse) string {
	if plan.Generation == "" {
		return "The cluster needs no recovery."
	}
	rows := [][]any{{"GROUP", "SOURCE", "SECOND VOTER", "SET ASIDE ON", "LOSS"}}
	for _, group := range plan.Groups {
		setAsideNodes := cmp.Or(strings.Join(group.SetAsideNodes, ","), "-")
		rows = append(rows, []any{group.Group, group.Node, group.SecondNode, setAsideNodes, describeGroupLoss(group)})
	}
	table := "No group changes its members.\n"
	if len(plan.Groups) > 0 {
		table = formatTable(rows) + "\n"
	}
	if plan.AbandonedGeneration != "" {
		table += "The plan gives up every commit of generation " + plan.AbandonedGeneration + ".\n"
	}
	switch {
	case plan.IsApplied && plan.MayLoseCommits:
		return table + "The cluster continues in generation " + plan.Generation +
			". Other groups keep their parts of the lost transactions; see status, and reconcile those records."
	case plan.IsApplied:
		return table + "The cluster continues in generation " + plan.Generation + "." + formatAppliedAssumption(plan)
	case plan.MayLoseCommits:
		return table + "Nothing was changed. Start every node that still has its data, or repeat with " +
			formatAcceptanceFlags(plan) + "."
	default:
		return table + "Nothing was changed; repeat with --apply. The plan loses no commit" + formatAssumption(plan) + "."
	}
}

// formatAssumption continues the words "loses no commit".
func formatAssumption(plan *adminv1.RecoverResponse) string {
	if len(plan.AssumedNodes) == 0 {
		return ""
	}
	return " unless the data directory of " + strings.Join(plan.AssumedNodes, " or ") +
		" was restored from a copy; if you are not sure, use --accept-loss instead"
}

func formatAppliedAssumption(plan *adminv1.RecoverResponse) string {
	if len(plan.AssumedNodes) == 0 {
		return ""
	}
	return " It has lost no commit unless the data directory of " + strings.Join(plan.AssumedNodes, " or ") +
		" was restored from a copy; status lists any partial transaction that the shards find."
}

// formatAcceptanceFlags returns the flags that carry out a plan which may lose commits.
func formatAcceptanceFlags(plan *adminv1.RecoverResponse) string {
	var emptyGroups []string
	for _, group := range plan.Groups {
		if group.IsEmpty {
			emptyGroups = append(emptyGroups, group.Group)
		}
	}
	if len(emptyGroups) == 0 {
		return "--accept-loss"
	}
	return "--accept-loss --accept-empty " + strings.Join(emptyGroups, ",")
}

func describeGroupLoss(group *adminv1.GroupRecovery) string {
	switch {
	case !group.MayLoseCommits:
		return "none"
	case group.IsEmpty:
		return "all commits are lost: no remaining node has data of the group"
	case group.IsDamaged:
		return "every replica is damaged, so records of any age may be absent or have earlier values"
	default:
		return admin.DescribeLoss(group.LogTime, group.Loss)
	}
}
