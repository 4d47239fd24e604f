package activity

import (
	"github.com/galloway-freight/fencetx/internal/cluster/version"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// The reply of a call that is cancelled, times out or is lost may never arrive. So the code of a called procedure
// learns of a required failure only after each caller up to the root, or up to an alternative, has recorded it.

func (t *tree) hasUnacknowledgedFailure() bool {
	return t.flags&protocol.CallRequiredFailed != 0 && t.root == nil && !t.isFailureAcknowledged && t.runtime.env.HasVersion(version.V6)
}

func (t *tree) reportRequiredFailure() {
	if !t.isFailureReported {
		t.isFailureReported = true
		t.runtime.env.Links.Send(t.caller, &protocol.RequiredFailure{Activity: t.top.getID()})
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
	c.inheritRequiredFailure()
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
	if a := r.activities.findActivity(message.Activity); a != nil {
		a.tree.isFailureAcknowledged = true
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
			c.sendFailureAck()
		}
	}
}
