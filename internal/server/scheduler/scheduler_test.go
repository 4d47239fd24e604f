package scheduler

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type taskFunc func()

func (f taskFunc) Run() { f() }

func newScheduler(t testing.TB) *Scheduler {
	scheduler := New()
	t.Cleanup(scheduler.Close)
	return scheduler
}

// yieldUntil stands in for the node's loop.
func yieldUntil(scheduler *Scheduler, isDone func() bool) {
	for !isDone() {
		scheduler.Yield(time.Millisecond)
		runtime.Gosched()
	}
}

// yieldUntilParallel calls Yield as often as blocked tasks need to make the scheduler parallel.
func yieldUntilParallel(scheduler *Scheduler) {
	for range maxStallCount {
		scheduler.Yield(time.Millisecond)
	}
	synctest.Wait()
}

func TestConcurrentSpawnRunsEachTaskOnce(t *testing.T) {
	const spawnerCount, tasksPerSpawner = 4, 20_000
	scheduler := newScheduler(t)
	var runCounts [spawnerCount * tasksPerSpawner]atomic.Int32
	var totalCount atomic.Int32
	for spawner := range spawnerCount {
		go func() {
			for index := range tasksPerSpawner {
				scheduler.Spawn(taskFunc(func() {
					runCounts[spawner*tasksPerSpawner+index].Add(1)
					totalCount.Add(1)
				}))
			}
		}()
	}
	yieldUntil(scheduler, func() bool { return int(totalCount.Load()) >= len(runCounts) })
	for index := range runCounts {
		if count := runCounts[index].Load(); count != 1 {
			t.Fatalf("task %d ran %d times", index, count)
		}
	}
}

func TestBlockedTasksDelayNoOtherTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount = 4 * maxIdleWorkers
		scheduler := newScheduler(t)
		var startedCount atomic.Int32
		release := make(chan struct{})
		for range taskCount {
			scheduler.Spawn(taskFunc(func() {
				startedCount.Add(1)
				<-release
			}))
		}
		yieldUntilParallel(scheduler)
		if count := startedCount.Load(); count != taskCount {
			t.Errorf("%d tasks started; expected %d", count, taskCount)
		}
		close(release)
		synctest.Wait()
		if count := len(scheduler.idleWorkers); count != maxIdleWorkers {
			t.Errorf("%d workers are idle; expected %d", count, maxIdleWorkers)
		}
	})
}

func TestBlockedTaskEndsYieldBeforeItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := newScheduler(t)
		scheduler.Spawn(taskFunc(func() { <-t.Context().Done() }))
		startTime := time.Now()
		scheduler.Yield(time.Hour)
		if elapsed := time.Since(startTime); elapsed != ProgressInterval {
			t.Errorf("Yield returned after %s of simulated time; expected %s", elapsed, ProgressInterval)
		}
	})
}

func TestGoexitStrandsNoTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := newScheduler(t)
		var runCount atomic.Int32
		for range 2 {
			for range 100 {
				scheduler.Spawn(taskFunc(func() {
					runCount.Add(1)
					runtime.Goexit()
				}))
			}
			yieldUntilParallel(scheduler)
		}
		if count := runCount.Load(); count != 200 {
			t.Errorf("%d tasks ran; expected 200", count)
		}
	})
}

func TestParkReturnsOnlyAfterUnpark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := newScheduler(t)
		// Repetition makes the pool return parkers that were used in each order.
		for range 10 {
			early := scheduler.NewParker()
			early.Unpark()
			early.Park()

			late := scheduler.NewParker()
			var hasResumed atomic.Bool
			scheduler.Spawn(taskFunc(func() {
				late.Park()
				hasResumed.Store(true)
			}))
			scheduler.Yield(time.Millisecond)
			synctest.Wait()
			if hasResumed.Load() {
				t.Fatal("Park returned before Unpark")
			}
			late.Unpark()
			scheduler.Yield(time.Millisecond)
			synctest.Wait()
			if !hasResumed.Load() {
				t.Fatal("Park did not return after Unpark")
			}
		}
	})
}

func TestYieldRacesWithParkAndUnpark(t *testing.T) {
	scheduler := newScheduler(t)
	var finishedCount atomic.Int32
	for index := range 20_000 {
		scheduler.Spawn(taskFunc(func() {
			parker := scheduler.NewParker()
			go parker.Unpark()
			parker.Park()
			finishedCount.Add(1)
		}))
		for int(finishedCount.Load()) <= index {
			scheduler.Yield(time.Hour)
			runtime.Gosched()
		}
		if scheduler.HasRunnableTasks() {
			t.Fatalf("a task is runnable after all %d have finished", index+1)
		}
	}
}

func TestOnlyConsecutiveStallsMakeTheSchedulerParallel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := newScheduler(t)
		release := make(chan struct{})
		defer close(release)
		runBatch := func(last taskFunc) (isParallel bool) {
			for range 32 {
				scheduler.Spawn(taskFunc(func() {}))
			}
			scheduler.Spawn(last)
			scheduler.Yield(time.Millisecond)
			synctest.Wait()
			return scheduler.isParallel
		}
		for _, stallCount := range []int{maxStallCount - 1, maxStallCount - 1, maxStallCount} {
			runBatch(func() {})
			for index := range stallCount {
				if isParallel := runBatch(func() { <-release }); isParallel != (index+1 == maxStallCount) {
					t.Fatalf("isParallel is %t after %d consecutive stalls", isParallel, index+1)
				}
			}
		}
	})
}

