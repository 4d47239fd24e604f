package service

import (
	"context"
	"errors"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/directgrpc"
	"github.com/galloway-freight/fencetx/internal/builtin/idempotency"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/txerror"
)

// The headers of an error that belong to this service only.
const (
	// headerAge is the age that a retry of Run passes as RunRequest.age.
	headerAge = "Fencetx-Age"
	// headerOutcome is "aborted" if a failed Commit need not be repeated.
	headerOutcome = "Fencetx-Outcome"
)

var outcomeMessages = map[protocol.Outcome]rpc.Outcome{
	protocol.OutcomeUnknown:   rpc.Outcome_OUTCOME_UNKNOWN,
	protocol.OutcomeOpen:      rpc.Outcome_OUTCOME_OPEN,
	protocol.OutcomeCommitted: rpc.Outcome_OUTCOME_COMMITTED,
	protocol.OutcomeAborted:   rpc.Outcome_OUTCOME_ABORTED,
}

// dispatchRequest admits and runs request.
func (s *Service) dispatchRequest(ctx context.Context, request protocol.Request) protocol.Response {
	if err := s.admitRequest(getSender(ctx), &request); err != nil {
		return protocol.Response{Err: txerror.Convert(err)}
	}
	request.TraceParent = protocol.GetTraceParent(ctx)
	response := localDispatcher{s}.Dispatch(ctx, request)
	if response.Err != nil && string(response.Result) == protocol.AbandonedRequired && nodeapi.HasTimedOut(ctx) {
		// The timeout header of the request has ended a call that holds a required operation.
		notice := protocol.Request{Kind: protocol.RequestCancelChild, Handle: request.Handle, Principal: request.Principal, Arguments: []byte(protocol.AfterTimeout)}
		if answer := (localDispatcher{s}).Dispatch(context.WithoutCancel(ctx), notice); answer.Err != nil {
			return protocol.Response{Err: txerror.NewTimeout(txerror.OutcomeUnknown,
				"a call with a required operation timed out, and its coordinator did not record that; abort its handle with after_timeout: %v", answer.Err)}
		}
	}
	return response
}

// executeRequest runs request, and converts a successful response with convert.
func executeRequest[Message any](
	ctx context.Context, s *Service, request protocol.Request, convert func(protocol.Response) *Message,
) (*connect.Response[Message], error) {
	response := s.dispatchRequest(ctx, request)
	if request.Kind == protocol.RequestRun && response.Err != nil && response.Err.Reason == protocol.ReasonSiblingDeadlock {
		// The caller's own retry may omit the age or reach another coordinator, and would then deadlock again.
		request.Age = response.Age
		response = s.dispatchRequest(ctx, request)
	}
	// For GetOutcome, an outcome that is no longer retained is an answer.
	if response.Err == nil || request.Kind == protocol.RequestGetOutcome && response.Err.Code == txerror.OutcomeUnknown {
		return connect.NewResponse(convert(response)), nil
	}
	return nil, encodeFailure(ctx, &request, response)
}

// encodeFailure returns the error of response, which answers request, with its headers.
func encodeFailure(ctx context.Context, request *protocol.Request, response protocol.Response) error {
	err := connecterror.Encode(response.Err)
	if isUndecided(request, response.Outcome) {
		err = connecterror.EncodeUndecided(ctx, response.Err)
	}
	if encoded, ok := errors.AsType[*connect.Error](err); ok {
		if response.Age != 0 {
			encoded.Meta().Set(headerAge, strconv.FormatInt(int64(response.Age), 10))
		}
		switch response.Outcome {
		case protocol.OutcomeAborted:
			encoded.Meta().Set(headerOutcome, "aborted")
		case protocol.OutcomeRecorded:
			encoded.Meta().Set(headerOutcome, "recorded")
		}
	}
	return err
}

