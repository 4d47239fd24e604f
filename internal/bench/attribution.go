package bench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/bench/application"
	"github.com/galloway-freight/fencetx/internal/bench/measure"
	"github.com/galloway-freight/fencetx/internal/bench/testbed"
	"github.com/galloway-freight/fencetx/internal/engine/stage"
)

// maxListedNodes bounds the nodes that the text report lists for each criterion.
const maxListedNodes = 5

// attribution says where the requests of the measured period spent their time.
type attribution struct {
	// Stages is keyed by the name of the top-level procedure.
	Stages map[string]*procedureStages `json:"stages"`
	Nodes  []nodeLoad                  `json:"node_loads"`
}

type procedureStages struct {
	All  stageSummary `json:"all"`
	Late stageSummary `json:"late"`
	// P50 and P99 are keyed by the name of the stage, and describe All.
	P50        map[string]float64 `json:"p50_ms"`
	P99        map[string]float64 `json:"p99_ms"`
	histograms [len(stage.Names)]stage.Histogram
}

func (p *procedureStages) computeQuantiles(ratio float64) map[string]float64 {
	quantiles := map[string]float64{}
	for index, name := range stage.Names {
		quantiles[name] = 1000 * p.histograms[index].GetQuantile(ratio).Seconds()
	}
	return quantiles
}

// stageSummary describes committed attempts.
type stageSummary struct {
	Count int `json:"count"`
	// Means has sums in seconds until computeMeans.
	Means     map[string]float64 `json:"mean_ms"`
	LastNodes map[string]int     `json:"last_nodes"`
}

func (s *stageSummary) addTotals(totals *adminv1.StageTotals, sign int) {
	if s.Means == nil {
		s.Means, s.LastNodes = map[string]float64{}, map[string]int{}
	}
	s.Count += sign * int(totals.GetCount())
	for name, seconds := range totals.GetSeconds() {
		s.Means[name] += float64(sign) * seconds
	}
	for node, count := range totals.GetLastNodes() {
		s.LastNodes[node] += sign * int(count)
	}
}

func (s *stageSummary) computeMeans() {
	for name, seconds := range s.Means {
		s.Means[name] = measure.Divide(1000*seconds, float64(s.Count))
	}
}

// nodeLoad covers the measured period, or its part since the node's last start.
type nodeLoad struct {
	Name     string  `json:"name"`
	Duration float64 `json:"duration_s"`
	Cores    float64 `json:"cores"`
	// StealCores is the processor time a second that the host withheld from the node's whole machine.
	StealCores float64 `json:"steal_cores"`
	// PausedRatio is the share of the measured period for which --uneven-machines paused the node.
	PausedRatio     float64                 `json:"paused_ratio"`
	ProcessorCount  int32                   `json:"processors"`
	CollectionCount uint64                  `json:"garbage_collections"`
	PeerBytes       uint64                  `json:"peer_bytes"`
	DiskBytes       uint64                  `json:"disk_bytes"`
	Executors       map[string]executorLoad `json:"executors"`
}

type executorLoad struct {
	Utilization    float64 `json:"utilization"`
	SaturatedRatio float64 `json:"saturated_ratio"`
}

func (n *nodeLoad) getMaxUtilization() (utilization float64) {
	for _, executor := range n.Executors {
		utilization = max(utilization, executor.Utilization)
	}
	return utilization
}

// newAttribution subtracts two results of Testbed.GetLoads. It omits a node that lacks the second.
func newAttribution(nodes []testbed.Node, starts, ends []*adminv1.GetLoadResponse) attribution {
	a := attribution{Stages: map[string]*procedureStages{}}
	for index, end := range ends {
		if end == nil {
			continue
		}
		start := starts[index]
		if start.GetPid() != end.Pid || start.UptimeSeconds > end.UptimeSeconds {
			start = &adminv1.GetLoadResponse{}
		}
		node := nodeLoad{
			Name: nodes[index].Name, Duration: end.UptimeSeconds - start.UptimeSeconds, ProcessorCount: end.Processors,
			CollectionCount: end.GarbageCollections - start.GarbageCollections, Executors: map[string]executorLoad{},
			PeerBytes: end.PeerBytes - start.PeerBytes, DiskBytes: end.DiskBytes - start.DiskBytes,
		}
		a.addLoad(&node, end, 1)
		a.addLoad(&node, start, -1)
		a.Nodes = append(a.Nodes, node)
	}
	maps.DeleteFunc(a.Stages, func(_ string, stages *procedureStages) bool { return stages.All.Count == 0 })
	for _, stages := range a.Stages {
		stages.All.computeMeans()
		stages.Late.computeMeans()
		stages.P50, stages.P99 = stages.computeQuantiles(0.5), stages.computeQuantiles(0.99)
	}
	return a
}

