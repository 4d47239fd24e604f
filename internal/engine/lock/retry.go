package lock

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// retryWaiters lets every waiter of the oldest one's class follow it at once. In strict order of age, each
// change of class in the queue would cost one transaction's duration (journal/uneven-workloads.md). Nobody
// starves, because a waiter is overtaken at most once for each older one.
func (table *Table) retryWaiters(locks *recordLocks) {
	oldest, initialCount := locks.waiters.getOldest(), locks.waiters.count
	if oldest == nil {
		return
	}
	if class := oldest.own.classes; class != classExclusive {
		followers := retryPass{table: table, locks: locks, followingClass: class}
		followers.retryWaiter(oldest)
		if !oldest.isQueued {
			followers.runPass()
		}
	}
	all := retryPass{table: table, locks: locks}
	all.runPass()
	if locks.waiters.count < initialCount {
		table.settleRecord(locks)
	}
}

// retryPass visits, in order of age, the waiters of one record that its locks may decide.
type retryPass struct {
	table *Table
	locks *recordLocks
	// followingClass, unless 0, is the only class that the pass visits. It passes the waiters of other classes.
	followingClass waitClass
	// lastBlocked is the transaction of the last visited waiter that stays queued.
	lastBlocked *Transaction
	// A waiter that stays queued may block all younger waiters, the grants of decreases, their protected failures, or
	// the other increases of an intake.
	blocksAll, blocksGrants, blocksFailures, blocksIncreases bool
}

func (p *retryPass) runPass() {
	for request := range p.locks.waiters.iterateWaiters(p.mayDecide) {
		p.retryWaiter(request)
	}
}

// mayDecide is the waiterFilter of the pass.
func (p *retryPass) mayDecide(waiters *waiterSummary) bool {
	totals, value := &p.locks.totals, &p.locks.record.Value
	lowest, highest := value.Counter+totals.negative, value.Counter+totals.positive
	switch {
	case p.followingClass != 0 && !waiters.hasAny(p.followingClass):
		return false
	case waiters.hasHolder || totals.inDoubt > 0:
		return true
	case totals.idle > 0 && (p.locks.waiters.root.subtree.hasAny(^classDecrease) || !totals.hasOnlyIdleDecreases()):
		// The one-shot waiters end with a conflict.
		return true
	case p.blocksAll:
		return false
	case lowest >= waiters.thresholdLimit || value.Kind != protocol.ValueCounter:
		return true
	case waiters.hasAny(classIncrease) && !p.blocksIncreases:
		return true
	case waiters.hasThresholdAbove(highest) && !p.blocksFailures:
		return true
	case p.mayRefuse(waiters, lowest):
		return true
	default:
		return !p.blocksGrants && waiters.hasThresholdUpTo(max(lowest+totals.positive, lowest-totals.idleNegative))
	}
}

// mayRefuse reports whether awaitsOneShotHolders may be false for one of waiters. A one-shot one then ends with a
// conflict, also behind an older decrease that stays queued.
func (p *retryPass) mayRefuse(waiters *waiterSummary, lowest int64) bool {
	totals := &p.locks.totals
	limit := p.locks.getReservationLimit(lowest + totals.positive)
	return totals.idle > 0 && waiters.hasThresholdUpTo(lowest-totals.idleNegative) && (limit <= lowest || waiters.hasThresholdAbove(limit))
}

func (p *retryPass) retryWaiter(request *Request) {
	t, locks := request.Transaction, p.locks
	if err := t.CheckWaiter(&request.Access); err != nil {
		request.Err = err
		p.table.finishWaiter(request)
		return
	}
	older := locks.summarizePredecessors(&request.Access, request.ticket)
	if p.followingClass != 0 {
		older.classes = 0
	}
	result := p.table.evaluateAccess(&request.Access, older)
	if result == verdictFinished {
		p.table.finishWaiter(request)
		return
	}
	// The lock may have passed to another sibling. One answer serves all the transaction's waiters.
	if result == verdictSibling && p.lastBlocked != t {
		if owner, _ := request.findSibling(); owner != request.queriedOwner {
			request.querySibling(request.queriedAt)
		}
	}
	highest := locks.record.Value.Counter + locks.totals.positive
	p.lastBlocked = t
	p.blocksAll = p.blocksAll || request.own.classes == classExclusive
	p.blocksGrants = p.blocksGrants || request.own.hasThresholdUpTo(locks.getReservationLimit(highest+locks.totals.negative))
	p.blocksFailures = p.blocksFailures || older.hasAny(classIncrease) || locks.hasBlockedIntake()
	// An intake has hundreds of increases, and waits for as many releases of failures.
	p.blocksIncreases = p.blocksIncreases || request.own.classes == classIncrease && !request.own.hasHolder && locks.defersIncreases()
}
