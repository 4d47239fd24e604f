package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

func newTransactionsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "transactions",
		Short: "List, show and abort transactions",
		Long: "List the oldest read-write transactions: the open ones, and those without a root whose locks are orphaned or in doubt.\n" +
			"Snapshot transactions hold no lock and are not listed.",
		Args: cobra.NoArgs,
	}
	remote, request := AddRemoteFlags(command, adminTimeout), &adminv1.ListTransactionsRequest{}
	command.Flags().Uint32Var(&request.Limit, "limit", admin.DefaultListLimit, fmt.Sprintf("number of transactions, at most %d", admin.MaxListLimit))
	command.Flags().BoolVar(&request.OrphansOnly, "orphans", false, "list only orphaned and in-doubt transactions")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, cancel := remote.NewContext(command)
		defer cancel()
		response, err := remote.newAdminClient().ListTransactions(ctx, request)
		if err != nil {
			return err
		}
		return PrintResult(command, response, formatTransactions(response.Transactions)+formatCoverage(response.Coverage))
	}
	command.AddCommand(newShowCommand(remote), newAbortCommand(remote))
	return command
}

func newShowCommand(remote *Remote) *cobra.Command {
	return &cobra.Command{
		Use: "show ID", Short: "Show a transaction's activities as a tree, with its locks and deadlines", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx, cancel := remote.NewContext(command)
			defer cancel()
			response, err := remote.newAdminClient().GetTransaction(ctx, &adminv1.GetTransactionRequest{Id: arguments[0]})
			if err != nil {
				return err
			}
			if response.Root == nil && len(response.Holders) == 0 {
				return newAbsenceError(response.Coverage, "transaction %s has no activity and no lock", arguments[0])
			}
			return PrintResult(command, response, formatTransaction(arguments[0], response)+formatCoverage(response.Coverage))
		},
	}
}

func newAbortCommand(remote *Remote) *cobra.Command {
	return &cobra.Command{
		Use: "abort ID", Short: "Abort an open transaction and release its locks", Args: cobra.ExactArgs(1),
		Long: "Abort an open transaction and release its locks. Its client gets a retryable error, and may start a new attempt.",
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx, cancel := remote.NewContext(command)
			defer cancel()
			id := arguments[0]
			response, err := remote.newAdminClient().AbortTransaction(ctx, &adminv1.AbortTransactionRequest{Id: id})
			switch {
			case err != nil:
				return err
			case response.Result == adminv1.AbortResult_ABORT_RESULT_ABORTED:
				return PrintResult(command, response, fmt.Sprintf("Aborted transaction %s at %s.", id, response.Node))
			case response.Result == adminv1.AbortResult_ABORT_RESULT_COMMIT_PROPOSED:
				return WithExitCode(fmt.Errorf("transaction %s has proposed its commit and can no longer be aborted", id), ExitOutcomeUnknown)
			default:
				return newAbsenceError(response.Coverage, "transaction %s is not open", id)
			}
		},
	}
}

// newAbsenceError does not claim that something is absent from a node that did not answer.
func newAbsenceError(coverage *adminv1.Coverage, format string, arguments ...any) error {
	if coverage.GetUnreachableCount() == 0 {
		return fmt.Errorf(format, arguments...)
	}
	return WithExitCode(fmt.Errorf("%s on the nodes that answered; no answer from %s", fmt.Sprintf(format, arguments...), formatUnreachable(coverage)), ExitUnreachable)
}

func formatUnreachable(coverage *adminv1.Coverage) string {
	text := strings.Join(coverage.UnreachableNodes, ", ")
	if unnamedCount := int(coverage.UnreachableCount) - len(coverage.UnreachableNodes); unnamedCount > 0 {
		text += fmt.Sprintf(" and %d more", unnamedCount)
	}
	return text
}

func formatCoverage(coverage *adminv1.Coverage) (text string) {
	if coverage.GetIsTruncated() {
		text += "Incomplete: the answer reached its size limit.\n"
	}
	if coverage.GetUnreachableCount() > 0 {
		text += "Incomplete: no answer from " + formatUnreachable(coverage) + ".\n"
	}
	return text
}

// formatDeadline takes the time until a deadline, or nil if there is none.
func formatDeadline(remainder *durationpb.Duration) string {
	switch {
	case remainder == nil:
		return "-"
	case remainder.AsDuration() < 0:
		return formatDuration(durationpb.New(-remainder.AsDuration())) + " ago"
	default:
		return "in " + formatDuration(remainder)
	}
}

func formatKind(isInteractive bool) string {
	if isInteractive {
		return "interactive"
	}
	return "one-shot"
}

