package lock

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// A decrease fails only at an instant at which the committed value and the pending increases are too low, and a stream
// of increases leaves no such instant. So a scarce counter admits increases only during the intake of each epoch of the
// fence clock. This file only schedules: no result depends on it (journal/scarce-counter-probes.md).

const (
	// A queue with a required decrease makes its counter scarce once it has scarceWaiterCount waiters, or has met
	// scarceIncreaseCount increases. Only the latter defers increases, so an occasional refund does not wait.
	scarceWaiterCount, scarceIncreaseCount = 16, 3
	// scarceEpochCount is the number of epochs for which the counter stays scarce after that.
	scarceEpochCount = 3
)

// ScarcityConfig configures the scheduling of scarce counters. With the zero value, no counter becomes scarce.
type ScarcityConfig struct {
	Epochs protocol.Epochs
	// MinProbedDecreases is that of protocol.Settings.
	MinProbedDecreases int
	// Report adds the shard to message, and sends that to caller. It must not call the table.
	Report func(caller ident.NodeID, message protocol.ScarceCounter)
}

// scarcity is the part of a waitQueue that schedules a scarce counter.
type scarcity struct {
	// deferred has the increases that wait for an intake. They are not among the waiters, and block nobody.
	deferred container.List[*Request]
	// scarceUntil is 0 unless the counter is scarce. admittedEpoch is the start of the last epoch whose intake has begun.
	scarceUntil, admittedEpoch clock.Timestamp
	increaseCount              int
	// residue is the value of the counter when its last intake began.
	residue int64
	// displacedLimit is the free amount after the release of the displaced holders, if hasDisplaced.
	displacedLimit int64
	hasDisplaced   bool
	// isIntakeOpen reports that the increases of the last intake may still arrive.
	isIntakeOpen bool
	// notified has the nodes that were told of the scarcity in this epoch.
	notified map[ident.NodeID]bool
	demandEstimator
}

// IsScarce reports whether the record is a scarce counter.
func (r *Record) IsScarce() bool { return r.locks != nil && r.locks.isScarce() }

func (l *recordLocks) isScarce() bool { return l.waitQueue != nil && l.scarceUntil != 0 }

func (l *recordLocks) defersIncreases() bool {
	return l.waitQueue != nil && l.increaseCount >= scarceIncreaseCount
}

// hasBlockedIntake reports whether an admitted increase waits for a lock.
func (l *recordLocks) hasBlockedIntake() bool {
	return l.defersIncreases() && l.waiters.root != nil && l.waiters.root.subtree.hasAny(classIncrease)
}

// expectsSupply reports whether the increases of the last intake have not all arrived and ended.
func (l *recordLocks) expectsSupply() bool {
	return l.hasUnfinishedIncreases() || l.defersIncreases() && l.isIntakeOpen
}

// hasUnfinishedIncreases reports whether an admitted one-shot increase waits or is pending.
func (l *recordLocks) hasUnfinishedIncreases() bool {
	return l.hasBlockedIntake() || l.defersIncreases() && l.totals.positive > l.totals.idlePositive
}

func (a *Access) isProbe() bool { return a.Followers != nil }

func (table *Table) markScarce(locks *recordLocks) {
	period := table.Scarcity.Epochs.Period
	if period == 0 {
		return
	}
	table.ensureWaitQueue(locks)
	if !locks.isScarce() {
		locks.admittedEpoch, locks.notified = table.epochStart, map[ident.NodeID]bool{}
		locks.demandEstimator = demandEstimator{contenderRatio: 1}
	}
	locks.scarceUntil = table.now.Add(scarceEpochCount * period)
}

// getAdmissionTime returns the time that an intake must include to admit the increases of t. The caller's times set it, so that
// all counters select the same epoch: an increase that is pending while another one waits would block a whole epoch.
func (table *Table) getAdmissionTime(t *Transaction) clock.Timestamp {
	// By its age alone, a slow or retried transaction would be admitted after the intake, and a few of those in each
	// epoch keep every decrease undecided.
	return max(min(t.Age, table.now).Add(table.Scarcity.Epochs.GetRound()), min(t.CalledAt, table.now))
}

func (table *Table) getIntakeEnd(locks *recordLocks) clock.Timestamp {
	return locks.admittedEpoch.Add(table.Scarcity.Epochs.GetIntake())
}

// observeIncrease counts the arrival of access at a record with a queue, and reports whether it must wait for an intake.
func (table *Table) observeIncrease(access *Access) (isDeferred bool) {
	t, locks := access.Transaction, access.Record.locks
	if classifyOperation(&access.Operation) != classIncrease || table.Scarcity.Epochs.Period == 0 {
		return false
	}
	if root := locks.waiters.root; root != nil && root.subtree.hasRequired {
		locks.increaseCount++
		if locks.defersIncreases() {
			table.markScarce(locks)
		}
		if locks.increaseCount == scarceIncreaseCount {
			// The earlier reports of this epoch have said that no increase is deferred.
			clear(locks.notified)
		}
	}
	if locks.isScarce() {
		locks.supply += float64(access.Operation.Delta)
		table.reportScarcity(access)
	}
	mayWait := !access.Operation.NoWait && !t.IsInteractive && t.findHolder(access.Record) == nil
	return mayWait && locks.defersIncreases() && table.getAdmissionTime(t) >= table.getIntakeEnd(locks)
}

