package cli

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/version"
)

// buildDescription is the result of the version command.
type buildDescription struct {
	Version            string `json:"version"`
	GoVersion          string `json:"goVersion"`
	Platform           string `json:"platform"`
	ApplicationVersion string `json:"applicationVersion,omitempty"`
}

func describeBuild(applicationVersion string) buildDescription {
	return buildDescription{Version: version.GetRelease(), GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH,
		ApplicationVersion: applicationVersion}
}

func (b buildDescription) String() string {
	if b.ApplicationVersion != "" {
		return fmt.Sprintf("%s (build %s, %s, %s)", b.ApplicationVersion, b.Version, b.GoVersion, b.Platform)
	}
	return fmt.Sprintf("%s (%s, %s)", b.Version, b.GoVersion, b.Platform)
}

func newVersionCommand(applicationVersion string) *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the version of this binary", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			build := describeBuild(applicationVersion)
			return PrintResult(command, build, command.Root().Name()+" "+build.String())
		},
	}
}

// describeVersions returns the rows of `status` for the cluster version and for each binary and application version in use.
func describeVersions(status *adminv1.ClusterStatus) [][]any {
	nodeCounts := map[string]int{}
	for _, node := range status.Nodes {
		nodeCounts[node.Release]++
	}
	rows := [][]any{{"Cluster version", fmt.Sprint(status.ClusterVersion)}}
	for _, release := range slices.Sorted(maps.Keys(nodeCounts)) {
		rows = append(rows, []any{"Binary", fmt.Sprintf("%s, on %d of %d nodes", release, nodeCounts[release], len(status.Nodes))})
	}
	for _, usage := range admin.ListApplicationVersions(status.Nodes) {
		names := strings.Join(usage.Nodes, ", ")
		if omittedCount := int(usage.NodeCount) - len(usage.Nodes); omittedCount > 0 {
			names += fmt.Sprintf(" and %d more", omittedCount)
		}
		rows = append(rows, []any{"Application", fmt.Sprintf("%s, on %d of %d nodes: %s", usage.Version, usage.NodeCount, len(status.Nodes), names)})
	}
	return rows
}
