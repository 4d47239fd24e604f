package telemetry

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/galloway-freight/fencetx/internal/engine/stage"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// ProcedureCollector exports the metrics of each top-level procedure. It has the signature of engine.Engine.VisitStages.
type ProcedureCollector func(visit func(name string, procedure *stage.Procedure))

// Describe implements prometheus.Collector.
func (ProcedureCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (visitProcedures ProcedureCollector) Collect(metrics chan<- prometheus.Metric) {
	sums, s := map[string]*stage.Procedure{}, scrape(metrics)
	visitProcedures(func(name string, procedure *stage.Procedure) {
		name = copyText(name, protocol.MaxKeyBytes)
		if sums[name] == nil {
			sums[name] = &stage.Procedure{}
		}
		addProcedure(sums[name], procedure)
	})
	for name, sum := range sums {
		s.addHistogram("procedure_duration_seconds", "Time from arrival to commit of each committed attempt.", &sum.Duration, "procedure", name)
		for index, seconds := range sum.All.Seconds {
			descriptor := newDescriptor("procedure_stage_seconds_total", "Time of the committed attempts in each stage.",
				[]string{"procedure", name, "stage", stage.Names[index]})
			s <- prometheus.MustNewConstMetric(descriptor, prometheus.CounterValue, seconds)
		}
		for code, count := range sum.AbortsByCode {
			if count > 0 {
				s.addCounter("procedure_aborts_total", "Aborted attempts.", count, "procedure", name, "code", txerror.Code(code).String())
			}
		}
	}
}

func addProcedure(sum, term *stage.Procedure) {
	sum.Duration.SumSeconds += term.Duration.SumSeconds
	addElements(sum.Duration.Counts[:], term.Duration.Counts[:])
	addElements(sum.All.Seconds[:], term.All.Seconds[:])
	addElements(sum.AbortsByCode[:], term.AbortsByCode[:])
}

func addElements[Number uint64 | float64](sums, terms []Number) {
	for index, term := range terms {
		sums[index] += term
	}
}
