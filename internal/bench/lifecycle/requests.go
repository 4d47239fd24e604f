package lifecycle

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/bench/driver"
	"github.com/galloway-freight/fencetx/internal/bench/history"
	"github.com/galloway-freight/fencetx/internal/bench/request"
)

// repeatUntilAnswered gives each attempt the next client. An error about the data ends it, because none is expected.
func (g *group) repeatUntilAnswered(ctx context.Context, attempt func(context.Context, *freight.Client) error) error {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := attempt(attemptContext, g.Clients[(g.number+int(g.attemptCount.Add(1)))%len(g.Clients)])
		cancel()
		if err == nil {
			return nil
		}
		isFinal := errors.Is(err, fencetx.ErrInvalidArgument) || errors.Is(err, fencetx.ErrNotFound)
		if isFinal || !driver.SleepUntil(ctx, time.Now().Add(retryInterval)) {
			return fmt.Errorf("a request of %s: %w", g.name, err)
		}
	}
}

// recordExchange writes entry with the answer of attempt.
func (g *group) recordExchange(ctx context.Context, entry history.Entry, attempt func(context.Context, *freight.Client) (*history.Response, error)) error {
	start, failureCount := time.Now(), 0
	err := g.repeatUntilAnswered(ctx, func(ctx context.Context, client *freight.Client) (err error) {
		entry.Response, err = attempt(ctx, client)
		if err != nil {
			failureCount++
		} else if entry.Response != nil {
			entry.Response.AttemptCount += failureCount
		}
		return err
	})
	if err == nil {
		entry.Group = g.number
		g.History.WriteEntry(entry, start, time.Now())
	}
	return err
}

func (g *group) loadRecords(ctx context.Context) error {
	var items []freight.Item
	entry := history.Entry{Operation: history.OperationInitial}
	for kind, records := range map[freight.Kind][]freight.Record{freight.KindVoyage: g.query.Voyages, freight.KindAccount: g.query.Accounts} {
		for _, record := range records {
			items = append(items, freight.Item{Kind: kind, Site: record.Site, ID: record.ID, Quantity: recordQuantity})
			entry.Items = append(entry.Items, history.Item{Kind: kind.String(), Site: record.Site, ID: record.ID, Quantity: recordQuantity})
		}
	}
	for _, window := range g.query.Berths {
		items = append(items, freight.Item{Kind: freight.KindBerth, Site: window.Site, ID: window.Berth})
	}
	return g.recordExchange(ctx, entry, func(ctx context.Context, client *freight.Client) (*history.Response, error) {
		_, err := client.Load(ctx, items, nil)
		return nil, err
	})
}

func (g *group) sendQuote(ctx context.Context) error { return g.recordQuote(ctx, false) }

func (g *group) recordQuote(ctx context.Context, isLate bool) error {
	entry := history.Entry{Operation: history.OperationQuote, Query: request.DescribeQuery(g.query), IsLate: isLate}
	return g.recordExchange(ctx, entry, func(ctx context.Context, client *freight.Client) (*history.Response, error) {
		quote, err := client.Quote(ctx, g.query)
		return request.DescribeQuote(quote), err
	})
}

func (g *group) newStep(entry history.Entry, send func(context.Context, *freight.Client) (freight.Result, error)) step {
	if entry.Booking != nil {
		g.addLateRepeat(entry, send)
	}
	return func(ctx context.Context) error {
		return g.recordExchange(ctx, entry, func(ctx context.Context, client *freight.Client) (*history.Response, error) {
			result, err := send(ctx, client)
			return request.DescribeResult(result), err
		})
	}
}

func (g *group) newBook(booking freight.Booking) step {
	entry := history.Entry{Operation: history.OperationBook, Booking: request.DescribeBooking(booking)}
	return g.newStep(entry, func(ctx context.Context, client *freight.Client) (freight.Result, error) {
		return client.Book(ctx, booking)
	})
}

func (g *group) newReserve(booking freight.Booking, timeout time.Duration) step {
	entry := history.Entry{Operation: history.OperationReserve, Booking: request.DescribeBooking(booking), Timeout: timeout}
	return g.newStep(entry, func(ctx context.Context, client *freight.Client) (freight.Result, error) {
		return client.Reserve(ctx, booking, timeout)
	})
}

func (g *group) newAmend(booking freight.Booking) step {
	entry := history.Entry{Operation: history.OperationAmend, Booking: request.DescribeBooking(booking),
		AmendmentID: fmt.Sprintf("%s-%x", g.name, g.random.Uint64())}
	if g.turn != nil {
		entry.AmendmentID = g.turn.newID()
	}
	return g.newStep(entry, func(ctx context.Context, client *freight.Client) (freight.Result, error) {
		return client.Amend(ctx, entry.AmendmentID, booking)
	})
}

// newCall returns a request that has only a booking ID.
func (g *group) newCall(operation, bookingID string, method func(*freight.Client, context.Context, string) (freight.Result, error)) step {
	entry := history.Entry{Operation: operation, BookingID: bookingID}
	return g.newStep(entry, func(ctx context.Context, client *freight.Client) (freight.Result, error) {
		return method(client, ctx, bookingID)
	})
}

// findInListing is freight.Client.GetBooking through the listing of the group's account. An omitted booking has freight.StatusAbsent.
func (g *group) findInListing(client *freight.Client, ctx context.Context, bookingID string) (freight.Result, error) {
	page, err := client.ListBookings(ctx, freight.BookingQuery{Account: g.query.Accounts[0]})
	for _, stored := range page.Bookings {
		if stored.Booking.ID == bookingID {
			return freight.Result{Status: stored.Status, Berths: stored.Berths, Revision: stored.Revision, Booking: &stored.Booking}, nil
		}
	}
	return freight.Result{Status: freight.StatusAbsent}, err
}