func (a *attribution) addLoad(node *nodeLoad, load *adminv1.GetLoadResponse, sign int) {
	factor := measure.Divide(float64(sign), node.Duration)
	node.Cores += factor * load.CpuSeconds
	node.StealCores += factor * load.StealSeconds
	for _, executor := range load.Executors {
		sum := node.Executors[executor.Name]
		sum.Utilization += factor * executor.BusySeconds
		sum.SaturatedRatio += factor * executor.SaturatedSeconds
		node.Executors[executor.Name] = sum
	}
	for _, procedure := range load.Procedures {
		if a.Stages[procedure.Name] == nil {
			a.Stages[procedure.Name] = &procedureStages{}
		}
		a.Stages[procedure.Name].All.addTotals(procedure.All, sign)
		a.Stages[procedure.Name].Late.addTotals(procedure.Late, sign)
		for index, name := range stage.Names {
			a.Stages[procedure.Name].histograms[index].AddCounts(procedure.Histograms[name].GetCounts(), sign)
		}
	}
}

// addStealLine summarizes nodeLoad.StealCores of all nodes.
func (a *attribution) addStealLine(text *textBuilder) {
	var cores []float64
	for _, node := range a.Nodes {
		cores = append(cores, node.StealCores)
	}
	if slices.Sort(cores); len(cores) > 0 {
		text.addLine("steal time\tof a node's machine: median %.2f cores, highest %.2f", cores[len(cores)/2], cores[len(cores)-1])
	}
}

func (a *attribution) addAttributionLines(text *textBuilder) {
	text.addLine("\nmean ms by stage\tcommits\t%s\ttotal", strings.Join(stage.Names[:], "\t"))
	for _, name := range slices.Sorted(maps.Keys(a.Stages)) {
		a.Stages[name].All.addLine(text, name)
		a.Stages[name].Late.addLine(text, fmt.Sprintf("  over %v", stage.LateLatency))
		text.addLine("  p50 of each stage\t%s\t", formatStages(a.Stages[name].P50))
		text.addLine("  p99 of each stage\t%s\t", formatStages(a.Stages[name].P99))
	}
	bookings := cmp.Or(a.Stages[application.BookProcedureName], a.Stages["freight.book"], &procedureStages{})
	nodes := slices.Clone(a.Nodes)
	slices.SortStableFunc(nodes, func(left, right nodeLoad) int {
		return cmp.Or(bookings.Late.LastNodes[right.Name]-bookings.Late.LastNodes[left.Name], compareUtilization(left, right))
	})
	slices.SortStableFunc(nodes[min(len(nodes), maxListedNodes):], compareUtilization)
	text.addLine("\nlatest and busiest nodes\tlast for bookings\tfor late ones\tcores\tsteal\tpaused\tcollections\texecutors busy (saturated)")
	for _, node := range nodes[:min(len(nodes), 2*maxListedNodes)] {
		var executors []string
		for _, name := range slices.Sorted(maps.Keys(node.Executors)) {
			load := node.Executors[name]
			executors = append(executors, fmt.Sprintf("%s %.0f%% (%.0f%%)", name, 100*load.Utilization, 100*load.SaturatedRatio))
		}
		text.addLine("%s\t%s\t%s\t%.2f of %d\t%.2f\t%.0f%%\t%d\t%s", node.Name, bookings.All.formatShare(node.Name), bookings.Late.formatShare(node.Name),
			node.Cores, node.ProcessorCount, node.StealCores, 100*node.PausedRatio, node.CollectionCount, strings.Join(executors, ", "))
	}
}

// compareUtilization puts the node with the busiest executor first.
func compareUtilization(left, right nodeLoad) int {
	return cmp.Compare(right.getMaxUtilization(), left.getMaxUtilization())
}

func (s *stageSummary) formatShare(node string) string {
	return formatRatio(measure.Divide(s.LastNodes[node], s.Count))
}

func (s *stageSummary) addLine(text *textBuilder, label string) {
	if s.Count == 0 {
		return
	}
	total := 0.0
	for _, name := range stage.Names {
		total += s.Means[name]
	}
	text.addLine("%s\t%d%s\t%.1f", label, s.Count, formatStages(s.Means), total)
}

// formatStages returns a tab and a cell for each stage.
func formatStages(milliseconds map[string]float64) (cells string) {
	for _, name := range stage.Names {
		cells += fmt.Sprintf("\t%.1f", milliseconds[name])
	}
	return cells
}
