package lock

import (
	"math"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// A decrease fails only at an instant at which the committed value and the pending increases are too low, and a stream
// of increases leaves no such instant. So a scarce counter admits its increases in batches, at the start of epochs on
// the fence clock. This file only schedules: no result depends on it (journal/scarce-counters.md).

const (
	// A queue with a required decrease makes its counter scarce once it has scarceWaiterCount waiters, or has met
	// scarceIncreaseCount increases. Only the latter defers increases, so an occasional refund does not wait.
	scarceWaiterCount, scarceIncreaseCount = 16, 3
	// scarceEpochCount is the number of epochs for which the counter stays scarce after that.
	scarceEpochCount = 6
	// displacementDelay lets a holder's reply precede its preemption, which then aborts it only if it waits elsewhere.
	displacementDelay = 30 * time.Millisecond
)

// scarcity is the part of a waitQueue that schedules a scarce counter.
type scarcity struct {
	// deferred has the increases that wait for an epoch. They are not among the waiters, and block nobody.
	deferred container.List[*Request]
	// scarceUntil is 0 unless the counter is scarce. admittedAt is the start of the last epoch that admitted increases.
	scarceUntil, admittedAt clock.Timestamp
	increaseCount           int
	// displacedLimit is the free amount after the release of the displaced holders, if hasDisplaced.
	displacedLimit int64
	hasDisplaced   bool
	// notified has the coordinators that were told of the scarcity in this epoch.
	notified map[ident.GroupID]bool
}

func (l *recordLocks) isScarce() bool { return l.waitQueue != nil && l.scarceUntil != 0 }

func (l *recordLocks) defersIncreases() bool {
	return l.waitQueue != nil && l.increaseCount >= scarceIncreaseCount
}

// getReservationLimit returns the highest threshold for which stock is reserved, given the free amount after all
// holders commit. Without the displaced holders' part, each release would go to another small decrease.
func (l *recordLocks) getReservationLimit(freeAmount int64) int64 {
	if l.isScarce() && l.hasDisplaced {
		return max(freeAmount, l.displacedLimit)
	}
	return freeAmount
}

func (table *Table) markScarce(locks *recordLocks) {
	if !locks.isScarce() {
		locks.admittedAt, locks.notified = table.epochStart, map[ident.GroupID]bool{}
	}
	locks.scarceUntil = table.now.Add(scarceEpochCount * table.EpochPeriod)
}

// getAdmissionTime returns the time after which an epoch admits the increases of t. The caller's times set it, so that all
// counters select the same epoch: an increase that is pending while another one waits would block a whole epoch.
func (table *Table) getAdmissionTime(t *Transaction) clock.Timestamp {
	// A third of an epoch lets the calls arrive. By its age alone, a slow or retried transaction would be admitted between
	// epochs, and a few of those in each epoch keep every decrease undecided.
	return max(min(t.Age, table.now).Add(table.EpochPeriod/3), min(t.CalledAt, table.now))
}

// observeIncrease counts the arrival of access at a record with a queue, and reports whether it must wait for an epoch.
func (table *Table) observeIncrease(access *Access) (isDeferred bool) {
	t, locks := access.Transaction, access.Record.locks
	if classifyOperation(&access.Operation) != classIncrease || table.EpochPeriod == 0 {
		return false
	}
	if root := locks.waiters.root; root != nil && root.subtree.hasRequired {
		locks.increaseCount++
		if locks.defersIncreases() {
			table.markScarce(locks)
		}
	}
	mayWait := !access.Operation.NoWait && !t.IsInteractive && t.findHolder(access.Record) == nil
	return mayWait && locks.defersIncreases() && table.getAdmissionTime(t) >= locks.admittedAt
}

// observeWaiter follows the addition of a waiter, and reports it. A scarce counter reports one for each coordinator and epoch.
func (table *Table) observeWaiter(request *Request) {
	locks := request.Record.locks
	if request.own.hasRequired && locks.waiters.count >= scarceWaiterCount && table.EpochPeriod > 0 {
		table.markScarce(locks)
	}
	switch coordinator := request.Transaction.ID.Coordinator; {
	case locks.isScarce() && !locks.notified[coordinator]:
		locks.notified[coordinator] = true
		request.inquirer.ReportWait(request, true)
	case !locks.isScarce() && request.own.hasRequired:
		request.inquirer.ReportWait(request, false)
	}
}

// SetTime sets the reading of the fence clock, and starts an epoch if one is due.
func (table *Table) SetTime(now clock.Timestamp) {
	table.now = now
	period := clock.Timestamp(table.EpochPeriod)
	if period == 0 || now < table.epochStart+period {
		return
	}
	table.epochStart = now - now%period
	waitLimit := getWaitLimit(int64(table.epochStart/period), table.EpochPeriod)
	for locks := range table.contended.Iterate() {
		// The increases are likely to serve a shorter queue completely.
		if locks.isScarce() && (locks.waiters.count < locks.deferred.GetLength() || locks.getLongestWait(now) < waitLimit) {
			table.admitIncreases(locks)
		}
	}
}

// getWaitLimit returns the wait from which a counter skips epoch, so that its decreases get more time. The
// remaining epochs are multiples of 2 or 4, so counters that skip differently still share some.
func getWaitLimit(epoch int64, period time.Duration) time.Duration {
	switch {
	case epoch%2 != 0:
		return period * 3 / 4
	case epoch%4 != 0:
		return period * 3
	default:
		return math.MaxInt64
	}
}

func (l *recordLocks) getLongestWait(now clock.Timestamp) time.Duration {
	root := l.waiters.root
	if root == nil {
		return 0
	}
	first := findWaiter(root, nil, 0, func(waiters *waiterSummary) bool { return waiters.deadline == root.subtree.deadline })
	return now.Sub(first.since)
}

// admitIncreases turns the deferred increases of the new epoch into waiters, or all of them if the scarcity ends.
func (table *Table) admitIncreases(locks *recordLocks) {
	locks.admittedAt = table.epochStart
	clear(locks.notified)
	if table.now >= locks.scarceUntil {
		locks.scarceUntil, locks.increaseCount = 0, 0
	}
	for request := range locks.deferred.Iterate() {
		if request.admissionTime < locks.admittedAt || !locks.isScarce() {
			request.listLink.Remove()
			locks.waiters.addWaiter(request)
		}
	}
	table.settleRecord(locks)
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
