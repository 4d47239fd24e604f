package health

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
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
	idle, loaded := newReport(CauseNone, 0.25, 1000), newReport(CauseNone, 0.35, 1000)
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
		m := &Monitor{config: Config{Self: 1}, report: test.own,
			peers: []peer{2: {report: test.second, hasReport: true}, 3: {report: test.third, hasReport: true}}}
		if actual := m.PlanHandover(&topology.Group{Replicas: []ident.NodeID{1, 2, 3}}, 1); actual != test.expected {
			t.Errorf("%s: successor = %d; expected %d", test.name, actual, test.expected)
		}
	}
}

func TestShardThatOverloadsItsSuccessorReturnsAndStays(t *testing.T) {
	shard := &topology.Group{ID: 1, Replicas: []ident.NodeID{1, 2, 3}}
	overloaded := peer{report: Report{SlowCause: CauseOverload, ShardUtilization: 1, ShardMessageRate: 1000}, hasReport: true}
	idle := peer{report: Report{ShardUtilization: 0.2, ShardMessageRate: 1000}, hasReport: true}
	home := &Monitor{config: Config{Self: 1}, report: overloaded.report, peers: []peer{2: idle, 3: idle}}
	successor := &Monitor{config: Config{Self: 2}, report: overloaded.report, peers: []peer{1: overloaded, 3: idle}}
	first, second := home.PlanHandover(shard, 1), successor.PlanHandover(shard, 2)
	home.detector.nextHandoverAt = 0
	if third := home.PlanHandover(shard, 1); first != 2 || second != 1 || third != 0 {
		t.Errorf("successors are %d, %d and %d; expected 2, 1 and none", first, second, third)
	}
}
