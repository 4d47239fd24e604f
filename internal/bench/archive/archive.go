// Package archive fills a cluster with past bookings, much faster than they could be booked. Each has the
// records that a real one leaves: its own, and those of two berth windows. It changes no counter.
//
// The procedures write freight records without the rules of that application, so only a node that
// enables fault injection should register them.
package archive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
)

// ErrMismatch distinguishes a wrong booking from a failed read in the error of Verify.
var ErrMismatch = errors.New("a stored booking differs")

const (
	// MaxBookingCount bounds an archive.
	MaxBookingCount = 1_000_000_000
	// batchLength keeps one transaction's work at a node to a few milliseconds.
	batchLength = 500
	// batchesPerClient is enough transactions to hide the wide-area round trips.
	batchesPerClient = 16
	// sampleLength is the number of bookings that Verify reads in one snapshot, and sampleCount the number of snapshots.
	sampleLength, sampleCount = 100, 100
)

// Store writes the first bookingCount bookings of s. onProgress receives the number stored so far, on any goroutine.
func (s *Spec) Store(ctx context.Context, clients []*fencetx.Client, bookingCount int, onProgress func(storedCount int)) error {
	var nextIndex, storedCount atomic.Int64
	workers, ctx := errgroup.WithContext(ctx)
	for worker := range batchesPerClient * len(clients) {
		workers.Go(func() error {
			for {
				first := int(nextIndex.Add(batchLength)) - batchLength
				if first >= bookingCount {
					return nil
				}
				request := batchRequest{Spec: *s, First: first, End: bookingCount}
				if _, err := storeBatch.Run(ctx, clients[worker%len(clients)], request, fencetx.WithIdempotent()); err != nil {
					return fmt.Errorf("store the bookings from index %d: %w", first, err)
				}
				onProgress(int(storedCount.Add(int64(min(batchLength, bookingCount-first)))))
			}
		})
	}
	return workers.Wait()
}

// Verify compares a random sample of the first bookingCount bookings with what the freight API returns.
func (s *Spec) Verify(ctx context.Context, client *freight.Client, bookingCount int) error {
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(batchesPerClient)
	for range min(sampleCount, bookingCount) {
		readers.Go(func() error {
			expected, ids := make([]freight.Booking, sampleLength), make([]string, sampleLength)
			for position := range expected {
				expected[position] = s.generateBooking(rand.IntN(bookingCount))
				ids[position] = expected[position].ID
			}
			actual, err := client.ReadBookings(ctx, ids)
			for position, stored := range actual {
				if stored.Status != freight.StatusCommitted || !reflect.DeepEqual(stored.Booking, expected[position]) {
					return fmt.Errorf("%w: %q is %+v, expected the committed booking %+v", ErrMismatch, ids[position], stored, expected[position])
				}
			}
			return err
		})
	}
	return readers.Wait()
}
