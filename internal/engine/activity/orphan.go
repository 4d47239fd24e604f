package activity

import (
	"github.com/galloway-freight/fencetx/internal/engine/revocation"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// isRevocable reports whether c is a cancelled call whose parent need not wait for the acknowledgement (rule N12).
func (c *Child) isRevocable() bool { return c.isRunning() && c.getExtra().revocableSince != 0 }

// scheduleRevocation follows each cancellation of a sent call. A revocation crosses every link, so only a cancellation
// that the application asked for gets one. The timer lets a near callee acknowledge, and adjacent calls share one.
func (c *Child) scheduleRevocation(cause *txerror.Error) {
	t := c.parent.tree
	isRequested := cause.Code == txerror.Canceled || cause == errClientAborted || cause == errClientTimeout || c.parent.isHedged
	if !isRequested || t.top.err != nil || !c.isRunning() || c.isRevocable() {
		return
	}
	now := t.runtime.env.Clock.GetNow()
	c.mayFail, c.extra.revocableSince = true, now
	t.runtime.env.Timers.Set(&c.extra.timer, now, (*callEvents)(c))
}

// mayRevoke keeps half of the limit for the calls that have stalled.
func (c *Child) mayRevoke() bool {
	env := c.parent.tree.runtime.env
	counts, limits := getRevocationUsage(env, c.parent.tree.id.Coordinator)
	if env.Clock.GetNow().Sub(c.getExtra().revocableSince) < stallDelay {
		limits.Partials /= 2
	}
	return c.isRevocable() && counts.Partials < limits.Partials
}

// revokeCalls fails c and the adjacent revocable calls behind one revocation, which precedes every release of a lock in their views.
func (c *Child) revokeCalls() {
	a, first, end := c.parent, c.index, c.index+1
	for first > 0 && a.mayCoverChild(first-1) {
		first--
	}
	for int(end) < len(a.children) && a.mayCoverChild(end) {
		end++
	}
	revoked := revocation.Revocation{Transaction: a.tree.id}
	revoked.Subtrees = revocation.Subtrees{Parent: a.path, First: first, Count: end - first}
	var orphans []*Child
	for _, sibling := range a.children[first:end] {
		if sibling.isRevocable() {
			orphans = append(orphans, sibling)
			revoked.Expiry = max(revoked.Expiry, sibling.quiesce)
		}
	}
	a.tree.runtime.env.Revocations.Add(revoked)
	for _, orphan := range orphans {
		orphan.abandonCall(orphan.extra.cause)
	}
}

// mayCoverChild reports whether a revocation may include the child of a at index, and so remove all its locks.
func (a *Activity) mayCoverChild(index uint32) bool {
	aborted := nesting.Fact{Status: nesting.Aborted, Parent: a.path, First: index, Last: index}
	return a.children[index].isRevocable() || a.tree.knowledge.ContainsFact(aborted)
}
