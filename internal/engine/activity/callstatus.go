package activity

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// A wait is reported after 1/waitReportDivisor of the time that remains until the call's timeout.
const waitReportDivisor = 4

// statusReporter sends the protocol.CallStatus of a called procedure.
type statusReporter struct {
	tree  *tree
	timer timer.Timer
	// due is that of timer, or clock.Never.
	due      clock.Timestamp
	lastSent protocol.CallStatus
}

// reportsShards reports whether the root extends the shards of the tree's calls before the reply (rule F8).
func (t *tree) reportsShards() bool {
	return t.flags&(protocol.CallSnapshot|protocol.CallTracked) == 0 && t.runtime.env.Policy.ExpiresLocks
}

// getSlowCallTime returns the time from which the root extends the shards of a call with the given release time. A
// one-shot transaction waits longer, because it usually commits with the reply, and an overload makes all its calls slow.
func (t *tree) getSlowCallTime(release clock.Timestamp) clock.Timestamp {
	env := t.runtime.env
	if t.flags&protocol.CallInteractive == 0 {
		return release.Add(-env.Policy.Deadline / 3)
	}
	return release.Add(env.Settings.CohortPeriod - env.Policy.Deadline)
}

// isNearTimeout reports whether the caller's timeout may precede the conflict that ends a lock wait.
func (t *tree) isNearTimeout(now clock.Timestamp) bool {
	return t.timeoutAt < now.Add(t.runtime.env.Settings.Deadline*2/3)
}

// scheduleStatus follows each change of the tree's waits and calls.
func (t *tree) scheduleStatus() {
	if t.root != nil || t.isRecyclable || t.top.phase == phaseFinished {
		return
	}
	env := t.runtime.env
	now, due := env.Clock.GetNow(), clock.Never
	if t.reportsShards() {
		due = max(now, t.getSlowCallTime(t.release))
	}
	if t.isNearTimeout(now) {
		due = min(due, now.Add(t.timeoutAt.Sub(now)/waitReportDivisor))
	}
	if due == clock.Never {
		return
	}
	if t.reporter == nil {
		t.reporter = &statusReporter{tree: t, due: clock.Never}
	}
	if due < t.reporter.due {
		t.reporter.due = due
		env.Timers.Set(&t.reporter.timer, due, t.reporter)
	}
}

// HandleTimer implements timer.Handler.
func (s *statusReporter) HandleTimer() {
	t, env := s.tree, s.tree.runtime.env
	s.due = clock.Never
	if t.top.err != nil {
		return
	}
	status := protocol.CallStatus{Activity: t.top.getID()}
	if t.reportsShards() {
		status.Shards = t.listUsedShards()
		t.forwardFailures()
	}
	if t.isNearTimeout(env.Clock.GetNow()) {
		status.Wait = t.top.describeWait()
	}
	if status.Wait != s.lastSent.Wait || !slices.Equal(status.Shards, s.lastSent.Shards) {
		s.lastSent = status
		env.Links.Send(t.caller, &s.lastSent)
	}
}

// listUsedShards returns the shards in the tree's view and those of its running calls, in order.
func (t *tree) listUsedShards() (shards []ident.GroupID) {
	for _, p := range t.participants {
		if p.Flags&protocol.ParticipantInView != 0 {
			shards = append(shards, p.Shard)
		}
	}
	t.top.visitCalls(func(c *Child) {
		if c.shard != 0 && !c.isQuiescing() {
			shards = append(append(shards, c.shard), c.getExtra().calleeShards...)
		}
	})
	slices.Sort(shards)
	return slices.Compact(shards)
}

// HandleCallStatus ignores a call that has ended.
func (r *Runtime) HandleCallStatus(from ident.NodeID, status *protocol.CallStatus) {
	c := r.findSentCall(from, status.Activity)
	if c == nil {
		return
	}
	extra, t := c.ensureExtra(), c.parent.tree
	extra.calleeShards, extra.calleeWait = status.Shards, status.Wait
	if t.root != nil && len(status.Shards) > 0 {
		t.root.expediteExtension()
	}
	t.scheduleStatus()
}
