package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/provision"
	"github.com/galloway-freight/fencetx/internal/security/auth"
)

// adminTimeout is the default --timeout of the operator commands. It exceeds the longest status gather.
const adminTimeout = 15 * time.Second

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of the cluster",
		Long:  "Show the health of the cluster, as one node sees it. It needs no quorum.",
		Args:  cobra.NoArgs,
	}
	remote := AddRemoteFlags(command, adminTimeout)
	isCheck := command.Flags().Bool("check", false, "exit with code 1 unless the cluster is healthy")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, cancel := remote.NewContext(command)
		defer cancel()
		status, err := remote.newAdminClient().GetClusterStatus(ctx)
		if err != nil {
			return err
		}
		compareDeploymentClients(status)
		status.RecoveryAdvice = renameExecutable(command, fetchRecoveryAdvice(ctx, remote.newAdminClient(), status))
		if err := PrintResult(command, status, renameExecutable(command, formatClusterStatus(status))); err != nil || status.IsHealthy || !*isCheck {
			return err
		}
		return errors.New("the cluster is degraded")
	}
	return command
}

// compareDeploymentClients finds a change of the clients file that has reached no node. It needs the cluster's deployment
// in the directory that `token` uses without a flag, which most callers do not have.
func compareDeploymentClients(status *adminv1.ClusterStatus) {
	directory := cmp.Or(os.Getenv(environmentPrefix+"DEPLOYMENT_DIR"), defaultDeploymentDirectory)
	if list, err := provision.ListClusterClients(directory, status.ClusterId); err == nil {
		admin.CompareClientsFile(status, auth.ComputeDigest(list.Clients), filepath.Join(directory, "clients.toml"))
	}
}

func formatClusterStatus(status *adminv1.ClusterStatus) string {
	health := "healthy"
	if !status.IsHealthy {
		health = "degraded"
	}
	usage, orphans := status.GetUsage(), status.GetOrphanUsage()
	summary := [][]any{
		{"Cluster", status.ClusterId + ": " + health},
		{"Nodes", fmt.Sprintf("%d of %d reachable, at %d sites", len(status.Nodes), len(status.Nodes)+len(status.UnreachableNodes), len(status.Sites))},
		{"Orphan elimination", fmt.Sprintf("%s, deadline %s, skew bound %s", status.OrphanElimination, formatDuration(status.Deadline), formatDuration(status.SkewBound))},
		{"Transactions", fmt.Sprintf("%d open, %d committed, %d aborted", usage.GetRoots(), status.Counters.GetCommits(), status.Counters.GetAborts())},
		{"Lock holders", fmt.Sprintf("%d, of which %d in doubt", usage.GetLockHolders(), usage.GetInDoubt())},
		{"Orphans", fmt.Sprintf("%d activities, %d lock holders, oldest %s", orphans.GetActivities(), orphans.GetLockHolders(), formatDuration(orphans.GetOldestAge()))},
		{"Largest clock skew", formatDuration(status.MaxClockSkew)},
	}
	summary = slices.Concat(summary, describeVersions(status), describeCertificates(status), describeScrub(status))
	if backup := admin.FindBackupStatus(status.Nodes); backup != nil {
		summary = append(summary, []any{"Continuous backup", describeBackup(backup)})
	}
	appendList := func(label string, names []string) {
		if len(names) > 0 {
			summary = append(summary, []any{label, formatFirstNames(names)})
		}
	}
	for _, problem := range status.DataProblems {
		summary = append(summary, []any{"Data problem", problem})
	}
	if status.RecoveryAdvice != "" {
		summary = append(summary, []any{"Recovery", status.RecoveryAdvice})
	}
	for _, node := range status.Nodes {
		for _, description := range admin.ListDegradations(node) {
			summary = append(summary, []any{"Degraded", node.Name + ": " + description})
		}
	}
	appendList("Clock doubt", status.ClockDoubtNodes)
	appendList("Unreachable sites", status.UnreachableSites)
	appendList("Without a leader", status.LeaderlessGroups)
	for _, node := range status.UnreachableNodes {
		summary = append(summary, []any{"Unreachable", node.Name + ": " + node.Error})
	}
	for _, replica := range status.RecoveringReplicas {
		state := "catching up"
		if len(replica.WaitingFor) > 0 {
			state = "waiting for " + strings.Join(replica.WaitingFor, ", ")
		}
		summary = append(summary, []any{"Recovering", fmt.Sprintf("%s on %s: %s", replica.Group, replica.Node, state)})
	}
	for _, group := range status.ChangingGroups {
		summary = append(summary, []any{"Changing", formatChangingGroup(group)})
	}
	summary = append(summary, describeBalancing(status)...)
	if len(status.Nodes)+len(status.UnreachableNodes) > maxListedNodes {
		return formatTable(limitRepeatedRows(summary)) + "\n" + formatSites(status) + formatShardLoads(status)
	}
	return formatTable(summary) + "\n" + formatNodes(status) + formatShardLoads(status)
}

