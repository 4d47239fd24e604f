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

func (m *Monitor) updateUtilizations(load *Load) {
	report, length := &m.report, m.window.length
	m.rootMeter.addWindow(load.RootBusyTime, length)
	report.ShardThreadCount = max(min(load.ShardExecutorCount, m.config.ProcessorCount), 1)
	meanShardTime := (load.ShardBusyTime - m.load.ShardBusyTime) / time.Duration(report.ShardThreadCount)
	m.shardLoadMeter.addWindow(meanShardTime, length)
	m.shardMeter.addWindow(max(load.BusiestShardTime, meanShardTime), length)
	report.ShardUtilization, report.ShardLoad = m.shardMeter.smoothed, float64(report.ShardThreadCount)*m.shardLoadMeter.smoothed
	if count := m.config.ProcessorCount; count > 0 {
		m.processorMeter.addWindow((load.TotalBusyTime-m.load.TotalBusyTime)/time.Duration(count), length)
		report.ProcessorUtilization = max(1-float64(count)*(1-m.processorMeter.smoothed), 0)
	}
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
