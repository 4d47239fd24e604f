package admission

import (
	"iter"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
)

const (
	// maxStartsPerStep bounds the transactions that can exceed a window before the gate notices.
	maxStartsPerStep = 64
	// maxBacklogDuration is how long an executor may have a backlog before it finishes that ahead of new requests.
	maxBacklogDuration = 30 * time.Millisecond
)

// startQueue has the requests that wait for the executor itself.
type startQueue struct {
	// startBudget is the number of requests that may start before the next Advance.
	startBudget int
	// idleAt is the end of the last step that left no backlog.
	idleAt time.Duration
	// waiting has the principals with waiters, in the order of their turns.
	waiting       container.List[*principal]
	startOverload overload
}

func (q *startQueue) beginStep(now time.Duration, hasBacklog bool) {
	if !hasBacklog {
		q.idleAt = now
	}
	q.startBudget = 0
	if !hasBacklog || now-q.idleAt <= maxBacklogDuration && q.waiting.GetLength() == 0 {
		q.startBudget = maxStartsPerStep
	}
}

// TryStart reports whether a new request may start without EnqueueRequest.
func (g *Gate) TryStart() bool {
	if g.startBudget == 0 || g.HasWaitingRequests() {
		return false
	}
	g.startBudget--
	return true
}

// EnqueueRequest makes a new request of the named principal wait for DecideStarts.
func (g *Gate) EnqueueRequest(waiter *Waiter, principalName string) {
	p := g.getOrCreatePrincipal(principalName)
	waiter.QueuedAt = g.now
	p.waiters.PushBack(&waiter.link, waiter)
	if !p.waitingLink.IsLinked() {
		g.waiting.PushBack(&p.waitingLink, p)
	}
}

// HasWaitingRequests reports whether the executor's next step is due for DecideStarts.
func (g *Gate) HasWaitingRequests() bool { return g.waiting.GetLength() > 0 }

// GetStartDelay returns how long the next request of DecideStarts has waited, or 0.
func (g *Gate) GetStartDelay() time.Duration {
	for p := range g.waiting.Iterate() {
		if p.waiters.GetLength() > 0 {
			return g.now - p.waiters.GetFront().QueuedAt
		}
	}
	return 0
}

// DecideStarts removes and yields the requests that may start, one of each principal in turn, and then those that have timed out.
func (g *Gate) DecideStarts() iter.Seq2[*Waiter, Refusal] {
	return func(yield func(*Waiter, Refusal) bool) {
		for g.startBudget > 0 && g.HasWaitingRequests() {
			p := g.waiting.PopFront()
			if p.waiters.GetLength() == 0 {
				continue
			}
			g.waiting.PushBack(&p.waitingLink, p)
			g.startBudget--
			if !yield(p.waiters.PopFront(), Refusal{}) {
				return
			}
		}
		for waiter := range g.takeRequests(g.now - g.startOverload.getTimeout(g.now, 0)) {
			if !yield(waiter, Refusal{RetryAfter: g.recordRefusal(&g.startOverload, waiter, false)}) {
				return
			}
		}
	}
}

// takeRequests removes and yields the requests that were queued up to the time last.
func (g *Gate) takeRequests(last time.Duration) iter.Seq[*Waiter] {
	return func(yield func(*Waiter) bool) {
		for p := range g.waiting.Iterate() {
			for p.waiters.GetLength() > 0 && p.waiters.GetFront().QueuedAt <= last {
				if !yield(p.waiters.PopFront()) {
					return
				}
			}
		}
	}
}

// RefuseRequests refuses every request that has not started.
func (g *Gate) RefuseRequests() {
	for waiter := range g.takeRequests(g.now) {
		waiter.Owner.HandleAdmission(g.now-waiter.QueuedAt, Refusal{RetryAfter: minRetryAfter})
	}
}
