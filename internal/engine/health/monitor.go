// Package health compares a node's delays with those of its neighbours, and decides which work leaves it.
//
// Its results are hints: a wrong one costs time, never safety. Each comparison is relative, so a load that delays
// all nodes moves nothing (journal/slow-machines.md).
package health

import (
	"log/slog"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// windowLength is the minimum period of one measurement.
	windowLength = 50 * time.Millisecond
	// maxGap bounds the time that one pause of the loop counts for, so that a single pause makes no node slow.
	maxGap = 250 * time.Millisecond
	// peakDecay is the fraction of a reported delay that remains after a window without it.
	peakDecay = 0.8
	// loadSmoothing is the weight of one window in the reported step delay, utilization and rate.
	loadSmoothing = 0.1
	// maxStepDelay bounds the step delay of one window, so that the smoothed value shows only lasting delays.
	maxStepDelay = 50 * time.Millisecond
)

// Config configures a Monitor.
type Config struct {
	Self   ident.NodeID
	Clock  *clock.Clock
	Logger *slog.Logger
	// IterationInterval is the longest interval between the iterations of a loop that runs on time.
	IterationInterval time.Duration
	// IsSendingBulk reports a catch-up or a large payload, whose queue delays the node. It may be nil.
	IsSendingBulk func() bool
	// IsDirect reports that the frames for peer pass no relay, whose delay would not be this node's.
	IsDirect func(peer ident.NodeID) bool
	// HasSpareProcessors reports that roots do not compete with the shards' executor for a processor.
	HasSpareProcessors bool
	// ProcessorCount is the number of threads that can run at once, or 0 if it is unknown.
	ProcessorCount int
}

// Load has the measurements that Monitor.EndWindow does not make itself.
type Load struct {
	SyncDuration time.Duration
	// ShardBusyTime and ShardCallCount are totals of the ShardExecutorCount executors for shards.
	ShardBusyTime      time.Duration
	ShardCallCount     uint64
	ShardExecutorCount int
	// RootBusyTime and BusiestShardTime cover only the last window, and its busiest executor with roots and with shards.
	RootBusyTime, BusiestShardTime time.Duration
	// TotalBusyTime is the total of the loop and all executors.
	TotalBusyTime time.Duration
}

// window accumulates the iterations since the last EndWindow.
type window struct {
	length time.Duration
	// These are integrals of a wait over time, in square nanoseconds.
	loopWait, shardWait, coordinatorWait float64
}

// Monitor belongs to a node's loop.
type Monitor struct {
	config Config
	// now is the sum of the gaps between iterations, and monotonic the clock's reading at the last one.
	now, monotonic time.Duration
	window         window
	// windowCount numbers the values of report.
	windowCount uint64
	load        Load
	report      Report
	detector    detector
	queueFilter queueFilter
	lateness    latenessMeter
	// lastLateAt is the last value of now at which the node was later than its neighbours.
	lastLateAt time.Duration
	// peakQueueing is the longest wait of input since the node began to offload. It would return if the node stopped.
	peakQueueing time.Duration
	// excessCount is the number of consecutive windows, up to the last, with a delay that makes a node busy.
	excessCount int
	// shardMeter measures the busiest thread with shards, and rootMeter the busiest executor with roots.
	shardMeter, rootMeter utilizationMeter
	// processorMeter measures the mean of the node's processors, and shardLoadMeter that of the threads with shards.
	processorMeter, shardLoadMeter utilizationMeter
	// peers is indexed by node ID, and nil for a node that is no neighbour and has had no link. neighbours has those
	// with which the node is compared, nearest first.
	peers      []*peer
	neighbours []neighbour
	samples    []time.Duration
}

// NewMonitor returns a Monitor, on which the caller must call SetTopology.
func NewMonitor(config Config) *Monitor {
	return &Monitor{config: config, monotonic: config.Clock.GetMonotonic()}
}

// measureGap returns the time since the last RecordIteration.
func (m *Monitor) measureGap() time.Duration {
	return min(max(m.config.Clock.GetMonotonic()-m.monotonic, 0), maxGap)
}

// RecordIteration accounts for an iteration of the loop, at which input has the given waits for the two
// executors. It reports whether EndWindow is due.
func (m *Monitor) RecordIteration(shardWait, coordinatorWait time.Duration) (isWindowFull bool) {
	gap, w := m.measureGap(), &m.window
	m.now, m.monotonic = m.now+gap, m.config.Clock.GetMonotonic()
	lateness := float64(max(gap-m.config.IterationInterval, 0))
	w.length += gap
	w.loopWait += lateness * lateness / 2
	w.shardWait += float64(shardWait) * float64(gap)
	w.coordinatorWait += float64(coordinatorWait) * float64(gap)
	return w.length >= windowLength
}

