package driver

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/workload"
)

func TestPacerKeepsItsScheduleAndBoundsTheWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var started, dropped []int
		start := time.Now()
		p := pacer{
			start: start, timeout: 95 * time.Millisecond, maxWorkers: 4,
			dropEvent: func(event workload.Event) { dropped = append(dropped, event.Index) },
			newWorker: func() func(context.Context, workload.Event) {
				return func(ctx context.Context, event workload.Event) {
					if elapsed := time.Since(start); elapsed != event.At {
						t.Errorf("event %d started at %v, expected %v", event.Index, elapsed, event.At)
					}
					mutex.Lock()
					started = append(started, event.Index)
					mutex.Unlock()
					<-ctx.Done()
				}
			},
		}
		p.runEvents(t.Context(), func(yield func(workload.Event) bool) {
			for index := 0; index < 12 && yield(workload.Event{Index: index, At: time.Duration(index) * 10 * time.Millisecond}); index++ {
			}
		})
		if !slices.Equal(started, []int{0, 1, 2, 3, 10, 11}) || !slices.Equal(dropped, []int{4, 5, 6, 7, 8, 9}) {
			t.Errorf("started %v and dropped %v, expected events 4 to 9 to be dropped", started, dropped)
		}
	})
}

func TestPacerDropsOnlyEventsBeyondMaxLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const eventCount, lateCount = 10 * batchLength, 100
		var startedCount, droppedCount atomic.Int64
		p := pacer{
			start: time.Now().Add(-eventCount * time.Millisecond), maxLag: (eventCount - lateCount) * time.Millisecond, timeout: time.Second, maxWorkers: eventCount,
			dropEvent: func(workload.Event) { droppedCount.Add(1) },
			newWorker: func() func(context.Context, workload.Event) {
				return func(context.Context, workload.Event) { startedCount.Add(1) }
			},
		}
		p.runEvents(t.Context(), func(yield func(workload.Event) bool) {
			for index := 0; index < eventCount && yield(workload.Event{At: time.Duration(index) * time.Millisecond}); index++ {
			}
		})
		if startedCount.Load() != eventCount-lateCount || droppedCount.Load() != lateCount {
			t.Errorf("started %d and dropped %d of %d events, expected %d dropped", startedCount.Load(), droppedCount.Load(), eventCount, lateCount)
		}
	})
}

func TestPacerEndsTheWorkersOfABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlog = 2 * maxIdleWorkers
		p := pacer{start: time.Now(), timeout: time.Second, maxWorkers: backlog, newWorker: func() func(context.Context, workload.Event) {
			return func(ctx context.Context, _ workload.Event) { <-ctx.Done() }
		}}
		p.runEvents(t.Context(), func(yield func(workload.Event) bool) {
			for range backlog {
				yield(workload.Event{})
			}
			yield(workload.Event{At: time.Minute})
			if count := p.workerCount.Load(); count != maxIdleWorkers {
				t.Errorf("%d workers remain of %d, expected %d", count, backlog, maxIdleWorkers)
			}
		})
	})
}

// runSlowPacer sends an event every millisecond for 20 s. Reaching an event takes the result of getCost, and dropping it is free.
func runSlowPacer(t *testing.T, getCost func(index int) time.Duration) (droppedCount int, finalLag time.Duration) {
	const eventCount = 20_000
	p := pacer{
		start: time.Now(), timeout: 5 * time.Second, maxWorkers: eventCount, shedsLoad: true,
		dropEvent: func(workload.Event) { droppedCount++ },
		newWorker: func() func(context.Context, workload.Event) { return func(context.Context, workload.Event) {} },
	}
	p.runEvents(t.Context(), func(yield func(workload.Event) bool) {
		for index := range eventCount {
			earlierCount := droppedCount
			yield(workload.Event{At: time.Duration(index) * time.Millisecond})
			if droppedCount == earlierCount {
				time.Sleep(getCost(index))
			}
		}
	})
	return droppedCount, time.Since(p.start) - eventCount*time.Millisecond
}

func TestOverloadedPacerBoundsItsLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		droppedCount, lag := runSlowPacer(t, func(int) time.Duration { return 2 * time.Millisecond })
		if lag > 2*sheddingLag || droppedCount > 10_000 {
			t.Errorf("at half the capacity the lag is %v and %d of 20000 events are dropped, expected at most half", lag, droppedCount)
		}
	})
}

func TestPacerDropsNothingAfterStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		droppedCount, _ := runSlowPacer(t, func(index int) time.Duration {
			if index%5000 == 4000 {
				return 2 * overloadTime
			}
			return 0
		})
		if droppedCount != 0 {
			t.Errorf("%d events are dropped, expected none", droppedCount)
		}
	})
}
