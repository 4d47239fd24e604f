// Package lifecycle sends racing reservations, amendments, confirmations and cancels for the history checker, and
// archives some of the bookings.
//
// Invariant: a group has records of its own, and each of its requests is repeated until it has an answer, so that
// the checker can search all orders of a group.
package lifecycle

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/bench/driver"
	"github.com/galloway-freight/fencetx/internal/bench/history"
	"github.com/galloway-freight/fencetx/internal/bench/request"
)

const (
	// Two bookings often need more than a record's quantity, and one sometimes does.
	recordQuantity, maxCount = 5, 6
	windowCount              = 3
	// otherSuffix follows the group's name in the ID of its competing booking, which is therefore no UUIDv7.
	otherSuffix = "-other"

	minTimeout, maxTimeout = 500 * time.Millisecond, 3 * time.Second
	attemptTimeout         = 5 * time.Second
	retryInterval          = 200 * time.Millisecond
	// maxRunningGroups bounds the requests that are being repeated during an outage.
	maxRunningGroups = 32
	// finalTimeout bounds the requests and expiries after the last fault.
	finalTimeout = 2 * time.Minute
)

var errFinalTimeout = errors.New("finalTimeout has passed")

// Config is the input of RunGroups.
type Config struct {
	Clients        []*freight.Client
	ClusterClients []*fencetx.Client
	Sites          []string
	History        *history.Writer
	Seed           uint64
	Interval       time.Duration
}

// RunGroups starts a group at each interval, and a last one when stop is closed. It returns when all have ended.
func RunGroups(ctx context.Context, config Config, stop <-chan struct{}) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var groups errgroup.Group
	groups.SetLimit(maxRunningGroups)
	runID, ticks := rand.Uint32(), time.Tick(config.Interval)
	turn := newArchiveTurn()
	hasExpired, err := turn.hasExpired(ctx, &config)
	if err != nil {
		return err
	}
	for number := 1; ; number++ {
		var next *archiveTurn
		if !hasExpired {
			next = turn.newSuccessor()
		}
		select {
		case <-stop:
			defer time.AfterFunc(finalTimeout, func() { cancel(errFinalTimeout) }).Stop()
			g := newGroup(&config, runID, number, next)
			return errors.Join(g.runAndArchive(ctx, g.runExpiry), groups.Wait())
		case <-ticks:
			if number%archivePeriod != 0 {
				next = nil
			}
			g := newGroup(&config, runID, number, next)
			isStarted := groups.TryGo(func() error { return g.runAndArchive(ctx, g.runRaces) })
			if isStarted && next != nil {
				turn = next
			}
		}
	}
}

// group has a reservation that several clients change at once, and a booking that competes for its records.
type group struct {
	*Config
	number int
	name   string
	// random belongs to the goroutine of runRaces or runExpiry.
	random       *rand.Rand
	query        freight.Query
	attemptCount atomic.Int64
	// turn is nil unless the group is archived. Its name and its amendment IDs are then UUIDv7s.
	turn        *archiveTurn
	lateRepeats []step
}

func newGroup(config *Config, runID uint32, number int, turn *archiveTurn) *group {
	g := &group{Config: config, number: number, name: fmt.Sprintf("group-%x-%d", runID, number), random: rand.New(rand.NewPCG(config.Seed, uint64(number)))}
	if turn != nil {
		g.turn, g.name = turn, turn.newID()
	}
	drawRecord := func(suffix string) freight.Record {
		return freight.Record{Site: g.Sites[g.random.IntN(len(g.Sites))], ID: g.name + suffix}
	}
	g.query.Voyages, g.query.Accounts = []freight.Record{drawRecord("-1"), drawRecord("-2")}, []freight.Record{drawRecord("")}
	for window := range int64(windowCount) {
		g.query.Berths = append(g.query.Berths, freight.BerthWindow{Site: drawRecord("").Site, Berth: g.name, Window: window})
	}
	return g
}

func (g *group) drawBooking(id string, maxCount int64) freight.Booking {
	account := g.query.Accounts[0]
	booking := freight.Booking{ID: id, Metadata: map[string]string{"reference": fmt.Sprint(g.random.Uint32())},
		Payment: freight.Payment{Site: account.Site, Account: account.ID, Amount: 1 + g.random.Int64N(maxCount/2)}}
	for _, index := range g.random.Perm(len(g.query.Voyages))[:1+g.random.IntN(len(g.query.Voyages))] {
		voyage := g.query.Voyages[index]
		booking.Slots = append(booking.Slots, freight.SlotRequest{Site: voyage.Site, Voyage: voyage.ID, Count: 1 + g.random.Int64N(maxCount)})
	}
	for range g.random.IntN(windowCount) {
		order := g.random.Perm(windowCount)
		booking.Berths = append(booking.Berths, freight.BerthRequest{Choices: []freight.BerthWindow{g.query.Berths[order[0]], g.query.Berths[order[1]]}})
	}
	return booking
}