// observeDecrease counts the arrival of access at a record with a queue.
func (table *Table) observeDecrease(access *Access) {
	locks := access.Record.locks
	if !locks.isScarce() || !access.Operation.IsRequiredDecrease() {
		return
	}
	if access.isProbe() {
		// Its followers would otherwise make the counter scarce again.
		table.markScarce(locks)
	}
	locks.addDemand(access)
	if locks.contenderRatio == 1 && !access.isProbe() {
		// A rush would otherwise run without probes until the end of the epoch.
		table.updateContenderRatio(locks)
		if locks.contenderRatio < 1 {
			clear(locks.notified)
		}
	}
	table.reportScarcity(access)
}

func (table *Table) updateContenderRatio(locks *recordLocks) {
	locks.updateRatio(locks.record.Value.Counter+locks.totals.negative, table.Scarcity.MinProbedDecreases)
}

// observeWaiter follows the addition of a waiter.
func (table *Table) observeWaiter(request *Request) {
	locks := request.Record.locks
	if request.own.hasRequired && locks.waiters.count >= scarceWaiterCount {
		table.markScarce(locks)
	}
}

// observeFailure follows the failure of a required decrease.
func (table *Table) observeFailure(locks *recordLocks) {
	if int(locks.totals.holders-locks.totals.adders) >= table.Scarcity.MinProbedDecreases {
		table.markScarce(locks)
	}
}

// reportScarcity sends one report to each calling node in each epoch.
func (table *Table) reportScarcity(access *Access) {
	locks := access.Record.locks
	if locks.notified[access.Caller] {
		return
	}
	locks.notified[access.Caller] = true
	table.Scarcity.Report(access.Caller, protocol.ScarceCounter{Key: access.Record.Key, ContenderRatio: locks.contenderRatio,
		DefersIncreases: locks.defersIncreases()})
}

// SetTime sets the reading of the fence clock, and starts an epoch if one is due.
func (table *Table) SetTime(now clock.Timestamp) {
	table.now = now
	epochs := table.Scarcity.Epochs
	if epochs.Period == 0 || now < table.epochStart.Add(epochs.Period) {
		return
	}
	table.epochStart = epochs.GetStart(now)
	for locks := range table.contended.Iterate() {
		if locks.isScarce() {
			clear(locks.notified)
			table.updateContenderRatio(locks)
			locks.finishEpoch()
			table.updateIntake(locks)
		}
	}
}

// isIntakePostponed reports whether the decreases of the previous epoch get more time. The end of the intake stays, so the
// counters of one transaction still admit the same increases.
func (table *Table) isIntakePostponed(locks *recordLocks) bool {
	epochs := table.Scarcity.Epochs
	// The waiters may need another counter too, whose pending increases are deferred here. Only this bound ends that wait.
	mayPostpone := table.now.Sub(table.epochStart) < epochs.GetMaxPostponement()
	// The increases are likely to serve a shorter queue completely.
	isQueueShort := locks.contenderRatio == 1 && locks.waiters.count < locks.deferred.GetLength()
	// Stock that was left in the last epoch too is that of batches which another counter rejects.
	mayRunOut := locks.record.Value.Counter > locks.residue || locks.totals.positive > 0
	return mayPostpone && mayRunOut && !isQueueShort && locks.getLongestWait(table.epochStart) > epochs.GetRound()
}

// getLongestWait returns for how long the waiter with the earliest deadline has waited at the time now.
func (l *recordLocks) getLongestWait(now clock.Timestamp) time.Duration {
	root := l.waiters.root
	if root == nil {
		return 0
	}
	first := findWaiter(root, nil, 0, func(waiters *waiterSummary) bool { return waiters.deadline == root.subtree.deadline })
	return now.Sub(first.since)
}

// getTimeoutExtension returns how long request may wait past its deadline. The oldest waiters are about to get the
// increases. If one of them timed out, its other counters would have to assign their stock again.
func (table *Table) getTimeoutExtension(request *Request) time.Duration {
	if request.own.hasRequired && request.Record.locks.hasUnfinishedIncreases() {
		// A request from before the scarcity already has a later deadline.
		epochs := table.Scarcity.Epochs
		excess := max(request.deadline.Sub(request.since)-epochs.GetTimeout(), 0)
		return max(epochs.Period/2-excess, 0)
	}
	return 0
}

// updateIntake begins and ends the intakes of a counter.
func (table *Table) updateIntake(locks *recordLocks) {
	table.admitDueIncreases(locks)
	if locks.isScarce() {
		locks.isIntakeOpen = table.now < table.getIntakeEnd(locks).Add(table.Scarcity.Epochs.GetRound()/2)
	}
}

// admitDueIncreases begins the intake of the current epoch if that is due. It turns the deferred increases of that intake
// into waiters, or all of them if the scarcity ends.
func (table *Table) admitDueIncreases(locks *recordLocks) {
	if !locks.isScarce() || locks.admittedEpoch == table.epochStart || table.isIntakePostponed(locks) {
		return
	}
	if table.now >= locks.scarceUntil {
		locks.scarceUntil, locks.increaseCount = 0, 0
	}
	locks.admittedEpoch, locks.residue = table.epochStart, locks.record.Value.Counter
	for request := range locks.deferred.Iterate() {
		if request.admissionTime < table.getIntakeEnd(locks) || !locks.isScarce() {
			request.listLink.Remove()
			locks.waiters.addWaiter(request)
		}
	}
	table.settleRecord(locks)
}
