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
	r, caller := a.tree.runtime, a.inspectContext(ctx)
	r.mutex.Lock()
	defer r.unlockEngine()
	value, err := a.runAccess(group, &operation, &caller)
	if operation.IsRequired && a.tree.hasUnacknowledgedFailure() {
		a.blockedCount++
		a.parkForFailureAck()
		a.blockedCount--
		if cause := a.checkFence(); cause != nil {
			return protocol.Value{}, cause
		}
	}
	return value, err
}

// runAccess is Access under the executor's mutex.
func (a *Activity) runAccess(group ident.GroupID, operation *protocol.Operation, caller *callerContext) (protocol.Value, error) {
	t, r := a.tree, a.tree.runtime
	isInPlace := group == t.shard && t.root == nil && caller.err == nil && !t.registration.IsRemote()
	if isInPlace && t.isSerial() && a.phase == phaseRunning {
		// Only a call can wait for the serial lock.
		isInPlace = a.tryLockSerial()
	}
	if !isInPlace {
		return a.runAccessCall(group, operation, caller)
	}
	if operation.IsRequired && a.phase == phaseRunning {
		a.addRequiredCount(1)
	}
	access := &r.access
	*access = lock.Access{Operation: *operation}
	isFinished := a.tryAccess(access)
	if !isFinished {
		if read := t.registration.GetReadForTask(access); read != nil {
			a.blockedCount++
			r.runUnlocked(read.Run)
			a.blockedCount--
			if err := a.checkFence(); err != nil {
				return protocol.Value{}, err
			}
			return a.runAccess(group, operation, caller)
		}
		parker := r.scheduler.NewParker()
		wait := a.waitAccess(access, parker)
		access = &wait.Access
		a.blockedCount++
		r.parkCaller(caller.ctx, parker, wait.cancelWait)
		a.blockedCount--
		if err := a.checkFence(); err != nil {
			return protocol.Value{}, err
		}
		if wait.isRemote {
			return a.runAccessCall(group, operation, caller)
		}
	}
	if isMoved(access) {
		return a.forwardAccess(operation, caller)
	}
	return access.Value, toError(access.Err)
}

// runAccessCall is Access as a call.
func (a *Activity) runAccessCall(group ident.GroupID, operation *protocol.Operation, caller *callerContext) (protocol.Value, error) {
	child := &Child{}
	a.startAccess(child, &Call{Shard: group}, operation, caller)
	a.blockedCount++
	a.parkForChildren(caller, child.getRange())
	a.blockedCount--
	value, err := child.reportValue()
	return value, toError(err)
}

// tryAccess executes an operation at the hosting shard and reports whether it has a result.
func (a *Activity) tryAccess(access *lock.Access) (isFinished bool) {
	t := a.tree
	if access.Err = a.checkFence(); access.Err == nil {
		access.Err = validateOperation(&access.Operation, t.isSnapshot())
	}
	if access.Err != nil {
		a.recordRequiredResult(access)
		return true
	}
	access.Path, access.Caller, t.hasAccessed = a.path, t.caller, true
	isFinished = t.registration.Try(access, t.age)
	// The read may have failed the node, which ends the lease.
	if err := a.checkFence(); err != nil {
		access.Value, access.Err = protocol.Value{}, err
		return true
	}
	a.recordResult(access)
	return isFinished
}

func (a *Activity) recordResult(access *lock.Access) {
	if isMoved(access) {
		return
	}
	if access.HasWritten {
		a.hasWrites, a.tree.hasWritten = true, true
	}
	if access.Operation.Kind == protocol.OperationGetForUpdate {
		a.hasWrites = true
	}
	a.recordRequiredResult(access)
}

// accessWait is an operation that waits at the hosting shard.
type accessWait struct {
	shard.Wait
	activity *Activity
	// parker is nil in the call of an operation, which has no task. Its activity's waits are then ownWaits.
	parker   Parker
	ownWaits waits
	// isRemote reports that a handover has withdrawn the operation, which must be repeated as a call.
	isRemote bool
}

// waitAccess continues a copy of access, for which tryAccess returned false.
func (a *Activity) waitAccess(access *lock.Access, parker Parker) *accessWait {
	wait := a.tree.runtime.waitPool.Get()
	if wait.OnFinish == nil {
		wait.OnFinish = func() { wait.activity.tree.runtime.queueEffect(wait) }
	}
	if wait.activity, wait.parker, wait.Access = a, parker, *access; parker == nil {
		a.waits = wait.ownWaits.initializeSlices()
	}
	a.getWaits().accesses = append(a.getWaits().accesses, wait)
	// A sequence continues after the timeout of a required operation. A second timeout would outlast its call.
	wait.SharesTimeout = a.tree.flags&protocol.CallSequence != 0 && a.hasRequiredFailure()
	a.tree.registration.Wait(&wait.Wait, a.tree.age)
	a.tree.scheduleStatus()
	if a.tree.isTraced() {
		a.tree.runtime.tracer.AddEvent(a.getID(), "wait began", wait.describeWait())
	}
	if a.hasRequiredFailure() {
		wait.withdrawIfRequired()
	}
	return wait
}

// applyEffect hands the result to the activity, which repeats the fence check.
func (w *accessWait) applyEffect() {
	a := w.activity
	prefetch.Value(a)
	prefetch.Value(a.tree)
	if a.waits == nil {
		// A withdrawal has queued the effect a second time.
		return
	}
	index := slices.Index(a.waits.accesses, w)
	if index < 0 {
		return
	}
	r := a.tree.runtime
	a.waits.accesses = slices.Delete(a.waits.accesses, index, index+1)
	a.tree.scheduleStatus()
	a.recordResult(&w.Access)
	if a.tree.isTraced() {
		r.tracer.AddEvent(a.getID(), "wait ended", describeRecord(w.Operation.Key))
	}
	if w.Err != nil && w.Err.Code == txerror.Conflict {
		r.env.Counters.Conflicts++
	}
	if w.parker != nil {
		w.parker.Unpark()
		return
	}
	a.waits = nil
	a.tree.continueCall(&w.Access)
	// Only the shard finishes the wait of an operation's call, and it has no reference left then.
	r.freedWaits = append(r.freedWaits, w)
}

// withdrawRequest fails the wait with cause, unless the operation has already been executed.
func (w *accessWait) withdrawRequest(cause *txerror.Error) {
	if w.activity.tree.registration.Cancel(&w.Wait) {
		w.Err = cause
	}
	w.activity.recordResult(&w.Access)
}

func (w *accessWait) cancelWait(cause *txerror.Error) {
	if slices.Contains(w.activity.waits.accesses, w) {
		w.withdrawRequest(appendWait(cause, w.describeWait()))
		w.applyEffect()
	}
}

// startAccess completes call with operation, and starts it as the new child c.
func (a *Activity) startAccess(c *Child, call *Call, operation *protocol.Operation, caller *callerContext) {
	var w wire.Writer
	protocol.PutOperation(&w, operation)
	call.IsOperation, call.Arguments = true, w.Data
	a.startCall(c, call, caller, validateOperation(operation, a.IsSnapshot()))
}

// reportValue hands the result of startAccess to the parent.
func (c *Child) reportValue() (protocol.Value, *txerror.Error) {
	result, err := c.reportResult()
	if err != nil {
		return protocol.Value{}, err
	}
	return protocol.DecodeOperationResult(result), nil
}
