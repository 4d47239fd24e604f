package activity

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// longCalls is what a root knows of the shards at which its long-running calls may have locks (rule F8).
type longCalls struct {
	// counts has the number of those calls to each shard that have neither finished nor been cancelled.
	counts map[ident.GroupID]int
	// callees has the shards that each shard named in its last acknowledgement.
	callees map[ident.GroupID][]ident.GroupID
}

// addReachable adds shard and its transitive callees to reachable.
func (l *longCalls) addReachable(reachable map[ident.GroupID]bool, shard ident.GroupID) {
	if reachable[shard] {
		return
	}
	reachable[shard] = true
	for _, callee := range l.callees[shard] {
		l.addReachable(reachable, callee)
	}
}

// startExtension makes the rounds of the root cover the shard of c, if c is long-running or its caller is tracked.
func (c *Child) startExtension() {
	switch t := c.parent.tree; {
	case t.root == nil && t.flags&protocol.CallTracked != 0:
		c.isExtended = true
		t.registration.AddCallee(c.shard)
	case t.root != nil && c.isLongRunning():
		c.isExtended = true
		if t.root.longCalls == nil {
			t.root.longCalls = &longCalls{counts: map[ident.GroupID]int{}, callees: map[ident.GroupID][]ident.GroupID{}}
		}
		t.root.longCalls.counts[c.shard]++
		if t.root.longCalls.counts[c.shard] == 1 {
			t.root.updateCallees(c.shard)
		}
	}
}

// stopExtension follows the end or the cancellation of c. A shard that neither the root's view nor a running call
// needs then no longer holds the quiesce time back.
func (c *Child) stopExtension() {
	if !c.isExtended {
		return
	}
	t := c.parent.tree
	c.isExtended = false
	if t.root == nil {
		t.registration.RemoveCallee(c.shard)
		return
	}
	counts := t.root.longCalls.counts
	counts[c.shard]--
	if counts[c.shard] == 0 {
		delete(counts, c.shard)
		t.root.updateCallees()
	}
}

// keepCallee precedes the use of the reply to c. The view of a called activity reaches the root only with its own
// reply, so its shard goes on naming the callee.
func (c *Child) keepCallee() {
	if c.isExtended && c.parent.tree.root == nil {
		c.isExtended = false
		c.passCallees(c.shard)
	}
}

// passCallees leaves kept callees with the alternative that is c or contains it, until its selector has finished.
func (c *Child) passCallees(shards ...ident.GroupID) {
	if alternative := c.findAlternative(); alternative != nil && len(shards) > 0 {
		alternative.ensureExtra().keptCallees = append(alternative.getExtra().keptCallees, shards...)
	}
}

// settleCallees follows the end of the selector of the alternative c.
func (c *Child) settleCallees(passesData bool) {
	if passesData {
		c.parent.self.passCallees(c.getExtra().keptCallees...)
		return
	}
	for _, shard := range c.getExtra().keptCallees {
		c.parent.tree.registration.RemoveCallee(shard)
	}
}

// HandleCallees implements coordinator.Root.
func (t *root) HandleCallees(caller ident.GroupID, callees []ident.GroupID) {
	if t.longCalls == nil || slices.Equal(t.longCalls.callees[caller], callees) {
		return
	}
	callees = slices.DeleteFunc(slices.Clone(callees), func(group ident.GroupID) bool { return !t.runtime.env.HasRole(group, topology.RoleShard) })
	t.longCalls.callees[caller] = callees
	t.updateCallees(callees...)
}

// updateCallees makes added participants, and recomputes isCallee. The transaction earns nothing more until each
// new callee has acknowledged it.
func (t *root) updateCallees(added ...ident.GroupID) {
	if t.state != rootRunning && t.state != rootPreparing {
		return
	}
	for _, shard := range added {
		t.addParticipant(shard, 0)
	}
	reachable := map[ident.GroupID]bool{}
	for shard := range t.longCalls.counts {
		t.longCalls.addReachable(reachable, shard)
	}
	for index := range t.participants {
		switch p := &t.participants[index]; {
		case !reachable[p.Shard]:
			p.isCallee = false
			p.stopUnusedExtension()
		case !p.isCallee:
			t.addCallee(p)
		}
	}
}

func (t *root) addCallee(p *participant) {
	env, group := t.runtime.env, p.Shard
	p.limitRelease(t.quiesce)
	wasExtended := p.needsExtension()
	p.isCallee, p.calleeSince = true, env.Clock.GetNow()
	// A root that is already being extended has no period to spare for each level of calls.
	if !wasExtended && env.Policy.ExpiresLocks && env.Clock.GetNow().Sub(t.age) > env.Settings.CohortPeriod {
		t.runtime.queueFunction(func() { t.enrolCallee(group) })
	}
}

func (t *root) enrolCallee(group ident.GroupID) {
	p := t.addParticipant(group, 0)
	if p.isCallee && p.membership == nil && t.state == rootRunning && !t.isExtensionSuspended {
		p.membership = t.leader.Enrol(&t.entry, group)
		p.membership.Expedite()
	}
}

// hasAcknowledged reports whether shard and its transitive callees have logged a release time of at least release.
func (t *root) hasAcknowledged(shard ident.GroupID, release clock.Timestamp) bool {
	reachable := map[ident.GroupID]bool{}
	t.longCalls.addReachable(reachable, shard)
	return !slices.ContainsFunc(t.participants, func(p participant) bool {
		return reachable[p.Shard] && (p.membership == nil || p.membership.GetRelease() < release)
	})
}

// reportSilentShards lets the long-running calls give up their own calls, early enough for another round.
func (t *root) reportSilentShards() {
	env := t.runtime.env
	now, margin := env.Clock.GetNow(), env.Policy.Deadline/3
	if t.longCalls == nil || !env.Policy.ExpiresLocks || t.quiesce >= min(now.Add(margin), t.timeoutAt) {
		return
	}
	var shards []ident.GroupID
	for _, p := range t.participants {
		if p.isCallee && p.membership != nil && now.Sub(p.calleeSince) > margin && max(p.release, p.membership.GetRelease()) < now.Add(margin) {
			shards = append(shards, p.Shard)
		}
	}
	t.top.visitCalls(func(c *Child) {
		if c.isLongRunning() && len(shards) > 0 {
			c.sendToCallee(&protocol.SilentShards{Shard: c.shard, Activity: c.getID(), Shards: shards})
		}
	})
}

// HandleSilentShards fails the innermost call that may fail alone and needs one of the shards.
func (r *Runtime) HandleSilentShards(message *protocol.SilentShards) {
	a := r.activities.findActivity(message.Activity)
	if a == nil {
		return
	}
	for _, p := range a.tree.participants {
		if message.MayFail && p.isInFinalView && slices.Contains(message.Shards, p.Shard) {
			cause := txerror.New(txerror.Unavailable, "shard %s does not extend the locks of call %s", r.env.Topology.GetGroup(p.Shard).Name, a.getID())
			a.tree.fenceTree(cause)
			a.tree.handleStall(cause)
			return
		}
	}
	a.visitCalls(func(c *Child) {
		switch mayFail := message.MayFail || c.mayFail; {
		case c.isQuiescing():
		case !slices.Contains(message.Shards, c.shard):
			c.sendToCallee(&protocol.SilentShards{Shard: c.shard, Activity: c.getID(), Shards: message.Shards, MayFail: mayFail})
		case mayFail:
			c.handleLoss(nil)
		}
	})
}