// describeScrub returns the row for the node whose scrub has made the least progress.
func describeScrub(status *adminv1.ClusterStatus) [][]any {
	if len(status.Nodes) == 0 {
		return nil
	}
	var damagedFileCount uint64
	for _, node := range status.Nodes {
		damagedFileCount += node.Scrub.GetDamagedFileCount()
	}
	slowest := slices.MinFunc(status.Nodes, func(left, right *adminv1.NodeStatus) int {
		return cmp.Or(cmp.Compare(left.Scrub.GetPassCount(), right.Scrub.GetPassCount()),
			cmp.Compare(left.Scrub.GetProgress(), right.Scrub.GetProgress()))
	})
	return [][]any{{"Scrub", fmt.Sprintf("%d damaged files; slowest node: %d passes finished, the latest at %.0f%%",
		damagedFileCount, slowest.Scrub.GetPassCount(), 100*slowest.Scrub.GetProgress())}}
}

// describeCertificates returns the rows for the earliest expiry and for each problem.
func describeCertificates(status *adminv1.ClusterStatus) (rows [][]any) {
	var expiryTimes []time.Time
	for _, node := range status.Nodes {
		for _, certificate := range node.Certificates {
			expiryTimes = append(expiryTimes, certificate.ExpireTime.AsTime())
		}
		for _, problem := range admin.ListCertificateProblems(node) {
			rows = append(rows, []any{"Certificate warning", node.Name + ": " + problem})
		}
	}
	earliest := "unknown"
	if len(expiryTimes) > 0 {
		earliest = slices.MinFunc(expiryTimes, time.Time.Compare).Format(time.RFC3339)
	}
	return slices.Insert(rows, 0, []any{"Certificate expiry", earliest})
}

func formatNodes(status *adminv1.ClusterStatus) string {
	rows := [][]any{{"NODE", "URL", "STATE", "LEADS", "COMMITS", "LOCK HOLDERS", "CLOCK SKEW", "CPU TIME", "MEMORY"}}
	for _, node := range status.Nodes {
		rows = append(rows, []any{node.Name, node.Url, getNodeState(node), fmt.Sprintf("%d/%d", countLeaders(node), len(node.Replicas)), node.Counters.GetCommits(),
			countLockHolders(node), formatDuration(node.ClockSkew), formatDuration(node.Process.GetCpuTime()), fmt.Sprintf("%d MiB", node.Process.GetMemoryBytes()>>20)})
	}
	for _, node := range status.UnreachableNodes {
		row := []any{node.Name, node.Url, "unreachable"}
		for len(row) < len(rows[0]) {
			row = append(row, "unknown")
		}
		rows = append(rows, row)
	}
	return formatTable(rows)
}

func getNodeState(node *adminv1.NodeStatus) string {
	switch {
	case node.Directory.GetPhase() != "":
		return node.Directory.Phase
	case node.IsDraining:
		return "draining"
	case node.IsReady:
		return "ready"
	default:
		return "not ready"
	}
}

func formatDuration(duration *durationpb.Duration) string {
	return duration.AsDuration().Round(time.Millisecond).String()
}

func formatTable(rows [][]any) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	// Writes to a strings.Builder do not fail.
	for _, row := range rows {
		_, _ = fmt.Fprintf(table, strings.Repeat("%v\t", len(row)-1)+"%v\n", row...)
	}
	_ = table.Flush()
	return text.String()
}
