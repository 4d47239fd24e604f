package lock

import (
	"cmp"
	"iter"
	"math"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

// waitClass is a bit for the operations that can mostly hold a record together.
type waitClass uint8

const (
	classShared waitClass = 1 << iota
	classExclusive
	classIncrease
	classDecrease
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

// getThreshold returns the lowest counter value from which an Add stays at or above its floor.
func getThreshold(operation *protocol.Operation) int64 {
	return newWide(operation.Floor).subtractWide(newWide(operation.Delta)).clampToInt64()
}

// waiterSummary describes a set of waiters. The zero value describes the empty set.
type waiterSummary struct {
	// minThreshold and maxThreshold are the extremes of getThreshold over the decreases, if hasThreshold.
	minThreshold, maxThreshold int64
	// The thresholds say which waiters can be decided only while the lowest value of the counter is below thresholdLimit.
	// They say nothing about increases.
	thresholdLimit int64
	// deadline is the earliest one.
	deadline     clock.Timestamp
	classes      waitClass
	hasThreshold bool
	// hasRequired reports a required decrease, and hasHolder a waiter whose transaction has had a lock on the record.
	hasRequired, hasHolder bool
}

func (s *waiterSummary) hasAny(classes waitClass) bool { return s.classes&classes != 0 }

func (s *waiterSummary) hasThresholdUpTo(value int64) bool {
	return s.hasThreshold && s.minThreshold <= value
}

func (s *waiterSummary) hasThresholdAbove(value int64) bool {
	return s.hasThreshold && s.maxThreshold > value
}

// addWaiters adds the waiters of other, which is not empty.
func (s *waiterSummary) addWaiters(other *waiterSummary) {
	if s.classes == 0 {
		*s = *other
		return
	}
	s.minThreshold, s.maxThreshold = min(s.minThreshold, other.minThreshold), max(s.maxThreshold, other.maxThreshold)
	s.deadline, s.classes = min(s.deadline, other.deadline), s.classes|other.classes
	s.hasThreshold, s.thresholdLimit = s.hasThreshold || other.hasThreshold, min(s.thresholdLimit, other.thresholdLimit)
	s.hasRequired, s.hasHolder = s.hasRequired || other.hasRequired, s.hasHolder || other.hasHolder
}

// waiterNode is the part of a Request through which it is in a waiterTree.
type waiterNode struct {
	left, right *Request
	// age is that of the transaction, whose memory a search would otherwise load at each level.
	age clock.Timestamp
	// ticket orders the requests of one transaction, and is above 0.
	ticket       uint64
	subtree, own waiterSummary
}

// waiterTree has the waiters of one record in order of age. It is a treap in which each node summarizes its subtree,
// so that a change of the locks costs logarithmic time for each waiter that it may decide, and none for the others.
type waiterTree struct {
	root       *Request
	count      int
	lastTicket uint64
}

func (r *Request) compareOrder(t *Transaction, ticket uint64) int {
	if r.age != t.Age {
		return cmp.Compare(r.age, t.Age)
	}
	return cmp.Or(r.Transaction.compareAge(t), cmp.Compare(r.ticket, ticket))
}

// getHeapPriority hashes the ticket, so that the tree is balanced and deterministic.
func (r *Request) getHeapPriority() uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	hash := r.ticket * multiplier
	return (hash ^ hash>>32) * multiplier
}

func (r *Request) summarizeSubtree() *Request {
	r.subtree = r.own
	if r.left != nil {
		r.subtree.addWaiters(&r.left.subtree)
	}
	if r.right != nil {
		r.subtree.addWaiters(&r.right.subtree)
	}
	return r
}

// splitWaiters divides the subtree of node into the waiters before and after pivot, which it does not contain.
func splitWaiters(node, pivot *Request) (older, younger *Request) {
	switch {
	case node == nil:
		return nil, nil
	case node.compareOrder(pivot.Transaction, pivot.ticket) < 0:
		node.right, younger = splitWaiters(node.right, pivot)
		return node.summarizeSubtree(), younger
	default:
		older, node.left = splitWaiters(node.left, pivot)
		return older, node.summarizeSubtree()
	}
}

// joinWaiters is the inverse of splitWaiters.
func joinWaiters(older, younger *Request) *Request {
	switch {
	case older == nil || younger == nil:
		return cmp.Or(older, younger)
	case older.getHeapPriority() > younger.getHeapPriority():
		older.right = joinWaiters(older.right, younger)
		return older.summarizeSubtree()
	default:
		younger.left = joinWaiters(older, younger.left)
		return younger.summarizeSubtree()
	}
}

// replaceSubtree applies replace to the subtree of node whose root is, or must become, request.
func replaceSubtree(node, request *Request, replace func(subtree *Request) *Request) *Request {
	switch {
	case node == nil || node.getHeapPriority() <= request.getHeapPriority():
		return replace(node)
	case node.compareOrder(request.Transaction, request.ticket) < 0:
		node.right = replaceSubtree(node.right, request, replace)
	default:
		node.left = replaceSubtree(node.left, request, replace)
	}
	return node.summarizeSubtree()
}

func (w *waiterTree) addWaiter(request *Request) {
	operation := &request.Operation
	own := waiterSummary{minThreshold: math.MaxInt64, maxThreshold: math.MinInt64, thresholdLimit: math.MinInt64,
		deadline: request.deadline, classes: classifyOperation(operation),
		hasHolder: request.Transaction.findHolder(request.Record) != nil}
	if threshold := getThreshold(operation); operation.Delta < 0 && threshold < math.MaxInt64 {
		own.minThreshold, own.maxThreshold, own.hasThreshold, own.hasRequired = threshold, threshold, true, operation.IsRequired
		own.thresholdLimit = newWide(operation.Ceiling).subtractWide(newWide(operation.Delta)).clampToInt64()
	}
	if request.isProbe() {
		own.maxThreshold = max(own.maxThreshold, request.Followers.MaxThreshold)
	}
	if own.classes == classIncrease {
		own.thresholdLimit = math.MaxInt64
	}
	w.count++
	w.lastTicket++
	request.waiterNode = waiterNode{own: own, age: request.Transaction.Age, ticket: w.lastTicket}
	// Unlike replaceSubtree, this reads no node beside the path.
	link, priority := &w.root, request.getHeapPriority()
	for node := *link; node != nil && node.getHeapPriority() > priority; node = *link {
		node.subtree.addWaiters(&own)
		link = &node.left
		if node.compareOrder(request.Transaction, request.ticket) < 0 {
			link = &node.right
		}
	}
	request.left, request.right = splitWaiters(*link, request)
	*link = request.summarizeSubtree()
}

func (w *waiterTree) removeWaiter(request *Request) {
	w.count--
	w.root = replaceSubtree(w.root, request, func(*Request) *Request { return joinWaiters(request.left, request.right) })
	request.left, request.right = nil, nil
}

// markHolder follows the first grant of the record to the transaction of access.
func (w *waiterTree) markHolder(access *Access) {
	t := access.Transaction
	request := findWaiter(w.root, t, 0, matchAll)
	for ; request != nil && request.Transaction == t; request = findWaiter(w.root, t, request.ticket, matchAll) {
		if &request.Access != access {
			request.own.hasHolder = true
			w.root = replaceSubtree(w.root, request, (*Request).summarizeSubtree)
		}
	}
}

// waiterFilter selects waiters. It must be true for each set that has a selected waiter.
type waiterFilter func(*waiterSummary) bool

func matchAll(*waiterSummary) bool { return true }

// findWaiter returns the oldest waiter in the subtree of node that filter selects, or nil. Unless t is nil, it
// considers only the waiters after the request of t with ticket.
func findWaiter(node *Request, t *Transaction, ticket uint64, filter waiterFilter) *Request {
	for ; node != nil && filter(&node.subtree); node = node.right {
		if t != nil && node.compareOrder(t, ticket) <= 0 {
			continue
		}
		if found := findWaiter(node.left, t, ticket, filter); found != nil {
			return found
		}
		if filter(&node.own) {
			return node
		}
		t = nil
	}
	return nil
}

func (w *waiterTree) getOldest() *Request { return findWaiter(w.root, nil, 0, matchAll) }

// iterateWaiters yields the waiters that filter selects at their turn, oldest first. The loop body may remove any.
func (w *waiterTree) iterateWaiters(filter waiterFilter) iter.Seq[*Request] {
	return func(yield func(*Request) bool) {
		request := findWaiter(w.root, nil, 0, filter)
		for request != nil && yield(request) {
			request = findWaiter(w.root, request.Transaction, request.ticket, filter)
		}
	}
}

// summarizeOlder covers the waiters before the request of t with ticket.
func (w *waiterTree) summarizeOlder(t *Transaction, ticket uint64) (older waiterSummary) {
	for node := w.root; node != nil; {
		if node.compareOrder(t, ticket) >= 0 {
			node = node.left
			continue
		}
		if node.left != nil {
			older.addWaiters(&node.left.subtree)
		}
		older.addWaiters(&node.own)
		node = node.right
	}
	return older
}

// summarizePredecessors is summarizeOlder, but skips the search for a required decrease that cannot be granted now.
// That one fails or waits whichever other decreases wait, and it is nearly every access to an exhausted counter.
func (l *recordLocks) summarizePredecessors(access *Access, ticket uint64) waiterSummary {
	operation, value, root := &access.Operation, &l.record.Value, l.waiters.root
	isShort := operation.IsRequired && operation.Kind == protocol.OperationAdd && operation.Delta < 0 &&
		value.Kind == protocol.ValueCounter && getThreshold(operation) > value.Counter+l.totals.negative
	if root == nil || isShort && l.totals.idle == 0 && !root.subtree.hasAny(^classDecrease) {
		return waiterSummary{}
	}
	return l.waiters.summarizeOlder(access.Transaction, ticket)
}
