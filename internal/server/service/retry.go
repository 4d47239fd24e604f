package service

import (
	"context"

	"github.com/galloway-freight/fencetx/internal/builtin/idempotency"
	"github.com/galloway-freight/fencetx/internal/builtin/query"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// isRepeatable reports whether running request twice has the effect of running it once.
func isRepeatable(request *protocol.Request) bool {
	switch request.Kind {
	case protocol.RequestRun:
		name := request.Procedure
		return name == idempotency.RunProcedure || name == protocol.RaiseFloorProcedure || name == protocol.FreeFinishedProcedure
	case protocol.RequestAccess:
		return request.Operation.Kind != protocol.OperationAdd
	case protocol.RequestCall:
		return request.Procedure == query.ProcedureName
	case protocol.RequestCallFirst, protocol.RequestBeginChild, protocol.RequestEmit:
		return false
	default:
		return true
	}
}

// isUndecided reports whether an earlier attempt may commit although a request of kind has failed with outcome.
func isUndecided(kind protocol.RequestKind, outcome protocol.Outcome) bool {
	return kind == protocol.RequestRun && outcome != protocol.OutcomeRecorded ||
		kind == protocol.RequestCommit && outcome != protocol.OutcomeAborted
}

// refuseRetry answers a transport's retry of a request that is not repeatable. The earlier attempt may have run at any
// node, so the content of the handle's transaction or subtransaction is unknown, and refuseRetry aborts it.
func (s *Service) refuseRetry(ctx context.Context, request *protocol.Request) protocol.Response {
	if request.Kind == protocol.RequestRun {
		return protocol.Response{Err: txerror.New(txerror.OutcomeUnknown,
			"the transport repeated a Run without an idempotency_key; this attempt did not run, but an earlier one may commit")}
	}
	const problem = "the transport repeated an operation that may already have run"
	response := s.dispatchRequest(ctx, protocol.Request{Kind: protocol.RequestAbort, Handle: request.Handle})
	if response.Outcome != protocol.OutcomeAborted {
		return protocol.Response{Err: txerror.New(txerror.OutcomeUnknown, "%s; abort its handle", problem)}
	}
	response.Err = txerror.New(txerror.Aborted, "%s, so its handle was aborted", problem)
	return response
}
