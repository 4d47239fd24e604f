package loadbench

import (
	"cmp"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx/internal/bench/measure"
	"github.com/galloway-freight/fencetx/internal/engine/stage"
)

// bookProcedureName is the procedure that freight.Client.Book runs.
const bookProcedureName = "freight.book"

// LateBookings describes the committed attempts that took more than stage.LateLatency, on the nodes that run at the end.
type LateBookings struct {
	Count int `json:"count"`
	// Means has the milliseconds in each of stage.Names.
	Means [len(stage.Names)]float64 `json:"mean_ms"`
}

// readLateTotals is indexed like GetNodes.
func (r *run) readLateTotals() []stage.Totals {
	totals := make([]stage.Totals, len(r.GetNodes()))
	for index, node := range r.GetNodes() {
		sum := &totals[index]
		sum.LastNodeCounts = make([]uint64, len(r.machineIndexes))
		if node.IsStopped() {
			continue
		}
		node.GetEngine().VisitStages(func(name string, procedure *stage.Procedure) {
			if name != bookProcedureName {
				return
			}
			sum.Count += procedure.Late.Count
			for index, seconds := range procedure.Late.Seconds {
				sum.Seconds[index] += seconds
			}
			for id, count := range procedure.Late.LastNodeCounts {
				sum.LastNodeCounts[id] += count
			}
		})
	}
	return totals
}

// describeLateBookings follows describeMachines. starts is the result of readLateTotals at the start of the measured period.
func (r *run) describeLateBookings(starts []stage.Totals) {
	late := &r.report.LateBookings
	for index, end := range r.readLateTotals() {
		start := starts[index]
		if end.Count < start.Count {
			// The node has restarted.
			continue
		}
		late.Count += int(end.Count - start.Count)
		for index := range late.Means {
			late.Means[index] += end.Seconds[index] - start.Seconds[index]
		}
		for id, count := range end.LastNodeCounts {
			r.report.Machines[r.machineIndexes[id]].LastCount += max(int(count)-int(start.LastNodeCounts[id]), 0)
		}
	}
	for index, seconds := range late.Means {
		late.Means[index] = measure.Divide(1000*seconds, float64(late.Count))
	}
}

func (r *Report) addLateTables(addLine func(string, ...any)) {
	late := &r.LateBookings
	if late.Count == 0 {
		return
	}
	addLine("\nmean ms by stage\tcommits\t%s", strings.Join(stage.Names[:], "\t"))
	arguments := []any{stage.LateLatency, late.Count}
	for _, mean := range late.Means {
		arguments = append(arguments, mean)
	}
	addLine("bookings over %v\t%d"+strings.Repeat("\t%.0f", len(late.Means)), arguments...)
	addLine("\nlatest machines\tlast for late bookings\tsteal\tlateness ms\tled shards")
	loads := slices.Clone(r.Machines)
	slices.SortStableFunc(loads, func(left, right MachineLoad) int { return cmp.Compare(right.LastCount, left.LastCount) })
	for _, load := range loads[:min(len(loads), maxListedMachines)] {
		addLine("%s\t%.0f%%\t%.0f%%\t%.1f\t%d", load.Name, 100*float64(load.LastCount)/float64(late.Count), 100*load.StealRatio,
			load.Lateness, load.LedShardCount)
	}
}
