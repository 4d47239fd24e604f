package cli

import (
	"fmt"
	"math"
	"time"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// maxListedShards and maxListedOperations bound the text of a status. Its JSON form has all.
const maxListedShards, maxListedOperations = 40, 10

// describeBalancing returns the rows for the newest operations, and for the planners that are paused.
func describeBalancing(status *adminv1.ClusterStatus) (rows [][]any) {
	for _, operation := range admin.ListBalancingOperations(status.Nodes, maxListedOperations) {
		rows = append(rows, []any{"Balancing", fmt.Sprintf("%s ago: %s, because %s (%s)",
			operation.Age.AsDuration().Round(time.Second), operation.Description, operation.Reason, operation.State)})
	}
	var reasons []string
	sitesByReason := map[string][]string{}
	for _, node := range status.Nodes {
		if reason := node.Planner.GetWaitReason(); reason != "" {
			if sitesByReason[reason] == nil {
				reasons = append(reasons, reason)
			}
			sitesByReason[reason] = append(sitesByReason[reason], node.Site)
		}
	}
	for _, reason := range reasons {
		rows = append(rows, []any{"Balancing paused", formatFirstNames(sitesByReason[reason]) + ": " + reason})
	}
	return rows
}

// formatShardLoads returns "" before the nodes' first measurements.
func formatShardLoads(status *adminv1.ClusterStatus) string {
	loads := admin.ListShardLoads(status.Nodes, math.MaxInt)
	if len(loads) == 0 {
		return ""
	}
	rows := [][]any{{"SHARD", "LEADER", "CALLS/S", "CORE USE", "HOTTEST KEY", "STORED"}}
	for _, load := range loads[:min(len(loads), maxListedShards)] {
		rows = append(rows, []any{load.Group, load.ShardLeader, fmt.Sprintf("%.0f", load.CallRate), fmt.Sprintf("%.0f%%", 100*load.BusyCores),
			fmt.Sprintf("%.0f%%", 100*load.HottestShare), fmt.Sprintf("%d MiB", load.StoredBytes>>20)})
	}
	text := "\n" + formatTable(rows)
	if len(loads) > maxListedShards {
		text += fmt.Sprintf("... and %d less busy shards, which --json lists\n", len(loads)-maxListedShards)
	}
	return text
}
