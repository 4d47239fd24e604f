package scheduler

import (
	"context"
	"log/slog"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/galloway-freight/fencetx/internal/resource"
)

const (
	// sampleInterval separates the counts of spinning tasks.
	sampleInterval = 50 * time.Millisecond
	// maxExtraProcessors bounds the threads that compete with the node's loop for the machine's processors.
	maxExtraProcessors = 64
	// Processors are added only after growthSampleCount samples in a row with more than maxQueueLength spinning tasks
	// for each. In an overload, tasks that merely queue for their executor's mutex look like spinning ones.
	growthSampleCount, maxQueueLength = 2, 4
	// IsSaturated is true after saturationSampleCount samples in a row with saturationCount spinning tasks.
	saturationSampleCount, saturationCount = 20, 32
	// shrinkSampleCount is the number of samples after which unused processors are removed. Each change stops the world.
	shrinkSampleCount = 20
)

// taskCounts bounds the number of tasks that have computed for a whole sampleInterval.
type taskCounts struct {
	sampleNumber uint64
	// unfinishedCount counts the started tasks, and recentCount those of them that started since the last sample.
	// A task ends when it suspends its coroutine, and starts again when it resumes.
	unfinishedCount, recentCount int
	// unparkedCount counts the started tasks that are not parked. minUnparkedCount is its minimum since the last sample.
	unparkedCount, minUnparkedCount int
}

func (c *taskCounts) countStart() (sampleNumber uint64) {
	c.unfinishedCount++
	c.recentCount++
	c.unparkedCount++
	return c.sampleNumber
}

func (c *taskCounts) countPark() {
	c.unparkedCount--
	c.minUnparkedCount = min(c.minUnparkedCount, c.unparkedCount)
}

func (c *taskCounts) countEnd(sampleNumber uint64) {
	c.unfinishedCount--
	if sampleNumber == c.sampleNumber {
		c.recentCount--
	}
	c.countPark()
}

// sampleLongTasks returns an upper bound of the tasks that have spun or blocked since the last call.
func (s *Scheduler) sampleLongTasks() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := &s.counts
	count := max(min(c.unfinishedCount-c.recentCount, c.minUnparkedCount), 0)
	c.sampleNumber++
	c.recentCount, c.minUnparkedCount = 0, c.unparkedCount
	return count
}

// IsSaturated implements activity.Scheduler.
func (s *Scheduler) IsSaturated() bool { return s.isSaturated.Load() }

// CompensateSpinningTasks adds one to GOMAXPROCS for each task of schedulers that spins, while they delay other goroutines and until ctx ends.
//
// Go has no priorities, so the node's loop would wait 10 ms for each such task whenever it is preempted or polls a
// socket, and its peers would elect other leaders. The kernel prefers a thread that mostly sleeps (journal/bounded-work.md).
func CompensateSpinningTasks(ctx context.Context, logger *slog.Logger, schedulers ...*Scheduler) {
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	var extraCount, surplusSampleCount, congestedSampleCount, saturatedSampleCount int
	setExtraCount := func(count int) {
		if count != extraCount {
			resource.AddProcessors(count - extraCount)
		}
		extraCount, surplusSampleCount = count, 0
	}
	defer setExtraCount(0)
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		// After a late tick, the next interval would be too short.
		ticker.Reset(sampleInterval)
		count, isCongested := countSpinningTasks(schedulers)
		congestedSampleCount = countConsecutive(congestedSampleCount, isCongested)
		saturatedSampleCount = countConsecutive(saturatedSampleCount, count >= saturationCount)
		if saturatedSampleCount == saturationSampleCount {
			logger.Warn("many procedures compute without pause", "count", count)
		}
		for _, s := range schedulers {
			s.isSaturated.Store(saturatedSampleCount >= saturationSampleCount)
		}
		surplusSampleCount = countConsecutive(surplusSampleCount, count < extraCount)
		if congestedSampleCount >= growthSampleCount || surplusSampleCount == shrinkSampleCount {
			setExtraCount(min(count, maxExtraProcessors))
		}
	}
}

func countConsecutive(count int, condition bool) int {
	if !condition {
		return 0
	}
	return count + 1
}

// countSpinningTasks tells spinning tasks from blocked ones by the number of goroutines that need a processor.
func countSpinningTasks(schedulers []*Scheduler) (count int, isCongested bool) {
	for _, s := range schedulers {
		count += s.sampleLongTasks()
	}
	if count == 0 {
		return 0, false
	}
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/running:goroutines"}}
	metrics.Read(samples)
	// One of the running goroutines is the caller.
	count = min(count, max(int(samples[0].Value.Uint64()+samples[1].Value.Uint64())-1, 0))
	return count, count > maxQueueLength*runtime.GOMAXPROCS(0)
}
