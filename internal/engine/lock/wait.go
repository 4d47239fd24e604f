package lock

import (
	"math/bits"
	"slices"
	"sort"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// questionDelay is how long a request waits before the holders' coordinators are asked about them,
	// and the interval between repeats. Most holders finish by themselves in less, so that preempting
	// them at once would only waste their work.
	questionDelay = 150 * time.Millisecond
	// maxQuestionedHolders bounds the holders of one record that one Inspect asks about.
	maxQuestionedHolders = 64
)

// Request is an Access that waits.
type Request struct {
	Access
	// OnFinish is called from Advance, once the access has a result.
	OnFinish func()

	since, deadline, queriedAt clock.Timestamp
	isQueued                   bool
	finishedLink               container.Link[*Request]
	inquirer                   Inquirer
	// oldestSince is when the request was first seen at the head of its queue, if hasBeenOldest.
	oldestSince   clock.Timestamp
	hasBeenOldest bool
	// queriedOwner is the lock owner in the last query to an ancestor.
	queriedOwner ident.Path
}

// waitQueue has the waiters of one record.
type waitQueue struct {
	// waiters is sorted by age, and oldestWaiters has its first element of each class, or nil.
	waiters                  []*Request
	oldestWaiters            [classCount]*Request
	contendedLink, dirtyLink container.Link[*recordLocks]
}

// Inquirer receives what the waiting requests need from other nodes.
type Inquirer interface {
	// AskCoordinator asks whether holder has ended, or asks to abort it.
	AskCoordinator(holder *Transaction, urgency protocol.Urgency)
	// AskAncestor asks whether the common ancestor of owner and the request's activity has inherited owner's locks.
	AskAncestor(request *Request, owner ident.Path)
}

// waitClass is a bit for the operations that can mostly hold a record together.
type waitClass uint8

const (
	classShared waitClass = 1 << iota
	classExclusive
	classIncrease
	classDecrease

	classCount = iota
)

func classifyOperation(operation *protocol.Operation) waitClass {
	switch {
	case operation.Kind == protocol.OperationGet:
		return classShared
	case operation.Kind != protocol.OperationAdd:
		return classExclusive
	case operation.Delta > 0:
		return classIncrease
	default:
		return classDecrease
	}
}

// olderWaiters summarizes the waiters that precede an access, so that one pass can retry a whole queue.
type olderWaiters struct {
	last    *Transaction
	classes waitClass
}

func (o *olderWaiters) addWaiter(waiter *Request) {
	o.last, o.classes = waiter.Transaction, o.classes|classifyOperation(&waiter.Operation)
}

func (o *olderWaiters) hasAny(classes waitClass) bool { return o.classes&classes != 0 }

func (r *Request) getClassIndex() int {
	return bits.TrailingZeros8(uint8(classifyOperation(&r.Operation)))
}

// summarizeOlderWaiters covers the waiters that are not younger than t. The result's last is any of them.
func (l *recordLocks) summarizeOlderWaiters(t *Transaction) (older olderWaiters) {
	for _, waiter := range l.oldestWaiters {
		if waiter != nil && waiter.Transaction.compareAge(t) <= 0 {
			older.addWaiter(waiter)
		}
	}
	return older
}

// findWaiterIndex returns the number of waiters that are not younger than t.
func (l *recordLocks) findWaiterIndex(t *Transaction) int {
	return sort.Search(len(l.waiters), func(index int) bool { return l.waiters[index].Transaction.compareAge(t) > 0 })
}

// Wait queues a request for which Try has just returned false. It fails with a conflict at deadline.
func (table *Table) Wait(request *Request, now, deadline clock.Timestamp, inquirer Inquirer) {
	locks := table.getLocks(request.Record)
	if locks.waitQueue == nil {
		locks.waitQueue = &waitQueue{}
	}
	request.since, request.deadline, request.isQueued, request.inquirer = now, deadline, true, inquirer
	locks.waiters = slices.Insert(locks.waiters, locks.findWaiterIndex(request.Transaction), request)
	if oldest := &locks.oldestWaiters[request.getClassIndex()]; *oldest == nil || request.Transaction.compareAge((*oldest).Transaction) < 0 {
		*oldest = request
	}
	if !locks.contendedLink.IsLinked() {
		table.contended.PushBack(&locks.contendedLink, locks)
	}
	request.hasBeenOldest, request.oldestSince = locks.waiters[0] == request, now
	request.querySibling(now)
}

// Cancel withdraws request, whose OnFinish is then not called. It reports false if the request has
// already been executed or refused, and so has its result.
func (table *Table) Cancel(request *Request) bool {
	request.finishedLink.Remove()
	if !request.isQueued {
		return false
	}
	locks := request.Record.locks
	request.isQueued = false
	locks.removeWaiter(request)
	table.settleRecord(locks)
	return true
}

