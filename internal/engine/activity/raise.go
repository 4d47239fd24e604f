package activity

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// raiseCalls passes the tree's quiesce time on to its running calls (phase 2 of rule F8).
func (t *tree) raiseCalls() { t.top.visitCalls((*Child).raiseQuiesce) }

// raiseQuiesce records the new quiesce time before it sends it, so the caller always knows by when the callee stops.
func (c *Child) raiseQuiesce() {
	t := c.parent.tree
	env := t.runtime.env
	if c.isQuiescing() {
		return
	}
	quiesce := min(t.quiesce, c.timeoutAt)
	// A call that started with its transaction has almost its whole deadline, and is not worth a message.
	isComplete := !c.mayFail && c.timeoutAt.Sub(c.quiesce) < env.Settings.CohortPeriod/urgentDivisor
	if quiesce > c.quiesce && !isComplete && env.Clock.GetNow() < c.quiesce {
		c.quiesce = quiesce
		c.sendToCallee(&protocol.RaiseQuiesce{Shard: c.shard, Activity: c.getID(), Quiesce: quiesce})
	}
	c.setTimer()
}

// HandleRaiseQuiesce extends a called activity. A quiesced activity never resumes.
func (r *Runtime) HandleRaiseQuiesce(message *protocol.RaiseQuiesce) {
	if a := r.activities.findActivity(message.Activity); a != nil {
		a.tree.raiseQuiesce(message)
	}
}

func (t *tree) raiseQuiesce(message *protocol.RaiseQuiesce) {
	if t.top.err != nil || t.top.phase == phaseFinished || t.runtime.env.Clock.GetNow() >= t.quiesce {
		return
	}
	t.quiesce = max(t.quiesce, message.Quiesce)
	t.raiseCalls()
	t.acceptGrant(message.Grant)
	t.forwardFailures()
}
