package service

import (
	"context"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

// CallFirst implements rpc.TransactionServiceHandler.
func (s *Service) CallFirst(ctx context.Context, call *connect.Request[rpc.CallFirstRequest]) (*connect.Response[rpc.CallFirstResponse], error) {
	alternatives := make([]protocol.Alternative, len(call.Msg.Alternatives))
	for index, message := range call.Msg.Alternatives {
		shard, err := s.locateCall(ctx, message.At)
		if err != nil {
			return nil, connecterror.Encode(err)
		}
		alternatives[index] = protocol.Alternative{Shard: shard, Procedure: message.Procedure, Arguments: message.Arguments,
			Timeout: convertMilliseconds(message.TimeoutMs), IsLongRunning: message.LongRunning}
	}
	arguments, err := protocol.EncodeAlternatives(alternatives)
	if err != nil {
		return nil, connecterror.Encode(err)
	}
	request := protocol.Request{Kind: protocol.RequestCallFirst, Arguments: arguments, OperationID: call.Msg.OperationId,
		FailsParent: call.Msg.RollbackOnFailure}
	return executeOnHandle(ctx, s, call.Msg.Handle, request, func(response protocol.Response) *rpc.CallFirstResponse {
		index, output := protocol.DecodeSelection(response.Result)
		return &rpc.CallFirstResponse{Index: &index, Result: output}
	})
}

// authorizeAlternatives refuses the whole request if caller may not make one of its calls.
func (s *Service) authorizeAlternatives(caller sender, arguments []byte) error {
	alternatives, err := protocol.ParseAlternatives(arguments)
	if err != nil {
		return err
	}
	for _, next := range alternatives {
		request := protocol.Request{Kind: protocol.RequestCall, Shard: next.Shard, Procedure: next.Procedure, Arguments: next.Arguments}
		if err := s.authorizeProcedure(caller, &request); err != nil {
			return err
		}
	}
	return nil
}