func (l *recordLocks) removeWaiter(request *Request) {
	index, classIndex := l.findWaiterIndex(request.Transaction)-1, request.getClassIndex()
	if index < 0 || l.waiters[index] != request {
		// The transaction has several waiters.
		index = slices.Index(l.waiters, request)
	}
	if l.waiters = slices.Delete(l.waiters, index, index+1); l.oldestWaiters[classIndex] != request {
		return
	}
	l.oldestWaiters[classIndex] = nil
	if offset := slices.IndexFunc(l.waiters[index:], func(waiter *Request) bool { return waiter.getClassIndex() == classIndex }); offset >= 0 {
		l.oldestWaiters[classIndex] = l.waiters[index+offset]
	}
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

// retryWaiters lets every waiter of the oldest one's class follow it at once. In strict order of age, each
// change of class in the queue would cost one transaction's duration (journal/uneven-workloads.md). Nobody
// starves, because a waiter is overtaken at most once for each older one.
func (table *Table) retryWaiters(locks *recordLocks) {
	oldest := locks.waiters[0]
	class := classifyOperation(&oldest.Operation)
	if class != classExclusive {
		table.finishWaiters(locks, func(request *Request, _ olderWaiters) bool {
			isFollower := !oldest.isQueued && classifyOperation(&request.Operation) == class
			return (request == oldest || isFollower) && table.retryWaiter(request, olderWaiters{})
		})
	}
	if locks.waitQueue != nil {
		table.finishWaiters(locks, table.retryWaiter)
	}
}

func (table *Table) retryWaiter(request *Request, older olderWaiters) (isFinished bool) {
	t := request.Transaction
	// A parent may time out an activity before the shard's timer fences it. A sibling would inherit a later grant.
	if t.knowledge.HasEnded(request.Path) {
		request.Err = txerror.New(txerror.Aborted, "activity %s%s ended while it waited for record %q", t.ID, request.Path, request.Record.Key.Name)
		return true
	}
	result := table.evaluateAccess(&request.Access, older)
	// The lock may have passed to another sibling. One answer serves all the transaction's waiters.
	if result == verdictSibling && older.last != t {
		if owner, _ := request.findSibling(); owner != request.queriedOwner {
			request.querySibling(request.queriedAt)
		}
	}
	return result == verdictFinished
}

// finishWaiters removes the waiters for which isFinished, given the older ones that remain, is true.
func (table *Table) finishWaiters(locks *recordLocks, isFinished func(request *Request, older olderWaiters) bool) {
	var older olderWaiters
	length := 0
	clear(locks.oldestWaiters[:])
	for _, request := range locks.waiters {
		if isFinished(request, older) {
			request.isQueued = false
			table.finished.PushBack(&request.finishedLink, request)
		} else {
			if oldest := &locks.oldestWaiters[request.getClassIndex()]; *oldest == nil {
				*oldest = request
			}
			older.addWaiter(request)
			locks.waiters[length] = request
			length++
		}
	}
	if length < len(locks.waiters) {
		clear(locks.waiters[length:])
		locks.waiters = locks.waiters[:length]
		table.settleRecord(locks)
	}
}

// Inspect ends the waits that have reached their deadline and asks about the holders of the others.
func (table *Table) Inspect(now clock.Timestamp, inquirer Inquirer) {
	table.expireClaims(now)
	for locks := range table.contended.Iterate() {
		// The oldest waiter is the one that may preempt the most holders. Its delay counts from when it became
		// the oldest, or else a long queue would preempt each holder as soon as that has left the queue.
		oldest := locks.waiters[0]
		if !oldest.hasBeenOldest {
			oldest.hasBeenOldest, oldest.oldestSince = true, now
		}
		if now.Sub(oldest.oldestSince) >= questionDelay {
			locks.questionHolders(oldest.Transaction, now, inquirer)
		}
		table.finishWaiters(locks, func(request *Request, _ olderWaiters) bool {
			if now >= request.deadline {
				request.Err = newConflict(request.Record, "stayed locked for "+now.Sub(request.since).Round(time.Millisecond).String())
				table.claimRecord(&request.Access)
				return true
			}
			if now.Sub(request.queriedAt) >= questionDelay {
				request.querySibling(now)
			}
			return false
		})
	}
}

func (r *Request) findSibling() (owner ident.Path, exists bool) {
	if h := r.Transaction.findHolder(r.Record); h != nil && r.isBlockedBySibling {
		return h.findSibling(r.Path, r.Operation.Kind == protocol.OperationGet)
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
func (l *recordLocks) questionHolders(waiter *Transaction, now clock.Timestamp, inquirer Inquirer) {
	count := 0
	for h := range l.iterateHolders() {
		if count++; count > maxQuestionedHolders {
			return
		}
		t, urgency := h.transaction, protocol.UrgencyBlocking
		if waiter.compareAge(t) < 0 && (waiter.IsInteractive || !t.IsInteractive) {
			urgency = protocol.UrgencyPreempt
		}
		if t != waiter && (now.Sub(t.questionedAt) >= questionDelay || urgency > t.urgency) {
			t.questionedAt, t.urgency = now, urgency
			inquirer.AskCoordinator(t, urgency)
		}
	}
}
