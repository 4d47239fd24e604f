package scheduler

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// spawningDriver spawns tasks in each of its first remainingCount steps.
type spawningDriver struct {
	test           *testing.T
	scheduler      *Scheduler
	tasks          []taskFunc
	remainingCount int
	isInStep       bool
}

func (d *spawningDriver) BeginStep() time.Duration {
	if d.isInStep {
		d.test.Error("a step began before the previous one ended")
	}
	d.isInStep = true
	if d.remainingCount > 0 {
		d.remainingCount--
		for _, task := range d.tasks {
			d.scheduler.Spawn(task)
		}
	}
	return time.Hour
}

func (d *spawningDriver) EndStep() bool {
	if !d.isInStep {
		d.test.Error("a step ended twice")
	}
	d.isInStep = false
	return d.remainingCount > 0 || d.scheduler.HasRunnableTasks()
}

func TestOneWorkerRunsStepsAndShortTasks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stepCount = 100
		scheduler, runCount := newScheduler(t), 0
		countRun := func() { runCount++ }
		scheduler.RequestStep(&spawningDriver{test: t, scheduler: scheduler, tasks: []taskFunc{countRun, countRun}, remainingCount: stepCount})
		synctest.Wait()
		if runCount != 2*stepCount || scheduler.IsStepping() || len(scheduler.idleWorkers) != 1 {
			t.Errorf("%d tasks ran on %d workers and IsStepping is %t; expected %d, 1 and false",
				runCount, len(scheduler.idleWorkers), scheduler.IsStepping(), 2*stepCount)
		}
	})
}

func TestStepsContinueAfterATaskThatDoesNotReturn(t *testing.T) {
	const stepCount = 20
	for name, test := range map[string]struct {
		runTask      func(t *testing.T, scheduler *Scheduler)
		requestCount int
	}{
		"block":  {func(t *testing.T, _ *Scheduler) { <-t.Context().Done() }, maxStallCount + 1},
		"Goexit": {func(*testing.T, *Scheduler) { runtime.Goexit() }, maxStallCount + 1},
		"park": {func(t *testing.T, scheduler *Scheduler) {
			parker := scheduler.NewParker()
			t.Cleanup(parker.Unpark)
			parker.Park()
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				scheduler := newScheduler(t)
				var runCount atomic.Int32
				driver := &spawningDriver{test: t, scheduler: scheduler, remainingCount: stepCount,
					tasks: []taskFunc{func() { test.runTask(t, scheduler) }, func() { runCount.Add(1) }}}
				for range test.requestCount {
					scheduler.RequestStep(driver)
					time.Sleep(ProgressInterval)
				}
				if count := runCount.Load(); count != stepCount || scheduler.IsStepping() {
					t.Errorf("%d short tasks ran and IsStepping is %t; expected %d and false", count, scheduler.IsStepping(), stepCount)
				}
			})
		})
	}
}

func TestStepsRaceWithParkUnparkAndYield(t *testing.T) {
	const roundCount, stepsPerRound = 500, 20
	scheduler := newScheduler(t)
	var finishedCount atomic.Int32
	driver := &spawningDriver{test: t, scheduler: scheduler, tasks: []taskFunc{func() {
		parker := scheduler.NewParker()
		go parker.Unpark()
		parker.Park()
		finishedCount.Add(1)
	}}}
	for round := range roundCount {
		driver.remainingCount = stepsPerRound
		for scheduler.RequestStep(driver); scheduler.IsStepping(); {
			runtime.Gosched()
		}
		yieldUntil(scheduler, func() bool { return int(finishedCount.Load()) == (round+1)*stepsPerRound })
	}
}
