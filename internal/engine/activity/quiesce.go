package activity

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// quiesceInterval separates the repeats of a Quiesce message.
const quiesceInterval = 250 * time.Millisecond

// errQuiesced is the cause of an activity whose caller cancelled it.
var errQuiesced = txerror.New(txerror.Aborted, "the caller aborted the activity")

// isQuiescing reports whether a running call is cancelled. Whatever it replies then, it has failed.
func (c *Child) isQuiescing() bool { return c.getExtra().cause != nil }

// cancelCall runs phase 1 of a revoke (rule F5).
func (c *Child) cancelCall(cause *txerror.Error) {
	defer c.scheduleRevocation(cause)
	if c.isQuiescing() {
		return
	}
	c.ensureExtra().cause = cause
	c.stopExtension()
	if !c.isSent {
		c.abandonCall(cause)
		return
	}
	if c.extra.deferredReply != nil {
		c.applyDeferredReply()
		return
	}
	c.sendQuiesce()
	if c.parent.IsSnapshot() {
		// A snapshot holds no lock whose release would have to wait.
		c.failChild(nesting.Settled, cause)
	}
}

// isReachable reports whether messages still go to the process that received the call. Only that one can acknowledge.
func (c *Child) isReachable() bool {
	return c.parent.tree.runtime.env.Links.Connect(c.delivery.Node) == c.delivery.Incarnation
}

func (c *Child) sendToCallee(message protocol.Message) {
	if c.isSent && c.isReachable() {
		c.parent.tree.runtime.env.Links.Send(c.delivery.Node, message)
	}
}

func (c *Child) sendQuiesce() {
	c.sendToCallee(&protocol.Quiesce{Shard: c.shard, Activity: c.getID()})
	c.setTimer()
}

// abandonCall fails a call whose subtree is known to be fenced or is revoked, and has passed no data to its parent.
func (c *Child) abandonCall(cause *txerror.Error) {
	if isTimeoutOrLoss(cause) {
		c.recordTimeoutOrLoss()
	}
	if !c.isSent {
		c.failChild(nesting.Settled, cause)
		return
	}
	c.parent.tree.addParticipant(c.shard, 0)
	c.failChild(nesting.Aborted, cause)
}

func (c *Child) getShardName() string {
	return c.parent.tree.runtime.env.Topology.GetGroup(c.shard).Name
}

func (c *Child) newTimeoutError() *txerror.Error {
	code := txerror.Expired
	if c.hasContextTimeout {
		code = txerror.Canceled
	}
	return appendWait(txerror.NewTimeout(code, "call %s to shard %s timed out", c.getID(), c.getShardName()), c.describeTarget()+c.describeCalleeWait())
}

func (c *Child) newLossError() *txerror.Error {
	return txerror.New(txerror.Unavailable, "call %s to shard %s lost its leader or its connection", c.getID(), c.getShardName())
}

func (c *Child) setTimer() {
	env, due := c.parent.tree.runtime.env, c.quiesce
	if c.isQuiescing() {
		due = min(due, env.Clock.GetNow().Add(quiesceInterval))
	}
	if due != clock.Never {
		env.Timers.Set(&c.ensureExtra().timer, due, (*callEvents)(c))
	}
}

// handleTimer ends a call at its quiesce time, by which its subtree has stopped without any message.
func (c *Child) handleTimer() {
	switch isQuiesced := c.parent.tree.runtime.env.Clock.GetNow() >= c.quiesce; {
	case isQuiesced && c.isQuiescing():
		c.abandonCall(c.extra.cause)
	case isQuiesced && c.extra.deferredReply != nil:
		c.cancelCall(c.newTimeoutError())
	case isQuiesced:
		c.abandonCall(c.newTimeoutError())
	case c.mayRevoke():
		c.revokeCalls()
	case c.isQuiescing():
		c.sendQuiesce()
	default:
		c.setTimer()
	}
}

// handleLoss handles a call that will not be acknowledged. cause is nil unless the callee gave one.
func (c *Child) handleLoss(cause *txerror.Error) {
	if !c.isRunning() {
		return
	}
	t := c.parent.tree
	if cause == nil {
		cause = c.newLossError()
	}
	c.ensureExtra().isLost = true
	if c.mayFail {
		c.cancelCall(cause)
	} else {
		t.fenceTree(cause)
	}
	// Without a new leader the path may still be cut, and would then lose the release too.
	if t.runtime.env.Routes.GetLeader(c.shard) != c.delivery.Node {
		c.abandonIfHarmless()
	}
	if t.top.runningCount > 0 && t.top.err != nil {
		t.handleStall(cause)
	}
}

// abandonIfHarmless ends a lost call whose reads only an aborted root could receive (rule F5).
func (c *Child) abandonIfHarmless() {
	t := c.parent.tree
	if c.isRunning() && c.getExtra().isLost && !c.mayRunProcedure() && t.root != nil && t.root.state == rootAborting {
		c.abandonCall(t.top.err)
	}
}

// mayRunProcedure is false for a prepare, an operation, and a sequence without a fallback.
func (c *call) mayRunProcedure() bool {
	return c.procedure != "" || c.isProcedure() && c.flags&protocol.CallPrepareOnly == 0
}

// handleStall reports that a failed tree cannot finish before a quiesce time, so that its ancestors need not wait for it.
func (t *tree) handleStall(cause *txerror.Error) {
	if t.root != nil {
		t.root.releaseUnannounced()
	} else {
		t.runtime.env.Links.Send(t.caller, &protocol.Reply{Activity: t.top.getID(), Status: protocol.ReplyLost, Err: cause})
	}
}

// HandleQuiesce fences a called activity. Its reply is the acknowledgement.
func (r *Runtime) HandleQuiesce(from ident.NodeID, message *protocol.Quiesce) {
	if a := r.activities.findActivity(message.Activity); a != nil {
		a.tree.fenceTree(errQuiesced)
		return
	}
	// The call has been answered, or is a finished operation, or was lost and the link will never deliver it.
	r.env.Links.Send(from, &protocol.Reply{Activity: message.Activity, Status: protocol.ReplyAborted, Err: errQuiesced})
}
