package activity

import (
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

// minExtendedPeriods keeps a client that renews on time in its cohorts, however small the skew bound is.
const minExtendedPeriods = 3

// getExtensionEnd returns the time from which an interactive transaction is not extended until its next
// renewal (rule F8). Its locks therefore expire within the cleanup bound of its last renewal, also if its
// coordinator is lost before the abort. A tenth of the skew bound is left for timers and the release, and a tenth for
// a shard whose clock lags because its routes are asymmetric.
func (t *root) getExtensionEnd() clock.Timestamp {
	env := t.runtime.env
	if t.session == nil || !env.Policy.ExpiresLocks {
		return clock.Never
	}
	duration := max(env.Settings.SkewBound*4/5, minExtendedPeriods*env.Settings.CohortPeriod)
	return t.renewedUntil.Add(duration - env.Settings.Deadline)
}

// getMaxRelease returns the highest release time that the transaction may take now.
func (t *root) getMaxRelease() clock.Timestamp {
	env := t.runtime.env
	return max(min(env.Clock.GetNow(), t.getExtensionEnd()).Add(env.Policy.Deadline), t.quiesce)
}

func (t *root) suspendExtension() {
	t.isExtensionSuspended = true
	t.leaveCohorts()
	t.applyDeferredReplies()
}

// renewDeadline handles a request of an interactive transaction's client.
func (t *root) renewDeadline() {
	env := t.runtime.env
	now := env.Clock.GetNow()
	t.renewedUntil = now.Add(env.Settings.Deadline)
	if t.isExtensionSuspended {
		t.isExtensionSuspended = false
		env.Timers.Set(&t.periodTimer, now, (*rootPeriod)(t))
	}
}

// reserveTermIfLong lets a transaction that only its operations renew survive an election (rule N8). A reservation delays
// the coordinator's failover, so it waits until a client that sends RequestRenew would have sent its first.
func (t *root) reserveTermIfLong() {
	if env := t.runtime.env; env.Clock.GetElapsed()-t.session.begunAt >= env.Settings.Deadline/3 {
		t.leader.ReserveTerm()
	}
}
