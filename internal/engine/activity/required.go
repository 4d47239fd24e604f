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

var errRequiredFailed = txerror.New(txerror.InvalidArgument, "the transaction cannot commit, because a required operation failed")

// recordRequiredResult follows each result of an operation at the hosting shard.
func (t *tree) recordRequiredResult(access *lock.Access) {
	if !access.HasFailedRequirement() {
		return
	}
	// The failure takes no lock, so no other log entry would expose a deposed leader.
	if access.Err != nil && access.Err.Code == txerror.OutOfBounds {
		t.residency.RequireReadIndex()
	}
	t.markRequiredFailure()
}

// markRequiredFailure records that the transaction cannot commit, and stops the waits of the tree's required operations.
func (t *tree) markRequiredFailure() {
	if t.flags&protocol.CallRequiredFailed != 0 {
		return
	}
	t.flags |= protocol.CallRequiredFailed
	t.top.withdrawWaits()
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
		isCanceled := t.residency.Cancel(&w.Wait)
		if isCanceled {
			w.Err = errWithdrawn
		}
		t.runtime.queueEffect(w)
	}
}

// HandleWithdraw ignores a call that has been answered.
func (r *Runtime) HandleWithdraw(message *protocol.Withdraw) {
	if a := r.activities.findActivity(message.Activity); a != nil {
		a.tree.markRequiredFailure()
	}
}

// commitsDespiteRequiredFailure reports a commit that could depend on a failure that no lock protects.
func (t *root) commitsDespiteRequiredFailure() bool {
	return t.flags&protocol.CallRequiredFailed != 0 && !t.isDiscardingWrites()
}
