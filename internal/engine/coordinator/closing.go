package coordinator

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

// CloseAhead makes the open entry promise that no later decision has a timestamp up to nextRoundAt, the clock reading
// of the next proposal round (rule F9). Snapshots then wait for one entry less, and a decision waits for that round anyway.
func (l *Leader) CloseAhead(nextRoundAt clock.Timestamp) {
	if !l.batcher.HasRecords() || nextRoundAt <= max(l.env.Clock.GetNow(), l.promised) {
		return
	}
	l.promised = nextRoundAt
	protocol.PutTimestamp(l.batcher.BeginRecord(recordPromise), nextRoundAt)
}

// DeferDecision reports whether the root of entry must wait for HandleDecisionTime before it takes a timestamp.
func (l *Leader) DeferDecision(entry *Entry) (isDeferred bool) {
	if l.env.Clock.GetNow() >= l.promised && !l.isSuspended {
		return false
	}
	l.deferred.PushBack(&entry.deferredLink, entry)
	return true
}

// ResumeDecisions notifies the deferred roots once the clock has reached the promised timestamp.
func (l *Leader) ResumeDecisions() {
	for l.deferred.GetLength() > 0 && l.env.Clock.GetNow() >= l.promised {
		l.deferred.PopFront().root.HandleDecisionTime()
	}
}

// getClosed returns the timestamp up to which the replica has every decision. It is never above the clock, so that
// no shard takes a release time for passed while an activity may still run.
func (c *Replica) getClosed() clock.Timestamp {
	return max(c.closed, min(c.promised, c.env.Clock.GetNow()))
}
