package health

import "time"

const (
	// latenessPeriod is the time constant of Report.Lateness, which is unknown for the first minLatenessTime.
	latenessPeriod, minLatenessTime = 12 * time.Second, 4 * time.Second
	// A window counts with a delay of at most maxWindowLateness, and a length of at most maxLatenessWindow. So one
	// pause adds at most 0.4 ms.
	maxWindowLateness, maxLatenessWindow = 50 * time.Millisecond, 100 * time.Millisecond
	// minLateness is the lowest known Report.Lateness, and the unit of its encoding.
	minLateness = 100 * time.Microsecond
	// lateHoldTime is how long a node stays late after it was last worse than its neighbours.
	lateHoldTime = 10 * time.Second
	// relayLateness stands for the waits of a call at its relays, which no move shortens. Without it, differences that the
	// load itself causes move work onto machines that are as busy (journal/relays-on-480-machines.md).
	relayLateness = 16 * time.Millisecond
)

// IsMuchLater reports that lateness exceeds reference by more than the noise of their measurement, so that work should
// move. The work returns once IsLater is false. The gap between the two prevents flapping.
func IsMuchLater(lateness, reference time.Duration) bool {
	return lateness > reference*3/2+2*time.Millisecond
}

// IsLater reports that lateness exceeds reference by enough to keep work where it has moved.
func IsLater(lateness, reference time.Duration) bool {
	return lateness > reference*9/8+time.Millisecond
}

// latenessMeter averages the delays of windows, weighted by their lengths.
type latenessMeter struct {
	mean, measuredTime time.Duration
}

// addWindow returns the new Report.Lateness.
func (l *latenessMeter) addWindow(delay, length time.Duration) time.Duration {
	length = min(length, maxLatenessWindow)
	l.measuredTime = min(l.measuredTime+length, latenessPeriod)
	l.mean += time.Duration(float64(min(delay, maxWindowLateness)-l.mean) * float64(length) / float64(l.measuredTime))
	if l.measuredTime < minLatenessTime {
		return 0
	}
	return max(l.mean, minLateness)
}

// SetHasRelays states whether the node reaches any site through relays.
func (m *Monitor) SetHasRelays(hasRelays bool) {
	if m.report.SharedLateness = 0; hasRelays {
		m.report.SharedLateness = relayLateness
	}
}

func (m *Monitor) computeTypicalLateness() time.Duration {
	return m.computeTypicalDelay(func(r *Report) time.Duration { return r.Lateness })
}

// updateLateness omits the windows of a gross fault, which has its own hold time. During a bulk transfer networkDelay counts only up
// to the neighbours' lateness, because that queue does not show a bad machine, and would follow a shard to any other.
func (m *Monitor) updateLateness(processorDelay, networkDelay, diskDelay time.Duration) {
	report, typical := &m.report, m.computeTypicalLateness()
	if report.SlowCause != CauseNone && m.now-m.detector.lastOutlierAt < slowThreshold {
		return
	}
	if m.config.IsSendingBulk != nil && m.config.IsSendingBulk() {
		networkDelay = min(networkDelay, typical)
	}
	// A pause of the loop also lengthens the round trips.
	report.Lateness = m.lateness.addWindow(max(processorDelay, networkDelay)+diskDelay, m.window.length)
	own, reference := report.Lateness+report.SharedLateness, typical+report.SharedLateness
	isLate := IsMuchLater(own, reference) || report.IsLate && IsLater(own, reference)
	// Busy neighbours could not take the node's transactions.
	areNeighboursBusy := m.computeTypicalDelay(func(r *Report) time.Duration { return r.Delays[CauseOverload] }) >= busyDelay
	switch {
	case isLate && typical > 0 && !areNeighboursBusy:
		if !report.IsLate {
			m.config.Logger.Info("node is late", "lateness", report.Lateness, "neighbour_lateness", typical)
		}
		report.IsLate, m.lastLateAt = true, m.now
	case report.IsLate && m.now-m.lastLateAt >= lateHoldTime:
		m.config.Logger.Info("node is no longer late", "lateness", report.Lateness, "neighbour_lateness", typical)
		report.IsLate, report.OffloadRatio = false, 0
	}
}
