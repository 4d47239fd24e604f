package admin

import (
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// CheckCoverage returns an error if a shard whose leader is outside excludedNodes owns other records than the topology
// gives it. Some records then have two owners or none, and no shard serves them until their split has finished.
func CheckCoverage(status *adminv1.ClusterStatus, excludedNodes []string) error {
	var shards []string
	for _, node := range status.Nodes {
		if !slices.Contains(excludedNodes, node.Name) {
			shards = append(shards, node.Directory.GetUnpublishedShards()...)
		}
	}
	if len(shards) > 0 {
		return fmt.Errorf("the records of the shards %q differ from those in the topology, because of an unfinished split", shards)
	}
	return nil
}
