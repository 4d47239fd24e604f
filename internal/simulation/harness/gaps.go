package harness

import (
	"github.com/galloway-freight/fencetx/internal/engine/gap"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// GetGapReports returns the complete reports of the shards' running leaders.
func (c *Cluster) GetGapReports() map[ident.GroupID]gap.Report {
	reports := map[ident.GroupID]gap.Report{}
	for _, node := range c.GetNodes() {
		if !node.IsRunning() {
			continue
		}
		for _, report := range node.GetEngine().ListGapReports() {
			if report.IsComplete {
				reports[report.Shard] = report
			}
		}
	}
	return reports
}
