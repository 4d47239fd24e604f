package activity

import (
	"context"
	"slices"

	"github.com/galloway-freight/fencetx/internal/container/prefetch"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

func validateOperation(operation *protocol.Operation, isSnapshot bool) *txerror.Error {
	if isSnapshot && operation.Kind != protocol.OperationGet {
		return txerror.New(txerror.InvalidArgument, "a snapshot transaction cannot write or lock record %.64q", operation.Key.Name)
	}
	return operation.Validate()
}

// Access executes operation at group: in place if it hosts a, and otherwise as a call. The runtime
// keeps operation.Value.Bytes, and the caller must not change the bytes of the result.
func (a *Activity) Access(ctx context.Context, group ident.GroupID, operation protocol.Operation) (protocol.Value, error) {
	t := a.tree
	r := t.runtime
	r.mutex.Lock()
	defer r.unlockEngine()
	if group != t.shard || t.root != nil {
		child := a.startAccess(group, &operation)
		a.waitChildren(ctx, child.getRange())
		value, err := child.getValue()
		return value, toError(err)
	}
	access := &r.access
	if *access = (lock.Access{Operation: operation}); !a.tryAccess(access) {
		parker := r.scheduler.NewParker()
		wait := a.waitAccess(access, parker)
		access = &wait.Access
		r.parkCaller(ctx, parker, wait.cancelWait)
		if err := a.checkFence(); err != nil {
			return protocol.Value{}, err
		}
	}
	return access.Value, toError(access.Err)
}

// tryAccess executes an operation at the hosting shard and reports whether it has a result.
func (a *Activity) tryAccess(access *lock.Access) (isFinished bool) {
	t := a.tree
	if access.Err = a.checkFence(); access.Err == nil {
		access.Err = validateOperation(&access.Operation, t.isSnapshot())
	}
	if access.Err != nil {
		return true
	}
	access.Path, t.hasAccessed = a.path, true
	isFinished = t.residency.Try(access, t.age)
	// The read may have failed the node, which ends the lease.
	if err := a.checkFence(); err != nil {
		access.Value, access.Err = protocol.Value{}, err
		return true
	}
	a.recordResult(access)
	return isFinished
}

func (a *Activity) recordResult(access *lock.Access) {
	if access.HasWritten {
		a.hasWrites, a.tree.hasWritten = true, true
	}
	// A skip takes no lock, so no other log entry would expose a deposed leader (rule N2).
	if access.Err != nil && access.Err.Reason == protocol.ReasonSkipped {
		a.tree.residency.RequireReadIndex()
	}
}

// accessWait is an operation that waits at the hosting shard.
type accessWait struct {
	shard.Wait
	activity *Activity
	// parker is nil in the call of an operation, which has no task. Its activity's waits are then ownWaits.
	parker   Parker
	ownWaits waits
}

// waitAccess continues a copy of access, for which tryAccess returned false.
func (a *Activity) waitAccess(access *lock.Access, parker Parker) *accessWait {
	wait := a.tree.runtime.waitPool.Get()
	if wait.OnFinish == nil {
		wait.OnFinish = wait.finishWait
	}
	if wait.activity, wait.parker, wait.Access = a, parker, *access; parker == nil {
		a.waits = wait.ownWaits.initializeSlices()
	}
	a.getWaits().accesses = append(a.getWaits().accesses, wait)
	a.tree.residency.Wait(&wait.Wait, a.tree.age)
	return wait
}

// resumeActivity hands the result to the activity, which repeats the fence check.
func (w *accessWait) resumeActivity() {
	if w.parker != nil {
		w.parker.Unpark()
	} else {
		w.activity.tree.finishOperation(&w.Access)
	}
}

func (w *accessWait) finishWait() {
	a := w.activity
	prefetch.Value(a)
	prefetch.Value(a.tree)
	index := slices.Index(a.waits.accesses, w)
	if index < 0 {
		return
	}
	r := a.tree.runtime
	a.waits.accesses = slices.Delete(a.waits.accesses, index, index+1)
	a.recordResult(&w.Access)
	if w.Err != nil && w.Err.Code == txerror.Conflict {
		r.env.Counters.Conflicts++
	}
	if w.parker == nil {
		// Only the shard finishes the wait of an operation's call, and it has no reference left then.
		a.waits = nil
		defer r.recycleWait(w)
	}
	w.resumeActivity()
}

func (r *Runtime) recycleWait(w *accessWait) {
	onFinish := w.OnFinish
	*w = accessWait{}
	w.OnFinish = onFinish
	r.waitPool.Put(w)
}

// withdrawRequest fails the wait with cause, unless the operation has already been executed.
func (w *accessWait) withdrawRequest(cause *txerror.Error) {
	if w.activity.tree.residency.Cancel(&w.Wait) {
		w.Err = cause
	}
	w.activity.recordResult(&w.Access)
}

func (w *accessWait) cancelWait(cause *txerror.Error) {
	if slices.Contains(w.activity.waits.accesses, w) {
		w.withdrawRequest(cause)
		w.finishWait()
	}
}

// startAccess sends operation to group as a call.
func (a *Activity) startAccess(group ident.GroupID, operation *protocol.Operation) *Child {
	var w wire.Writer
	protocol.PutOperation(&w, operation)
	child := &Child{}
	a.startCall(child, &Call{Shard: group, IsOperation: true, Arguments: w.Data}, validateOperation(operation, a.IsSnapshot()))
	return child
}

// getValue hands the result of startAccess to the parent.
func (c *Child) getValue() (protocol.Value, *txerror.Error) {
	result, err := c.getResult()
	if err != nil {
		return protocol.Value{}, err
	}
	return protocol.DecodeOperationResult(result), nil
}
