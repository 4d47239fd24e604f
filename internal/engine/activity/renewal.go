package activity

import (
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

// getExtensionEnd returns the time from which an interactive transaction is not extended until its next renewal (rule F8).
func (t *root) getExtensionEnd() clock.Timestamp {
	env := t.runtime.env
	if t.session == nil || !env.Policy.ExpiresLocks {
		return clock.Never
	}
	return t.renewedUntil.Add(env.Policy.ExtensionTime - env.Settings.Deadline)
}

// getMaxRelease returns the highest release time that the transaction may take now. No call gets a later one than the last round.
func (t *root) getMaxRelease() clock.Timestamp {
	env := t.runtime.env
	release := env.Clock.GetNow().Add(env.Policy.Deadline)
	if end := t.getExtensionEnd(); end != clock.Never {
		release = min(release, end.Add(env.Policy.RoundDeadline))
	}
	return max(release, t.quiesce)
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
