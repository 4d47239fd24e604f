package activity

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// A subtransaction or call holds the required operations that have started in its subtree, until code discards them:
// by Cancel, a cancelled context, an abort, a returned error or a lost CallFirst. It prevents the commit exactly if it
// times out or is lost while it holds one, or starts one after its timeout.
//
// A caller continues after a timeout without a reply, so a called procedure reports beforehand whether it holds one.

// requiredState says what has become of the required operations of a child.
type requiredState uint8

const (
	// requiredHeld is the state of a running or successful child. Its parent holds its operations too.
	requiredHeld requiredState = iota
	// requiredAbandoned follows the cancellation of a client's request, which may or may not be a timeout. The parent
	// holds the operations until the client says which.
	requiredAbandoned
	requiredDiscarded
	requiredTimedOut
)

// addRequiredCount adds delta, which is 1 or -1, to the number of operations and children through which a holds a
// required operation. The count of a failed activity stays as it was at the failure. It does not fall after the
// deadline either, because the timeout may have caused that discard, and must still find the operation.
func (a *Activity) addRequiredCount(delta int32) {
	switch {
	case a.err != nil || delta < 0 && a.hasPassedDeadline():
	case a.self != nil:
		a.self.setRequiredCount(a.self.requiredCount + delta)
	case a.tree.root == nil:
		a.tree.requiredCount += delta
		a.tree.reportRequiredHeld()
	}
}

func (c *Child) setRequiredCount(count int32) {
	delta := min(count, 1) - min(c.requiredCount, 1)
	c.requiredCount = count
	if delta != 0 && c.requiredState < requiredDiscarded {
		c.parent.addRequiredCount(delta)
	}
}

// reportRequiredHeld tells the caller of a change. It retracts nothing after a required failure, of which the caller may not know yet.
func (t *tree) reportRequiredHeld() {
	isHeld := t.requiredCount > 0 || t.hasReportedRequiredHeld && t.getRequiredStatus() != protocol.RequiredMet
	// The caller of a recyclable tree has sent its operations, and so knows them.
	if isHeld != t.hasReportedRequiredHeld && t.top.err == nil && !t.isRecyclable && !t.isSnapshot() {
		t.hasReportedRequiredHeld = isHeld
		t.runtime.env.Links.Send(t.caller, &protocol.RequiredHeld{Activity: t.top.getID(), IsHeld: isHeld})
	}
}

// HandleRequiredHeld ignores a call that has ended.
func (r *Runtime) HandleRequiredHeld(from ident.NodeID, message *protocol.RequiredHeld) {
	switch c := r.findSentCall(from, message.Activity); {
	case c == nil:
	case message.IsHeld:
		c.setRequiredCount(1)
	default:
		c.setRequiredCount(0)
	}
}

// discardRequired takes the required operations of c from its parent. If c is still running after its deadline, it has timed out first.
func (c *Child) discardRequired() {
	if c.hasPassedDeadline() {
		c.recordTimeoutOrLoss()
	}
	c.releaseRequired()
}

func (c *Child) releaseRequired() {
	if c.requiredState < requiredDiscarded {
		c.requiredState = requiredDiscarded
		if c.requiredCount > 0 {
			c.parent.addRequiredCount(-1)
		}
	}
}

// discardRequiredAfterFailure follows each failure of c. recordTimeoutOrLoss has preceded it, if that is the cause.
func (c *Child) discardRequiredAfterFailure() {
	if c.requiredState == requiredHeld {
		c.discardRequired()
	}
}

// recordTimeoutOrLoss precedes the failure of c, if its own deadline has passed or it is lost.
func (c *Child) recordTimeoutOrLoss() {
	if !c.isRunning() || c.requiredState >= requiredDiscarded {
		return
	}
	if c.requiredCount > 0 && !c.parent.IsSnapshot() {
		c.inheritRequiredFailure()
	}
	c.releaseRequired()
	c.requiredState = requiredTimedOut
}

// isTimeoutOrLoss classifies the cause with which an engine has stopped a call. That is never an error of its code.
func isTimeoutOrLoss(cause *txerror.Error) bool {
	return cause.Reason == txerror.ReasonDeadlineExceeded || cause.Code == txerror.Expired || cause.Code == txerror.Unavailable
}

// interruptByContext follows the end of the context of c, or of a wait for it. cause is from txerror.ConvertContext.
func (c *Child) interruptByContext(cause *txerror.Error) {
	if !c.isRunning() {
		return
	}
	if cause.Reason == txerror.ReasonDeadlineExceeded {
		c.recordTimeoutOrLoss()
	}
	c.discardRequired()
	c.interruptChild(cause)
}

// recordLateRequiredOperation counts an operation of a, if only timeouts lie between a and its nearest running ancestor.
func (a *Activity) recordLateRequiredOperation() {
	for c := a.self; c != nil && c.local.isFenced && !a.IsSnapshot(); c = c.parent.self {
		if isFencedWithParent := c.local.err == c.parent.err; c.requiredState != requiredTimedOut && !isFencedWithParent {
			return
		}
		if c.parent.phase == phaseRunning {
			c.inheritRequiredFailure()
			return
		}
	}
}

// abandonRequired follows the cancellation of the client's request for c.
func (c *Child) abandonRequired() {
	if c.isRunning() && c.requiredState == requiredHeld {
		c.requiredState = requiredAbandoned
	}
}

// describeAbandoned returns the Response.Result of the failed call c.
func (c *Child) describeAbandoned() []byte {
	if c.requiredState == requiredAbandoned && c.requiredCount > 0 {
		return []byte(protocol.AbandonedRequired)
	}
	return nil
}
