package scheduler

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
)

// runParkingTasks spawns taskCount calls of body, which calls park once, and unparks them when all have started.
func runParkingTasks(scheduler *Scheduler, taskCount int, body func(park func())) (resumedEarlyCount int) {
	var startedCount, resumedCount atomic.Int32
	parkers := make([]activity.Parker, taskCount)
	for index := range parkers {
		parkers[index] = scheduler.NewParker()
		scheduler.Spawn(taskFunc(func() {
			body(func() {
				startedCount.Add(1)
				parkers[index].Park()
				resumedCount.Add(1)
			})
		}))
	}
	yieldUntil(scheduler, func() bool { return int(startedCount.Load()) == taskCount })
	resumedEarlyCount = int(resumedCount.Load())
	for _, parker := range parkers {
		parker.Unpark()
	}
	yieldUntil(scheduler, func() bool { return int(resumedCount.Load()) == taskCount })
	return resumedEarlyCount
}

func TestTaskParksOnAnyGoroutineAndThread(t *testing.T) {
	for name, body := range map[string]func(park func()){
		"own goroutine": func(park func()) { park() },
		"other goroutine": func(park func()) {
			var other sync.WaitGroup
			other.Go(park)
			other.Wait()
		},
		"locked thread": func(park func()) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			park()
		},
		"return with a locked thread": func(park func()) {
			park()
			runtime.LockOSThread()
			runtime.LockOSThread()
		},
		"Goexit with a locked thread": func(park func()) {
			park()
			runtime.LockOSThread()
			runtime.Goexit()
		},
	} {
		for _, hasCoroutines := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, hasCoroutines=%t", name, hasCoroutines), func(t *testing.T) {
				scheduler := newScheduler(t)
				scheduler.hasCoroutines = scheduler.hasCoroutines && hasCoroutines
				for range 3 {
					if count := runParkingTasks(scheduler, 50, body); count != 0 {
						t.Fatalf("Park returned %d times before Unpark", count)
					}
				}
			})
		}
	}
}

func TestParkedTasksKeepNoWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := newScheduler(t)
		if !scheduler.hasCoroutines {
			t.Skip("no coroutines on", runtime.GOARCH)
		}
		runParkingTasks(scheduler, 2*maxIdleCoroutines, func(park func()) { park() })
		synctest.Wait()
		if len(scheduler.idleWorkers) != 1 || len(scheduler.idleCoroutines) != maxIdleCoroutines {
			t.Errorf("%d workers and %d coroutines are idle; expected 1 and %d",
				len(scheduler.idleWorkers), len(scheduler.idleCoroutines), maxIdleCoroutines)
		}
	})
}

func TestParkedTasksDoNotMakeShortOnesCountAsLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := newScheduler(t)
		if !scheduler.hasCoroutines {
			t.Skip("no coroutines on", runtime.GOARCH)
		}
		parker := scheduler.NewParker()
		defer parker.Unpark()
		scheduler.Spawn(taskFunc(parker.Park))
		// Some task is always unfinished, as on a saturated node.
		for index := range 100 {
			scheduler.Spawn(taskFunc(func() { time.Sleep(3 * ProgressInterval) }))
			scheduler.Yield(time.Hour)
			time.Sleep(ProgressInterval / 2)
			if index%20 != 0 {
				continue
			}
			if count := scheduler.sampleLongTasks(); count != 0 {
				t.Errorf("%d tasks count as long after %d rounds, expected 0", count, index)
			}
		}
		time.Sleep(time.Second)
	})
}

// BenchmarkParkingTasks runs batches of 64 tasks that park once.
func BenchmarkParkingTasks(b *testing.B) {
	for _, hasCoroutines := range []bool{true, false} {
		b.Run(fmt.Sprint("hasCoroutines=", hasCoroutines), func(b *testing.B) {
			scheduler := newScheduler(b)
			scheduler.hasCoroutines = scheduler.hasCoroutines && hasCoroutines
			for b.Loop() {
				runParkingTasks(scheduler, 64, func(park func()) { park() })
			}
		})
	}
}
