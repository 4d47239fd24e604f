package driver

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/bench/history"
	"github.com/galloway-freight/fencetx/internal/bench/request"
)

// The bookings of one round of late requests.
var lateRoles = [...]string{"owner", "late", "successor"}

// LateRequests withholds requests until their repeats have been answered and their windows have been freed.
// Its records are outside the workload, so only the history checks them.
type LateRequests struct {
	driver *Driver
	// berth exists at every site, and is the prefix of the booking IDs.
	berth      string
	roundCount int
}

// NewLateRequests creates the berths of the late requests. The Driver must have a history.
func (d *Driver) NewLateRequests(ctx context.Context) (*LateRequests, error) {
	l := &LateRequests{driver: d, berth: fmt.Sprintf("late-%x", rand.Uint64())}
	var items []freight.Item
	for _, site := range d.Source.GetSites() {
		items = append(items, freight.Item{Kind: freight.KindBerth, Site: site, ID: l.berth})
	}
	_, err := d.homes[0][0].freight.Load(ctx, items, nil)
	return l, err
}

// RunRounds starts a round at each interval until stop is closed, and returns when all have ended.
func (l *LateRequests) RunRounds(ctx context.Context, interval time.Duration, stop <-chan struct{}) {
	var rounds sync.WaitGroup
	defer rounds.Wait()
	for ticks := time.Tick(interval); ; l.roundCount++ {
		select {
		case <-stop:
			return
		case <-ticks:
			round := l.roundCount
			rounds.Go(func() { l.runRound(ctx, round) })
		}
	}
}

func (l *LateRequests) getWindow(round int) freight.BerthWindow {
	sites := l.driver.Source.GetSites()
	return freight.BerthWindow{Site: sites[round%len(sites)], Berth: l.berth, Window: int64(round)}
}

func (l *LateRequests) listBookings(round int) (bookings [len(lateRoles)]freight.Booking) {
	for index, role := range lateRoles {
		bookings[index] = freight.Booking{ID: fmt.Sprint(l.berth, "-", round, "-", role), SkipLocked: true,
			Berths: []freight.BerthRequest{{Choices: []freight.BerthWindow{l.getWindow(round)}}}}
	}
	return bookings
}

// runRound lets the repeat of a request be rejected or, in every third round, commit. It then frees the window,
// delivers the request itself, and gives the window to a successor.
func (l *LateRequests) runRound(ctx context.Context, round int) {
	d, bookings := l.driver, l.listBookings(round)
	owner, late, successor := bookings[0], bookings[1], bookings[2]
	if round%3 == 2 {
		owner = late
	}
	var delayedSince time.Time
	book := func(booking freight.Booking) func(context.Context, *home) error {
		return func(ctx context.Context, from *home) error {
			_, err := d.exchangeBook(ctx, from, booking, time.Now())
			return err
		}
	}
	steps := []func(context.Context, *home) error{
		book(owner),
		func(ctx context.Context, from *home) error {
			delayedSince = time.Now()
			return book(late)(ctx, from)
		},
		func(ctx context.Context, from *home) error {
			_, err := d.exchangeCancel(ctx, from, owner.ID)
			return err
		},
		func(ctx context.Context, from *home) error {
			_, err := d.exchangeBook(ctx, from, late, delayedSince)
			return err
		},
		book(successor),
	}
	if round%4 == 3 {
		// The successor then starts at the window's site while the cancel's outcome travels.
		steps[3], steps[4] = steps[4], steps[3]
	}
	for index, step := range steps {
		from := d.selectHome((round+max(3-index, 0))%len(d.homes), 0)
		// The history has every failure, and the final state decides an outcome that remains unknown.
		if repeatUntilAnswered(ctx, func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, d.Timeout)
			defer cancel()
			return step(ctx, from)
		}) != nil {
			return
		}
	}
}

// RecordFinalState adds the bookings and windows of all rounds to the history. RunRounds must have returned.
func (l *LateRequests) RecordFinalState(ctx context.Context) error {
	var bookingIDs []string
	var windows []freight.BerthWindow
	for round := range l.roundCount {
		windows = append(windows, l.getWindow(round))
		for _, booking := range l.listBookings(round) {
			bookingIDs = append(bookingIDs, booking.ID)
		}
	}
	client, log, start := l.driver.homes[0][0].freight, l.driver.History, time.Now()
	for part := range slices.Chunk(bookingIDs, freight.MaxRecords) {
		stored, err := client.ReadBookings(ctx, part)
		if err != nil {
			return fmt.Errorf("read the bookings of the late requests: %w", err)
		}
		log.WriteEntry(history.Entry{Operation: history.OperationFinal, Stored: request.DescribeStoredBookings(stored)}, start, time.Now())
	}
	for part := range slices.Chunk(windows, freight.MaxRecords) {
		query := freight.Query{Berths: part}
		quote, err := client.Quote(ctx, query)
		if err != nil {
			return fmt.Errorf("read the windows of the late requests: %w", err)
		}
		entry := history.Entry{Operation: history.OperationFinal, Query: request.DescribeQuery(query), Response: request.DescribeQuote(quote)}
		log.WriteEntry(entry, start, time.Now())
	}
	return nil
}
