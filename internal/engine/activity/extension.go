package activity

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/txerror"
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
		if t.isRetry {
			env.Retries.SetRelease(t.age, t.getMaxRelease())
		}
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
// acknowledged, and passes that on to its calls (rule F8). It reports whether time is short.
func (t *root) extendDeadline() (isUrgent bool) {
	env := t.runtime.env
	now := env.Clock.GetNow()
	if now >= t.quiesce {
		return false
	}
	if t.reportsShards() {
		t.applyDeferredReplies()
		if t.state == rootAborting {
			return false
		}
		t.expectSlowCalls()
	}
	// Rounding lets many members share one value in a round.
	safeQuiesce := t.getMaxRelease()
	safeQuiesce = min(safeQuiesce-safeQuiesce%clock.Timestamp(env.Settings.CohortPeriod/urgentDivisor), t.timeoutAt)
	safeQuiesce = min(safeQuiesce, t.inspectCalls())
	for index := range t.participants {
		p := &t.participants[index]
		if !p.needsExtension() || !env.Policy.ExpiresLocks {
			continue
		}
		if p.membership == nil {
			p.membership = t.leader.Enrol(&t.entry, p.Shard)
		}
		safeQuiesce = min(safeQuiesce, max(p.release, p.membership.GetRelease()))
	}
	t.quiesce = max(t.quiesce, safeQuiesce)
	t.raiseCalls()
	t.reportSilentShards()
	isUrgent = t.quiesce < t.timeoutAt && t.quiesce.Sub(now) < env.Policy.Deadline/2
	for _, p := range t.participants {
		if p.membership != nil && isUrgent {
			p.membership.Expedite()
		}
	}
	return isUrgent
}

func (p *participant) needsExtension() bool {
	return p.isCallee || p.isSplitTarget || p.Flags&protocol.ParticipantInView != 0
}

// inspectCalls returns the lowest release time of the locks that the reply of a running call may bring
// into the root's view, and that no round extends before then.
func (t *root) inspectCalls() (lowestRelease clock.Timestamp) {
	env := t.runtime.env
	// A call is given up just before it would make its root expire.
	horizon := env.Clock.GetNow().Add(env.Settings.CohortPeriod * 3 / (2 * urgentDivisor))
	lowestRelease = clock.Never
	t.top.visitCalls(func(c *Child) {
		if c.isLongRunning() {
			if c.mayFail && t.quiesce < min(horizon, t.timeoutAt) && !t.hasAcknowledged(c.shard, horizon) {
				c.cancelCall(c.newExtensionError())
			}
			return
		}
		switch {
		case c.isQuiescing() || !env.Policy.ExpiresLocks:
		case c.release < horizon:
			c.cancelCall(c.newTimeoutError())
		default:
			lowestRelease = min(lowestRelease, c.release)
		}
	})
	return lowestRelease
}

// newExtensionError describes a long-running call whose shard has acknowledged no round before the root's quiesce time.
func (c *Child) newExtensionError() *txerror.Error {
	env := c.parent.tree.runtime.env
	if !c.isSent || env.Clock.GetElapsed()-c.delivery.ChangedAt >= env.Settings.CohortPeriod {
		return c.newLossError()
	}
	return txerror.New(txerror.Expired, "call %s to shard %s started too close to its transaction's quiesce time to be extended",
		c.getID(), c.getShardName())
}

func (p *participant) stopUnusedExtension() {
	if p.needsExtension() {
		return
	}
	p.release = 0
	if !p.isExpected || p.memberUntil == 0 {
		p.leaveCohort()
	}
}

func (t *root) leaveCohorts() {
	for index := range t.participants {
		t.participants[index].leaveCohort()
	}
}

func (p *participant) leaveCohort() {
	if p.membership != nil {
		p.membership.Leave()
		p.membership, p.memberUntil = nil, 0
	}
}