func formatTransactions(transactions []*adminv1.Transaction) string {
	if len(transactions) == 0 {
		return "No transactions.\n"
	}
	rows := [][]any{{"ID", "STATE", "KIND", "PROCEDURE", "AGE", "QUIESCE", "SHARDS", "COORDINATOR"}}
	for _, t := range transactions {
		rows = append(rows, []any{t.Id, t.State, formatKind(t.IsInteractive), cmp.Or(t.Procedure, "-"), formatDuration(t.Age), formatDeadline(t.QuiesceIn), t.ShardCount, t.Coordinator})
	}
	return formatTable(rows)
}

func formatTransaction(id string, response *adminv1.GetTransactionResponse) string {
	summary := [][]any{{"Transaction", id + ": no reachable node hosts its root"}}
	if root := response.Root; root != nil {
		summary = [][]any{
			{"Transaction", fmt.Sprintf("%s: %s, %s, age %s", id, root.State, formatKind(root.IsInteractive), formatDuration(root.Age))},
			{"Coordinator", root.Coordinator + " on " + root.Node},
			{"Client", cmp.Or(root.Principal, "-")}, {"Renewal due", formatDeadline(root.RenewIn)}, {"Timeout", formatDeadline(root.TimeoutIn)},
		}
		summary = slices.DeleteFunc(summary, func(row []any) bool { return row[1] == "-" })
	}
	text := formatTable(summary) + "\n" + newActivityTree(response).formatSubtree("/", "", "")
	if len(response.Holders) == 0 {
		return text
	}
	rows := [][]any{{"SHARD", "NODE", "STATE", "RECORDS", "RELEASE"}}
	for _, holder := range response.Holders {
		rows = append(rows, []any{holder.Shard, holder.Node, holder.State, holder.RecordCount, formatDeadline(holder.ReleaseIn)})
	}
	return text + "\n" + formatTable(rows)
}

// activityTree has an element for the path of each activity and lock owner, and of their ancestors.
type activityTree map[string]*activityNode

type activityNode struct {
	// activity is nil if the activity has finished or its node did not answer.
	activity *adminv1.Activity
	locks    []*adminv1.Lock
	children map[string]bool
}

func newActivityTree(response *adminv1.GetTransactionResponse) activityTree {
	tree := activityTree{"/": {children: map[string]bool{}}}
	for _, activity := range response.Activities {
		tree.addPath(activity.Path).activity = activity
	}
	for _, lock := range response.Locks {
		node := tree.addPath(lock.Owner)
		node.locks = append(node.locks, lock)
	}
	return tree
}

func (t activityTree) addPath(path string) *activityNode {
	if t[path] == nil {
		t[path] = &activityNode{children: map[string]bool{}}
		t.addPath(cmp.Or(path[:max(strings.LastIndex(path, "/"), 0)], "/")).children[path] = true
	}
	return t[path]
}

// formatSubtree starts the first line with branch and the others with indent.
func (t activityTree) formatSubtree(path, branch, indent string) string {
	var text strings.Builder
	node := t[path]
	text.WriteString(branch + path + "  " + formatActivity(node.activity) + "\n")
	children, lockIndent := slices.SortedFunc(maps.Keys(node.children), admin.ComparePaths), indent+"   "
	if len(children) > 0 {
		lockIndent = indent + "│  "
	}
	for _, lock := range node.locks {
		text.WriteString(lockIndent + formatTreeLock(lock) + "\n")
	}
	for index, child := range children {
		if index < len(children)-1 {
			text.WriteString(t.formatSubtree(child, indent+"├─ ", indent+"│  "))
		} else {
			text.WriteString(t.formatSubtree(child, indent+"└─ ", indent+"   "))
		}
	}
	return text.String()
}

func formatActivity(activity *adminv1.Activity) string {
	if activity == nil {
		return "not running"
	}
	text := strings.TrimSpace(activity.Procedure + " " + activity.State)
	if activity.Shard != "" {
		text += " at " + activity.Shard
	}
	if activity.Node != "" {
		text += " on " + activity.Node
	}
	text += ", quiesce " + formatDeadline(activity.QuiesceIn)
	if activity.IsLongRunning {
		text += ", long-running"
	}
	if activity.Cause != "" {
		text += ": " + activity.Cause
	}
	return text
}

func formatTreeLock(lock *adminv1.Lock) string {
	text := fmt.Sprintf("%s lock on %s", lock.Mode, formatKey(lock.Key))
	if lock.RangeEnd != "" {
		text += " to below " + lock.RangeEnd
	}
	if change := formatChange(lock); change != "" {
		text += ", " + change
	}
	if lock.IsWaiting {
		return fmt.Sprintf("waits for %s (waited %s, timeout %s)", text, formatDuration(lock.WaitTime), formatDeadline(lock.TimeoutIn))
	}
	return "holds " + text
}
