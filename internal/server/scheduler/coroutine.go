package scheduler

import (
	"iter"
	"runtime"
	"sync/atomic"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/server/scheduler/goroutine"
)

// coroutine is a stack on which workers run one task after another. A task that parks suspends it, and the worker
// continues. Unlike a channel operation, that wakes no idle thread (journal/thread-wake-ups.md).
type coroutine struct {
	// id is the result of goroutine.GetID while the goroutine exists, and otherwise 0.
	id   atomic.Uintptr
	task activity.Task
	// resume returns the argument of suspend: the parker of task, or nil once task has returned.
	resume  func() (*parker, bool)
	suspend func(*parker) bool
	stop    func()
}

func (c *coroutine) runTasks(suspend func(*parker) bool) {
	defer unlockThread()
	c.id.Store(goroutine.GetID())
	defer c.id.Store(0)
	c.suspend = suspend
	for isOpen := true; isOpen; isOpen = suspend(nil) {
		c.task.Run()
		c.task = nil
		unlockThread()
	}
}

// unlockThread undoes the calls of runtime.LockOSThread that a task has left, with which a switch would end the process.
func unlockThread() {
	for goroutine.IsLockedToThread() {
		runtime.UnlockOSThread()
	}
}

// canSuspend reports whether the caller is the task of c, which may be nil, and may call suspend. A task's own goroutines park too.
func (c *coroutine) canSuspend() bool {
	return c != nil && c.id.Load() != 0 && c.id.Load() == goroutine.GetID() && !goroutine.IsLockedToThread()
}

// runUntilParked passes on a runtime.Goexit of the task. After the result true, another worker may resume c.
func (c *coroutine) runUntilParked() (isParked bool) {
	for {
		p, _ := c.resume()
		if p == nil {
			return false
		}
		isUnparked := p.hasArrival.Swap(true)
		if !isUnparked {
			return true
		}
	}
}

// acquireCoroutine requires the mutex.
func (s *Scheduler) acquireCoroutine() *coroutine {
	if last := len(s.idleCoroutines) - 1; last >= 0 {
		c := s.idleCoroutines[last]
		s.idleCoroutines = s.idleCoroutines[:last]
		return c
	}
	c := &coroutine{}
	if s.hasCoroutines {
		c.resume, c.stop = iter.Pull(c.runTasks)
		return c
	}
	// The task runs on the worker's stack, and never suspends.
	c.stop = func() {}
	c.resume = func() (*parker, bool) {
		c.task.Run()
		c.task = nil
		return nil, true
	}
	return c
}

// runCoroutine releases the mutex until the task of c parks or returns. After a runtime.Goexit it stays released.
func (s *Scheduler) runCoroutine(c *coroutine) {
	s.lastCoroutine.Store(c)
	sampleNumber := s.counts.countStart()
	s.mutex.Unlock()
	hasExited := true
	defer func() {
		if hasExited {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.counts.countEnd(sampleNumber)
		}
	}()
	isParked := c.runUntilParked()
	hasExited = false
	s.mutex.Lock()
	s.counts.countEnd(sampleNumber)
	if isParked {
		return
	}
	if s.isClosed || len(s.idleCoroutines) >= maxIdleCoroutines {
		c.stop()
	} else {
		s.idleCoroutines = append(s.idleCoroutines, c)
	}
}
