package freightservice

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightv1"
)

func (s service) ListBookings(
	ctx context.Context, request *connect.Request[freightv1.ListBookingsRequest],
) (*connect.Response[freightv1.ListBookingsResponse], error) {
	message := request.Msg
	query := freight.BookingQuery{Limit: int(message.Limit), Cursor: message.Cursor,
		Statuses: freight.NewStatusSet(convertList(message.Statuses, decodeStatus)...)}
	order, isKnown := bookingOrders[message.Order]
	if !isKnown {
		return nil, fmt.Errorf("order %d is unknown: %w", message.Order, freight.ErrInvalidField)
	}
	query.Order = order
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

var bookingOrders = map[freightv1.BookingOrder]fencetx.Order{
	freightv1.BookingOrder_BOOKING_ORDER_UNSPECIFIED: fencetx.OrderAny,
	freightv1.BookingOrder_BOOKING_ORDER_ASCENDING:   fencetx.OrderAscending,
	freightv1.BookingOrder_BOOKING_ORDER_DESCENDING:  fencetx.OrderDescending,
}

// decodeStatus returns freight.StatusAbsent for an unknown value.
func decodeStatus(message freightv1.BookingStatus) freight.Status {
	for status, encoded := range statuses {
		if encoded == message {
			return status
		}
	}
	return freight.StatusAbsent
}

func (s service) ListVoyages(
	ctx context.Context, request *connect.Request[freightv1.ListVoyagesRequest],
) (*connect.Response[freightv1.ListVoyagesResponse], error) {
	message := request.Msg
	page, err := s.client.ListVoyages(ctx, freight.VoyageQuery{Site: message.Site, Prefix: message.Prefix, Limit: int(message.Limit), Cursor: message.Cursor})
	voyages := encodeList(page.Voyages, func(encoded *freightv1.VoyageQuote, voyage *freight.Item, _ int) {
		encoded.Site, encoded.Voyage, encoded.Quantity = voyage.Site, voyage.ID, &voyage.Quantity
	})
	return connect.NewResponse(&freightv1.ListVoyagesResponse{Voyages: voyages, Cursor: page.Cursor, Timestamp: int64(page.Timestamp)}), err
}

func encodeListedBooking(stored freight.StoredBooking) *freightv1.ListedBooking {
	return &freightv1.ListedBooking{Booking: encodeBooking(&stored.Booking), Status: statuses[stored.Status],
		Berths: encodeWindows(stored.Berths), Revision: stored.Revision, ExpiresAt: encodeTime(stored.ExpiresAt)}
}

func (s service) FindFreeWindows(
	ctx context.Context, request *connect.Request[freightv1.FindFreeWindowsRequest],
) (*connect.Response[freightv1.FindFreeWindowsResponse], error) {
	message := request.Msg
	page, err := s.client.FindFreeWindows(ctx, freight.WindowQuery{Site: message.Site, Berth: message.Berth,
		StartWindow: message.StartWindow, EndWindow: message.EndWindow, Limit: int(message.Limit)})
	return connect.NewResponse(&freightv1.FindFreeWindowsResponse{Windows: page.Windows, NextWindow: page.NextWindow,
		Timestamp: int64(page.Timestamp)}), err
}
