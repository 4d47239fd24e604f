// Package scheduler implements activity.Scheduler on goroutines.
//
// Tasks share an executor's mutex with each other and with its driver, so running short ones in
// parallel only adds contention. They therefore run while the driver waits in Yield, in turn, on one pooled
// worker. If that repeatedly makes little progress, because tasks block or compute, the scheduler turns
// parallel for a while: a worker that takes a task first makes sure that a spare one has been woken.
//
// Each switch between goroutines wakes an idle thread. A driver under load therefore calls RequestStep, with which
// one worker runs both the driver's code and the tasks. Tasks are coroutines of the worker, so it also stays when they park.
//
// Invariant: a task that blocks, or calls runtime.Goexit, delays the others by at most one Yield.
package scheduler

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/server/scheduler/goroutine"
)

const (
	// maxIdleWorkers bounds the goroutines that remain after a burst of blocked tasks.
	maxIdleWorkers = 512
	// maxIdleCoroutines exceeds the fluctuation of the number of parked tasks under load.
	maxIdleCoroutines = 2048
	// maxIdleQueueCapacity bounds the queue memory that remains after a burst.
	maxIdleQueueCapacity = 1 << 14
	// ProgressInterval separates the checks for a blocked task, which ends a Yield early.
	ProgressInterval = 2 * time.Millisecond
	// A Yield has stalled if it ends that way, or times out with a mean task duration above maxShortTaskDuration.
	// On a busy machine most stalls are a descheduled thread. maxStallCount in a row make the scheduler parallel for
	// parallelPeriod, and so do renewalStallCount directly after such a period.
	maxShortTaskDuration = 125 * time.Microsecond
	maxStallCount        = 8
	renewalStallCount    = 2
	parallelPeriod       = 100 * time.Millisecond
	// maxCallerDelay is twice the longest interval between the calls of Yield or RequestStep of a caller that gets a processor.
	maxCallerDelay = 20 * time.Millisecond
)

// Scheduler runs tasks on pooled goroutines. Its methods are safe for concurrent use, but only one
// goroutine at a time may call Yield or RequestStep, and Yield only while IsStepping is false.
type Scheduler struct {
	mutex sync.Mutex
	// queue[head:] holds the tasks that have not started, and the parkers of those that may resume.
	queue []activity.Task
	head  int
	// idleWorkers is a stack, so the most recently used goroutine stack is reused first.
	idleWorkers            []chan struct{}
	hasSpare               bool
	isClosed               bool
	isYielding, isParallel bool
	// These times are relative to origin. progressTime is that of the last task switch within a Yield.
	yieldStart, yieldDeadline, progressTime, parallelUntil time.Duration
	// callTime is that of the last call of Yield or RequestStep while isParallel, or of the start of that.
	callTime time.Duration

	// hasCoroutines is goroutine.IsSupported. lastCoroutine is the one that a worker resumed last.
	hasCoroutines  bool
	lastCoroutine  atomic.Pointer[coroutine]
	idleCoroutines []*coroutine

	driver          Driver
	phase           stepPhase
	isStepRequested bool

	startedCount, stallCount int
	counts                   taskCounts
	heap                     heapMonitor
	mutexWaiterCount         atomic.Int64
	isSaturated              atomic.Bool

	// yieldDone receives one value whenever isYielding becomes false within Yield.
	yieldDone  chan struct{}
	yieldTimer *time.Timer
	origin     time.Time

	parkers sync.Pool
}

// New returns a Scheduler with no workers.
func New() *Scheduler {
	s := &Scheduler{yieldDone: make(chan struct{}, 1), yieldTimer: time.NewTimer(0), origin: time.Now(),
		hasCoroutines: goroutine.IsSupported(), heap: heapMonitor{read: readHeap}}
	s.yieldTimer.Stop()
	s.parkers.New = func() any { return &parker{scheduler: s, resume: make(chan struct{}, 1)} }
	return s
}

// Spawn implements activity.Scheduler.
func (s *Scheduler) Spawn(task activity.Task) {
	s.mutex.Lock()
	if len(s.queue) == cap(s.queue) && s.head > len(s.queue)/2 {
		count := copy(s.queue, s.queue[s.head:])
		clear(s.queue[count:])
		s.queue, s.head = s.queue[:count], 0
	}
	s.queue = append(s.queue, task)
	if s.isParallel {
		s.ensureSpare()
	}
	s.mutex.Unlock()
}

