package service

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/txerror"
)

// interceptRetry runs a transport's retry only if its earlier attempt is harmless at any time, also after the client's
// later requests. It precedes every check of message, because the node of that attempt may have decided otherwise.
func (s *Service) interceptRetry(ctx context.Context, message proto.Message, invoke func(context.Context) error) error {
	if !connecterror.IsTransportRetry(ctx) {
		announceStart(ctx, message)
		if _, isRun := message.(*rpc.RunRequest); isRun {
			if err := s.claimRun(ctx); err != nil {
				return connecterror.Encode(err)
			}
		}
		return convertUndelivered(ctx, message, invoke(ctx))
	}
	switch message := message.(type) {
	case *rpc.RunRequest:
		if !isRepeatable(message) {
			return connecterror.Encode(txerror.New(txerror.OutcomeUnknown,
				"the transport repeated a Run without an idempotency_key; this attempt did not run, but an earlier one may commit"))
		}
	case *rpc.GetRequest, *rpc.ReadRangeRequest, *rpc.CommitRequest, *rpc.AbortRequest, *rpc.GetOutcomeRequest:
	case interface{ GetHandle() string }:
		return s.refuseRetry(ctx, message.GetHandle())
	}
	return invoke(ctx)
}

// headerClaim is a request header of Run. It has the handle of an empty transaction, which admits one copy of the request.
const headerClaim = "Fencetx-Claim"

// claimRun returns nil for at most one of the requests that have the same headerClaim, and for each request without it.
// The handle's coordinator accepts an operation ID once, and only while the transaction is open.
func (s *Service) claimRun(ctx context.Context) error {
	call, isHandler := connect.CallInfoForHandlerContext(ctx)
	if !isHandler || call.RequestHeader().Get(headerClaim) == "" {
		return nil
	}
	handle, err := protocol.ParseHandle(call.RequestHeader().Get(headerClaim))
	if err != nil {
		return err
	}
	response := s.dispatchRequest(ctx, protocol.Request{Kind: protocol.RequestGetOutcome, Handle: handle, OperationID: 1})
	if response.Err != nil || response.Outcome != protocol.OutcomeOpen {
		failure := txerror.New(txerror.OutcomeUnknown, "this copy of the Run did not run, but another may commit: %v",
			cmp.Or(response.Err, txerror.New(txerror.Aborted, "the transaction of its header %s has ended", headerClaim)))
		failure.Reason = "claim_unconfirmed"
		return failure
	}
	// If this abort fails, the transaction expires.
	s.dispatchRequest(ctx, protocol.Request{Kind: protocol.RequestAbort, Handle: handle})
	return nil
}

func isRepeatable(run *rpc.RunRequest) bool { return run.IdempotencyKey != "" || run.Snapshot != nil }

// isUndecided reports whether another copy of an idempotent request may commit although this one has failed with outcome.
func isUndecided(request *protocol.Request, outcome protocol.Outcome) bool {
	return request.Kind == protocol.RequestRun && request.Procedure == protocol.KeyedRunProcedure && outcome != protocol.OutcomeRecorded ||
		request.Kind == protocol.RequestCommit && outcome != protocol.OutcomeAborted
}

// convertUndelivered treats err as undecided if an operation with an ID failed on its way to the transaction, which
// alone knows its other copies, or if the transaction has forgotten the ID after Overloaded. Otherwise it returns err.
func convertUndelivered(ctx context.Context, message proto.Message, err error) error {
	encoded, isEncoded := errors.AsType[*connect.Error](err)
	operation, isOperation := message.(interface{ GetOperationId() uint64 })
	if !isEncoded || !isOperation || operation.GetOperationId() == 0 || encoded.Meta().Get(headerOutcome) != "" {
		return err
	}
	// Every copy has the same fields and the same handle.
	code := encoded.Code()
	if code == connect.CodeInvalidArgument || code == connect.CodeNotFound || code != connect.CodeResourceExhausted && encoded.Meta().Get(headerAge) != "" {
		return err
	}
	return connecterror.EncodeUndecided(ctx, connecterror.Decode(err, true))
}

// refuseRetry answers a transport's retry of an operation that writes. The earlier attempt may have run, or may yet
// run, so the content of the handle's transaction or subtransaction is unknown, and refuseRetry aborts it.
func (s *Service) refuseRetry(ctx context.Context, encodedHandle string) error {
	handle, err := protocol.ParseHandle(encodedHandle)
	if err != nil {
		return connecterror.EncodeUndecided(ctx, err)
	}
	const problem = "the transport repeated an operation that may already have run"
	// No code has chosen this abort, so it must not discard a required operation.
	abort := protocol.Request{Kind: protocol.RequestAbort, Handle: handle, Arguments: []byte(protocol.AfterTimeout)}
	response := s.dispatchRequest(ctx, abort)
	if response.Outcome != protocol.OutcomeAborted {
		return connecterror.Encode(txerror.New(txerror.OutcomeUnknown, "%s; abort its handle", problem))
	}
	response.Err = txerror.New(txerror.Aborted, "%s, so its handle was aborted", problem)
	return encodeFailure(ctx, &abort, response)
}
