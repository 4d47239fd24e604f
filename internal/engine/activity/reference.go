package activity

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// releasedUseCount stays negative after any number of late uses.
const releasedUseCount = math.MinInt64 / 2

// Reference stands for a called activity in user code, which may keep it for ever. It lets the runtime recycle the
// tree of a procedure that has only accessed its own shard, without a wait.
//
// Invariant: a Reference reaches its activity only while useCount is positive, and the tree is recycled only after
// useCount has changed from 0 to releasedUseCount.
type Reference struct {
	activity *Activity
	runtime  *Runtime
	client   *protocol.Caller
	useCount atomic.Int64
	flags    protocol.CallFlags
}

// NewReference returns nil unless a is a called activity. Otherwise its body must use only the result from then on.
func (a *Activity) NewReference() *Reference {
	if t := a.tree; a.self == nil && t.root == nil && t.initialFlags&protocol.CallSequence == 0 {
		a.reference = &Reference{activity: a, runtime: t.runtime, client: a.client, flags: t.initialFlags & protocol.CallSnapshot}
	}
	return a.reference
}

// releaseReference follows the return of the body of a.
func (a *Activity) releaseReference() {
	t := a.tree
	if a.reference == nil || a.phase != phaseRunning || a.children != nil || a.waits != nil {
		return
	}
	if t.serial == nil && !t.registration.IsRemote() {
		t.isRecyclable = a.reference.useCount.CompareAndSwap(0, releasedUseCount)
	}
}

// PinActivity returns the activity, which is then never recycled. If it already is, the result is another ended one.
func (r *Reference) PinActivity() *Activity {
	useCount := r.useCount.Add(1)
	if useCount > 0 {
		return r.activity
	}
	t := &tree{timeoutAt: clock.Never}
	t.runtime, t.initialFlags, t.top.tree, t.top.phase = r.runtime, r.flags, t, phaseFinished
	return &t.top
}

// PinActivity returns a, so that it can be used in place of a Reference.
func (a *Activity) PinActivity() *Activity { return a }

// Access is Activity.Access.
func (r *Reference) Access(ctx context.Context, group ident.GroupID, operation protocol.Operation) (protocol.Value, error) {
	if owner, _ := ctx.(*referenceContext); (*Reference)(owner) != r {
		return r.PinActivity().Access(ctx, group, operation)
	}
	a := r.PinActivity()
	value, err := a.Access(a.GetContext(), group, operation)
	r.useCount.Add(-1)
	return value, err
}

// GetContext is Activity.GetContext. Each method of the result pins the activity, unless it reads the caller.
func (r *Reference) GetContext() context.Context { return (*referenceContext)(r) }

// UnwrapContext replaces a result of Reference.GetContext with that of Activity.GetContext.
func UnwrapContext(ctx context.Context) context.Context {
	if owner, isReference := ctx.(*referenceContext); isReference {
		return owner.pinContext()
	}
	return ctx
}

type referenceContext Reference

func (c *referenceContext) pinContext() context.Context {
	return (*Reference)(c).PinActivity().GetContext()
}

func (c *referenceContext) Deadline() (time.Time, bool) { return c.pinContext().Deadline() }
func (c *referenceContext) Done() <-chan struct{}       { return c.pinContext().Done() }
func (c *referenceContext) Err() error                  { return c.pinContext().Err() }

func (c *referenceContext) Value(key any) any {
	if key == (protocol.CallerKey{}) {
		return c.client
	}
	return c.pinContext().Value(key)
}