// SpawnNext implements activity.Scheduler. The caller is usually a task, whose own position in the queue is then free.
func (s *Scheduler) SpawnNext(task activity.Task) {
	s.mutex.Lock()
	if s.head == 0 {
		s.mutex.Unlock()
		s.Spawn(task)
		return
	}
	s.head--
	s.queue[s.head] = task
	if s.isParallel {
		s.ensureSpare()
	}
	s.mutex.Unlock()
}

// ensureSpare wakes a worker for the queued tasks or the due step, unless one is on its way. The caller holds the mutex.
func (s *Scheduler) ensureSpare() {
	if s.hasSpare || s.head == len(s.queue) && !s.isStepDue() {
		return
	}
	s.hasSpare = true
	last := len(s.idleWorkers) - 1
	if last < 0 {
		go s.runWorker()
		return
	}
	s.idleWorkers[last] <- struct{}{}
	s.idleWorkers = s.idleWorkers[:last]
}

func (s *Scheduler) runWorker() {
	// The task that has started the worker must not be blamed for its crash.
	goroutine.SetLabels(nil)
	wake := make(chan struct{}, 1)
	for isOpen := true; isOpen; _, isOpen = <-wake {
		s.mutex.Lock()
		s.hasSpare = false
		for s.continueYield() {
			if s.isStepDue() {
				s.advanceStep()
				continue
			}
			isReplaced := s.runTask(s.takeTask())
			if isReplaced {
				break
			}
		}
		if s.isClosed || len(s.idleWorkers) >= maxIdleWorkers {
			s.mutex.Unlock()
			return
		}
		s.idleWorkers = append(s.idleWorkers, wake)
		s.mutex.Unlock()
	}
}

// runTask starts or resumes task. With isReplaced, the worker of a resumed task takes over the queue, which keeps the
// work on this processor. The caller holds the mutex.
func (s *Scheduler) runTask(task activity.Task) (isReplaced bool) {
	p, isParked := task.(*parker)
	if !isParked {
		c := s.acquireCoroutine()
		c.task = task
		s.runCoroutine(c)
		return false
	}
	if p.suspended == nil {
		s.counts.unparkedCount++
		p.Run()
		return !s.isParallel
	}
	s.runCoroutine(p.suspended)
	return false
}

// continueYield ends a Yield that is complete or overdue, and reports whether a task or a part of a step may start.
// The workers check the deadline because, on one processor, no timer fires while they run. The caller holds the mutex.
func (s *Scheduler) continueYield() bool {
	if s.head < len(s.queue) && s.isCongested() {
		return s.isStepDue()
	}
	if s.isYielding {
		s.progressTime = time.Since(s.origin)
	}
	if s.isYielding && (s.head == len(s.queue) || s.progressTime >= s.yieldDeadline && s.startedCount > 0) {
		s.endYield(false)
		if s.isParallel {
			s.mutex.Unlock()
			runtime.Gosched()
			s.mutex.Lock()
		}
	}
	return s.isStepDue() || s.head < len(s.queue) && (s.isYielding || s.isParallel) && !s.isCallerStarved()
}

// isCallerStarved reports that the parallel tasks delay the caller of Yield or RequestStep. Go has no priorities,
// so no further task starts until its next call.
func (s *Scheduler) isCallerStarved() bool {
	return s.isParallel && !s.isClosed && time.Since(s.origin)-s.callTime > maxCallerDelay
}

func (s *Scheduler) recordCall() {
	if s.isParallel {
		s.callTime = time.Since(s.origin)
		s.ensureSpare()
	}
}

// beginYield lets the queued tasks start, if there are any. The caller holds the mutex.
func (s *Scheduler) beginYield(timeout time.Duration) {
	now := time.Since(s.origin)
	s.isParallel, s.isYielding = s.isClosed || now < s.parallelUntil, s.head < len(s.queue)
	s.yieldStart, s.progressTime, s.yieldDeadline, s.startedCount = now, now, now+timeout, 0
}

func (s *Scheduler) endYield(isBlocked bool) {
	if !s.isYielding {
		return
	}
	s.isYielding = false
	if s.phase == phaseYielding {
		s.phase = phaseYielded
	} else {
		s.yieldDone <- struct{}{}
	}
	if !s.isParallel {
		s.countStall(isBlocked)
	}
}

