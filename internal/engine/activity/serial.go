package activity

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// maxDeadlockedAges bounds the transactions whose deadlock among siblings a node remembers.
	maxDeadlockedAges = 1 << 14
	// maxSerialTimeoutShift bounds the doublings of the time for which one child may block the others.
	maxSerialTimeoutShift = 10
)

// serialLock makes the activities of one tree access records in a serial order, in which siblings cannot
// deadlock. It is one exclusive lock under Moss's rules, which every operation and call needs.
//
// A child may run until a relative that waits for the lock cancels it. One that blocks a relative for too long
// therefore becomes exempt: it loses the lock and runs concurrently, as in a first attempt.
type serialLock struct {
	tree *tree
	// deadlockCount is that of the earlier attempts. A called activity counts one.
	deadlockCount int
	owner         ident.Path
	waiting       []serialCall
	// blocker contains owner, and is the child that the first of waiting waits for. It becomes exempt when timer fires.
	blocker ident.Path
	timer   timer.Timer
	exempt  []ident.Path
}

// serialCall is a call that waits for its tree's serialLock.
type serialCall struct {
	child *Child
	call  Call
}

// recordDeadlock makes the retries of the transaction serial, if err is a deadlock among siblings.
func (t *tree) recordDeadlock(err *txerror.Error) {
	if err.Reason == protocol.ReasonSiblingDeadlock && t.root != nil {
		count := 1
		if t.serial != nil {
			count += t.serial.deadlockCount
		}
		t.runtime.deadlockCounts.Put(t.age, count, maxDeadlockedAges)
	}
}

func (t *tree) isSerial() bool { return t.flags&protocol.CallSerial != 0 }

// tryLockSerial passes the tree's serialLock to owner, which is a or a call of a, if an ancestor has it.
func (a *Activity) tryLockSerial(owner ident.Path) bool {
	t := a.tree
	if t.serial == nil {
		t.serial = &serialLock{tree: t, deadlockCount: max(t.runtime.deadlockCounts.Get(t.age), 1)}
	}
	if slices.ContainsFunc(t.serial.exempt, func(path ident.Path) bool { return path.Contains(a.path) }) {
		return true
	}
	isFree := t.serial.owner.Contains(a.path)
	if isFree {
		t.serial.owner = owner
	}
	return isFree
}

// dispatchSerially dispatches call once the tree's serialLock is free. Only its own timeout runs meanwhile.
func (c *Child) dispatchSerially(call *Call) {
	t := c.parent.tree
	c.shard, c.procedure = call.Shard, call.Procedure
	c.quiesce, c.release, c.timeoutAt = clock.Never, clock.Never, clock.Never
	if call.Timeout > 0 {
		c.timeoutAt = addTimeout(t.runtime.env.Clock.GetNow(), call.Timeout)
		c.quiesce = c.timeoutAt
		c.setTimer()
	}
	if c.parent.tryLockSerial(c.getPath()) {
		c.dispatchCall(call, 0)
	} else {
		t.serial.waiting = append(t.serial.waiting, serialCall{child: c, call: *call})
		t.serial.watchBlocker()
	}
}

// unlockSerial passes the tree's serialLock from a child that has finished to its parent.
func (t *tree) unlockSerial(c *Child) {
	s := t.serial
	if s == nil {
		return
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(next serialCall) bool { return next.child == c })
	if c.getPath().Contains(s.owner) {
		s.owner = c.parent.path
		t.runtime.queueFunction(s.dispatchWaiting)
	}
	s.watchBlocker()
}

func (s *serialLock) dispatchWaiting() {
	for index := 0; index < len(s.waiting); index++ {
		next := s.waiting[index]
		c := next.child
		isLocked := c.parent.tryLockSerial(c.getPath())
		if !isLocked {
			continue
		}
		s.waiting = slices.Delete(s.waiting, index, index+1)
		if next.call.Timeout > 0 {
			next.call.Timeout = max(c.timeoutAt.Sub(s.tree.runtime.env.Clock.GetNow()), 1)
		}
		c.dispatchCall(&next.call, 0)
		index--
	}
	s.watchBlocker()
}

// findBlocker returns the empty path if no call waits, or if the first one is about to be dispatched.
func (s *serialLock) findBlocker() (blocker ident.Path) {
	if len(s.waiting) == 0 {
		return blocker
	}
	for path := s.owner; !path.Contains(s.waiting[0].child.parent.path); path, _ = path.GetParent() {
		blocker = path
	}
	return blocker
}

// watchBlocker restarts the timer if the blocker has changed. Each further deadlock doubles a root's timeout, so
// that slow siblings run one at a time in the end.
func (s *serialLock) watchBlocker() {
	blocker := s.findBlocker()
	if blocker == s.blocker {
		return
	}
	s.blocker = blocker
	if blocker.GetDepth() == 0 {
		s.timer.Stop()
		return
	}
	env := s.tree.runtime.env
	timeout := (env.Settings.Deadline / 2) << min(s.deadlockCount-1, maxSerialTimeoutShift)
	env.Timers.Set(&s.timer, env.Clock.GetNow().Add(timeout), s)
}

// HandleTimer exempts the blocker.
func (s *serialLock) HandleTimer() {
	s.exempt = append(s.exempt, s.blocker)
	s.owner, _ = s.blocker.GetParent()
	s.dispatchWaiting()
}
