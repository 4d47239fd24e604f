package activity

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// errWithdrawn is the result of a required operation that would wait in a transaction that cannot commit.
var errWithdrawn = &txerror.Error{Code: txerror.Conflict, Reason: protocol.ReasonWithdrawn,
	Message: "the operation stopped waiting, because another required operation of its transaction failed"}

// recordRequiredResult follows each result of an operation at the hosting shard.
func (a *Activity) recordRequiredResult(access *lock.Access) {
	if access.Operation.IsRequired && (access.Err != nil || access.HasFailedRequirement()) {
		a.recordRequiredFailure()
	}
}

// FailRequirement records the failure of a required operation that its caller has refused to start.
func (a *Activity) FailRequirement() {
	r := a.tree.runtime
	r.mutex.Lock()
	defer r.unlockEngine()
	a.recordRequiredFailure()
	a.recordLateRequiredOperation()
	a.parkForFailureAck()
}

// recordRequiredFailure ignores an operation that the end of a has interrupted. recordTimeoutOrLoss has counted it after a timeout.
func (a *Activity) recordRequiredFailure() {
	if a.phase == phaseRunning && !a.IsSnapshot() {
		a.markRequiredFailure()
	}
}

// markRequiredFailure records that the transaction, or the alternative that contains a, cannot commit. It stops the
// waits of the required operations there.
func (a *Activity) markRequiredFailure() {
	flags, scope := &a.tree.flags, &a.tree.top
	if alternative := a.self.findAlternative(); alternative != nil {
		flags, scope = &alternative.flags, alternative.local
		alternative.parent.self.setUndecidedFailure(true)
	}
	if *flags&protocol.CallRequiredFailed == 0 {
		*flags |= protocol.CallRequiredFailed
		scope.withdrawWaits()
	}
}

// hasRequiredFailure reports whether a required failure keeps the work of a from committing.
func (a *Activity) hasRequiredFailure() bool {
	if alternative := a.self.findAlternative(); alternative != nil {
		return alternative.flags&protocol.CallRequiredFailed != 0 || alternative.parent.hasRequiredFailure()
	}
	return a.tree.flags&protocol.CallRequiredFailed != 0
}

// isUncommittableAlternative reports an alternative that must not win, because another one could commit.
func (c *Child) isUncommittableAlternative() bool {
	return c.flags&protocol.CallRequiredFailed != 0 && c.parent.isSelector && !c.parent.hasRequiredFailure()
}

func (a *Activity) withdrawWaits() {
	if a.waits != nil {
		for _, wait := range slices.Clone(a.waits.accesses) {
			wait.withdrawIfRequired()
		}
	}
	for _, c := range a.children {
		switch {
		case !c.isRunning():
		case c.local != nil:
			c.local.withdrawWaits()
		case c.flags&protocol.CallRequiredFailed == 0:
			// The flag reaches a call that has not been sent yet.
			c.flags |= protocol.CallRequiredFailed
			c.sendToCallee(&protocol.Withdraw{Shard: c.shard, Activity: c.getID()})
		}
	}
}

// withdrawIfRequired lets a read of the store finish, so that an absent record is reported whatever the cache has.
func (w *accessWait) withdrawIfRequired() {
	t := w.activity.tree
	switch {
	case !w.Operation.IsRequired:
	case w.IsLoading():
		w.Operation.NoWait = true
	default:
		isCanceled := t.registration.Cancel(&w.Wait)
		if isCanceled {
			w.Err = errWithdrawn
		}
		t.runtime.queueEffect(w)
	}
}

// HandleWithdraw ignores a call that has been answered.
func (r *Runtime) HandleWithdraw(message *protocol.Withdraw) {
	if a := r.activities.findActivity(message.Activity); a != nil {
		a.markRequiredFailure()
	}
}

// commitsDespiteRequiredFailure reports a commit that would lack the write of a required operation.
func (t *root) commitsDespiteRequiredFailure() bool {
	return t.flags&protocol.CallRequiredFailed != 0 && !t.isDiscardingWrites()
}

// escalateRefusal returns the error for a client's request that has failed with err, which may be nil. After a required
// failure it aborts the transaction in place of a refusal, whose repeat would succeed in a transaction that cannot commit.
func (t *root) escalateRefusal(err *txerror.Error) *txerror.Error {
	if err == nil || err.GetRetryClass() != txerror.RetryRequest || t.flags&protocol.CallRequiredFailed == 0 {
		return err
	}
	cause := txerror.New(txerror.Aborted, "transaction %s cannot commit without a required operation: %s", t.id, err.Message)
	cause.RetryAfter = err.RetryAfter
	t.fenceTree(cause)
	return cause
}
