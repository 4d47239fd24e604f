package freight_test

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func TestPagesEndOverLongRoundTrips(t *testing.T) {
	if testing.Short() {
		t.Skip("its 19,200 berth requests take a minute under the race detector")
	}
	virtualtest.Run(t, testPagesEndOverLongRoundTrips)
}

func testPagesEndOverLongRoundTrips(t *testing.T) {
	const bookingCount, takenCount = 600, 600 * freight.MaxBerthRequests
	f := newFixture(t, startCluster(t, fencetxtest.Options{StableLeaders: true, RoundTrip: 300 * time.Millisecond}))
	var cancel context.CancelFunc
	f.ctx, cancel = context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	voyage := f.createVoyage(siteA, "V", bookingCount)
	f.loadItems(freight.Item{Kind: freight.KindBerth, Site: siteB, ID: "B"})
	var bookings errgroup.Group
	bookings.SetLimit(100)
	for number := range bookingCount {
		booking := f.newBooking("", withSlots(voyage, 1))
		booking.ID = fmt.Sprint("b", number)
		for index := range freight.MaxBerthRequests {
			window := int64(number*freight.MaxBerthRequests + index)
			withBerth(freight.BerthWindow{Site: siteB, Berth: "B", Window: window}, freight.BerthWindow{Site: siteB, Berth: "B", Window: window + takenCount})(&booking)
		}
		bookings.Go(func() error {
			_, err := f.repeatWhileRetryable(func() (freight.Result, error) { return f.client.Book(f.ctx, booking) })
			return err
		})
	}
	if err := bookings.Wait(); err != nil {
		t.Fatal("setup:", err)
	}
	runWithTimeout := func(name string, run func(context.Context) error) {
		ctx, cancel := context.WithTimeout(f.ctx, 2*time.Minute)
		defer cancel()
		if err := run(ctx); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	for name, test := range map[string]struct {
		query         freight.BookingQuery
		expectedCount int
	}{
		"full listing":     {freight.BookingQuery{Voyage: voyage, Limit: freight.MaxListedBookings}, bookingCount},
		"filtered listing": {freight.BookingQuery{Voyage: voyage, Limit: 20, Statuses: freight.NewStatusSet(freight.StatusCancelled)}, 0},
	} {
		runWithTimeout(name, func(ctx context.Context) error {
			for query, count := test.query, 0; ; {
				page, err := f.clients[2].ListBookings(ctx, query)
				if count, query.Cursor = count+len(page.Bookings), page.Cursor; err == nil && page.Cursor == "" && count != test.expectedCount {
					return fmt.Errorf("the pages have %d bookings, expected %d", count, test.expectedCount)
				} else if err != nil || page.Cursor == "" {
					return err
				}
			}
		})
	}
	runWithTimeout("free windows", func(ctx context.Context) error {
		for query := (freight.WindowQuery{Site: siteB, Berth: "B", Limit: 1}); ; {
			page, err := f.client.FindFreeWindows(ctx, query)
			if query.StartWindow = page.NextWindow; len(page.Windows) > 0 && page.Windows[0] != takenCount {
				return fmt.Errorf("the first free window is %d, expected %d", page.Windows[0], takenCount)
			} else if err != nil || len(page.Windows) > 0 {
				return err
			}
		}
	})
	runWithTimeout("archive", func(ctx context.Context) error {
		summary, err := f.client.Archive(ctx, fencetx.RetentionRequest{Directory: t.TempDir()}, freight.Horizon{BeforeWindow: math.MaxInt64})
		if err == nil && summary.Bookings.TombstoneCount != bookingCount {
			return fmt.Errorf("the summary is %v, expected %d tombstones", summary, bookingCount)
		}
		return err
	})
}
