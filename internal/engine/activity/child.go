package activity

import (
	"context"

	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

type childState uint8

const (
	// childUnsent is a call that waits for its caller's locks to be committed, or for a leader.
	childUnsent childState = iota
	childRunning
	childSettled
)

// errCanceled is the cause of a child that its parent cancelled.
var errCanceled = txerror.New(txerror.Canceled, "the parent canceled the activity")

// Child is a subtransaction as its parent sees it: a remote call or a local activity. It fills three cache lines.
type Child struct {
	parent *Activity
	index  uint32
	state  childState
	// isObserved reports that the parent expects or has seen a failure.
	isObserved bool
	// isAwaited reports that the child counts in its parent's awaitedCount until it settles.
	isAwaited bool
	// payload has the arguments of a call, and once the child has settled its result.
	payload []byte
	err     *txerror.Error
	local   *Activity
	// result is nil unless RunCalls started the child.
	result *Result
	extra  *childExtra
	call
}

// childExtra has the fields that most children never set.
type childExtra struct {
	// facts are those that a call announces.
	facts     []nesting.Fact
	timeoutAt clock.Timestamp
	// cause is not nil once a call is cancelled.
	cause *txerror.Error
	timer timer.Timer
	// questions has the shards that wait for the child to settle.
	questions *questions
}

var defaultExtra = childExtra{timeoutAt: clock.Never}

// getExtra returns the rare fields of c, for reading only.
func (c *Child) getExtra() *childExtra {
	if c.extra == nil {
		return &defaultExtra
	}
	return c.extra
}

// ensureExtra returns the rare fields of c, for writing.
func (c *Child) ensureExtra() *childExtra {
	if c.extra == nil {
		c.extra = new(defaultExtra)
	}
	return c.extra
}

func (c *Child) getPath() ident.Path { return c.parent.path.AppendChild(c.index) }

// addChild makes c the next child of a. If a may start none, c is settled with the error and the result is false.
func (a *Activity) addChild(c *Child, invalid *txerror.Error) bool {
	c.parent, c.err = a, a.checkFence()
	switch {
	case c.err != nil:
	case invalid != nil:
		c.err = invalid
	case a.path.GetDepth() >= protocol.MaxDepth:
		c.err = txerror.New(txerror.InvalidArgument, "nesting depth %d is above the limit %d", a.path.GetDepth()+1, protocol.MaxDepth)
	case a.runningCount >= protocol.MaxRunningChildren:
		c.err = txerror.New(txerror.InvalidArgument, "fan-out %d is above the limit %d on unfinished children", a.runningCount+1, protocol.MaxRunningChildren)
	case len(a.tree.knowledge) > protocol.MaxFailedChildren && len(a.tree.knowledge.GetFailures()) > protocol.MaxFailedChildren:
		c.err = txerror.New(txerror.InvalidArgument, "failed subtransaction count %d is above the limit %d", len(a.tree.knowledge.GetFailures()), protocol.MaxFailedChildren)
	}
	if a.phase != phaseRunning {
		c.state, c.isObserved = childSettled, true
		return false
	}
	// A refused child has an index too, so that it fails a parent that never waits for it.
	a.appendChild(c)
	if c.err != nil {
		c.settleChild(nesting.Settled, nil, c.err)
	}
	return c.state != childSettled
}

func (a *Activity) appendChild(c *Child) {
	c.parent, c.index = a, uint32(len(a.children))
	a.children = append(a.children, c)
	a.runningCount++
}

// openLocal makes c a local child that has no body yet, and returns it. Its local field is nil if it was refused.
func (a *Activity) openLocal(c *Child, invalid *txerror.Error) *Child {
	c.state = childRunning
	if a.addChild(c, invalid) {
		c.local = &Activity{self: c}
		c.local.registerInTree(a.tree, c.getPath())
		if t := a.tree; t.isTraced() {
			t.runtime.tracer.BeginSpan(c.local.getID(), "fencetx.subtransaction", t.shard)
		}
	}
	return c
}

func (a *Activity) startLocal(c *Child, procedure Procedure, arguments []byte, invalid *txerror.Error) *Child {
	if a.openLocal(c, invalid); c.local != nil {
		c.local.spawnBody(procedure, arguments)
	}
	return c
}

func wrapBody(body func(child *Activity) ([]byte, error)) Procedure {
	return func(a *Activity, _ []byte) ([]byte, error) { return body(a) }
}

// StartChild runs body as a local subtransaction on its own task.
func (a *Activity) StartChild(body func(child *Activity) ([]byte, error)) *Child {
	r := a.tree.runtime
	r.mutex.Lock()
	defer r.unlockEngine()
	return a.startLocal(&Child{}, wrapBody(body), nil, nil)
}

// RunChild runs body as a local subtransaction on the calling goroutine.
func (a *Activity) RunChild(body func(child *Activity) ([]byte, error)) ([]byte, error) {
	r := a.tree.runtime
	r.mutex.Lock()
	c := a.openLocal(&Child{}, nil)
	r.mutex.Unlock()
	if c.local != nil {
		c.local.procedure = wrapBody(body)
		c.local.runBody()
	}
	return c.Wait(a.GetContext())
}

// settleLocal passes a local child's read locks on even if it failed, because it shares its parent's memory.
func (c *Child) settleLocal() {
	local, status := c.local, nesting.Settled
	local.endSpan(local.err)
	if local.err == nil {
		c.parent.hasWrites = c.parent.hasWrites || local.hasWrites
	} else if local.hasWrites {
		status = nesting.Undone
	}
	c.parent.tree.knowledge.ForgetSubtree(local.path)
	c.settleChild(status, local.payload, local.err)
}

// settleChild ends a quiesced child. status is Settled unless the child leaves something to discard.
func (c *Child) settleChild(status nesting.Status, result []byte, err *txerror.Error) {
	parent := c.parent
	c.state, c.payload, c.err = childSettled, result, err
	c.delivery.Finish()
	// RunCalls has returned, or will discard the result, if the parent has stopped running.
	if c.result != nil && len(result) > 0 && parent.phase == phaseRunning {
		c.result.Output = result
	}
	if status != nesting.Settled {
		parent.tree.addFacts(nesting.Fact{Status: status, Parent: parent.path, First: c.index, Last: c.index})
	}
	parent.tree.addFacts(nesting.Fact{Status: nesting.Settled, Parent: parent.path, First: c.index, Last: c.index})
	if c.extra != nil {
		c.extra.facts = nil
		c.extra.timer.Stop()
		c.answerQuestions()
	}
	if err == nil || c.isObserved {
		parent.children[c.index] = nil
	}
	parent.runningCount--
	if c.isAwaited {
		if parent.awaitedCount--; parent.awaitedCount == 0 || parent.hasConcurrentWaits {
			parent.wakeWaiters()
		}
	}
	parent.finishIfQuiesced()
}

// cancelChild starts to quiesce c. A call that has already finished may still settle with its result.
func (c *Child) cancelChild(cause *txerror.Error) {
	switch {
	case c.state == childSettled:
	case c.local != nil:
		c.local.fenceActivity(cause)
	default:
		c.cancelCall(cause)
	}
}

func (c *Child) markObserved() {
	if !c.isObserved && c.state == childSettled && c.parent.children != nil {
		c.parent.children[c.index] = nil
	}
	c.isObserved = true
}

// getResult hands the outcome of c to its parent, through the fence check.
func (c *Child) getResult() ([]byte, *txerror.Error) {
	if err := c.parent.checkFence(); err != nil {
		return nil, err
	}
	c.markObserved()
	return c.payload, c.err
}

// Cancel aborts c unless it has finished. Its failure then does not fail a parent that ignores it.
func (c *Child) Cancel() {
	r := c.parent.tree.runtime
	r.mutex.Lock()
	defer r.unlockEngine()
	c.markObserved()
	c.cancelChild(errCanceled)
}

// Wait returns the result of c once it has settled or its parent is fenced. The end of ctx cancels c.
func (c *Child) Wait(ctx context.Context) ([]byte, error) {
	r := c.parent.tree.runtime
	r.mutex.Lock()
	if c.state != childSettled {
		c.parent.waitChildren(ctx, c.getRange())
	}
	defer r.unlockEngine()
	result, err := c.getResult()
	return result, toError(err)
}
