package headroom

import (
	"testing"
	"time"
)

const coreCount = 8

// load describes one period.
type load struct {
	machine, loop, executor float64
	syncDuration            time.Duration
}

type testMeter struct {
	Meter
	totals Reading
}

func newTestMeter() *testMeter {
	m := &testMeter{totals: Reading{CoreCount: coreCount, BusyTimes: make([]time.Duration, 2)}}
	m.runPeriod(load{})
	return m
}

func (m *testMeter) runPeriod(l load) (hasHeadroom bool) {
	scalePeriod := func(ratio float64) time.Duration { return time.Duration(ratio * float64(Period)) }
	m.totals.Elapsed += Period
	m.totals.IdleTime += coreCount * scalePeriod(1-l.machine)
	m.totals.BusyTimes = []time.Duration{m.totals.BusyTimes[0] + scalePeriod(l.loop), m.totals.BusyTimes[1] + scalePeriod(l.executor)}
	m.RecordSync(l.syncDuration)
	m.RecordReading(m.totals)
	return m.HasHeadroom()
}

func TestEachResourceLimitsHeadroomWithHysteresis(t *testing.T) {
	for name, loads := range map[string]struct{ moderate, high load }{
		"machine":  {load{machine: 0.75}, load{machine: 0.9}},
		"loop":     {load{loop: 0.7}, load{loop: 0.9}},
		"executor": {load{executor: 0.7}, load{executor: 0.9}},
		"disk":     {load{syncDuration: 6 * time.Millisecond}, load{syncDuration: 10 * time.Millisecond}},
	} {
		m := newTestMeter()
		if !m.runPeriod(load{}) || !m.runPeriod(loads.moderate) {
			t.Errorf("%s: a moderate load has ended the headroom", name)
		}
		if m.runPeriod(loads.high) {
			t.Errorf("%s: the headroom has outlasted a period of high load", name)
		}
		for range 2 * holdOff / Period {
			if m.runPeriod(loads.moderate) {
				t.Fatalf("%s: the headroom has returned under a moderate load", name)
			}
		}
	}
}

func TestHeadroomReturnsAfterHoldOff(t *testing.T) {
	m := newTestMeter()
	m.runPeriod(load{machine: 1})
	for elapsed := Period; elapsed <= holdOff; elapsed += Period {
		if actual, expected := m.runPeriod(load{}), elapsed == holdOff; actual != expected {
			t.Errorf("HasHeadroom = %t at %v after the load, expected %t", actual, elapsed, expected)
		}
	}
}

func TestUnknownMachineLoadGivesNoHeadroom(t *testing.T) {
	m := newTestMeter()
	m.runPeriod(load{})
	m.totals.CoreCount = 0
	m.runPeriod(load{})
	if m.runPeriod(load{}) {
		t.Error("a node has headroom with CoreCount 0")
	}
}
