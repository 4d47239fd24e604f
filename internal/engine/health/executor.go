package health

import "time"

// utilizationMeter measures the busy fraction of an executor.
type utilizationMeter struct {
	// last is that of the last window.
	last, smoothed float64
	// excess is the busy time that exceeded its window, because a step counts only when it ends.
	excess time.Duration
}

func (u *utilizationMeter) addWindow(busyTime, length time.Duration) {
	busyTime += u.excess
	u.last, u.excess = min(float64(busyTime)/float64(length), 1), min(max(busyTime-length, 0), maxGap)
	u.smoothed += loadSmoothing * (u.last - u.smoothed)
}

// attributeWait adds to measured the wait of input for the executor of meter. It returns the part that is an overload.
//
// If input waits although the executor has idle time and a processor of its own, the machine does not run its thread.
// Without such a processor, the node's other executors may be what keeps it from running.
func (m *Monitor) attributeWait(measured *Delays, wait time.Duration, meter *utilizationMeter) time.Duration {
	if m.config.HasSpareProcessors && max(meter.last, meter.smoothed) < MaxShardUtilization {
		// On average, the input that arrives during a pause waits for half of it.
		measured[CauseProcessor] = max(measured[CauseProcessor], wait/2)
		return 0
	}
	measured[CauseOverload] = max(measured[CauseOverload], wait)
	return wait
}