// executeOnHandle is executeRequest for a request that names a handle.
func executeOnHandle[Message any](
	ctx context.Context, s *Service, handle string, request protocol.Request, convert func(protocol.Response) *Message,
) (*connect.Response[Message], error) {
	var err error
	if request.Handle, err = protocol.ParseHandle(handle); err != nil {
		return nil, connecterror.Encode(err)
	}
	return executeRequest(ctx, s, request, convert)
}

func convertMilliseconds(count uint32) time.Duration { return time.Duration(count) * time.Millisecond }

// setSnapshot makes request a snapshot with the given bounds, which may be nil.
func setSnapshot(request *protocol.Request, snapshot *rpc.Snapshot) {
	request.Kind = protocol.RequestRunSnapshot
	request.MinTimestamp, request.MaxStaleness = clock.Timestamp(snapshot.GetMinTimestamp()), convertMilliseconds(snapshot.GetMaxStalenessMs())
}

// DescribeCluster implements rpc.TransactionServiceHandler.
func (s *Service) DescribeCluster(context.Context, *connect.Request[rpc.DescribeClusterRequest]) (*connect.Response[rpc.DescribeClusterResponse], error) {
	return connect.NewResponse(s.getDescription()), nil
}

// Run implements rpc.TransactionServiceHandler.
func (s *Service) Run(ctx context.Context, call *connect.Request[rpc.RunRequest]) (*connect.Response[rpc.RunResponse], error) {
	message := call.Msg
	request := protocol.Request{Kind: protocol.RequestRun, Procedure: message.Procedure, Arguments: message.Arguments,
		Timeout: convertMilliseconds(message.TimeoutMs), Age: clock.Timestamp(message.Age)}
	if message.Snapshot != nil {
		setSnapshot(&request, message.Snapshot)
	}
	if attempt := message.Attempt; attempt != nil {
		var err error
		if request.Attempt, err = protocol.NewRunAttempt(attempt.RunId, attempt.UnknownCount); err != nil {
			return nil, connecterror.Encode(err)
		}
	}
	if message.IdempotencyKey != "" {
		if err := idempotency.WrapRequest(&request, message.IdempotencyKey); err != nil {
			return nil, connecterror.Encode(err)
		}
	}
	return executeRequest(ctx, s, request, func(response protocol.Response) *rpc.RunResponse {
		return &rpc.RunResponse{Result: response.Result, Timestamp: int64(response.Timestamp)}
	})
}

// Begin implements rpc.TransactionServiceHandler.
func (s *Service) Begin(ctx context.Context, call *connect.Request[rpc.BeginRequest]) (*connect.Response[rpc.BeginResponse], error) {
	request := protocol.Request{Kind: protocol.RequestBegin, Timeout: convertMilliseconds(call.Msg.TimeoutMs), Age: clock.Timestamp(call.Msg.Age)}
	return executeRequest(ctx, s, request, func(response protocol.Response) *rpc.BeginResponse {
		return &rpc.BeginResponse{Handle: protocol.EncodeHandle(response.Handle),
			DeadlineMs: uint32(response.Deadline.Milliseconds()), Age: int64(response.Age)}
	})
}

// BeginChild implements rpc.TransactionServiceHandler.
func (s *Service) BeginChild(ctx context.Context, call *connect.Request[rpc.BeginChildRequest]) (*connect.Response[rpc.BeginChildResponse], error) {
	request := protocol.Request{Kind: protocol.RequestBeginChild, OperationID: call.Msg.OperationId, Timeout: convertMilliseconds(call.Msg.TimeoutMs)}
	request.FailsParent, request.Arguments = call.Msg.RollbackOnFailure, protocol.EncodeKeepParent(call.Msg.KeepParentKey)
	return executeOnHandle(ctx, s, call.Msg.Handle, request, func(response protocol.Response) *rpc.BeginChildResponse {
		return &rpc.BeginChildResponse{Handle: protocol.EncodeHandle(response.Handle)}
	})
}

