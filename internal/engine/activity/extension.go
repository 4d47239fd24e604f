package activity

import (
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// urgentDivisor shortens the period of a root that has used half its deadline.
const urgentDivisor = 5

// rootPeriod receives the expiry of root.periodTimer.
type rootPeriod root

func (p *rootPeriod) HandleTimer() {
	t := (*root)(p)
	env := t.runtime.env
	period := env.Settings.CohortPeriod
	switch t.state {
	case rootAborting:
		t.releaseUnannounced()
		period = stallDelay
	case rootRunning, rootPreparing:
		// A prepared lock of a long transaction could stay in doubt, where an unprepared one expires.
		t.flags &^= protocol.CallPrepare
		if t.extendDeadline() {
			period /= urgentDivisor
		}
		period = min(period, t.getExtensionEnd().Sub(env.Clock.GetNow()))
		if period <= 0 {
			t.suspendExtension()
			return
		}
	default:
		return
	}
	env.Timers.Set(&t.periodTimer, env.Clock.GetNow().Add(period), p)
}

// extendDeadline enrols the transaction at its shards, raises its quiesce time to what they have
// acknowledged, and passes that on to its long-running calls (rule F8). It reports whether time is short.
func (t *root) extendDeadline() (isUrgent bool) {
	env := t.runtime.env
	now := env.Clock.GetNow()
	if now >= t.quiesce {
		return false
	}
	// Rounding lets many members share one value in a round.
	safeQuiesce := now.Add(env.Policy.Deadline)
	safeQuiesce = min(safeQuiesce-safeQuiesce%clock.Timestamp(env.Settings.CohortPeriod/urgentDivisor), t.timeoutAt)
	hasLongCalls, hasShortCalls := false, false
	t.top.visitCalls(func(c *Child) {
		if c.isLongRunning() {
			hasLongCalls = true
			return
		}
		if c.getExtra().cause == nil {
			c.setTimer()
		}
		if hasShortCalls = true; env.Policy.ExpiresLocks {
			safeQuiesce = min(safeQuiesce, c.release)
		}
	})
	if !hasShortCalls {
		// The transaction is long by its own choice, and not because the cluster is slow.
		t.releaseSlot()
	}
	for index := range t.participants {
		p := &t.participants[index]
		if p.Flags&protocol.ParticipantInView == 0 || (!env.Policy.ExpiresLocks && !hasLongCalls) {
			continue
		}
		if p.membership == nil {
			p.membership = t.leader.Enrol(&t.entry, p.Shard)
		}
		if env.Policy.ExpiresLocks {
			safeQuiesce = min(safeQuiesce, max(p.release, p.membership.GetRelease()))
		}
	}
	// The callees keep the previous quiesce time until a round brings the new one.
	areCalleesUrgent := hasLongCalls && safeQuiesce > t.quiesce && t.quiesce.Sub(now) < env.Policy.Deadline/2
	t.quiesce = max(t.quiesce, safeQuiesce)
	isUrgent = t.quiesce < t.timeoutAt && t.quiesce.Sub(now) < env.Policy.Deadline/2
	if hasLongCalls || isUrgent {
		// The callees' quiesce times lag by up to a period more, so their rounds become urgent earlier.
		isLagging := isUrgent || areCalleesUrgent || (t.quiesce < t.timeoutAt && t.quiesce.Sub(now) < env.Policy.Deadline*3/5)
		for _, p := range t.participants {
			if p.membership != nil && hasLongCalls {
				p.membership.Raise(t.quiesce)
			}
			if p.membership != nil && isLagging {
				p.membership.Expedite()
			}
		}
	}
	return isUrgent
}

// HandleCallee implements coordinator.Root. The transaction earns nothing more until the shard has acknowledged it.
func (t *root) HandleCallee(group ident.GroupID) {
	if (t.state != rootRunning && t.state != rootPreparing) || !t.runtime.env.HasRole(group, topology.RoleShard) {
		return
	}
	p := t.addParticipant(group, 0)
	p.limitRelease(t.quiesce)
	if p.Flags&protocol.ParticipantInView != 0 {
		return
	}
	p.Flags |= protocol.ParticipantInView
	// A root that is already being extended has no period to spare for each level of calls.
	if t.runtime.env.Clock.GetNow().Sub(t.age) > t.runtime.env.Settings.CohortPeriod && !t.isExtensionSuspended {
		p.membership = t.leader.Enrol(&t.entry, group)
		p.membership.Expedite()
	}
}

func (t *root) leaveCohorts() {
	for index := range t.participants {
		if p := &t.participants[index]; p.membership != nil {
			p.membership.Leave()
			p.membership = nil
		}
	}
}

// reportFailures frees the locks of failed children in a transaction that may stay open for long.
func (t *root) reportFailures() {
	if t.state != rootRunning {
		return
	}
	for _, p := range t.participants {
		if p.membership != nil {
			p.membership.ReportFailures()
		}
		if t.session != nil {
			t.runtime.env.SendToLeader(p.Shard, &protocol.Facts{Transaction: t.id, Shard: p.Shard, Facts: t.GetFailures()})
		}
	}
}
