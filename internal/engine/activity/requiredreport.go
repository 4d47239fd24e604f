package activity

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// The reply of a call that is cancelled, times out or is lost may never arrive. So the code of a called procedure
// learns of a required failure only after each caller up to the root has recorded it. A failure in an alternative is
// recorded as undecided. It prevents the commit if the call ends without a reply, unless a winner has been reported.

func (t *tree) getRequiredStatus() protocol.RequiredStatus {
	switch {
	case t.flags&protocol.CallRequiredFailed != 0:
		return protocol.RequiredFailed
	case t.undecidedFailureCount > 0:
		return protocol.RequiredUndecided
	default:
		return protocol.RequiredMet
	}
}

// hasUnacknowledgedFailure reports that a caller may have another status of the tree than the current one.
func (t *tree) hasUnacknowledgedFailure() bool {
	return (t.isFailureReportPending || t.getRequiredStatus() != t.reportedStatus) && t.root == nil
}

// reportRequiredFailure keeps at most one report in flight, so an acknowledgement refers to t.reportedStatus.
func (t *tree) reportRequiredFailure() {
	if !t.isFailureReportPending {
		t.isFailureReportPending, t.reportedStatus = true, t.getRequiredStatus()
		t.runtime.env.Links.Send(t.caller, &protocol.RequiredFailure{Activity: t.top.getID(), Status: t.reportedStatus})
	}
}

func (c *Child) setUndecidedFailure(hasFailure bool) {
	switch t := c.parent.tree; {
	case hasFailure == c.hasUndecidedFailure:
	case hasFailure:
		t.undecidedFailureCount++
	default:
		t.undecidedFailureCount--
	}
	c.hasUndecidedFailure = hasFailure
}

// resolveUndecidedFailure follows the end of c. A reply or the end of a selector has cleared the failure before, so one
// that remains has no known winner.
func (c *Child) resolveUndecidedFailure() {
	if c.hasUndecidedFailure {
		c.setUndecidedFailure(false)
		c.inheritRequiredFailure()
	}
}

// parkForFailureAck returns once the tree has no unacknowledged required failure, or a has stopped running.
// A fence check must follow if it has parked.
func (a *Activity) parkForFailureAck() {
	t := a.tree
	if !t.hasUnacknowledgedFailure() || a.checkFence() != nil {
		return
	}
	t.reportRequiredFailure()
	parker, w := t.runtime.scheduler.NewParker(), a.getWaits()
	w.failureAcks = append(w.failureAcks, parker)
	t.runtime.runUnlocked(parker.Park)
}

func (w *waits) endFailureAckWaits() {
	for _, parker := range w.failureAcks {
		parker.Unpark()
	}
	w.failureAcks = nil
}

// HandleRequiredFailure ignores a call that has ended or is cancelled, whose code therefore never gets the error.
func (r *Runtime) HandleRequiredFailure(from ident.NodeID, message *protocol.RequiredFailure) {
	c := r.findSentCall(from, message.Activity)
	if c == nil || c.isQuiescing() {
		return
	}
	c.setUndecidedFailure(message.Status == protocol.RequiredUndecided)
	if message.Status == protocol.RequiredFailed {
		c.inheritRequiredFailure()
	}
	c.parent.tree.reportRequiredHeld()
	if t := c.parent.tree; t.hasUnacknowledgedFailure() {
		c.ensureExtra().needsFailureAck = true
		t.reportRequiredFailure()
	} else {
		c.sendFailureAck()
	}
}

func (c *Child) sendFailureAck() {
	c.sendToCallee(&protocol.RequiredFailureAck{Shard: c.shard, Activity: c.getID()})
}

// HandleRequiredFailureAck ignores a call that has been answered.
func (r *Runtime) HandleRequiredFailureAck(message *protocol.RequiredFailureAck) {
	a := r.activities.findActivity(message.Activity)
	if a == nil {
		return
	}
	a.tree.isFailureReportPending = false
	if a.tree.hasUnacknowledgedFailure() {
		a.tree.reportRequiredFailure()
	} else {
		a.forwardFailureAck()
	}
}

func (a *Activity) forwardFailureAck() {
	if a.waits != nil {
		a.waits.endFailureAckWaits()
	}
	for _, c := range a.children {
		switch {
		case !c.isRunning():
		case c.local != nil:
			c.local.forwardFailureAck()
		case c.getExtra().needsFailureAck:
			c.extra.needsFailureAck = false
			c.sendFailureAck()
		}
	}
}
