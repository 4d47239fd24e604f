package service

import (
	"context"
	"math"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/txerror"
)

// recordRequest is a message that accesses one record.
type recordRequest interface {
	GetHandle() string
	GetKey() *rpc.Key
	GetNoWait() bool
	GetRollbackOnFailure() bool
}

// executeAccess is executeOnHandle for an operation on the record that message names.
func executeAccess[Message any](
	ctx context.Context, s *Service, message recordRequest, operation protocol.Operation, convert func(protocol.Response) *Message,
) (*connect.Response[Message], error) {
	named := message.GetKey()
	layout, err := s.getLayoutFor(ctx, named.GetSite())
	if err != nil {
		return nil, connecterror.Encode(err)
	}
	shard, key, err := keyspace.LocateRecord(layout, named.GetSite(), named.GetAffinity(), named.GetName())
	if err != nil {
		return nil, connecterror.Encode(err)
	}
	operation.Key, operation.NoWait = key, message.GetNoWait()
	request := protocol.Request{Kind: protocol.RequestAccess, Shard: shard, Operation: operation,
		FailsParent: message.GetRollbackOnFailure()}
	if write, isWrite := message.(interface{ GetOperationId() uint64 }); isWrite {
		request.OperationID = write.GetOperationId()
	}
	return executeOnHandle(ctx, s, message.GetHandle(), request, convert)
}

func newEmptyResponse[Message any](protocol.Response) *Message { return new(Message) }

// Get implements rpc.TransactionServiceHandler.
func (s *Service) Get(ctx context.Context, call *connect.Request[rpc.GetRequest]) (*connect.Response[rpc.GetResponse], error) {
	operation := protocol.Operation{Kind: protocol.OperationGet}
	if call.Msg.ForUpdate {
		operation.Kind = protocol.OperationGetForUpdate
	}
	return executeAccess(ctx, s, call.Msg, operation, func(response protocol.Response) *rpc.GetResponse {
		return &rpc.GetResponse{Value: encodeValue(response.Value)}
	})
}

// encodeValue returns nil for an absent record.
func encodeValue(value protocol.Value) *rpc.Value {
	switch value.Kind {
	case protocol.ValueBytes:
		return &rpc.Value{Kind: &rpc.Value_Data{Data: value.Bytes}}
	case protocol.ValueCounter:
		return &rpc.Value{Kind: &rpc.Value_Counter{Counter: value.Counter}}
	default:
		return nil
	}
}

// Put implements rpc.TransactionServiceHandler.
func (s *Service) Put(ctx context.Context, call *connect.Request[rpc.PutRequest]) (*connect.Response[rpc.PutResponse], error) {
	operation := protocol.Operation{Kind: protocol.OperationPut}
	switch kind := call.Msg.Value.GetKind().(type) {
	case *rpc.Value_Data:
		operation.Value = protocol.Value{Kind: protocol.ValueBytes, Bytes: kind.Data}
	case *rpc.Value_Counter:
		operation.Value = protocol.Value{Kind: protocol.ValueCounter, Counter: kind.Counter}
	default:
		return nil, connecterror.Encode(txerror.New(txerror.InvalidArgument, "value has neither data nor counter"))
	}
	return executeAccess(ctx, s, call.Msg, operation, newEmptyResponse[rpc.PutResponse])
}

// Delete implements rpc.TransactionServiceHandler.
func (s *Service) Delete(ctx context.Context, call *connect.Request[rpc.DeleteRequest]) (*connect.Response[rpc.DeleteResponse], error) {
	return executeAccess(ctx, s, call.Msg, protocol.Operation{Kind: protocol.OperationPut}, newEmptyResponse[rpc.DeleteResponse])
}

// Add implements rpc.TransactionServiceHandler.
func (s *Service) Add(ctx context.Context, call *connect.Request[rpc.AddRequest]) (*connect.Response[rpc.AddResponse], error) {
	operation := protocol.Operation{Kind: protocol.OperationAdd, Delta: call.Msg.Delta, Floor: call.Msg.Floor, Ceiling: math.MaxInt64}
	if call.Msg.Ceiling != nil {
		operation.Ceiling = *call.Msg.Ceiling
	}
	return executeAccess(ctx, s, call.Msg, operation, newEmptyResponse[rpc.AddResponse])
}
