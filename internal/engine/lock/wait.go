package lock

import (
	"strconv"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// questionDelay is how long a request waits before the holders' coordinators are asked about them,
	// and the interval between repeats. Most holders finish by themselves in less, so that preempting
	// them at once would only waste their work.
	questionDelay = 150 * time.Millisecond
	// maxQuestionedHolders bounds the holders of one record that one Inspect asks about.
	maxQuestionedHolders = 64
	// maxWaiters bounds the waiters of one record. fullQueueRetryAfter is the retry hint of a further request.
	maxWaiters          = 16384
	fullQueueRetryAfter = time.Second
)

// Request is an Access that waits.
type Request struct {
	Access
	// OnFinish is called from Advance, once the access has a result.
	OnFinish func()

	waiterNode
	since, deadline, queriedAt clock.Timestamp
	// admissionTime is that of a deferred increase.
	admissionTime clock.Timestamp
	isQueued      bool
	// listLink is in scarcity.deferred while the request is queued, and in Table.finished afterwards.
	listLink container.Link[*Request]
	inquirer Inquirer
	// oldestSince is when the request was first seen at the head of its queue, if hasBeenOldest.
	oldestSince   clock.Timestamp
	hasBeenOldest bool
	// queriedOwner is the lock owner in the last query to an ancestor.
	queriedOwner ident.Path
}

// waitQueue has the waiters of one record.
type waitQueue struct {
	waiters waiterTree
	scarcity
	// siblingsQueriedAt is the time of the last queryOtherSiblings that sent a query.
	siblingsQueriedAt        clock.Timestamp
	contendedLink, dirtyLink container.Link[*recordLocks]
}

// Inquirer receives what the waiting requests need from other nodes.
type Inquirer interface {
	// AskCoordinator asks whether holder has ended, or asks to abort it.
	AskCoordinator(holder *Transaction, urgency protocol.Urgency)
	// AskAncestor asks whether the common ancestor of owner and the request's activity has inherited owner's locks.
	AskAncestor(request *Request, owner ident.Path)
	// AskToSkip asks the coordinator of owner whether its lock may be skipped. number is for Table.HandleSkipAnswer.
	AskToSkip(owner protocol.ActivityID, number uint64)
	// AskForSettlements asks the root of id for the outcomes of its children.
	AskForSettlements(id ident.TransactionID)
	// AskForRetry asks whether the node of coordinator runs a retry with age. The answer is for Table.RenewClaims.
	AskForRetry(coordinator ident.GroupID, age clock.Timestamp)
}

// Wait queues a request for which Try has just returned false. It fails with a conflict at deadline.
func (table *Table) Wait(request *Request, now, deadline clock.Timestamp, inquirer Inquirer) {
	locks := table.getLocks(request.Record)
	table.ensureWaitQueue(locks)
	if locks.isScarce() && request.Operation.IsRequiredDecrease() {
		deadline = min(deadline, now.Add(table.Scarcity.Epochs.GetTimeout()))
	}
	request.since, request.deadline, request.isQueued, request.inquirer = now, deadline, true, inquirer
	// The two have separate bounds, so that a rush of decreases refuses no increase.
	if request.isDeferred && locks.deferred.GetLength() < maxWaiters {
		request.admissionTime = table.getAdmissionTime(request.Transaction)
		locks.deferred.PushBack(&request.listLink, request)
		table.addSkipQuery(request, now)
		return
	}
	if request.isDeferred || locks.waiters.count >= maxWaiters {
		request.isQueued, request.Err = false, table.newWaitError(request, "has "+strconv.Itoa(maxWaiters)+" waiters")
		request.Err.RetryAfter = fullQueueRetryAfter
		table.finished.PushBack(&request.listLink, request)
		return
	}
	locks.waiters.addWaiter(request)
	table.observeWaiter(request)
	if locks.totals.idle > 0 && request.own.classes != classDecrease {
		// Younger one-shot decreases would now wait for an open interactive transaction.
		table.settleRecord(locks)
	}
	request.hasBeenOldest, request.oldestSince = locks.waiters.getOldest() == request, now
	request.querySibling(now)
	table.addSkipQuery(request, now)
	locks.questionEarlierAttempt(request.Transaction, now, inquirer)
}

func (table *Table) ensureWaitQueue(locks *recordLocks) {
	if locks.waitQueue == nil {
		locks.waitQueue = &waitQueue{}
		table.contended.PushBack(&locks.contendedLink, locks)
	}
}

// Cancel withdraws request, whose OnFinish is then not called. It reports false if the request has
// already been executed or refused, and so has its result.
func (table *Table) Cancel(request *Request) bool {
	if !request.isQueued {
		request.listLink.Remove()
		return false
	}
	request.leaveQueue()
	table.removeSkipQuery(request)
	table.settleRecord(request.Record.locks)
	return true
}

func (r *Request) leaveQueue() {
	if r.listLink.IsLinked() {
		r.listLink.Remove()
	} else {
		r.Record.locks.waiters.removeWaiter(r)
	}
	r.isQueued = false
}

