package replicastatus

import (
	"fmt"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/gap"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

// ConvertGaps returns the gaps of report, whose shard is in layout.
func ConvertGaps(layout *topology.Topology, report gap.Report) []*adminv1.Gap {
	return container.ConvertSlice(report.Gaps, func(g gap.Gap) *adminv1.Gap {
		// A node may apply a gap before it has the topology that added its coordinator.
		coordinator := fmt.Sprint(g.Coordinator)
		if group := layout.GetGroup(g.Coordinator); group != nil {
			coordinator = group.Name
		}
		return &adminv1.Gap{
			Shard: layout.GetGroup(report.Shard).Name, Coordinator: coordinator, Causes: g.Causes.ListNames(),
			FromTimestamp: int64(g.From), ToTimestamp: int64(g.To),
			IntentCount: uint32(g.IntentCount), OmittedIntentCount: uint32(g.OmittedCount),
		}
	})
}

// AddGaps adds the gaps of reports to status, with one problem for each shard that has some or may still find some.
func AddGaps(status *adminv1.DirectoryStatus, layout *topology.Topology, reports []gap.Report) {
	for _, report := range reports {
		name := layout.GetGroup(report.Shard).Name
		status.Gaps = append(status.Gaps, ConvertGaps(layout, report)...)
		addCoverage(status, layout, report)
		if report.IsComplete {
			status.CheckedShards = append(status.CheckedShards, name)
		}
		switch {
		case len(report.Gaps) > 0:
			status.Problems = append(status.Problems, describeGaps(name, report.Gaps))
		case !report.IsComplete && status.GenerationCounter > 0:
			status.Problems = append(status.Problems, name+" is still searching for the gaps of a forced recovery, "+
				"for which it needs the leaders of the coordinators")
		}
	}
}

func describeGaps(shard string, gaps []gap.Gap) string {
	from, to, intentCount := gaps[0].From, gaps[0].To, uint64(0)
	for _, g := range gaps {
		from, to, intentCount = min(from, g.From), max(to, g.To), intentCount+g.IntentCount
	}
	end := "on"
	if to != clock.Never {
		end = fmt.Sprint("to ", int64(to))
	}
	return fmt.Sprintf("%s may have partial transactions with commit timestamps from %d %s (gaps: %d, aborted intents: %d); "+
		"save them with `fencetx export-gaps`, then run `fencetx discard --gaps`", shard, from, end, len(gaps), intentCount)
}
