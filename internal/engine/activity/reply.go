package activity

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// findSentCall returns the running call id if it was sent to the node from, or else nil.
func (r *Runtime) findSentCall(from ident.NodeID, id protocol.ActivityID) *Child {
	parentPath, index := id.Path.GetParent()
	parent := r.activities.findCaller(protocol.ActivityID{Transaction: id.Transaction, Path: parentPath})
	if parent == nil || int(index) >= len(parent.children) {
		return nil
	}
	c := parent.children[index]
	if !c.isRunning() || !c.isSent || c.delivery.Node != from || !c.isReachable() {
		return nil
	}
	return c
}

// HandleReply finishes a call.
func (r *Runtime) HandleReply(from ident.NodeID, reply *protocol.Reply) {
	c := r.findSentCall(from, reply.Activity)
	if c == nil {
		return
	}
	r.env.Gate.Acknowledge(c.shard, c.creditSequence)
	switch reply.Status {
	case protocol.ReplyLost:
		c.handleLoss(reply.Err)
	case protocol.ReplyRefused:
		c.isSent = false
		if c.isQuiescing() {
			c.abandonCall(c.extra.cause)
		} else {
			r.env.Routes.Redispatch(&c.delivery)
		}
	default:
		c.observeDelay(reply)
		c.observeReadIndex(reply)
		c.observeLastReply(reply)
		if isDeferred := c.deferLateReply(reply); !isDeferred {
			c.applyReply(reply)
			c.freeIfUnused()
		}
	}
}

func (c *Child) applyReply(reply *protocol.Reply) {
	t := c.parent.tree
	if reply.Status != protocol.ReplyAborted {
		// HandleQuiesce sends that status also in place of a lost reply.
		c.setUndecidedFailure(false)
	}
	for index, reported := range reply.Participants {
		c.addReportedParticipant(reported, max(c.release, reply.GetRelease(index)))
	}
	if t.isFresh() {
		t.getWriters().AddAll(reply.Writers)
	}
	t.addFacts(reply.Failures...)
	switch {
	case c.isQuiescing():
		// Its locks have not been extended since it was cancelled, so its data must not be used.
		c.abandonCall(c.extra.cause)
	case reply.Status == protocol.ReplySucceeded:
		c.hasWrites = reply.HasWrites
		if len(reply.Events) > 0 {
			c.ensureExtra().events = reply.Events
		}
		c.completeChild(reply.Result)
		c.countOutput(c.payload)
	case reply.Status == protocol.ReplyFailed:
		c.hasWrites = reply.HasWrites
		c.failChild(c.getDataFailureStatus(), reply.Err)
	case t.runtime.env.Clock.GetNow() >= c.timeoutAt:
		c.abandonCall(c.newTimeoutError())
	default:
		c.abandonCall(reply.Err)
	}
	if len(reply.Failures) > 0 {
		t.enforceFailureLimit()
	}
}

// addReportedParticipant adds a shard of the call's subtree to the tree. Its writes and its vote count only once
// the call is accepted, because the shard forgets them if the call is aborted.
func (c *Child) addReportedParticipant(reported protocol.Participant, release clock.Timestamp) {
	if reported.Flags&protocol.ParticipantRequiredFailed != 0 {
		c.inheritRequiredFailure()
		reported.Flags &^= protocol.ParticipantRequiredFailed
	}
	if reported.Flags&protocol.ParticipantInView == 0 || c.isQuiescing() {
		c.parent.tree.addParticipant(reported.Shard, 0)
		return
	}
	c.keepCallee()
	passed := protocol.Participant{Shard: reported.Shard}
	switch {
	case !c.defersAcceptance:
		passed = reported
	case reported.Shard == c.shard:
		c.shardFlags = mergeFlags(c.shardFlags, reported.Flags)
	default:
		c.ensureExtra().participants = append(c.getExtra().participants, reported)
	}
	p := c.passParticipant(passed)
	p.limitRelease(release)
}

// inheritRequiredFailure records a required failure in the subtree of c.
func (c *Child) inheritRequiredFailure() {
	c.flags |= protocol.CallRequiredFailed
	if c.parent.isSelector {
		c.parent.self.setUndecidedFailure(true)
	} else {
		c.parent.markRequiredFailure()
	}
}

func (c *Child) inheritParticipants() {
	if c.shardFlags&^protocol.ParticipantInView != 0 {
		c.passParticipant(protocol.Participant{Shard: c.shard, Flags: c.shardFlags})
	}
	for _, p := range c.getExtra().participants {
		c.passParticipant(p)
	}
}
