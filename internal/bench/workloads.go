package bench

import (
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
)

// The values of --workload that the command treats specially. workload.Shapes has all but the first two.
const (
	workloadMix    = "mix"
	workloadPlain  = "plain"
	workloadUneven = "uneven"
)

func listWorkloads() []string {
	return append([]string{workloadMix, workloadPlain}, slices.Sorted(maps.Keys(workload.Shapes))...)
}

// addWorkloadScenarios adds a scenario without a fault for each workload to table, and returns table.
func addWorkloadScenarios(table map[string]scenario) map[string]scenario {
	for _, name := range listWorkloads() {
		table[name] = scenario{workload: name, adjustPlan: func(*run) error { return nil }}
	}
	return table
}

func (o *options) newWorkloadSpec(sites []string) workload.Spec {
	return workload.Spec{
		Seed: o.seed, Sites: sites, RecordsPerSite: o.recordsPerSite, HasRandomIDs: o.hasRandomIDs,
		IsMix: o.workload != workloadPlain, Shape: workload.Shapes[o.workload],
		RankSeed: o.rankSeed, OmitsExhaustedRecords: o.omitsExhaustedRecords,
		Phases: []workload.Phase{{Rate: o.rate, Duration: o.warmUp + o.duration}},
	}
}

// findRankedSite returns the index of the site with the given rank, from 0 for the busiest. Equal sites keep their order.
func (o *options) findRankedSite(rank, siteCount int) int {
	if o.workload != workloadUneven {
		return rank
	}
	return workload.RankSites(o.rankSeed, siteCount)[rank]
}

// printSiteRanks prints the load of each of --sites sites under the workload uneven, the busiest first.
func printSiteRanks(command *cobra.Command, o *options) error {
	sites := make([]string, o.cluster.SiteCount)
	for index := range sites {
		sites[index] = fmt.Sprintf("site-%02d", index+1)
	}
	o.workload = workloadUneven
	standard, err := workload.NewStandard(o.newWorkloadSpec(sites))
	if err != nil {
		return newUsageError(err)
	}
	loads := slices.SortedFunc(slices.Values(standard.GetSiteLoads()), func(left, right workload.SiteLoad) int { return left.Rank - right.Rank })
	var text textBuilder
	text.addLine("rank\tsite\tbookings that enter\tbookings that visit")
	for _, load := range loads {
		text.addLine("%d\t%s\t%s\t%s", load.Rank, load.Site, formatRatio(load.HomeRatio), formatRatio(load.VisitRatio))
	}
	return cli.PrintResult(command, map[string]any{"rank_seed": o.rankSeed, "sites": loads}, text.buildText())
}