func TestYieldEndsAtItsTimeoutWhileTasksRemain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 3 * ProgressInterval
		scheduler := newScheduler(t)
		var hasYielded atomic.Bool
		var task taskFunc
		task = func() {
			if time.Sleep(100 * time.Microsecond); !hasYielded.Load() {
				scheduler.Spawn(task)
			}
		}
		scheduler.Spawn(task)
		startTime := time.Now()
		scheduler.Yield(timeout)
		hasYielded.Store(true)
		if elapsed := time.Since(startTime); elapsed != timeout {
			t.Errorf("Yield returned after %s of simulated time; expected %s", elapsed, timeout)
		}
		scheduler.Close()
		time.Sleep(time.Second)
	})
}

// useStack needs about 1 KiB of stack for each level, as a procedure's frames do.
//
//go:noinline
func useStack(depth int) byte {
	var frame [1024]byte
	if depth > 0 {
		frame[depth] = useStack(depth - 1)
	}
	return frame[depth]
}

// BenchmarkShortTasks compares the scheduler with one goroutine for each task, in batches of 64.
func BenchmarkShortTasks(b *testing.B) {
	scheduler := newScheduler(b)
	for name, spawnTask := range map[string]func(activity.Task){
		"scheduler": scheduler.Spawn,
		"goroutine": func(task activity.Task) { go task.Run() },
	} {
		b.Run(name, func(b *testing.B) {
			var tasks sync.WaitGroup
			task := taskFunc(func() {
				useStack(6)
				tasks.Done()
			})
			for count := 1; b.Loop(); count++ {
				tasks.Add(1)
				spawnTask(task)
				if count%64 == 0 {
					yieldUntil(scheduler, func() bool { return !scheduler.HasRunnableTasks() })
					tasks.Wait()
				}
			}
			yieldUntil(scheduler, func() bool { return !scheduler.HasRunnableTasks() })
			tasks.Wait()
		})
	}
}

func TestOnlySpinningTasksGetProcessors(t *testing.T) {
	const spinningCount, blockedCount = 5, 2 * maxExtraProcessors
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	scheduler, initialCount := newScheduler(t), runtime.GOMAXPROCS(0)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var compensation sync.WaitGroup
	defer compensation.Wait()
	defer cancel()
	var isSpinning atomic.Bool
	var startedCount atomic.Int32
	isSpinning.Store(true)
	defer isSpinning.Store(false)
	for index := range blockedCount + spinningCount {
		scheduler.Spawn(taskFunc(func() {
			startedCount.Add(1)
			for index >= blockedCount && isSpinning.Load() {
				runtime.Gosched()
			}
			<-ctx.Done()
		}))
	}
	yieldUntil(scheduler, func() bool { return startedCount.Load() == blockedCount+spinningCount })
	compensation.Go(func() { CompensateSpinningTasks(ctx, slog.New(slog.DiscardHandler), scheduler) })
	waitForExtraCount := func(lowest, highest int) {
		for count := -1; count < lowest || count > highest; count = runtime.GOMAXPROCS(0) - initialCount {
			time.Sleep(sampleInterval)
			if ctx.Err() != nil {
				t.Fatalf("%d processors are added, expected %d to %d", count, lowest, highest)
			}
		}
	}
	waitForExtraCount(spinningCount, 2*spinningCount)
	isSpinning.Store(false)
	waitForExtraCount(0, 0)
}

// Each number of spinning tasks lasts for two samples.
func TestSpinningTasksLeaveOneProcessorFree(t *testing.T) {
	var c compensation
	processorCount := 2
	for _, spinningCount := range []int{1, 3, 12, 31, 50, 100} {
		if change := c.recordSample(spinningCount, processorCount); change != 0 && c.extraCount == 0 {
			t.Errorf("a single sample of %d spinning tasks added %d processors", spinningCount, change)
		}
		processorCount = 2 + c.extraCount
		processorCount += c.recordSample(spinningCount, processorCount)
		if processorCount <= spinningCount || c.isSaturated() != (spinningCount >= saturationCount) {
			t.Errorf("%d spinning tasks have %d processors, and isSaturated is %t", spinningCount, processorCount, c.isSaturated())
		}
	}
}

func TestParallelTasksWaitForAStarvedCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := newScheduler(t)
		for range maxStallCount {
			scheduler.Spawn(taskFunc(func() { <-t.Context().Done() }))
		}
		yieldUntilParallel(scheduler)
		time.Sleep(2 * maxCallerDelay)
		var hasRun atomic.Bool
		scheduler.Spawn(taskFunc(func() { hasRun.Store(true) }))
		synctest.Wait()
		hasRunEarly := hasRun.Load()
		scheduler.Yield(time.Millisecond)
		synctest.Wait()
		if hasRunEarly || !hasRun.Load() {
			t.Errorf("the task ran before the next Yield: %t, and after it: %t; expected only after it", hasRunEarly, hasRun.Load())
		}
	})
}

func TestFillingHeapPacesTasks(t *testing.T) {
	checkTasksArePaced(t, func(s *Scheduler) { s.heap.read = func() (uint64, uint64) { return 100, 100 } })
}

func TestMutexWaitersPaceTasks(t *testing.T) {
	checkTasksArePaced(t, func(s *Scheduler) { s.CountMutexWaiter(maxMutexWaiters) })
}

func checkTasksArePaced(t *testing.T, congestScheduler func(*Scheduler)) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := newScheduler(t)
		congestScheduler(scheduler)
		var startedCount atomic.Int32
		for range 10 * maxRecentTasks {
			scheduler.Spawn(taskFunc(func() {
				startedCount.Add(1)
				<-t.Context().Done()
			}))
		}
		for _, expected := range []int32{maxRecentTasks, 2 * maxRecentTasks} {
			yieldUntilParallel(scheduler)
			yieldUntilParallel(scheduler)
			if count := startedCount.Load(); count != expected {
				t.Errorf("%d tasks started; expected %d", count, expected)
			}
			scheduler.sampleLongTasks()
		}
	})
}
