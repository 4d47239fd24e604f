package freightservice

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightv1"
)

func (s service) ReadChanges(
	ctx context.Context, request *connect.Request[freightv1.ReadChangesRequest],
) (*connect.Response[freightv1.ReadChangesResponse], error) {
	message := request.Msg
	page, err := s.client.ReadChanges(ctx, fencetx.FeedRequest{Cursor: fencetx.Cursor(message.Cursor), After: fencetx.Timestamp(message.AfterTimestamp),
		Partition: message.Partition, PartitionCount: message.PartitionCount, Limit: int(message.Limit),
		Wait: time.Duration(message.WaitMs) * time.Millisecond})
	return connect.NewResponse(&freightv1.ReadChangesResponse{Changes: convertList(page.Changes, encodeChange), Cursor: string(page.Cursor),
		HasMore: page.HasMore}), err
}

func encodeChange(change freight.Change) *freightv1.BookingChange {
	return &freightv1.BookingChange{BookingId: change.Booking.ID, Status: statuses[change.Status], Booking: encodeBooking(&change.Booking),
		Berths: encodeWindows(change.Berths), Revision: change.Revision, ExpiresAt: encodeTime(change.ExpiresAt),
		CommitTimestamp: int64(change.Timestamp), CommitTime: encodeTime(change.Time), IndexInTransaction: uint32(change.IndexInTransaction),
		Caller: change.Caller}
}
