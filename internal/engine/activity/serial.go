package activity

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// maxDeadlockedAges bounds the transactions whose deadlock among siblings a node remembers.
const maxDeadlockedAges = 1 << 14

// serialLock makes the activities of one tree access records in a serial order, in which siblings cannot
// deadlock. It is one exclusive lock under Moss's rules, which every operation and call needs.
type serialLock struct {
	owner   ident.Path
	waiting []serialCall
}

// serialCall is a call that waits for its tree's serialLock.
type serialCall struct {
	child *Child
	call  Call
}

// recordDeadlock makes the retries of the transaction serial, if err is a deadlock among siblings.
func (t *tree) recordDeadlock(err *txerror.Error) {
	if err.Reason == protocol.ReasonSiblingDeadlock && t.root != nil {
		t.runtime.deadlockedAges.Put(t.age, true, maxDeadlockedAges)
	}
}

func (t *tree) isSerial() bool { return t.flags&protocol.CallSerial != 0 }

// tryLockSerial passes the tree's serialLock to owner, which is a or a call of a, if an ancestor has it.
func (a *Activity) tryLockSerial(owner ident.Path) bool {
	t := a.tree
	if t.serial == nil {
		t.serial = &serialLock{}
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
	}
}

// unlockSerial passes the tree's serialLock from a child that has finished to its parent.
func (t *tree) unlockSerial(c *Child) {
	if t.serial != nil && c.getPath().Contains(t.serial.owner) {
		t.serial.owner = c.parent.path
		t.runtime.queueFunction(t.dispatchNextSerialCall)
	}
}

func (t *tree) dispatchNextSerialCall() {
	s := t.serial
	s.waiting = slices.DeleteFunc(s.waiting, func(next serialCall) bool { return !next.child.isRunning() })
	for index, next := range s.waiting {
		c := next.child
		if !c.parent.tryLockSerial(c.getPath()) {
			continue
		}
		s.waiting = slices.Delete(s.waiting, index, index+1)
		if next.call.Timeout > 0 {
			next.call.Timeout = max(c.timeoutAt.Sub(t.runtime.env.Clock.GetNow()), 1)
		}
		c.dispatchCall(&next.call, 0)
		return
	}
}