// step is a request with its repeats, or a delay.
type step func(ctx context.Context) error

func runSteps(ctx context.Context, steps ...step) error {
	for _, runStep := range steps {
		if err := runStep(ctx); err != nil {
			return err
		}
	}
	return nil
}

// runExpiry gives every history an amendment and an expiry.
func (g *group) runExpiry(ctx context.Context) error {
	otherID := g.name + otherSuffix
	return runSteps(ctx, g.loadRecords, g.newBook(g.drawBooking(otherID, recordQuantity)), g.newAmend(g.drawBooking(otherID, recordQuantity)),
		g.newCall(history.OperationCancel, otherID, (*freight.Client).Cancel),
		g.newReserve(g.drawBooking(g.name, recordQuantity), minTimeout), g.readFinalState)
}

func (g *group) runRaces(ctx context.Context) error {
	timeout := (minTimeout + time.Duration(g.random.Int64N(int64(maxTimeout-minTimeout)))).Truncate(time.Millisecond)
	reserve := g.newReserve(g.drawBooking(g.name, recordQuantity), timeout)
	if err := runSteps(ctx, g.loadRecords, reserve); err != nil {
		return err
	}
	drawDelay := func(minRatio, maxRatio float64) step {
		delay := time.Duration(float64(timeout) * (minRatio + g.random.Float64()*(maxRatio-minRatio)))
		return func(ctx context.Context) error {
			driver.SleepUntil(ctx, time.Now().Add(delay))
			return ctx.Err()
		}
	}
	amend, otherID := g.newAmend(g.drawBooking(g.name, maxCount)), g.name+otherSuffix
	list := g.newCall(history.OperationListBookings, g.name, g.findInListing)
	clients := [][]step{
		{g.newBook(g.drawBooking(otherID, 2))},
		{g.sendQuote, g.sendQuote, drawDelay(0.3, 0.6), g.sendQuote, drawDelay(0.3, 0.6), g.sendQuote},
		{drawDelay(0, 0.1), amend, drawDelay(0, 1), g.newAmend(g.drawBooking(g.name, maxCount)), reserve},
		{drawDelay(0, 0.1), amend, g.newCall(history.OperationGetBooking, g.name, (*freight.Client).GetBooking)},
		{drawDelay(0, 0.1), amend, list, drawDelay(0, 1), list},
	}
	if g.random.IntN(3) > 0 {
		clients = append(clients, []step{drawDelay(0.6, 1.2), g.newCall(history.OperationConfirm, g.name, (*freight.Client).Confirm)})
	}
	if g.random.IntN(3) == 0 {
		clients = append(clients, []step{drawDelay(0.6, 1.2), g.newCall(history.OperationCancel, g.name, (*freight.Client).Cancel)})
	}
	var running errgroup.Group
	for _, steps := range clients {
		running.Go(func() error { return runSteps(ctx, steps...) })
	}
	if err := running.Wait(); err != nil {
		return err
	}
	return g.readFinalState(ctx)
}

// readFinalState waits for the expiry. After finalTimeout the history gets the last state, which is a violation.
func (g *group) readFinalState(ctx context.Context) error {
	entry := history.Entry{Operation: history.OperationFinal, Group: g.number, BookingID: g.name}
	var start, end time.Time
	err := g.repeatUntilAnswered(ctx, func(ctx context.Context, client *freight.Client) error {
		attemptStart := time.Now()
		result, err := client.GetBooking(ctx, g.name)
		if err != nil {
			return err
		}
		entry.Response, start, end = request.DescribeResult(result), attemptStart, time.Now()
		if result.Status == freight.StatusReserved {
			return &fencetx.Error{Code: fencetx.CodeUnavailable, Message: "the reservation has not expired"}
		}
		return nil
	})
	if err == nil || entry.Response != nil && errors.Is(context.Cause(ctx), errFinalTimeout) {
		g.History.WriteEntry(entry, start, end)
	}
	if err != nil {
		return err
	}
	return g.sendQuote(ctx)
}
