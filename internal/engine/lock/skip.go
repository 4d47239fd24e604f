package lock

import (
	"cmp"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

// Invariant: an operation skips a lock only after the holder's coordinator has confirmed it, in answer to a query that
// was sent for that operation (rule N2). The lock itself proves nothing: it precedes the result of the request that
// took it, and outlasts the end of its owner.

// skipStatus is what an access knows about the lock that it could skip.
type skipStatus uint8

const (
	// skipDenied makes the access wait or conflict like one without SkipsLocked.
	skipDenied skipStatus = iota
	skipPending
	skipConfirmed
)

// skipQuery is the state of a queued request with SkipsLocked.
type skipQuery struct {
	request *Request
	number  uint64
	// owner is the subject of the query at queriedAt, and status the answer about it.
	owner     protocol.ActivityID
	queriedAt clock.Timestamp
	status    skipStatus
	link      container.Link[*skipQuery]
}

// skipQuerySet has a skipQuery for each queued request with SkipsLocked.
type skipQuerySet struct {
	byNumber   map[uint64]*skipQuery
	all        container.List[*skipQuery]
	lastNumber uint64
}

// findSkippableOwner returns the activity of another, unprepared interactive transaction that has the record's exclusive lock.
// For an insert it is the activity that wrote the record last, and there is none if that deleted the record.
func (a *Access) findSkippableOwner() (owner protocol.ActivityID, exists bool) {
	locks := a.Record.locks
	if locks == nil || locks.totals.idle == 0 || locks.totals.writers == 0 {
		return owner, false
	}
	for h := range locks.iterateHolders() {
		if h.transaction == a.Transaction || h.summary.idle == 0 {
			continue
		}
		if e := h.entries.findEntry("", traitExclusive); e != nil {
			isDeleted := false
			if a.Operation.Kind == protocol.OperationInsert {
				e = cmp.Or(h.findLastWrite(), e)
				isDeleted = e.value != nil && e.value.Kind == protocol.ValueAbsent
			}
			return protocol.ActivityID{Transaction: h.transaction.ID, Path: e.owner}, !isDeleted
		}
	}
	return owner, false
}

// findLastWrite returns the entry with the holder's tentative value, or nil.
func (h *holder) findLastWrite() (last *entry) {
	for e := range h.entries.iterateEntries("", traitExclusive) {
		if e.mode&modeValue != 0 {
			last = e
		}
	}
	return last
}

func (e *evaluation) getSkipStatus() skipStatus {
	if !e.access.Operation.SkipsLocked {
		return skipDenied
	}
	owner, exists := e.access.findSkippableOwner()
	switch query := e.access.skipQuery; {
	case !exists || e.repeatsPendingInsert():
		return skipDenied
	case query == nil || query.owner != owner:
		return skipPending
	default:
		return query.status
	}
}

// addSkipQuery follows the queueing of request.
func (table *Table) addSkipQuery(request *Request, now clock.Timestamp) {
	if !request.Operation.SkipsLocked {
		return
	}
	set := &table.skipQueries
	if set.byNumber == nil {
		set.byNumber = map[uint64]*skipQuery{}
	}
	set.lastNumber++
	query := &skipQuery{request: request, number: set.lastNumber}
	request.skipQuery, set.byNumber[query.number] = query, query
	set.all.PushBack(&query.link, query)
	query.sendIfDue(now)
}

// removeSkipQuery follows the end of the wait of request.
func (table *Table) removeSkipQuery(request *Request) {
	if query := request.skipQuery; query != nil {
		query.link.Remove()
		delete(table.skipQueries.byNumber, query.number)
		request.skipQuery = nil
	}
}

func (table *Table) repeatSkipQueries(now clock.Timestamp) {
	for query := range table.skipQueries.all.Iterate() {
		query.sendIfDue(now)
	}
}

// sendIfDue also repeats a query that was denied, because the request that took the lock may have succeeded since.
func (q *skipQuery) sendIfDue(now clock.Timestamp) {
	owner, exists := q.request.findSkippableOwner()
	switch {
	case !exists:
		return
	case owner != q.owner:
		q.owner, q.status = owner, skipPending
	case now.Sub(q.queriedAt) < questionDelay:
		return
	}
	q.queriedAt = now
	q.request.inquirer.AskToSkip(owner, q.number)
}

// HandleSkipAnswer receives the answer to Inquirer.AskToSkip, which may itself call it.
func (table *Table) HandleSkipAnswer(owner protocol.ActivityID, number uint64, isHeld bool) {
	query := table.skipQueries.byNumber[number]
	if query == nil || query.owner != owner {
		return
	}
	query.status = skipDenied
	if isHeld {
		query.status = skipConfirmed
	}
	table.settleRecord(query.request.Record.locks)
}
