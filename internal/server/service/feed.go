package service

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/changefeed"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

// Emit implements rpc.TransactionServiceHandler.
func (s *Service) Emit(ctx context.Context, call *connect.Request[rpc.EmitRequest]) (*connect.Response[rpc.EmitResponse], error) {
	var w wire.Writer
	event := call.Msg.Event
	changefeed.PutEvent(&w, event.GetTopic(), event.GetKey(), event.GetValue())
	request := protocol.Request{Kind: protocol.RequestEmit, Arguments: w.Data, OperationID: call.Msg.OperationId,
		FailsParent: call.Msg.RollbackOnFailure}
	return executeOnHandle(ctx, s, call.Msg.Handle, request, newEmptyResponse[rpc.EmitResponse])
}

// ReadFeed implements rpc.TransactionServiceHandler.
func (s *Service) ReadFeed(ctx context.Context, call *connect.Request[rpc.ReadFeedRequest]) (*connect.Response[rpc.ReadFeedResponse], error) {
	message := call.Msg
	query := changefeed.Query{Filter: changefeed.NewFilter(message.Topics, message.Partition, message.PartitionCount), Cursor: message.Cursor,
		After: clock.Timestamp(message.AfterTimestamp), Limit: int(message.Limit), Wait: convertMilliseconds(message.WaitMs)}
	return executeRequest(ctx, s, query.NewRequest(ctx), func(response protocol.Response) *rpc.ReadFeedResponse {
		page := changefeed.ReadPage(&wire.Reader{Data: response.Result})
		result := &rpc.ReadFeedResponse{Cursor: page.FormatCursor(&query.Filter, page.Next), HasMore: page.HasMore}
		for _, change := range page.IterateChanges() {
			encoded := &rpc.Change{Timestamp: int64(change.Timestamp), Time: timestamppb.New(change.GetTime())}
			for event := range change.IterateEvents() {
				encoded.Events = append(encoded.Events, &rpc.Event{Topic: string(event.Topic), Key: string(event.Key), Value: event.Value})
			}
			result.Changes = append(result.Changes, encoded)
		}
		return result
	})
}