// Call implements rpc.TransactionServiceHandler.
func (s *Service) Call(ctx context.Context, call *connect.Request[rpc.CallRequest]) (*connect.Response[rpc.CallResponse], error) {
	message := call.Msg
	shard, err := s.locateCall(ctx, message.At)
	if err != nil {
		return nil, connecterror.Encode(err)
	}
	request := protocol.Request{Kind: protocol.RequestCall, Shard: shard, Procedure: message.Procedure, Arguments: message.Arguments,
		Timeout: convertMilliseconds(message.TimeoutMs), IsLongRunning: message.LongRunning, OperationID: message.OperationId,
		FailsParent: message.RollbackOnFailure}
	return executeOnHandle(ctx, s, message.Handle, request, func(response protocol.Response) *rpc.CallResponse {
		return &rpc.CallResponse{Result: response.Result}
	})
}

// Commit implements rpc.TransactionServiceHandler.
func (s *Service) Commit(ctx context.Context, call *connect.Request[rpc.CommitRequest]) (*connect.Response[rpc.CommitResponse], error) {
	return executeOnHandle(ctx, s, call.Msg.Handle, protocol.Request{Kind: protocol.RequestCommit}, func(response protocol.Response) *rpc.CommitResponse {
		return &rpc.CommitResponse{Timestamp: int64(response.Timestamp)}
	})
}

// Abort implements rpc.TransactionServiceHandler.
func (s *Service) Abort(ctx context.Context, call *connect.Request[rpc.AbortRequest]) (*connect.Response[rpc.AbortResponse], error) {
	request := protocol.Request{Kind: protocol.RequestAbort}
	if call.Msg.AfterTimeout {
		request.Arguments = []byte(protocol.AfterTimeout)
	} else if call.Msg.KeepParent {
		request.Arguments = protocol.EncodeKeepParent(call.Msg.KeepParentKey)
	}
	return executeOnHandle(ctx, s, call.Msg.Handle, request, func(response protocol.Response) *rpc.AbortResponse {
		return &rpc.AbortResponse{Outcome: outcomeMessages[response.Outcome]}
	})
}

// GetOutcome implements rpc.TransactionServiceHandler.
func (s *Service) GetOutcome(ctx context.Context, call *connect.Request[rpc.GetOutcomeRequest]) (*connect.Response[rpc.GetOutcomeResponse], error) {
	return executeOnHandle(ctx, s, call.Msg.Handle, protocol.Request{Kind: protocol.RequestGetOutcome},
		func(response protocol.Response) *rpc.GetOutcomeResponse {
			return &rpc.GetOutcomeResponse{Outcome: outcomeMessages[response.Outcome], Timestamp: int64(response.Timestamp)}
		})
}

// Renew implements rpc.TransactionServiceHandler.
func (s *Service) Renew(ctx context.Context, call *connect.Request[rpc.RenewRequest]) (*connect.Response[rpc.RenewResponse], error) {
	handles := call.Msg.Handles
	if err := checkHandleCount(len(handles)); err != nil {
		return nil, connecterror.Encode(err)
	}
	message := &rpc.RenewResponse{}
	failures, err := protocol.RenewHandles(handles, func(parsed []protocol.Handle) ([]protocol.Ended, error) {
		response := s.dispatchRequest(ctx, protocol.Request{Kind: protocol.RequestRenew, Handles: parsed})
		if response.Err != nil {
			return nil, response.Err
		}
		message.DeadlineMs = uint32(response.Deadline.Milliseconds())
		return response.Ended, nil
	})
	for _, ended := range failures {
		message.Failures = append(message.Failures, &rpc.RenewalFailure{
			Handle: handles[ended.Index], Outcome: outcomeMessages[ended.Outcome], Cause: connecterror.NewDetail(ended.Cause)})
	}
	count := directgrpc.CountFitting(call, message.Failures)
	message.Failures, message.OmittedCount = message.Failures[:count], uint32(len(failures)-count)
	return connect.NewResponse(message), connecterror.Encode(err)
}
