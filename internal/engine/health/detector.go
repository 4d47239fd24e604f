package health

import "time"

const (
	// outlierFactor is the ratio to the neighbours' median from which a delay is the node's own.
	outlierFactor = 4
	// A node is slow once its windows with such a delay add up to slowThreshold. Any other window subtracts
	// 1/recoveryDivisor of its length.
	slowThreshold, recoveryDivisor = 700 * time.Millisecond, 2
	// A node stays slow for minHoldTime after its last such window. Its delay may have gone only because its work
	// has, so a relapse within relapsePeriod multiplies that time by holdFactor, up to maxHoldTime.
	minHoldTime, maxHoldTime = 2 * time.Second, 64 * time.Second
	relapsePeriod            = 15 * time.Second
	holdFactor               = 4
)

// minSlowDelays has, for each cause, the delay below which no node is slow.
var minSlowDelays = Delays{
	CauseProcessor: 20 * time.Millisecond, CauseDisk: 100 * time.Millisecond,
	CauseNetwork: 75 * time.Millisecond, CauseOverload: 25 * time.Millisecond,
}

// detector is the hysteresis of Report.SlowCause. Its times are values of Monitor.now.
type detector struct {
	outlierTime, lastOutlierAt time.Duration
	// holdTime is 0 until the node has been slow.
	holdTime, recoveredAt time.Duration
	// causeTimes divides the windows since outlierTime was last 0 by their causes.
	causeTimes Delays
}

func findOutlier(measured, typical *Delays) Cause {
	for cause := CauseProcessor; cause < CauseCount; cause++ {
		if measured[cause] >= max(minSlowDelays[cause], outlierFactor*typical[cause]) {
			return cause
		}
	}
	return CauseNone
}

func (d *detector) findMainCause() (main Cause) {
	for cause, duration := range d.causeTimes {
		if duration > d.causeTimes[main] {
			main = Cause(cause)
		}
	}
	return main
}

func (m *Monitor) updateSlowCause(measured, typical *Delays) {
	d, report, cause := &m.detector, &m.report, findOutlier(measured, typical)
	if cause == CauseNone {
		m.recordNormalWindow()
		return
	}
	weight := m.window.length
	if measured[CauseNetwork] >= 2*max(minSlowDelays[CauseNetwork], outlierFactor*typical[CauseNetwork]) {
		// The report and each step of a handover are delayed too. No single stall has this effect on the lowest round trip.
		weight *= 2
	}
	d.outlierTime, d.lastOutlierAt = min(d.outlierTime+weight, slowThreshold), m.now
	d.causeTimes[cause] += m.window.length
	if d.outlierTime < slowThreshold {
		return
	}
	wasSlow := report.SlowCause != CauseNone
	report.SlowCause = d.findMainCause()
	if wasSlow {
		return
	}
	if d.holdTime != 0 && m.now-d.recoveredAt < relapsePeriod {
		d.holdTime = min(holdFactor*d.holdTime, maxHoldTime)
	} else {
		d.holdTime = minHoldTime
	}
	m.config.Logger.Warn("node is slow", "cause", report.SlowCause.String(),
		"delay", report.Delays[report.SlowCause], "neighbour_delay", typical[report.SlowCause])
}

func (m *Monitor) recordNormalWindow() {
	d, report := &m.detector, &m.report
	d.outlierTime = max(d.outlierTime-m.window.length/recoveryDivisor, 0)
	if d.outlierTime == 0 {
		d.causeTimes = Delays{}
	}
	if report.SlowCause != CauseNone && m.now-d.lastOutlierAt >= d.holdTime {
		m.config.Logger.Info("node is no longer slow", "cause", report.SlowCause.String())
		if report.SlowCause == CauseNetwork {
			// The returning work cannot bring that delay back, but the forwarded work can.
			report.OffloadRatio = 0
		}
		report.SlowCause, d.recoveredAt = CauseNone, m.now
	}
}

// IsDelayed reports that the last window had a delay that makes a node slow.
func (m *Monitor) IsDelayed() bool { return m.detector.lastOutlierAt == m.now }

// ExtendHoldTime keeps a slow node slow for at least duration after its last such window.
func (m *Monitor) ExtendHoldTime(duration time.Duration) {
	m.detector.holdTime = max(m.detector.holdTime, duration)
}
