package health

import (
	"log/slog"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

func TestReportEncoding(t *testing.T) {
	expected := Report{SlowCause: CauseDisk, Delays: Delays{CauseDisk: 250 * time.Millisecond, CauseOverload: time.Second},
		StepDelay: 7 * time.Millisecond, Lateness: 2500 * time.Microsecond, IsLate: true,
		HoldsShard: true, OffloadRatio: 1, ShardUtilization: 0.5, ShardCallRate: 30_000, ProcessorUtilization: 0.75,
		ShardLoad: 2.75, ShardThreadCount: 3}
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

// runWindows gives node 1, whose neighbours have the given report, a constant network delay for duration.
func runWindows(m *Monitor, neighbourReport Report, delay, duration time.Duration) {
	for range duration / windowLength {
		m.now, m.window.length = m.now+windowLength, windowLength
		m.neighbours, m.peers = []neighbour{{id: 2}}, []*peer{2: {report: neighbourReport, hasReport: true, lastReceivedAt: m.now}}
		m.updateLateness(0, delay, 0)
		m.updateOffloadRatio(0, &Delays{})
	}
}

func newTestMonitor() *Monitor {
	return &Monitor{config: Config{Self: 1, Logger: slog.New(slog.DiscardHandler)}}
}

func TestLateNodeIsAvoidedUntilItEqualsItsNeighbours(t *testing.T) {
	m, usual := newTestMonitor(), Report{Lateness: 4 * time.Millisecond}
	for _, step := range []struct {
		delay, duration time.Duration
		isAvoided       bool
	}{
		{7 * time.Millisecond, time.Minute, false},
		{time.Second, windowLength, false},
		{12 * time.Millisecond, 10 * time.Second, true},
		{7 * time.Millisecond, time.Minute, true},
		{4 * time.Millisecond, 30 * time.Second, false},
	} {
		if runWindows(m, usual, step.delay, step.duration); m.IsAvoided(1) != step.isAvoided {
			t.Fatalf("after %+v the report is %+v", step, m.report)
		}
	}
}

func TestNodeBehindRelaysIsLateOnlyByLargerMargin(t *testing.T) {
	m, usual := newTestMonitor(), Report{Lateness: 2 * time.Millisecond}
	m.SetHasRelays(true)
	if runWindows(m, usual, 8*time.Millisecond, time.Minute); m.report.IsLate {
		t.Errorf("with a delay of 8 ms the report is %+v", m.report)
	}
	if runWindows(m, usual, 20*time.Millisecond, time.Minute); !m.report.IsLate {
		t.Errorf("with a delay of 20 ms the report is %+v", m.report)
	}
}

func TestNodeIsNotLateWithoutBetterNeighbours(t *testing.T) {
	for name, report := range map[string]Report{
		"unknown": {},
		"as late": {Lateness: 10 * time.Millisecond},
		"busy":    {Lateness: time.Millisecond, Delays: Delays{CauseOverload: busyDelay}},
	} {
		m := newTestMonitor()
		if runWindows(m, report, 12*time.Millisecond, time.Minute); m.report.IsLate {
			t.Errorf("%s: the node is late", name)
		}
	}
}

func TestCatchUpAddsNoLateness(t *testing.T) {
	m, usual := newTestMonitor(), Report{Lateness: time.Millisecond}
	runWindows(m, usual, time.Millisecond, time.Minute)
	m.config.IsSendingBulk = func() bool { return true }
	if runWindows(m, usual, 12*time.Millisecond, time.Minute); m.report.IsLate {
		t.Errorf("after a catch-up the report is %+v", m.report)
	}
}

func TestLatenessEndsDuringLongCatchUp(t *testing.T) {
	m, usual := newTestMonitor(), Report{Lateness: time.Millisecond}
	if runWindows(m, usual, 12*time.Millisecond, time.Minute); !m.report.IsLate {
		t.Fatalf("before the catch-up the report is %+v, expected a late node", m.report)
	}
	m.config.IsSendingBulk = func() bool { return true }
	if runWindows(m, usual, usual.Lateness, 10*time.Minute); m.report.IsLate {
		t.Errorf("the node has the lateness %s after 10 minutes with a delay of %s", m.report.Lateness, usual.Lateness)
	}
}

func TestPausesMakeNodeLateDuringCatchUp(t *testing.T) {
	m, usual := newTestMonitor(), Report{Lateness: time.Millisecond}
	m.config.IsSendingBulk = func() bool { return true }
	runWindows(m, usual, usual.Lateness, time.Minute)
	for range latenessPeriod / windowLength {
		m.updateLateness(12*time.Millisecond, 0, 0)
	}
	if !m.report.IsLate {
		t.Errorf("the report is %+v, expected a late node", m.report)
	}
}
