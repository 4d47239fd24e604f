package activity

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// A child that times out after it has started a required operation lacks that write, although no code has chosen to
// discard it. That counts as the operation's failure. The caller of a procedure continues after a timeout without a
// reply, so it must learn of the operation beforehand.

// recordRequiredStart tells a and its ancestors, up to the root, that they contain a required operation.
func (a *Activity) recordRequiredStart() {
	for c := a.self; c != nil && !c.containsRequiredOperation; c = c.parent.self {
		c.containsRequiredOperation = true
	}
	// The caller of a recyclable tree has sent its operations, and so knows them.
	if t := a.tree; t.root == nil && !t.hasReportedRequiredStart && !t.isRecyclable && !t.isSnapshot() {
		t.hasReportedRequiredStart = true
		t.runtime.env.Links.Send(t.caller, &protocol.RequiredStart{Activity: t.top.getID()})
	}
}

// HandleRequiredStart ignores a call that has ended.
func (r *Runtime) HandleRequiredStart(from ident.NodeID, message *protocol.RequiredStart) {
	if c := r.findSentCall(from, message.Activity); c != nil {
		c.containsRequiredOperation = true
		c.parent.recordRequiredStart()
	}
}

// hasLostRequiredOperation reports whether the failure of c, with the arguments of failChild, is a timeout or the loss
// of a call, after a required operation has started in it.
func (c *Child) hasLostRequiredOperation(status nesting.Status, err *txerror.Error) bool {
	return c.containsRequiredOperation &&
		(err.Reason == txerror.ReasonDeadlineExceeded || status == nesting.Aborted && (err.Code == txerror.Unavailable || err.Code == txerror.Expired))
}

// recordAbandonedRequest follows the end of the client's wait for c, which the coordinator cannot tell from a timeout.
func (c *Child) recordAbandonedRequest() {
	if c.containsRequiredOperation && c.isRunning() && !c.outcome.IsCanceled() && c.parent.phase == phaseRunning {
		c.inheritRequiredFailure()
	}
}