// EndWindow updates the node's report.
func (m *Monitor) EndWindow(load Load) {
	length, report := float64(m.window.length), &m.report
	m.updateBaselines()
	lowestDelay := m.computeCommonDelay(func(p *peer) time.Duration { return p.roundTrip })
	meanDelay := m.computeCommonDelay(func(p *peer) time.Duration { return p.meanRoundTrip })
	measured := Delays{CauseProcessor: time.Duration(m.window.loopWait / length), CauseDisk: load.SyncDuration, CauseNetwork: lowestDelay}
	m.updateUtilizations(&load)
	shardWait := m.attributeWait(&measured, time.Duration(m.window.shardWait/length), &m.shardMeter)
	// rootWait is the wait for an executor that fewer roots would reduce.
	rootWait := m.attributeWait(&measured, time.Duration(m.window.coordinatorWait/length), &m.rootMeter)
	if !m.config.HasSpareProcessors {
		rootWait = max(rootWait, shardWait)
	}
	for cause, delay := range measured {
		report.Delays[cause] = max(delay, time.Duration(peakDecay*float64(report.Delays[cause])))
	}
	var typical Delays
	for cause := CauseProcessor; cause < CauseCount; cause++ {
		typical[cause] = m.computeTypicalDelay(func(r *Report) time.Duration { return r.Delays[cause] })
	}
	// Every node waits for an ordinary sync. The scatter of equally slow disks grows with their delay, so the allowance does too.
	diskDelay := max(measured[CauseDisk]-2*typical[CauseDisk], 0)
	networkDelay := m.queueFilter.omitQueueing(meanDelay, lowestDelay, m.window.length)
	stepDelay := min(networkDelay+diskDelay+rootWait, maxStepDelay)
	report.StepDelay += time.Duration(loadSmoothing * float64(stepDelay-report.StepDelay))
	callRate := float64(load.ShardCallCount-m.load.ShardCallCount) / m.window.length.Seconds()
	report.ShardCallRate += loadSmoothing * (callRate - report.ShardCallRate)

	// The queue of a saturated link makes a node neither late nor better than its neighbours.
	networkDelay = max(networkDelay, min(meanDelay, m.computeTypicalLateness()))
	m.updateLateness(measured[CauseProcessor], networkDelay, diskDelay)
	m.updateShareLimits()
	m.updateOffloadRatio(measured[CauseProcessor]+rootWait, &typical)
	m.discountQueueing(&measured)
	m.updateSlowCause(&measured, &typical)
	m.load, m.window = load, window{}
	m.windowCount++
}

// GetReport returns the result of the last EndWindow.
func (m *Monitor) GetReport() Report { return m.report }

// SetHoldsShard sets Report.HoldsShard.
func (m *Monitor) SetHoldsShard(holdsShard bool) { m.report.HoldsShard = holdsShard }

// SetHasHeadroom sets Report.HasHeadroom.
func (m *Monitor) SetHasHeadroom(hasHeadroom bool) { m.report.HasHeadroom = hasHeadroom }

// HasHeadroom reports whether node, which may be this one, is known to have headroom.
func (m *Monitor) HasHeadroom(node ident.NodeID) bool {
	report := m.FindReport(node)
	return report != nil && report.HasHeadroom
}

// SetDiskFull sets Report.IsDiskFull.
func (m *Monitor) SetDiskFull(isDiskFull bool) { m.report.IsDiskFull = isDiskFull }

// IsDiskFull reports whether node, which may be this one, is known to have a full disk.
func (m *Monitor) IsDiskFull(node ident.NodeID) bool {
	report := m.FindReport(node)
	return report != nil && report.IsDiskFull
}

// FindReport returns the last report of node, which may be this one, or nil if node is silent.
func (m *Monitor) FindReport(node ident.NodeID) *Report { return m.findReport(node, reportLifetime) }

// IsSlow reports whether node, which may be this one, is known to be slow.
func (m *Monitor) IsSlow(node ident.NodeID) bool {
	report := m.findReport(node, reportLifetime)
	return report != nil && report.SlowCause != CauseNone
}

// IsAvoided reports whether node is slow or late, and its neighbours can take its new transactions.
func (m *Monitor) IsAvoided(node ident.NodeID) bool {
	report := m.FindReport(node)
	return report != nil && (report.IsLate || report.SlowCause != CauseNone) && report.OffloadRatio >= minAvoidedRatio
}
