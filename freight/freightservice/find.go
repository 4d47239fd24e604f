package freightservice

import (
	"context"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightv1"
)

func (s service) ListBookings(ctx context.Context, request *connect.Request[freightv1.ListBookingsRequest]) (*connect.Response[freightv1.ListBookingsResponse], error) {
	message := request.Msg
	query := freight.BookingQuery{Limit: int(message.Limit), Cursor: message.Cursor}
	if message.Voyage != "" {
		query.Voyage = freight.Record{Site: message.Site, ID: message.Voyage}
	}
	if message.Account != "" {
		query.Account = freight.Record{Site: message.Site, ID: message.Account}
	}
	page, err := s.client.ListBookings(ctx, query)
	return connect.NewResponse(&freightv1.ListBookingsResponse{Bookings: convertList(page.Bookings, encodeListedBooking), Cursor: page.Cursor,
		Timestamp: int64(page.Timestamp)}), err
}

func encodeListedBooking(stored freight.StoredBooking) *freightv1.ListedBooking {
	return &freightv1.ListedBooking{Booking: encodeBooking(&stored.Booking), Status: statuses[stored.Status],
		Berths: encodeWindows(stored.Berths), Revision: stored.Revision, ExpiresAt: encodeTime(stored.ExpiresAt)}
}

func (s service) FindFreeWindows(ctx context.Context, request *connect.Request[freightv1.FindFreeWindowsRequest]) (*connect.Response[freightv1.FindFreeWindowsResponse], error) {
	message := request.Msg
	page, err := s.client.FindFreeWindows(ctx, freight.WindowQuery{Site: message.Site, Berth: message.Berth,
		StartWindow: message.StartWindow, EndWindow: message.EndWindow, Limit: int(message.Limit)})
	return connect.NewResponse(&freightv1.FindFreeWindowsResponse{Windows: page.Windows, NextWindow: page.NextWindow,
		Timestamp: int64(page.Timestamp)}), err
}
