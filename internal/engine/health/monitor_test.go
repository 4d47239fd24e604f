package health

import (
	"log/slog"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

func TestReportEncoding(t *testing.T) {
	expected := Report{SlowCause: CauseDisk, Delays: Delays{CauseDisk: 250 * time.Millisecond, CauseOverload: time.Second},
		StepDelay: 7 * time.Millisecond, OffloadRatio: 1, ShardUtilization: 0.5, ShardMessageRate: 30_000}
	var w wire.Writer
	expected.encodeFields(&w)
	r := &wire.Reader{Data: w.Data}
	if actual := decodeReport(r); actual != expected || r.Err != nil {
		t.Errorf("report = %+v, %v; expected %+v", actual, r.Err, expected)
	}
	w.Data[0] = byte(CauseCount)
	r = &wire.Reader{Data: w.Data}
	decodeReport(r)
	if r.Err == nil {
		t.Error("a report with an unknown cause was accepted")
	}
}

func TestPlanHandoverCountsTheSuccessorsLoad(t *testing.T) {
	newReport := func(cause Cause, utilization, rate float64) Report {
		return Report{SlowCause: cause, ShardUtilization: utilization, ShardMessageRate: rate}
	}
	idle, loaded := newReport(CauseNone, 0.3, 1000), newReport(CauseNone, 0.5, 1000)
	for _, test := range []struct {
		name               string
		own, second, third Report
		expected           ident.NodeID
	}{
		{"starved machine", newReport(CauseOverload, 1, 1000), loaded, idle, 3},
		{"no follower has capacity", newReport(CauseOverload, 1, 1000), loaded, loaded, 0},
		{"shard that would saturate any machine", newReport(CauseOverload, 1, 4000), idle, idle, 0},
		{"overload of the other executor", newReport(CauseOverload, 0.3, 1000), idle, idle, 0},
		{"fault", newReport(CauseDisk, 0.5, 1000), loaded, loaded, 2},
		{"slow follower", newReport(CauseDisk, 0.5, 1000), newReport(CauseNetwork, 0, 0), loaded, 3},
		{"healthy node", newReport(CauseNone, 1, 1000), idle, idle, 0},
	} {
		m := &Monitor{config: Config{Self: 1, Logger: slog.New(slog.DiscardHandler)}, report: test.own,
			peers: []peer{2: {report: test.second, hasReport: true}, 3: {report: test.third, hasReport: true}}}
		if actual := m.PlanHandover([]ident.NodeID{1, 2, 3}, 1); actual != test.expected {
			t.Errorf("%s: successor = %d; expected %d", test.name, actual, test.expected)
		}
	}
}
