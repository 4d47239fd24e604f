package lock

import (
	"math"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

// displacementDelay lets a holder's reply precede its preemption, which then aborts it only if it waits elsewhere.
const displacementDelay = 30 * time.Millisecond

// getReservationLimit returns the highest threshold for which stock is reserved, given the free amount after all
// holders commit. Without the displaced holders' part, each release would go to another small decrease.
func (l *recordLocks) getReservationLimit(freeAmount int64) int64 {
	if l.expectsSupply() {
		// No decrease passes another until the whole supply is known. The counters of a batch then select the same ones.
		return math.MaxInt64
	}
	if l.isScarce() && l.hasDisplaced {
		return max(freeAmount, l.displacedLimit)
	}
	return freeAmount
}

// preemptDisplacedHolders assigns the counter to its decreases in order of age, whether they hold or wait, and preempts
// the holders that get nothing. Under wound-wait alone, each such inversion would cost most of an epoch.
func (l *recordLocks) preemptDisplacedHolders(now clock.Timestamp, inquirer Inquirer) {
	oldest := l.waiters.getOldest().Transaction
	available := l.record.Value.Counter + l.totals.negative + l.totals.positive
	l.displacedLimit, l.hasDisplaced = available, false
	if l.totals.holders > maxWaiters {
		// This bounds the cost of one Inspect.
		return
	}
	var younger []*holder
	for h := range l.iterateHolders() {
		if t := h.transaction; h.summary.negative < 0 && !t.IsInteractive && oldest.compareAge(t) < 0 {
			younger, available = append(younger, h), available-h.summary.negative
		}
	}
	slices.SortFunc(younger, func(left, right *holder) int { return left.transaction.compareAge(right.transaction) })
	isServed := func(waiters *waiterSummary) bool { return waiters.hasThresholdUpTo(available) }
	lastServed := &Request{}
	for _, h := range younger {
		for {
			waiter := findWaiter(l.waiters.root, lastServed.Transaction, lastServed.ticket, isServed)
			if waiter == nil || waiter.Transaction.compareAge(h.transaction) >= 0 {
				break
			}
			lastServed, available = waiter, available+waiter.Operation.Delta
		}
		if remaining := available + h.summary.negative; remaining >= h.summary.floor {
			available = remaining
		} else if now.Sub(h.transaction.preparedAt) >= displacementDelay {
			l.displacedLimit, l.hasDisplaced = l.displacedLimit-h.summary.negative, true
			h.transaction.askCoordinator(protocol.UrgencyPreempt, now, inquirer)
		}
	}
}
