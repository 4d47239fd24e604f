package activity

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

// A reply brings locks into the root's view that expire one deadline after the call began. A root therefore
// enrols at the shards of a slow call while that runs. An interactive one applies a late reply only once they have
// acknowledged a round (rule F8). Until then they are not in its view, so their silence fails only the call.

// expectSlowCalls sets isExpected of the participants.
func (t *root) expectSlowCalls() {
	now := t.runtime.env.Clock.GetNow()
	for index := range t.participants {
		t.participants[index].isExpected = false
	}
	t.top.visitCalls(func(c *Child) {
		if c.isSent && !c.isLongRunning() && !c.isQuiescing() && now >= t.getSlowCallTime(c.release) {
			c.sendGrant(t.getMaxRelease())
			t.addParticipant(c.shard, 0).isExpected = true
			for _, shard := range c.getExtra().calleeShards {
				t.addParticipant(shard, 0).isExpected = true
			}
		}
	})
	for index := range t.participants {
		t.updateEarlyMembership(&t.participants[index])
	}
}

// updateEarlyMembership precedes each use of the release time of p.membership.
func (t *root) updateEarlyMembership(p *participant) {
	env := t.runtime.env
	now := env.Clock.GetNow()
	switch {
	case p.memberUntil == 0:
	case now >= p.memberUntil:
		// The shard may have dropped the member, and its later acknowledgements would then not cover the transaction.
		p.leaveCohort()
	default:
		p.memberUntil = max(p.memberUntil, p.membership.GetRelease())
		p.stopUnusedExtension()
	}
	if p.isExpected && p.membership == nil {
		p.membership, p.memberUntil = t.leader.Enrol(&t.entry, p.Shard), now.Add(env.Policy.RoundDeadline)
		p.membership.Expedite()
	}
}

// expediteExtension ends the root's current period.
func (t *root) expediteExtension() {
	if env := t.runtime.env; t.state == rootRunning && !t.isExtensionSuspended {
		env.Timers.Set(&t.periodTimer, env.Clock.GetNow(), (*rootPeriod)(t))
	}
}

// deferLateReply keeps a copy of reply, if that has used half the deadline and names a shard without an extension.
func (c *Child) deferLateReply(reply *protocol.Reply) (isDeferred bool) {
	t := c.parent.tree.root
	if t == nil || !t.reportsShards() || t.state != rootRunning || t.isExtensionSuspended || c.isLongRunning() || c.isQuiescing() {
		return false
	}
	if env := t.runtime.env; c.release >= min(t.timeoutAt, env.Clock.GetNow().Add(env.Policy.Deadline/2)) {
		return false
	}
	t.expediteExtension()
	if t.flags&protocol.CallInteractive == 0 {
		// It may commit at once, and then needs no round.
		return false
	}
	// A call with a shorter timeout of its own leaves time for a round, and must not reach that timeout after its reply.
	if c.timeoutAt <= c.release.Add(-t.runtime.env.Settings.CohortPeriod) || c.hasExtendedShards(reply) {
		return false
	}
	extra, deferred := c.ensureExtra(), *reply
	deferred.Participants, deferred.Failures = slices.Clone(reply.Participants), slices.Clone(reply.Failures)
	extra.deferredReply, extra.calleeShards, extra.calleeWait = &deferred, nil, "an extension of its locks"
	for _, reported := range reply.Participants {
		if reported.Flags&protocol.ParticipantInView != 0 {
			extra.calleeShards = append(extra.calleeShards, reported.Shard)
		}
	}
	// The rounds must not extend the locks of its failed descendants.
	t.addFacts(reply.Failures...)
	c.delivery.Finish()
	return true
}

func (c *Child) hasExtendedShards(reply *protocol.Reply) bool {
	return !slices.ContainsFunc(reply.Participants, func(reported protocol.Participant) bool {
		membership := c.parent.tree.addParticipant(reported.Shard, 0).membership
		return reported.Flags&protocol.ParticipantInView != 0 && (membership == nil || membership.GetRelease() <= c.release)
	})
}

// applyDeferredReplies applies those whose shards are extended, or all while the extension is suspended.
func (t *root) applyDeferredReplies() {
	t.top.visitCalls(func(c *Child) {
		if reply := c.getExtra().deferredReply; reply != nil && (t.isExtensionSuspended || c.hasExtendedShards(reply)) {
			c.applyDeferredReply()
		}
	})
}

func (c *Child) applyDeferredReply() {
	reply := c.extra.deferredReply
	c.extra.deferredReply = nil
	c.applyReply(reply)
}
