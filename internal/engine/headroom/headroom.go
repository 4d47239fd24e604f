// Package headroom decides whether a node can afford shorter batching intervals, which lower latency and cost frames,
// syncs and processor time (journal/adaptive-batching.md).
//
// Its result is a hint: a wrong one costs time, never safety.
package headroom

import "time"

const (
	// Period is the minimum interval between the readings of a Meter.
	Period = 500 * time.Millisecond
	// holdOff is the time for which a node stays without headroom after a period without it.
	holdOff = 2 * time.Second
)

// ScaleInterval returns the batching interval that replaces the configured one.
func ScaleInterval(configured time.Duration, hasHeadroom bool) time.Duration {
	if hasHeadroom {
		return configured / 2
	}
	return configured
}

// limits bound the load of a node with headroom.
type limits struct {
	machineUtilization, threadUtilization float64
	syncDuration                          time.Duration
}

// A node gains headroom within entryLimits, and keeps it within exitLimits. The difference covers the cost of the shorter intervals.
var (
	entryLimits = limits{machineUtilization: 0.65, threadUtilization: 0.6, syncDuration: 4 * time.Millisecond}
	exitLimits  = limits{machineUtilization: 0.85, threadUtilization: 0.8, syncDuration: 8 * time.Millisecond}
)

// Reading has the totals of a node at the local time Elapsed.
type Reading struct {
	Elapsed time.Duration
	// CoreCount is 0 if the machine's load is unknown. IdleTime is the sum over its cores, without steal time.
	CoreCount int
	IdleTime  time.Duration
	// BusyTimes has an element for the loop and for each executor.
	BusyTimes []time.Duration
}

// Meter has the headroom of one node. The zero value has none.
type Meter struct {
	previous    Reading
	hasHeadroom bool
	// heldUntil is the local time before which the node gains no headroom.
	heldUntil time.Duration
	// slowSyncCount of the syncCount samples since previous were above the limit. A mean would count each pause of the machine.
	slowSyncCount, syncCount int
}

// HasHeadroom returns the result of the last RecordReading.
func (m *Meter) HasHeadroom() bool { return m.hasHeadroom }

// RecordSync adds a sample of the duration of the log's syncs.
func (m *Meter) RecordSync(duration time.Duration) {
	if duration > m.getLimits().syncDuration {
		m.slowSyncCount++
	}
	m.syncCount++
}

// IsReadingDue reports that a Period has passed since the last RecordReading.
func (m *Meter) IsReadingDue(now time.Duration) bool { return now-m.previous.Elapsed >= Period }

// RecordReading ends a period. It keeps reading.BusyTimes.
func (m *Meter) RecordReading(reading Reading) {
	isMeasured := reading.CoreCount > 0 && reading.CoreCount == m.previous.CoreCount
	if isMeasured && !m.isWithinLimits(&reading) {
		m.heldUntil = reading.Elapsed + holdOff
	}
	m.hasHeadroom = isMeasured && reading.Elapsed >= m.heldUntil
	m.previous, m.slowSyncCount, m.syncCount = reading, 0, 0
}

func (m *Meter) getLimits() limits {
	if m.hasHeadroom {
		return exitLimits
	}
	return entryLimits
}

func (m *Meter) isWithinLimits(reading *Reading) bool {
	bounds, period := m.getLimits(), float64(reading.Elapsed-m.previous.Elapsed)
	for index, busyTime := range reading.BusyTimes {
		if float64(busyTime-m.previous.BusyTimes[index]) > bounds.threadUtilization*period {
			return false
		}
	}
	idleRatio := float64(reading.IdleTime-m.previous.IdleTime) / period / float64(reading.CoreCount)
	return 1-idleRatio <= bounds.machineUtilization && 2*m.slowSyncCount <= m.syncCount
}
