package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/provision"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/cluster/version"
)

func newFinalizeUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finalize-upgrade",
		Short: "Enable the formats of the release that every node runs",
		Long: "Raise the cluster version once every node runs the new release. Afterwards no node can return to a release\n" +
			"that lacks that version. Repeat the command if it fails. It also records removed nodes in the deployment's cluster.toml.",
		Args: cobra.NoArgs,
	}
	remote := AddRemoteFlags(command, adminTimeout)
	directory := addDirectoryFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, cancel := remote.NewContext(command)
		defer cancel()
		response, err := remote.newAdminClient().FinalizeUpgrade(ctx)
		if err != nil {
			return err
		}
		if err := recordRemovals(ctx, remote, *directory); err != nil {
			command.PrintErrf("Warning: the deployment's cluster.toml may lack removed nodes, for which a rebuilt cluster would wait; "+
				"repeat the command with --deployment-dir: %v\n", err)
		}
		return PrintResult(command, response, fmt.Sprintf("The cluster version is %d.", response.ClusterVersion))
	}
	return command
}

// recordRemovals brings the deployment's cluster file up to date if the cluster has removed a node, which release 0.1.0 did not record there.
func recordRemovals(ctx context.Context, remote *Remote, directory string) error {
	identity, changes, err := remote.fetchChanges(ctx)
	if err != nil || !slices.ContainsFunc(changes, func(change topology.Change) bool { return change.Kind == topology.ChangeRemoveNode }) {
		return err
	}
	return provision.RecordChanges(ctx, directory, identity, changes)
}

// describeVersions returns the rows of `status` for the cluster version and for each binary in use.
func describeVersions(status *adminv1.ClusterStatus) [][]any {
	nodeCounts, isUpgradable := map[string]int{}, len(status.UnreachableNodes) == 0
	var requiredVersion uint32
	for _, node := range status.Nodes {
		requiredVersion = max(requiredVersion, node.RequiredVersion)
		supported := version.Range{Min: version.Number(node.MinVersion), Max: version.Number(node.MaxVersion)}
		nodeCounts[fmt.Sprintf("%s, supports version %s", node.Release, supported)]++
		isUpgradable = isUpgradable && node.MaxVersion > status.ClusterVersion
	}
	text := fmt.Sprint(status.ClusterVersion)
	if requiredVersion > status.ClusterVersion {
		text += fmt.Sprintf("; rising to %d, so no node may return to an older binary", requiredVersion)
	} else if isUpgradable {
		text += "; finalize-upgrade can raise it"
	}
	rows := [][]any{{"Cluster version", text}}
	for _, binary := range slices.Sorted(maps.Keys(nodeCounts)) {
		rows = append(rows, []any{"Binary", fmt.Sprintf("%s, on %d of %d nodes", binary, nodeCounts[binary], len(status.Nodes))})
	}
	return rows
}
