package service

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

// RaiseFloor implements rpc.TransactionServiceHandler.
func (s *Service) RaiseFloor(ctx context.Context, call *connect.Request[rpc.RaiseFloorRequest]) (*connect.Response[rpc.RaiseFloorResponse], error) {
	response := &rpc.RaiseFloorResponse{}
	return connect.NewResponse(response), s.runBuiltin(ctx, protocol.RequestRun, protocol.RaiseFloorProcedure, call.Msg, response)
}

// ListFinished implements rpc.TransactionServiceHandler.
func (s *Service) ListFinished(ctx context.Context, call *connect.Request[rpc.ListFinishedRequest]) (*connect.Response[rpc.ListFinishedResponse], error) {
	response := &rpc.ListFinishedResponse{}
	return connect.NewResponse(response), s.runBuiltin(ctx, protocol.RequestRunSnapshot, protocol.ListFinishedProcedure, call.Msg, response)
}

// FreeFinished implements rpc.TransactionServiceHandler.
func (s *Service) FreeFinished(ctx context.Context, call *connect.Request[rpc.FreeFinishedRequest]) (*connect.Response[rpc.FreeFinishedResponse], error) {
	response := &rpc.FreeFinishedResponse{}
	return connect.NewResponse(response), s.runBuiltin(ctx, protocol.RequestRun, protocol.FreeFinishedProcedure, call.Msg, response)
}

// runBuiltin makes one attempt at a procedure whose input and output are messages of the service.
func (s *Service) runBuiltin(ctx context.Context, kind protocol.RequestKind, procedure string, input, output proto.Message) error {
	arguments, err := proto.Marshal(input)
	if err != nil {
		return connecterror.Encode(err)
	}
	request := protocol.Request{Kind: kind, Procedure: procedure, Arguments: arguments}
	result, err := executeRequest(ctx, s, request, func(response protocol.Response) *[]byte { return &response.Result })
	if err != nil {
		return err
	}
	return connecterror.Encode(proto.Unmarshal(*result.Msg, output))
}
