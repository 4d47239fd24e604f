package server

import (
	"context"
	"time"

	"github.com/galloway-freight/fencetx/internal/resource"
)

// reductionPeriod is the time over which a node with several processors averages its utilization.
const reductionPeriod = time.Second

// processorGovernor decides whether one processor is enough. While another is idle, Go wakes a thread at each switch between
// goroutines, and the work moves between cores. That adds about a third to a node's processor time (journal/processor-count.md).
type processorGovernor struct {
	// threshold is config.Tuning.ParallelUtilization.
	threshold float64
	isReduced bool
	// period and busyTime are the sums of the samples since the last decision.
	period, busyTime time.Duration
}

// recordSample accounts for an interval in which the node worked for busyTime. One busy interval ends the reduction.
func (g *processorGovernor) recordSample(interval, busyTime time.Duration) (hasChanged bool) {
	g.period, g.busyTime = g.period+interval, g.busyTime+busyTime
	if !g.isReduced && g.period < reductionPeriod {
		return false
	}
	wasReduced := g.isReduced
	g.isReduced = float64(g.busyTime) < g.threshold*float64(g.period)
	g.period, g.busyTime = 0, 0
	return g.isReduced != wasReduced
}

// adaptProcessors applies the decisions of a processorGovernor to the whole process, until ctx ends. It is not a part of the
// loop, which may wait behind many runnable goroutines: Go runs a goroutine whose timer has fired before those.
func (p *executorPool) adaptProcessors(ctx context.Context) {
	defer resource.SetProcessorsReduced(false)
	governor, sampleTimer := processorGovernor{threshold: p.parallelUtilization}, time.NewTimer(utilizationInterval)
	defer sampleTimer.Stop()
	for previous := p.readBusyTimes(); ; sampleTimer.Reset(utilizationInterval) {
		select {
		case <-ctx.Done():
			return
		case <-sampleTimer.C:
		}
		current := p.readBusyTimes()
		busyTime := max(current.processTime-previous.processTime, current.engineTime-previous.engineTime)
		if governor.recordSample(current.readAt.Sub(previous.readAt), busyTime) {
			resource.SetProcessorsReduced(governor.isReduced)
			p.isMultiprocessor.Store(!governor.isReduced)
		}
		previous = current
	}
}

// runTimedWait calls wait with timeout, and records by how much it returns late.
func (p *executorPool) runTimedWait(wait func(timeout time.Duration), timeout time.Duration) {
	start := time.Now()
	wait(timeout)
	p.wakeUpDelay.Add(int64(max(time.Since(start)-timeout, 0)))
}

// busyTimes has two measures of a node's work.
type busyTimes struct {
	readAt time.Time
	// processTime covers every goroutine, but omits the time that a hypervisor withholds, and the time for which a system
	// call blocks the only processor. engineTime has both, as far as they delay the loop or an executor.
	processTime, engineTime time.Duration
}

func (p *executorPool) readBusyTimes() busyTimes {
	times := busyTimes{readAt: time.Now(), processTime: resource.GetProcessTime(),
		engineTime: time.Duration(p.loop.busyTime.Load() + p.wakeUpDelay.Load())}
	for index := range p.runners {
		times.engineTime += p.getBusyTime(index)
	}
	return times
}
