package activity

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

// maxSerialTimeoutShift bounds the doublings of the time for which one child may block the others.
const maxSerialTimeoutShift = 10

// serialOrder makes the siblings of one tree access records one at a time, so that they cannot deadlock. An operation
// or a call needs the serialLock of each ancestor for the child that contains it, if plan selects that child.
type serialOrder struct {
	tree *tree
	// plan is what the node knew at the tree's first access.
	plan serialPlan
	// locks has the locks that are held, by parent.
	locks     map[*Activity]*serialLock
	waiting   []serialCall
	hasWaited bool
}

// serialLock belongs to one child, from its first access until it finishes.
//
// A child may run until a relative that waits for the lock cancels it. One that blocks a relative for too long
// therefore becomes exempt: it loses the lock and runs beside its siblings, as in a first attempt.
type serialLock struct {
	owner *Child
	// isContended reports that timer is set.
	isContended bool
	timer       timer.Timer
}

// serialCall is a call that waits for a serialLock.
type serialCall struct {
	child *Child
	call  Call
}

func (t *tree) isSerial() bool { return t.flags&protocol.CallSerial != 0 }

func (t *tree) getSerialOrder() *serialOrder {
	if t.serial == nil {
		t.serial = &serialOrder{tree: t, plan: t.runtime.serialPlans.Get(t.age), locks: map[*Activity]*serialLock{}}
		t.serial.plan.deadlockCount = max(t.serial.plan.deadlockCount, 1)
	}
	return t.serial
}

func (s *serialOrder) needsLock(c *Child) bool {
	return !c.isOperation() && !c.getExtra().isExemptFromSerialOrder && s.plan.selectsChild(c)
}

// findBlocker returns the lock for which the call c of a must wait, or nil. c is nil for an operation in place.
func (s *serialOrder) findBlocker(a *Activity, c *Child) *serialLock {
	if c == nil || c.isOperation() {
		if held := s.locks[a]; held != nil {
			return held
		}
		c = a.self
	}
	for ; c != nil; c = c.parent.self {
		if held := s.locks[c.parent]; held != nil && held.owner != c && s.needsLock(c) {
			return held
		}
	}
	return nil
}

// takeLocks locks for c, which may be nil, and for its local ancestors. None of them may be blocked.
func (s *serialOrder) takeLocks(c *Child) {
	for ; c != nil; c = c.parent.self {
		if s.locks[c.parent] == nil && s.needsLock(c) {
			s.locks[c.parent] = &serialLock{owner: c}
		}
	}
}

// tryLockSerial takes the locks that an operation of a in place needs, if they are free.
func (a *Activity) tryLockSerial() bool {
	s := a.tree.getSerialOrder()
	isFree := s.findBlocker(a, nil) == nil
	if isFree {
		s.takeLocks(a.self)
	}
	return isFree
}

// dispatchSerially dispatches call once its locks are free. Only its own timeout runs meanwhile.
func (c *Child) dispatchSerially(call *Call) {
	t := c.parent.tree
	c.setCall(call, 0)
	c.quiesce, c.release, c.timeoutAt = clock.Never, clock.Never, clock.Never
	if call.Timeout > 0 {
		c.timeoutAt = addTimeout(t.runtime.env.Clock.GetNow(), call.Timeout)
		c.quiesce = c.timeoutAt
		c.setTimer()
	}
	s := t.getSerialOrder()
	if blocker := s.findBlocker(c.parent, c); blocker != nil {
		s.waiting, s.hasWaited = append(s.waiting, serialCall{child: c, call: *call}), true
		blocker.startTimer()
		return
	}
	s.takeLocks(c)
	c.dispatchCall(call, 0)
}

// unlockSerial follows the end of c, which may have held or awaited a serialLock.
func (t *tree) unlockSerial(c *Child) {
	s := t.serial
	if s == nil {
		return
	}
	if index := slices.IndexFunc(s.waiting, func(next serialCall) bool { return next.child == c }); index >= 0 {
		s.waiting = slices.Delete(s.waiting, index, index+1)
		t.recordSerialTimeout(c.err)
	}
	if held := s.locks[c.parent]; held != nil && held.owner == c {
		held.timer.Stop()
		delete(s.locks, c.parent)
		t.runtime.queueFunction(s.dispatchWaiting)
	}
}

func (s *serialOrder) dispatchWaiting() {
	for index := 0; index < len(s.waiting); index++ {
		c := s.waiting[index].child
		if blocker := s.findBlocker(c.parent, c); blocker != nil {
			blocker.startTimer()
			continue
		}
		call := s.waiting[index].call
		s.waiting = slices.Delete(s.waiting, index, index+1)
		if call.Timeout > 0 {
			call.Timeout = max(c.timeoutAt.Sub(s.tree.runtime.env.Clock.GetNow()), 1)
		}
		s.takeLocks(c)
		c.dispatchCall(&call, 0)
		index--
	}
}

// startTimer follows a wait for l. Each further deadlock doubles the timeout, so that slow siblings run one at a time in the end.
func (l *serialLock) startTimer() {
	if l.isContended {
		return
	}
	l.isContended = true
	t := l.owner.parent.tree
	env := t.runtime.env
	timeout := (env.Settings.Deadline / 2) << min(t.serial.plan.deadlockCount-1, maxSerialTimeoutShift)
	env.Timers.Set(&l.timer, env.Clock.GetNow().Add(timeout), l)
}

// HandleTimer exempts the owner, if a call still waits for it.
func (l *serialLock) HandleTimer() {
	s := l.owner.parent.tree.serial
	l.isContended = false
	if slices.ContainsFunc(s.waiting, func(next serialCall) bool { return s.findBlocker(next.child.parent, next.child) == l }) {
		l.owner.ensureExtra().isExemptFromSerialOrder = true
		delete(s.locks, l.owner.parent)
		s.dispatchWaiting()
	}
}
