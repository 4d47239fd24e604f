package activity

import (
	"context"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// Body is the user code of a local child.
type Body = func(child *Activity) ([]byte, error)

func wrapBody(body Body) Procedure {
	return func(a *Activity, _ []byte) ([]byte, error) { return body(a) }
}

// openLocal makes c a local child that has no body yet. Its local field is nil if it was refused.
func (a *Activity) openLocal(c *Child, invalid *txerror.Error) {
	a.addChild(c, invalid)
	if !c.isRunning() {
		return
	}
	c.local = &Activity{self: c, client: c.getClient(), isHedged: a.isHedged}
	c.local.registerInTree(a.tree, c.getPath())
	if t := a.tree; t.isTraced() {
		t.runtime.tracer.BeginSpan(c.local.getID(), "fencetx.subtransaction", t.shard, protocol.TraceParent{})
	}
}

func (a *Activity) startLocal(c *Child, procedure Procedure, arguments []byte, invalid *txerror.Error) {
	a.openLocal(c, invalid)
	if c.local != nil {
		c.local.spawnBody(procedure, arguments)
	}
}

// StartChild runs body as a local subtransaction on its own task.
func (a *Activity) StartChild(body Body) *Child { return a.StartChildContext(a.GetContext(), body) }

// StartChildContext is StartChild for a child that fails when ctx ends.
func (a *Activity) StartChildContext(ctx context.Context, body Body) *Child {
	return a.startFuture(ctx, func(c *Child, caller callerContext) {
		a.startLocal(c, wrapBody(body), nil, caller.err)
		if c.local != nil {
			c.local.boundContext = caller.ctx
		}
	})
}

// RunChild runs body as a local subtransaction on the calling goroutine.
func (a *Activity) RunChild(body Body) ([]byte, error) {
	return a.RunChildContext(a.GetContext(), body)
}

// RunChildContext is RunChild for a child that fails when ctx ends.
func (a *Activity) RunChildContext(ctx context.Context, body Body) ([]byte, error) {
	r, caller, c := a.tree.runtime, a.inspectContext(ctx), &Child{}
	r.mutex.Lock()
	defer r.unlockEngine()
	a.openLocal(c, caller.err)
	if c.local != nil {
		c.local.procedure, c.local.boundContext = wrapBody(body), caller.ctx
		a.blockedCount++
		c.bindContext(&caller)
		r.runUnlocked(c.local.runBody)
		a.parkForChildren(&callerContext{}, c.getRange())
		a.parkForFailureAck()
		a.blockedCount--
	}
	result, err := c.reportResult()
	return result, toError(err)
}

// finishLocal hands the outcome of a local activity to its parent.
func (c *Child) finishLocal() {
	local := c.local
	local.endSpan(local.err)
	c.parent.tree.forgetSubtree(local.path)
	if t := c.parent.tree.root; t != nil && t.session != nil {
		t.session.cancelable.removeParent(local)
	}
	c.hasWrites = local.hasWrites
	if local.err != nil {
		c.failChild(c.getDataFailureStatus(), local.err)
	} else {
		c.completeChild(local.payload)
	}
}

// getDataFailureStatus returns the status of a failed child whose view has reached its parent, by its
// error or by shared memory. Its read locks pass on.
func (c *Child) getDataFailureStatus() nesting.Status {
	if c.hasWrites {
		return nesting.Undone
	}
	return nesting.Settled
}
