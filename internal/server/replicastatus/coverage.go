package replicastatus

import (
	"fmt"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/gap"
)

// addCoverage compares the ownership of a shard with layout. Every record has exactly one owner if no shard's epoch is
// higher, because a shard with a lower one follows the topology.
func addCoverage(status *adminv1.DirectoryStatus, layout *topology.Topology, report gap.Report) {
	expected := layout.GetOwnershipEpoch(report.Shard)
	if report.OwnershipEpoch <= expected {
		return
	}
	name := layout.GetGroup(report.Shard).Name
	status.UnpublishedShards = append(status.UnpublishedShards, name)
	if layout.FindUnfinishedSplit(report.Shard) == 0 && !layout.IsSplitUnfinished(report.Shard) {
		status.Problems = append(status.Problems, fmt.Sprintf("%s has given up records in a split that the topology lacks (ownership epoch %d, "+
			"expected %d), so no shard serves them; start the nodes that have the newer topology, or restore a backup", name, report.OwnershipEpoch, expected))
	}
	if move := report.ReceivedMove; layout.HasGroup(move.Source) && layout.IsSplitUnfinished(report.Shard) {
		if _, err := layout.ApplyChanges(layout.NewMoveChange(move)); err != nil {
			status.Problems = append(status.Problems, fmt.Sprintf("the split to %s cannot finish, so scans and backups fail; "+
				"restore a backup. Its move does not fit the topology: %v", name, err))
		}
	}
}
