package activity

import (
	"cmp"
	"fmt"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/admission"
	"github.com/galloway-freight/fencetx/internal/engine/coordinator"
	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// countRetryAfter is the retry hint of a request that a limit on open transactions refused.
const countRetryAfter = 100 * time.Millisecond

// Ticket abandons a request that is in progress. Cancel has no effect after the response.
type Ticket interface{ Cancel() }

// Execute runs a valid request and calls done exactly once. The result may be nil. leader is nil for
// a snapshot request, whose MinTimestamp the clock must have reached unless it has Reads.
func (r *Runtime) Execute(leader *coordinator.Leader, request *protocol.Request, done func(protocol.Response)) Ticket {
	switch request.Kind {
	case protocol.RequestRun, protocol.RequestRunSnapshot, protocol.RequestBegin:
		if request.Age == 0 {
			r.env.Gate.CountFirstAttempt()
		}
		mayStart := r.env.Gate.TryStart()
		if mayStart {
			return r.startTransaction(leader, request, done, 0)
		}
		return r.enqueueRequest(leader, request, done)
	case protocol.RequestAwaitRelease:
		return r.awaitRelease(leader, request, done)
	case protocol.RequestFetchChanges, protocol.RequestAnnounce:
		leader.HandleFeedRequest(request, done)
		return nil
	case protocol.RequestRenew:
		r.renewHandles(leader, request, done)
		return nil
	default:
		return r.executeOnHandle(leader, request, done)
	}
}

// queuedRequest is a new transaction that waits for its executor.
type queuedRequest struct {
	admission.Waiter
	runtime *Runtime
	leader  *coordinator.Leader
	request *protocol.Request
	done    func(protocol.Response)
	ticket  Ticket
}

func (r *Runtime) enqueueRequest(leader *coordinator.Leader, request *protocol.Request, done func(protocol.Response)) Ticket {
	queued := &queuedRequest{runtime: r, leader: leader, request: request, done: done}
	queued.Owner, queued.IsRetry = queued, request.Age > 0
	r.env.Gate.EnqueueRequest(&queued.Waiter, request.Principal)
	return queued
}

// HandleAdmission implements admission.Owner.
func (q *queuedRequest) HandleAdmission(delay time.Duration, refusal admission.Refusal) {
	if refusal.RetryAfter == 0 {
		q.ticket = q.runtime.startTransaction(q.leader, q.request, q.done, delay)
		return
	}
	err := q.runtime.refuseForNode(q.runtime.env.Self, refusal.RetryAfter, "receives more requests than it can start")
	q.done(protocol.Response{Age: cmp.Or(q.request.Age, q.runtime.env.Clock.GetNow()), Err: err})
}

func (q *queuedRequest) Cancel() {
	if q.Withdraw() {
		q.done(protocol.Response{Err: protocol.ErrRequestCanceled, Outcome: protocol.OutcomeAborted})
	} else if q.ticket != nil {
		q.ticket.Cancel()
	}
}

func (r *Runtime) refuseRequest(retryAfter time.Duration, format string, arguments ...any) *txerror.Error {
	return r.refuseForNode(r.env.Self, retryAfter, fmt.Sprintf(format, arguments...))
}

func (r *Runtime) refuseForNode(node ident.NodeID, retryAfter time.Duration, reason string) *txerror.Error {
	r.env.Counters.RefusedRequests++
	return &txerror.Error{Code: txerror.Overloaded, RetryAfter: retryAfter,
		Message: "node " + r.env.Topology.GetNode(node).Name + " is overloaded: it " + reason}
}

func (r *Runtime) startTransaction(leader *coordinator.Leader, request *protocol.Request, done func(protocol.Response),
	admissionDelay time.Duration) Ticket {
	procedure, err := r.checkStart(leader, request)
	if err != nil {
		done(protocol.Response{Err: err, Age: request.Age})
		return nil
	}
	var t *root
	switch timeout := cmp.Or(request.Timeout, protocol.DefaultTimeout); request.Kind {
	case protocol.RequestBegin:
		done(r.beginInteractive(leader, request))
		return nil
	case protocol.RequestRun:
		t = r.beginRoot(leader, request, timeout, protocol.CallPrepare)
	default:
		t = r.beginSnapshot(request, timeout)
	}
	t.stages.AdmissionDelay = admissionDelay
	if request.Kind == protocol.RequestRun && request.Procedure == protocol.KeyedRunProcedure {
		run := &keyedRun{runtime: r, leader: leader, request: request, done: done}
		run.startRoot(t, procedure)
		return run
	}
	if request.Kind == protocol.RequestRun && request.Attempt.IsSet() {
		procedure = t.orderAttempt(request.Attempt, procedure)
	}
	t.startOneShot(procedure, request, done)
	return t
}

func (t *root) startOneShot(procedure Procedure, request *protocol.Request, done func(protocol.Response)) {
	t.runtime.oneShotCount++
	t.acquireMemory()
	t.observeStart(request.GetProcedureName(), request.TraceParent)
	t.listeners = append(t.listeners, done)
	t.startBody(procedure, request.Arguments)
}

func (r *Runtime) checkStart(leader *coordinator.Leader, request *protocol.Request) (Procedure, *txerror.Error) {
	settings, isInteractive := &r.env.Settings, request.Kind == protocol.RequestBegin
	switch {
	case leader != nil && !leader.IsAccepting(isInteractive):
		return nil, txerror.New(txerror.Unavailable, "the leader of coordinator %s stopped accepting transactions", r.env.Topology.GetGroup(leader.GetGroup()).Name)
	case isInteractive:
		if _, count := leader.GetCounts(); count >= settings.MaxOpenTransactions {
			return nil, r.refuseRequest(countRetryAfter, "has %d open transactions, and its limit is %d", count, settings.MaxOpenTransactions)
		}
		return nil, nil
	case r.oneShotCount >= settings.MaxRunningTransactions:
		return nil, r.refuseRequest(countRetryAfter, "has %d running transactions, and its limit is %d", r.oneShotCount, settings.MaxRunningTransactions)
	default:
		return r.findProcedure(request.Procedure)
	}
}

func (r *Runtime) beginSnapshot(request *protocol.Request, timeout time.Duration) *root {
	timestamp := r.env.Clock.GetNow()
	if request.Reads == nil {
		timestamp = timestamp.Add(-min(request.MaxStaleness, shard.MaxStaleness))
	} else {
		timestamp = timestamp.Add(-request.Reads.MaxAge)
	}
	timestamp = max(timestamp, request.MinTimestamp)
	copyView := r.openCopyView(request)
	if copyView != nil {
		timestamp = cmp.Or(copyView.Timestamp, timestamp)
	}
	t := r.newRoot(timestamp, timeout, protocol.CallSnapshot)
	t.copyView = copyView
	if reads := request.Reads; reads != nil {
		t.flags |= protocol.CallFresh
		t.reads, reads.Timestamp = reads, timestamp
	}
	t.top.client = r.callers.getOrCreateCaller(request)
	t.countTransaction(request)
	t.registerSnapshot()
	return t
}

// registerSnapshot gives the root of a snapshot transaction its ID and starts its timer.
func (t *root) registerSnapshot() {
	r := t.runtime
	r.snapshotSequence++
	t.id = ident.TransactionID{Term: uint32(r.env.Self), Sequence: r.snapshotSequence}
	t.top.registerInTree(&t.tree, "")
	t.setTimer()
}
