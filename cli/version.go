package cli

import (
	"fmt"
	"maps"
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/version"
)

// buildDescription is the result of the version command.
type buildDescription struct {
	Version   string `json:"version"`
	GoVersion string `json:"goVersion"`
	Platform  string `json:"platform"`
}

func describeBuild() buildDescription {
	return buildDescription{Version: version.GetRelease(), GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
}

func (b buildDescription) String() string {
	return fmt.Sprintf("%s (%s, %s)", b.Version, b.GoVersion, b.Platform)
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the version of this binary", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			build := describeBuild()
			return PrintResult(command, build, command.Root().Name()+" "+build.String())
		},
	}
}

// describeVersions returns the rows of `status` for the cluster version and for each binary in use.
func describeVersions(status *adminv1.ClusterStatus) [][]any {
	nodeCounts := map[string]int{}
	for _, node := range status.Nodes {
		nodeCounts[node.Release]++
	}
	rows := [][]any{{"Cluster version", fmt.Sprint(status.ClusterVersion)}}
	for _, release := range slices.Sorted(maps.Keys(nodeCounts)) {
		rows = append(rows, []any{"Binary", fmt.Sprintf("%s, on %d of %d nodes", release, nodeCounts[release], len(status.Nodes))})
	}
	return rows
}
