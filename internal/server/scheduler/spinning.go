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
	maxExtraProcessors = 128
	// Processors are added after growthSampleCount samples in a row in which spinning tasks occupy all of them.
	growthSampleCount = 2
	// IsSaturated is true after growthSampleCount samples in a row with saturationCount spinning tasks, because
	// each later sample admits further ones. The node warns after warningSampleCount such samples.
	saturationCount, warningSampleCount = 32, 20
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

// sampleLongTasks returns an upper bound of the tasks that have spun or blocked since the last call, without those
// that queue for their executor.
func (s *Scheduler) sampleLongTasks() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := &s.counts
	count := max(min(c.unfinishedCount-c.recentCount, c.minUnparkedCount)-int(s.mutexWaiterCount.Load()), 0)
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
	var c compensation
	defer func() { addProcessors(-c.extraCount) }()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		// After a late tick, the next interval would be too short.
		ticker.Reset(sampleInterval)
		count := countSpinningTasks(schedulers)
		change := c.recordSample(count, runtime.GOMAXPROCS(0))
		for _, s := range schedulers {
			s.isSaturated.Store(c.isSaturated())
		}
		addProcessors(change)
		if c.saturatedSampleCount == warningSampleCount {
			logger.Warn("many procedures compute without pause", "count", count)
		}
	}
}

func addProcessors(change int) {
	if change != 0 {
		resource.AddProcessors(change)
	}
}

// compensation is the state of CompensateSpinningTasks. Its sample counts are those of consecutive samples.
type compensation struct {
	extraCount                                                     int
	surplusSampleCount, congestedSampleCount, saturatedSampleCount int
}

// recordSample returns the change of processorCount, which includes c.extraCount.
func (c *compensation) recordSample(spinningCount, processorCount int) (change int) {
	c.congestedSampleCount = countConsecutive(c.congestedSampleCount, spinningCount >= processorCount)
	c.saturatedSampleCount = countConsecutive(c.saturatedSampleCount, spinningCount >= saturationCount)
	c.surplusSampleCount = countConsecutive(c.surplusSampleCount, spinningCount < c.extraCount)
	if c.congestedSampleCount >= growthSampleCount || c.surplusSampleCount == shrinkSampleCount {
		change = min(spinningCount, maxExtraProcessors) - c.extraCount
		c.extraCount, c.surplusSampleCount = c.extraCount+change, 0
	}
	return change
}

func (c *compensation) isSaturated() bool { return c.saturatedSampleCount >= growthSampleCount }

func countConsecutive(count int, condition bool) int {
	if !condition {
		return 0
	}
	return count + 1
}

// countSpinningTasks tells spinning tasks from blocked ones by the number of goroutines that need a processor.
func countSpinningTasks(schedulers []*Scheduler) (count int) {
	for _, s := range schedulers {
		count += s.sampleLongTasks()
	}
	if count == 0 {
		return 0
	}
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/running:goroutines"}}
	metrics.Read(samples)
	// One of the running goroutines is the caller.
	return min(count, max(int(samples[0].Value.Uint64()+samples[1].Value.Uint64())-1, 0))
}
