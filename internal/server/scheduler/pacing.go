package scheduler

import (
	"runtime/metrics"
	"time"

	"github.com/galloway-freight/fencetx/internal/resource"
)

const (
	// While maxMutexWaiters tasks wait for their executor or the heap is filling, at most maxRecentTasks that
	// started in one sampleInterval are unfinished.
	maxMutexWaiters, maxRecentTasks = 4, 8
	// From criticalMutexWaiters only one is, because even maxRecentTasks in each interval can outpace their completion.
	criticalMutexWaiters = 16
	// The heap is filling if it is above fullHeapPercent of the memory limit, with its garbage, within burstPeriod
	// of a burst: the allocation of burstPercent of that limit in one sampleInterval.
	fullHeapPercent, burstPercent, burstPeriod = 45, 5, 2 * time.Second
	// heapCheckInterval separates the readings of the heap's size.
	heapCheckInterval = 200 * time.Microsecond
)

// readHeap returns the heap's size and the total of all allocations, as percentages of the memory limit.
func readHeap() (sizePercent, allocatedPercent uint64) {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	unit := max(resource.GetMemoryLimit()/100, 1)
	return samples[0].Value.Uint64() / unit, samples[1].Value.Uint64() / unit
}

type heapMonitor struct {
	read       func() (sizePercent, allocatedPercent uint64)
	wasFilling bool
	// windowPercent is the total of all allocations at windowStart.
	windowPercent                  uint64
	dueTime, windowStart, burstEnd time.Duration
}

func (m *heapMonitor) isFilling(now time.Duration) bool {
	if now < m.dueTime {
		return m.wasFilling
	}
	sizePercent, allocatedPercent := m.read()
	intervalCount := uint64((now - m.windowStart) / sampleInterval)
	if allocatedPercent-m.windowPercent >= burstPercent*max(intervalCount, 1) {
		m.burstEnd = now + burstPeriod
	}
	if intervalCount > 0 {
		m.windowStart, m.windowPercent = now, allocatedPercent
	}
	m.wasFilling, m.dueTime = sizePercent > fullHeapPercent && now < m.burstEnd, now+heapCheckInterval
	return m.wasFilling
}

// CountMutexWaiter implements activity.Scheduler.
func (s *Scheduler) CountMutexWaiter(change int) { s.mutexWaiterCount.Add(int64(change)) }

// isCongested reports that no further task may start. A task that waits for its executor or for the garbage collector
// looks blocked, so each would otherwise start another, which allocates and waits too. The caller holds the mutex.
func (s *Scheduler) isCongested() bool {
	recentCount := min(s.counts.recentCount, s.counts.unparkedCount)
	if recentCount <= 0 || s.isClosed {
		return false
	}
	waiterCount := s.mutexWaiterCount.Load()
	if recentCount < maxRecentTasks {
		return waiterCount >= criticalMutexWaiters
	}
	return waiterCount >= maxMutexWaiters || s.heap.isFilling(time.Since(s.origin))
}
