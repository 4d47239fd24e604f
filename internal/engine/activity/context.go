package activity

import (
	"context"
	"errors"
	"time"

	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/txerror"
)

// activityContext is an activity's context. Most procedures never wait on theirs, so the standard
// context behind it is made on first use.
type activityContext Activity

type cancelContext struct {
	context.Context
	cancel context.CancelCauseFunc
}

func (c *activityContext) getCancelContext() context.Context {
	if inner := c.context.Load(); inner != nil {
		return inner
	}
	a := (*Activity)(c)
	a.tree.runtime.mutex.Lock()
	defer a.tree.runtime.mutex.Unlock()
	if a.context.Load() == nil {
		ctx, cancel := context.WithCancelCause(context.Background())
		a.context.Store(&cancelContext{Context: ctx, cancel: cancel})
		if a.isFenced || a.phase == phaseFinished {
			a.cancelContext()
		}
	}
	return a.context.Load()
}

func (a *Activity) cancelContext() {
	if inner := a.context.Load(); inner != nil && a.isFenced {
		inner.cancel(a.err)
	} else if inner != nil {
		inner.cancel(errEnded)
	}
}

// Deadline returns the timeout of the activity's call or transaction as a local time.
func (c *activityContext) Deadline() (time.Time, bool) {
	t := c.tree
	t.runtime.mutex.Lock()
	defer t.runtime.mutex.Unlock()
	if t.timeoutAt == clock.Never {
		return time.Time{}, false
	}
	if t.localDeadline == nil {
		timeout := t.timeoutAt.Sub(t.runtime.env.Clock.GetNow())
		t.localDeadline = &localDeadline{monotonic: t.runtime.env.ReadMonotonicClock() + timeout, time: time.Now().Add(timeout)}
	}
	return t.localDeadline.time, true
}

// localDeadline is the timeout of a tree as its code knows it, and the same instant on the node's monotonic clock.
type localDeadline struct {
	time      time.Time
	monotonic time.Duration
}

// checkLocalDeadline precedes the failure of a body of t. Code that waits until its context's deadline, as a socket does,
// can fail before the engine's clock has advanced. That is a timeout, and must not discard a required operation.
func (t *tree) checkLocalDeadline() {
	if t.top.hasPassedDeadline() && t.checkFence() {
		t.fenceTree(t.describeExpiry(t.timeoutAt))
	}
}

func (c *activityContext) Done() <-chan struct{} { return c.getCancelContext().Done() }

func (c *activityContext) Err() error {
	inner := c.getCancelContext()
	err := inner.Err()
	if err != nil && errors.Is(context.Cause(inner), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}

func (c *activityContext) Value(key any) any {
	if key == (nodeapi.TransactionKey{}) {
		return true
	}
	if key == (protocol.CallerKey{}) {
		return c.client
	}
	return c.getCancelContext().Value(key)
}

// callerContext is what an operation needs of the context that user code has passed to it. A context's
// methods may be user code or take the mutex, so they are called before it is taken.
type callerContext struct {
	// ctx is nil unless it may end while the activity runs.
	ctx context.Context
	// err is not nil if ctx has ended.
	err *txerror.Error
	// deadline is zero if there is none.
	deadline time.Time
}

func (a *Activity) inspectContext(ctx context.Context) callerContext {
	a.checkBoundContext()
	ctx = UnwrapContext(ctx)
	if owner, isActivity := ctx.(*activityContext); isActivity && owner.tree == a.tree && owner.path.Contains(a.path) {
		return callerContext{}
	}
	if ctx.Done() == nil {
		return callerContext{}
	}
	deadline, _ := ctx.Deadline()
	return callerContext{ctx: ctx, err: txerror.ConvertContext(ctx), deadline: deadline}
}

// getTimeout returns the time until the deadline, or 0 if the context only has that of t itself.
func (c *callerContext) getTimeout(t *tree) time.Duration {
	if c.deadline.IsZero() || (t.localDeadline != nil && !c.deadline.Before(t.localDeadline.time)) {
		return 0
	}
	return max(time.Until(c.deadline), 1)
}

// watchContext runs onCancel under the mutex when ctx ends. The caller does not hold the mutex.
func (r *Runtime) watchContext(ctx context.Context, onCancel func(cause *txerror.Error)) (stop func() bool) {
	return context.AfterFunc(ctx, func() {
		cause := txerror.ConvertContext(ctx)
		r.mutex.Lock()
		defer r.unlockEngine()
		onCancel(cause)
	})
}

// startFuture calls start under the mutex with a new child, which the end of ctx then interrupts.
func (a *Activity) startFuture(ctx context.Context, start func(c *Child, caller callerContext)) *Child {
	r, caller, c := a.tree.runtime, a.inspectContext(ctx), &Child{defersAcceptance: true}
	r.mutex.Lock()
	defer r.unlockEngine()
	start(c, caller)
	c.bindContext(&caller)
	return c
}

// bindContext makes the end of the caller's context interrupt c.
func (c *Child) bindContext(caller *callerContext) {
	ctx := caller.ctx
	if ctx == nil || !c.isRunning() {
		return
	}
	r := c.parent.tree.runtime
	if !caller.deadline.IsZero() {
		// This reading comes first, so that the result is not after the deadline.
		now := r.env.ReadMonotonicClock()
		if timeout := caller.getTimeout(c.parent.tree); timeout > 0 {
			c.ensureExtra().contextDeadline = new(now + timeout)
		}
	}
	var unbind func() bool
	r.runUnlocked(func() { unbind = r.watchContext(ctx, c.interruptByContext) })
	if c.isRunning() {
		c.ensureExtra().unbindContext = unbind
	} else {
		unbind()
	}
}

// hasPassedDeadline reports whether code may have seen the deadline of c pass, which can precede the interruption of c.
func (c *Child) hasPassedDeadline() bool {
	t, deadline := c.parent.tree, c.getExtra().contextDeadline
	return deadline != nil && t.runtime.env.ReadMonotonicClock() >= *deadline || t.top.hasPassedDeadline()
}

// hasPassedDeadline is the same for the deadline of the tree's own context, if a is its top.
func (a *Activity) hasPassedDeadline() bool {
	if a.self != nil {
		return a.self.hasPassedDeadline()
	}
	return a.tree.localDeadline != nil && a.tree.runtime.env.ReadMonotonicClock() >= a.tree.localDeadline.monotonic
}

// checkBoundContext fences a if the context of its body has ended, so that the body cannot see that end
// before the interruption. The caller does not hold the mutex.
func (a *Activity) checkBoundContext() {
	if a.boundContext == nil {
		return
	}
	if cause := txerror.ConvertContext(a.boundContext); cause != nil {
		r := a.tree.runtime
		r.mutex.Lock()
		defer r.unlockEngine()
		a.self.interruptByContext(cause)
	}
}
