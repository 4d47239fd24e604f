package main

import (
	"context"
	"slices"

	"github.com/galloway-freight/fencetx/freight"
)

const (
	// maxBatchBytes is half the limit on a transaction's events. Each amendment emits its whole booking.
	maxBatchBytes = 512 << 10
	// readPageSize keeps the result of one ReadBookings small.
	readPageSize = 100
)

// batch has the bookings of one transaction. No two list the same window: an amendment frees its windows and takes them
// again, so parallel ones would deadlock.
type batch struct {
	bookingIDs []string
	byteCount  int
	windows    map[freight.BerthWindow]bool
}

// tryAddBooking reports whether the booking with bookingID fits into b.
func (b *batch) tryAddBooking(bookingID string, byteCount int, windows []freight.BerthWindow) bool {
	isFull := len(b.bookingIDs) == maxBatchSize || len(b.bookingIDs) > 0 && b.byteCount+byteCount > maxBatchBytes
	if isFull || slices.ContainsFunc(windows, func(window freight.BerthWindow) bool { return b.windows[window] }) {
		return false
	}
	b.bookingIDs, b.byteCount = append(b.bookingIDs, bookingID), b.byteCount+byteCount
	for _, window := range windows {
		b.windows[window] = true
	}
	return true
}

// planBatches adds each booking to the first batch into which it fits.
func planBatches(ctx context.Context, client *freight.Client, bookingIDs []string) (batches []*batch, _ error) {
	for page := range slices.Chunk(bookingIDs, readPageSize) {
		bookings, err := client.ReadBookings(ctx, page)
		if err != nil {
			return nil, err
		}
		for _, stored := range bookings {
			batches = addToBatches(batches, &stored)
		}
	}
	return batches, nil
}

func addToBatches(batches []*batch, stored *freight.StoredBooking) []*batch {
	var windows []freight.BerthWindow
	for _, request := range stored.Booking.Berths {
		windows = append(windows, request.Choices...)
	}
	byteCount := len(stored.FormatDocument())
	for index := 0; ; index++ {
		if index == len(batches) {
			batches = append(batches, &batch{windows: map[freight.BerthWindow]bool{}})
		}
		if batches[index].tryAddBooking(stored.Booking.ID, byteCount, windows) {
			return batches
		}
	}
}
