package server

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/resource"
	"github.com/galloway-freight/fencetx/internal/server/scheduler"
)

const (
	// yieldTimeout bounds how long a step lets tasks run before it publishes their output.
	yieldTimeout = 2 * time.Millisecond
	// parallelStepBudget is about 1 ms of input. An executor with a backlog then publishes output all the time, and not only at its end.
	parallelStepBudget = 64
	// serialStepBudget bounds the input of a step on the loop's goroutine, which sends no heartbeat meanwhile.
	serialStepBudget = 4096
	// utilizationInterval is the period over which the executors' utilization is measured.
	utilizationInterval  = 50 * time.Millisecond
	saturatedUtilization = 0.9
	// With several processors, the executors leave the loop once they use parallelUtilization or maxSerialUtilization together.
	maxSerialUtilization = 0.2
	// An executor below 1/idleDivisor of that stays on the loop, because a wake-up would cost more than its steps.
	idleDivisor = 8
)

// executorPool runs the engine's executors. Under light load the loop's goroutine runs them in turn, which wakes no
// other thread. Under heavy load each runs on its scheduler's workers, in parallel with the loop.
type executorPool struct {
	runners []*executorRunner
	// parallelUtilization is config.Tuning.ParallelUtilization.
	parallelUtilization float64
	// isMultiprocessor ignores the processor that a garbage collection adds.
	isMultiprocessor atomic.Bool
	// parallelMask has the mask of each runner that does not run on the loop.
	parallelMask uint32
	measuredAt   time.Duration
	// loop has the loop's iterations without the steps of executors.
	loop utilization
	// wakeUpDelay is the total time by which the loop's waits have exceeded their timeouts.
	wakeUpDelay atomic.Int64
	join        *stepJoin
}

// executorRunner implements scheduler.Driver.
type executorRunner struct {
	executor  *engine.Executor
	scheduler *scheduler.Scheduler
	wakeLoop  func()
	stepStart time.Time
	join      *stepJoin
	mask      uint32
	stall     stallDetector
	utilization
}

// utilization accumulates the time of one goroutine's steps.
type utilization struct {
	busyTime, saturatedTime atomic.Int64
	// measuredBusyTime is busyTime at the last endInterval.
	measuredBusyTime int64
}

// endInterval returns the busy time of the interval that ends now.
func (u *utilization) endInterval(interval time.Duration) int64 {
	busyTime := u.busyTime.Load() - u.measuredBusyTime
	u.measuredBusyTime += busyTime
	if float64(busyTime) > saturatedUtilization*float64(interval) {
		// A step counts when it ends, so it may cover earlier intervals.
		u.saturatedTime.Add(max(busyTime, int64(interval)))
	}
	return busyTime
}

func newExecutorPool(executorCount int, parallelUtilization float64) (pool *executorPool, schedulers []activity.Scheduler) {
	pool = &executorPool{parallelUtilization: parallelUtilization, join: newStepJoin()}
	pool.isMultiprocessor.Store(resource.GetProcessorLimit() > 1)
	for index := range executorCount {
		r := &executorRunner{scheduler: scheduler.New(), join: pool.join, mask: 1 << index}
		pool.runners = append(pool.runners, r)
		schedulers = append(schedulers, r.scheduler)
	}
	return pool, schedulers
}

// setExecutors precedes the first runExecutors. wakeLoop asks for an iteration of the loop.
func (p *executorPool) setExecutors(executors []*engine.Executor, wakeLoop func()) {
	for index, r := range p.runners {
		r.executor, r.wakeLoop = executors[index], wakeLoop
	}
}

func (p *executorPool) compensateSpinningTasks(ctx context.Context, logger *slog.Logger) {
	var schedulers []*scheduler.Scheduler
	for _, r := range p.runners {
		schedulers = append(schedulers, r.scheduler)
	}
	scheduler.CompensateSpinningTasks(ctx, logger, schedulers...)
}

// runExecutors runs or starts a step of each executor. It returns the time until it must be called again.
func (p *executorPool) runExecutors(now time.Duration) (timeout time.Duration) {
	p.updateMode(now)
	timeout = math.MaxInt64
	// An executor that is behind publishes output all the time, and its node has no processor to spare.
	if p.parallelMask != 0 && !slices.ContainsFunc(p.runners[:], func(r *executorRunner) bool { return r.scheduler.IsStepping() }) {
		p.join.expectSteps(p.parallelMask)
	}
	for _, r := range p.runners {
		if p.parallelMask&r.mask != 0 || r.scheduler.IsStepping() {
			r.scheduler.RequestStep(r)
			timeout = min(timeout, scheduler.ProgressInterval)
			continue
		}
		r.receiveInput(serialStepBudget)
		// The input has made tasks runnable. Their calls and replies should leave in this step.
		r.scheduler.Yield(yieldTimeout)
		_, hasMore := r.advanceExecutor()
		if hasMore {
			timeout = 0
		}
	}
	return timeout
}

func (p *executorPool) updateMode(now time.Duration) {
	interval := now - p.measuredAt
	if interval < utilizationInterval {
		return
	}
	p.loop.endInterval(interval)
	var totalBusyTime int64
	p.measuredAt, p.parallelMask = now, 0
	threshold := min(p.parallelUtilization, maxSerialUtilization) * float64(interval)
	for _, r := range p.runners {
		busyTime := r.endInterval(interval)
		totalBusyTime += busyTime
		if float64(busyTime) >= threshold/idleDivisor {
			p.parallelMask |= r.mask
		}
	}
	if float64(totalBusyTime) <= threshold || !p.isMultiprocessor.Load() {
		p.parallelMask = 0
	}
}

// BeginStep implements scheduler.Driver.
func (r *executorRunner) BeginStep() (timeout time.Duration) {
	r.receiveInput(parallelStepBudget)
	return yieldTimeout
}

// EndStep implements scheduler.Driver.
func (r *executorRunner) EndStep() (hasMore bool) {
	hasOutput, hasMore := r.advanceExecutor()
	if hasOutput {
		r.wakeLoop()
	}
	if !hasMore {
		r.join.reportIdle(r.mask)
	}
	return hasMore
}

func (r *executorRunner) receiveInput(budget int) {
	r.stepStart = time.Now()
	r.stall.startStep(r.stepStart)
	r.executor.Receive(budget)
}

func (r *executorRunner) advanceExecutor() (hasOutput, hasMore bool) {
	hasOutput, hasMore = r.executor.Advance()
	r.busyTime.Add(int64(time.Since(r.stepStart)))
	r.stall.endStep()
	return hasOutput, hasMore || r.scheduler.HasRunnableTasks()
}

func (p *executorPool) getBusyTime(index int) time.Duration {
	if index == engine.LoopIndex {
		return time.Duration(p.loop.busyTime.Load())
	}
	return time.Duration(p.runners[index].busyTime.Load())
}

// isStalled is safe on any goroutine.
func (p *executorPool) isStalled() bool {
	return slices.ContainsFunc(p.runners[:], func(r *executorRunner) bool { return r.stall.isStalled() })
}

// Close follows Engine.Close and the last runExecutors.
func (p *executorPool) Close() {
	for _, r := range p.runners {
		r.scheduler.Close()
	}
}