// finishWaiter schedules the OnFinish of a queued request that has its result. The caller settles the record.
func (table *Table) finishWaiter(request *Request) {
	request.leaveQueue()
	table.removeSkipQuery(request)
	table.finished.PushBack(&request.listLink, request)
}

// HasWork reports whether Advance has something to do.
func (table *Table) HasWork() bool { return table.dirty.GetLength()+table.finished.GetLength() > 0 }

// Advance executes the waiting requests that can proceed, oldest first, and reports their results.
func (table *Table) Advance() {
	for table.HasWork() {
		for table.dirty.GetLength() > 0 {
			table.retryWaiters(table.dirty.PopFront())
		}
		for table.finished.GetLength() > 0 {
			table.finished.PopFront().OnFinish()
		}
	}
}

// Inspect ends the waits that have reached their deadline and asks about the holders of the others.
func (table *Table) Inspect(now clock.Timestamp, inquirer Inquirer) {
	table.expireClaims(now, inquirer)
	table.abortFloorReaders(now, inquirer)
	table.repeatSkipQueries(now)
	table.sendSettlementQueries(now, inquirer)
	table.dropImpliedLocks()
	for locks := range table.contended.Iterate() {
		table.updateIntake(locks)
		if locks.waitQueue == nil {
			continue
		}
		// The oldest waiter is the one that may preempt the most holders. Its delay counts from when it became
		// the oldest, or else a long queue would preempt each holder as soon as that has left the queue.
		oldest := locks.waiters.getOldest()
		if oldest == nil {
			continue
		}
		if !oldest.hasBeenOldest {
			oldest.hasBeenOldest, oldest.oldestSince = true, now
		}
		if delay := now.Sub(oldest.oldestSince); delay >= questionDelay {
			// The waiters of a scarce counter wait for an epoch in any case.
			mayPreempt := !locks.isScarce() || delay >= table.Scarcity.Epochs.Period
			locks.questionHolders(oldest.Transaction, mayPreempt, now, inquirer)
			table.requestSettlements(locks, oldest.Transaction)
		}
		if locks.isScarce() {
			locks.preemptDisplacedHolders(now, inquirer)
			table.settleRecord(locks)
		}
		table.inspectWaiters(locks, now)
	}
}

// inspectWaiters ends the waits that have reached their deadline, and repeats the queries about siblings.
func (table *Table) inspectWaiters(locks *recordLocks, now clock.Timestamp) {
	initialCount := locks.waiters.count
	isDue := func(waiters *waiterSummary) bool { return waiters.hasHolder || now >= waiters.deadline }
	for request := range locks.waiters.iterateWaiters(isDue) {
		if now >= request.deadline.Add(table.getTimeoutExtension(request)) {
			request.Err = table.newWaitError(request, "stayed locked for "+now.Sub(request.since).Round(time.Millisecond).String())
			table.claimRecord(&request.Access)
			table.finishWaiter(request)
		} else if now.Sub(request.queriedAt) >= questionDelay {
			request.querySibling(now)
			request.queryOtherSiblings(now)
		}
	}
	if locks.waiters.count < initialCount {
		table.settleRecord(locks)
	}
}

func (r *Request) findSibling() (owner ident.Path, exists bool) {
	if h := r.Transaction.findHolder(r.Record); h != nil && r.isBlockedBySibling {
		for owner := range h.iterateSiblings(&r.Access) {
			return owner, true
		}
	}
	return "", false
}

func (r *Request) querySibling(now clock.Timestamp) {
	if owner, exists := r.findSibling(); exists {
		r.queriedAt, r.queriedOwner = now, owner
		r.inquirer.AskAncestor(r, owner)
	}
}

// questionHolders implements wound-wait: every cycle of waits has an older waiter on a younger holder.
func (l *recordLocks) questionHolders(waiter *Transaction, mayPreempt bool, now clock.Timestamp, inquirer Inquirer) {
	count := 0
	for h := range l.iterateHolders() {
		if count++; count > maxQuestionedHolders {
			return
		}
		t, urgency := h.transaction, protocol.UrgencyBlocking
		if mayPreempt && waiter.compareAge(t) < 0 && (waiter.IsInteractive || !t.IsInteractive) {
			urgency = protocol.UrgencyPreempt
		}
		if t != waiter {
			t.askCoordinator(urgency, now, inquirer)
		}
	}
}

// questionEarlierAttempt asks at once about the first holder, if that has the age of waiter. It is then probably an
// aborted attempt of the same transaction, and a retry whose waits all end within questionDelay would never ask.
func (l *recordLocks) questionEarlierAttempt(waiter *Transaction, now clock.Timestamp, inquirer Inquirer) {
	for h := range l.iterateHolders() {
		if t := h.transaction; t != waiter && t.Age == waiter.Age {
			t.askCoordinator(protocol.UrgencyBlocking, now, inquirer)
		}
		return
	}
}

// askCoordinator asks about the holder t, unless a recent question was as urgent.
func (t *Transaction) askCoordinator(urgency protocol.Urgency, now clock.Timestamp, inquirer Inquirer) {
	if now.Sub(t.questionedAt) >= questionDelay || urgency > t.urgency {
		t.questionedAt, t.urgency = now, urgency
		inquirer.AskCoordinator(t, urgency)
	}
}
