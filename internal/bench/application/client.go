package application

import (
	"context"
	"errors"
	"slices"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
)

// Client is a freight.Client whose bookings are the application's.
type Client struct {
	*freight.Client
	cluster *fencetx.Client
}

// NewClient returns a Client for a cluster whose nodes called Register. The caller closes cluster.
func NewClient(cluster *fencetx.Client) *Client {
	return &Client{Client: freight.NewClient(cluster), cluster: cluster}
}

// Book commits or rejects a booking, at most once for its ID.
func (c *Client) Book(ctx context.Context, booking freight.Booking) (freight.Result, error) {
	var info fencetx.RunInfo
	output, err := bookProcedure.Run(ctx, c.cluster, booking, fencetx.WithIdempotencyKey(booking.ID), fencetx.WithInfo(&info))
	result := freight.Result{Berths: output.Berths, Timestamp: info.Timestamp, AttemptCount: info.AttemptCount}
	if err == nil {
		result.Status = freight.StatusCommitted
	} else if errors.Is(err, errRejected) {
		result.Status, err = freight.StatusRejected, nil
	}
	return result, err
}

// ReadBookings returns each booking's record, with those of its choices that it holds. The state must not change meanwhile.
func (c *Client) ReadBookings(ctx context.Context, bookingIDs []string) ([]freight.StoredBooking, error) {
	bookings, err := readProcedure.Run(ctx, c.cluster, bookingIDs, fencetx.WithSnapshot())
	if err != nil {
		return nil, err
	}
	stored := make([]freight.StoredBooking, len(bookings))
	var query freight.Query
	var bookingIndexes []int
	for index, booking := range bookings {
		if booking == nil {
			continue
		}
		stored[index] = freight.StoredBooking{Status: freight.StatusCommitted, Booking: *booking}
		for _, berth := range booking.Berths {
			query.Berths = append(query.Berths, berth.Choices...)
			bookingIndexes = append(bookingIndexes, slices.Repeat([]int{index}, len(berth.Choices))...)
		}
	}
	quote, err := c.Quote(ctx, query)
	for position, holder := range quote.Berths {
		if index := bookingIndexes[position]; holder == bookingIDs[index] {
			stored[index].Berths = append(stored[index].Berths, query.Berths[position])
		}
	}
	return stored, err
}
