package service

import (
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
		return convertUndelivered(message, invoke(ctx))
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

func isRepeatable(run *rpc.RunRequest) bool { return run.IdempotencyKey != "" || run.Snapshot != nil }

// isUndecided reports whether an earlier attempt may commit although a request of kind has failed with outcome.
func isUndecided(kind protocol.RequestKind, outcome protocol.Outcome) bool {
	return kind == protocol.RequestRun && outcome != protocol.OutcomeRecorded ||
		kind == protocol.RequestCommit && outcome != protocol.OutcomeAborted
}

// convertUndelivered returns an unknown outcome if an operation with an ID failed with err on its way to the
// transaction, which alone knows its other copies. Otherwise it returns err.
func convertUndelivered(message proto.Message, err error) error {
	encoded, isEncoded := errors.AsType[*connect.Error](err)
	operation, isOperation := message.(interface{ GetOperationId() uint64 })
	if !isEncoded || !isOperation || operation.GetOperationId() == 0 || encoded.Meta().Get(headerAge) != "" || encoded.Meta().Get(headerOutcome) != "" {
		return err
	}
	if code := encoded.Code(); code != connect.CodeUnavailable && code != connect.CodeCanceled {
		return err
	}
	return connecterror.Encode(txerror.New(txerror.OutcomeUnknown,
		"another copy of operation %d may have run; abort its handle: %s", operation.GetOperationId(), encoded.Message()))
}

// refuseRetry answers a transport's retry of an operation that writes. The earlier attempt may have run, or may yet
// run, so the content of the handle's transaction or subtransaction is unknown, and refuseRetry aborts it.
func (s *Service) refuseRetry(ctx context.Context, encodedHandle string) error {
	handle, err := protocol.ParseHandle(encodedHandle)
	if err != nil {
		return connecterror.EncodeUndecided(ctx, err)
	}
	const problem = "the transport repeated an operation that may already have run"
	response := s.dispatchRequest(ctx, protocol.Request{Kind: protocol.RequestAbort, Handle: handle})
	if response.Outcome != protocol.OutcomeAborted {
		return connecterror.Encode(txerror.New(txerror.OutcomeUnknown, "%s; abort its handle", problem))
	}
	response.Err = txerror.New(txerror.Aborted, "%s, so its handle was aborted", problem)
	return encodeFailure(ctx, protocol.RequestAbort, response)
}
