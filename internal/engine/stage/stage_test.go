package stage

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestStagesAddUpAndNameTheNode(t *testing.T) {
	const self, callee, ms = 1, 2, time.Millisecond
	var table Table
	trace := Trace{AdmissionDelay: ms, StartedAt: 10 * ms, SentAt: 12 * ms, RepliedAt: 112 * ms, DecidedAt: 115 * ms, CalleeTime: 4 * ms, Node: callee}
	table.RecordCommit("book", &trace, 125*ms, self, 80*ms)
	table.RecordCommit("book", &trace, 415*ms, self, 80*ms)
	procedure := table.procedures["book"]
	for stage, expected := range []float64{1, 2, 80, 4, 16, 3, 300} {
		if actual := math.Round(1000 * procedure.Late.Seconds[stage]); actual != expected {
			t.Errorf("stage %v of the late transaction = %v ms, expected %v", Stage(stage), actual, expected)
		}
	}
	if !slices.Equal(procedure.All.LastNodeCounts, []uint64{0, 1, 1}) || !slices.Equal(procedure.Late.LastNodeCounts, []uint64{0, 1}) {
		t.Errorf("totals = %+v, expected the callee for the first transaction and the root's node for the slow decision", procedure)
	}
	if count := testing.AllocsPerRun(10, func() { table.RecordCommit("book", &trace, 125*ms, self, 80*ms) }); count != 0 {
		t.Errorf("RecordCommit allocates %v times, expected 0", count)
	}
}
