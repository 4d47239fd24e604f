package cli

import (
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/version"
)

func newFinalizeUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finalize-upgrade",
		Short: "Enable the formats of the release that every node runs",
		Long: "Raise the cluster version once every node runs the new release. Afterwards no node can return to a release\n" +
			"that lacks that version. Repeat the command if it fails.",
		Args: cobra.NoArgs,
	}
	remote := AddRemoteFlags(command, adminTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, cancel := remote.NewContext(command)
		defer cancel()
		response, err := remote.newAdminClient().FinalizeUpgrade(ctx)
		if err != nil {
			return err
		}
		return PrintResult(command, response, fmt.Sprintf("The cluster version is %d.", response.ClusterVersion))
	}
	return command
}

// describeVersions returns the rows of `status` for the cluster version and for each binary in use.
func describeVersions(status *adminv1.ClusterStatus) [][]any {
	nodeCounts, isUpgradable := map[string]int{}, len(status.UnreachableNodes) == 0
	for _, node := range status.Nodes {
		supported := version.Range{Min: version.Number(node.MinVersion), Max: version.Number(node.MaxVersion)}
		nodeCounts[fmt.Sprintf("%s, supports version %s", node.Release, supported)]++
		isUpgradable = isUpgradable && node.MaxVersion > status.ClusterVersion
	}
	text := fmt.Sprint(status.ClusterVersion)
	if isUpgradable {
		text += "; finalize-upgrade can raise it"
	}
	rows := [][]any{{"Cluster version", text}}
	for _, binary := range slices.Sorted(maps.Keys(nodeCounts)) {
		rows = append(rows, []any{"Binary", fmt.Sprintf("%s, on %d of %d nodes", binary, nodeCounts[binary], len(status.Nodes))})
	}
	return rows
}