func (s *Scheduler) countStall(isBlocked bool) {
	now := time.Since(s.origin)
	hasShortTasks := time.Duration(s.startedCount)*maxShortTaskDuration >= s.yieldDeadline-s.yieldStart
	if !isBlocked && (now < s.yieldDeadline || hasShortTasks) {
		s.stallCount = 0
		return
	}
	s.stallCount++
	if s.stallCount >= maxStallCount {
		s.isParallel, s.parallelUntil, s.stallCount = true, now+parallelPeriod, maxStallCount-renewalStallCount
		s.callTime = now
		s.ensureSpare()
	}
}

// takeTask removes the first task of a non-empty queue. The caller holds the mutex.
func (s *Scheduler) takeTask() activity.Task {
	task := s.queue[s.head]
	s.queue[s.head] = nil
	s.head++
	s.startedCount++
	if s.isParallel && s.head == len(s.queue) {
		s.endYield(false)
	}
	if s.isParallel {
		s.ensureSpare()
	}
	switch {
	case s.head < len(s.queue):
	case cap(s.queue) > maxIdleQueueCapacity:
		s.queue, s.head = nil, 0
	default:
		s.queue, s.head = s.queue[:0], 0
	}
	return task
}

// HasRunnableTasks reports whether Yield has work.
func (s *Scheduler) HasRunnableTasks() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.head < len(s.queue)
}

// Yield runs the spawned and unparked tasks until each has returned or parked, or for about timeout.
// While the scheduler is parallel, it waits only until each has started.
func (s *Scheduler) Yield(timeout time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordCall()
	s.beginYield(timeout)
	if s.isYielding {
		s.ensureSpare()
		s.waitForYieldEnd(min(timeout, ProgressInterval))
	}
}

// waitForYieldEnd releases the mutex until the Yield has ended. It checks the workers' progress after each interval.
func (s *Scheduler) waitForYieldEnd(interval time.Duration) {
	for {
		s.yieldTimer.Reset(interval)
		s.mutex.Unlock()
		select {
		case <-s.yieldDone:
			s.yieldTimer.Stop()
			s.mutex.Lock()
			return
		case <-s.yieldTimer.C:
			s.mutex.Lock()
			now := time.Since(s.origin)
			if isBlocked := now-s.progressTime >= interval/2; isBlocked || now >= s.yieldDeadline {
				s.endYield(isBlocked)
			}
		}
	}
}

// Close ends the idle workers. Queued and later tasks still run, and their workers then end too.
func (s *Scheduler) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed, s.isParallel = true, true
	for _, wake := range s.idleWorkers {
		close(wake)
	}
	for _, c := range s.idleCoroutines {
		c.stop()
	}
	s.idleWorkers, s.idleCoroutines = nil, nil
	s.ensureSpare()
}

// NewParker implements activity.Scheduler.
func (s *Scheduler) NewParker() activity.Parker { return s.parkers.Get().(*parker) }

type parker struct {
	scheduler *Scheduler
	// hasArrival is set by the first of Park and Unpark, and reset by Park before it returns.
	hasArrival atomic.Bool
	// suspended is the coroutine of the parked task. Without one, the task waits for resume.
	suspended *coroutine
	resume    chan struct{}
}

// Park implements activity.Parker.
func (p *parker) Park() {
	if !p.hasArrival.Load() {
		p.waitForUnpark()
	}
	p.suspended = nil
	p.hasArrival.Store(false)
	p.scheduler.parkers.Put(p)
}

func (p *parker) waitForUnpark() {
	s := p.scheduler
	if c := s.lastCoroutine.Load(); c.canSuspend() {
		p.suspended = c
		c.suspend(p)
		return
	}
	isUnparked := p.hasArrival.Swap(true)
	if isUnparked {
		return
	}
	s.mutex.Lock()
	s.counts.countPark()
	if s.continueYield() {
		s.ensureSpare()
	}
	s.mutex.Unlock()
	<-p.resume
}

// Unpark implements activity.Parker.
func (p *parker) Unpark() {
	if p.hasArrival.Swap(true) {
		p.scheduler.Spawn(p)
	}
}

// Run implements activity.Task by resuming a parked task that has not suspended a coroutine. It does not block.
func (p *parker) Run() { p.resume <- struct{}{} }
