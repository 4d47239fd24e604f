package fencetx

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// sessionExecutor runs the operations of a client's Tx as requests to its coordinator.
type sessionExecutor struct{ session *Session }

// beginBlocking counts the calling goroutine in Session.blockedCount until the result is called.
func (e sessionExecutor) beginBlocking() (end func()) {
	e.session.blockedCount.Add(1)
	return func() { e.session.blockedCount.Add(-1) }
}

func (e sessionExecutor) AccessRecord(ctx context.Context, shard ident.GroupID, operation protocol.Operation) (protocol.Value, error) {
	defer e.beginBlocking()()
	s := e.session
	if err := s.prepareOperation(ctx); err != nil {
		return protocol.Value{}, err
	}
	response, err := s.sendCall(ctx, protocol.Request{Kind: protocol.RequestAccess, Shard: shard, Operation: operation})
	return response.Value, err
}

// sendCall gives a call or an operation the deadline of ctx as its timeout, unless that is the transaction's own.
func (s *Session) sendCall(ctx context.Context, request protocol.Request) (protocol.Response, error) {
	deadline, hasDeadline := ctx.Deadline()
	timeout := max(time.Until(deadline), 1)
	hasContextTimeout := hasDeadline && !deadline.Equal(s.bodyDeadline) && (request.Timeout == 0 || timeout < request.Timeout) &&
		(request.IsLongRunning || s.deadline == 0 || timeout < s.deadline)
	if hasContextTimeout {
		request.Timeout = timeout
	}
	response, err := s.sendOperation(ctx, request)
	// The cluster's deadline and the timeout of a nested call have the same reason, and a retry may cure them.
	if failure := txerror.Convert(err); hasContextTimeout && failure != nil && failure.Reason == txerror.ReasonDeadlineExceeded && time.Until(deadline) <= 0 {
		return response, txerror.NewTimeout(CodeCanceled, "%v", err)
	}
	return response, err
}

func (e sessionExecutor) RunCall(ctx context.Context, call nodeapi.Call) ([]byte, error) {
	defer e.beginBlocking()()
	return e.StartCall(ctx, call).WaitAndDecode(ctx, call.Decoder)
}

func (e sessionExecutor) StartCall(ctx context.Context, call nodeapi.Call) nodeapi.Child {
	defer e.beginBlocking()()
	s := e.session
	if err := s.prepareOperation(ctx); err != nil {
		return s.addFailedChild(err)
	}
	return s.startChild(ctx, func(ctx context.Context, c *sessionChild) ([]byte, error) {
		if call.IsOperation {
			operation := protocol.GetOperation(&wire.Reader{Data: call.Arguments})
			response, err := s.sendCall(ctx, protocol.Request{Kind: protocol.RequestAccess, Shard: call.Shard, Operation: operation, ChildID: c.id})
			return protocol.AppendOperationResult(nil, response.Value), err
		}
		kind := protocol.RequestCall
		if call.HasAlternatives {
			kind = protocol.RequestCallFirst
		}
		response, err := s.sendCall(ctx, protocol.Request{Kind: kind, Shard: call.Shard, ChildID: c.id,
			Procedure: call.Procedure, Arguments: call.Arguments, Timeout: call.Timeout, IsLongRunning: call.IsLongRunning})
		if err != nil && string(response.Result) == protocol.AbandonedRequired {
			return nil, cmp.Or(e.resolveAbandonedCall(ctx, c), err)
		}
		return response.Result, err
	})
}

// resolveAbandonedCall follows the end of ctx during the call c, which holds a required operation. A timeout counts
// as the failure of that operation, and a cancellation discards it.
func (e sessionExecutor) resolveAbandonedCall(ctx context.Context, c *sessionChild) error {
	if hasTimedOut(ctx) {
		return e.FailRequirement(ctx)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
	defer cancel()
	// After an error the operation counts only if an enclosing subtransaction times out.
	_, _ = e.session.sendOperation(ctx, protocol.Request{Kind: protocol.RequestCancelChild, ChildID: c.id})
	return nil
}

func (e sessionExecutor) RunCalls(ctx context.Context, calls []nodeapi.Call, results []nodeapi.Result) {
	defer e.beginBlocking()()
	children := make([]nodeapi.Child, len(calls))
	for index, call := range calls {
		children[index] = e.StartCall(ctx, call)
	}
	for index, child := range children {
		results[index].Output, results[index].Err = child.(*sessionChild).receiveResult(ctx, calls[index].Decoder)
	}
	if err := e.session.flushReceipts(ctx); err != nil {
		for index := range children {
			results[index].Output, results[index].Err = nil, err
		}
	}
}

func (e sessionExecutor) RunChild(ctx context.Context, _ *topology.Topology, body func(context.Context, *Tx) error) error {
	defer e.beginBlocking()()
	return e.session.runSubtransaction(ctx, nil, body)
}

// runSubtransaction runs body in a child of s. future is nil for RunChild.
func (s *Session) runSubtransaction(ctx context.Context, future *sessionChild, body func(context.Context, *Tx) error) error {
	var request protocol.Request
	if future != nil {
		request.ChildID = future.id
	}
	child, err := s.beginChild(ctx, request)
	if err == nil {
		child.future, child.bodyContext = future, ctx
		defer context.AfterFunc(ctx, func() { child.isCanceledInTime.Store(!hasTimedOut(ctx)) })()
		_, err = child.runBody(ctx, body)
	}
	return err
}

func (e sessionExecutor) StartChild(ctx context.Context, _ *topology.Topology, body func(context.Context, *Tx) error) nodeapi.Child {
	defer e.beginBlocking()()
	s := e.session
	if err := s.prepareOperation(ctx); err != nil {
		return s.addFailedChild(err)
	}
	c := s.startChild(ctx, func(ctx context.Context, c *sessionChild) ([]byte, error) {
		return nil, s.runSubtransaction(ctx, c, detachBody(body))
	})
	c.hasBody = true
	return c
}

func (e sessionExecutor) AddFailedChild(ctx context.Context, failure error) nodeapi.Child {
	defer e.beginBlocking()()
	_ = e.session.prepareOperation(ctx) // failure is the error of the child in any case.
	return e.session.addFailedChild(failure)
}

// FailRequirement aborts a transaction that another Session can commit, because that would not learn of the failure.
// Like an activity of a procedure, it ignores the operation of an orphan.
func (e sessionExecutor) FailRequirement(ctx context.Context) error {
	if e.session.isOrphan() {
		return nil
	}
	top := e.session
	for top.parent != nil {
		top = top.parent
	}
	top.updateState((*sessionState).failRequirement)
	if !top.holder.isShared.Load() {
		return nil
	}
	if err := top.abortTopLevel(ctx); err != nil {
		return txerror.New(CodeOutcomeUnknown, "a required operation has failed, but another holder of a handle may commit, because the abort failed: %v", err)
	}
	return nil
}

func (e sessionExecutor) EmitEvent(ctx context.Context, event []byte) error {
	defer e.beginBlocking()()
	s := e.session
	if err := s.prepareOperation(ctx); err != nil {
		return err
	}
	_, err := s.sendOperation(ctx, protocol.Request{Kind: protocol.RequestEmit, Arguments: bytes.Clone(event)})
	return err
}
