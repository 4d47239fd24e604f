// Package publicapi sends freight requests through the public service, with a stock gRPC or HTTP/JSON client.
//
// Invariant: once an attempt may have committed, a request ends with an answer or with an unknown outcome.
package publicapi

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightv1"
	"github.com/galloway-freight/fencetx/internal/bench/driver"
	"github.com/galloway-freight/fencetx/internal/container"
)

const (
	// failoverTimeout bounds an attempt. A node that is cut off would otherwise keep the request until its deadline.
	failoverTimeout = 2 * time.Second
	// A Client avoids a node for failoverPeriod if it fails an attempt and has answered none for maxSilence.
	failoverPeriod, maxSilence = 3 * time.Second, 500 * time.Millisecond
	retryInterval              = 25 * time.Millisecond
)

// Client has the methods of freight.Client that the scheduled traffic uses. It adds to its connections only what a
// load balancer would: after an outage it repeats the request at the next node. It is safe for concurrent use.
type Client struct {
	connections []Connection
	// Both have a time.Time.UnixNano for each connection, or 0.
	answeredAt, avoidedUntil []atomic.Int64
}

// NewClient returns a Client that prefers connections in their order.
func NewClient(connections []Connection) *Client {
	return &Client{connections: connections, answeredAt: make([]atomic.Int64, len(connections)),
		avoidedUntil: make([]atomic.Int64, len(connections))}
}

func (c *Client) selectConnection() int {
	for index := range c.connections {
		if until := c.avoidedUntil[index].Load(); until == 0 || until < time.Now().UnixNano() {
			return index
		}
	}
	return 0
}

func (c *Client) callMethod(ctx context.Context, method string, request, response proto.Message) (attemptCount int, _ error) {
	var unknownOutcome error
	for index := c.selectConnection(); ; index = (index + 1) % len(c.connections) {
		attemptCount++
		attemptContext, cancel := context.WithTimeout(ctx, failoverTimeout)
		err := c.connections[index].CallMethod(attemptContext, method, request, response)
		isTimeout := attemptContext.Err() != nil
		cancel()
		if err == nil {
			c.answeredAt[index].Store(time.Now().UnixNano())
			return attemptCount, nil
		}
		err = connecterror.Decode(err, method != freightv1.FreightServiceQuoteProcedure)
		if errors.Is(err, fencetx.ErrOutcomeUnknown) {
			unknownOutcome = err
		} else if !isTimeout && !errors.Is(err, fencetx.ErrUnavailable) {
			return attemptCount, cmp.Or(unknownOutcome, err)
		}
		if !driver.SleepUntil(ctx, time.Now().Add(retryInterval)) {
			return attemptCount, cmp.Or(unknownOutcome, err)
		}
		if time.Since(time.Unix(0, c.answeredAt[index].Load())) > maxSilence {
			c.avoidedUntil[index].Store(time.Now().Add(failoverPeriod).UnixNano())
		}
	}
}

var statuses = map[freightv1.BookingStatus]freight.Status{
	freightv1.BookingStatus_BOOKING_STATUS_COMMITTED: freight.StatusCommitted,
	freightv1.BookingStatus_BOOKING_STATUS_CANCELLED: freight.StatusCancelled,
	freightv1.BookingStatus_BOOKING_STATUS_REJECTED:  freight.StatusRejected,
}

// Book is freight.Client.Book. AttemptCount omits the node's own retries.
func (c *Client) Book(ctx context.Context, booking freight.Booking) (freight.Result, error) {
	message := &freightv1.Booking{
		Id: booking.ID, SkipLocked: booking.SkipLocked, NoWait: booking.NoWait,
		Slots: container.ConvertSlice(booking.Slots, func(slot freight.SlotRequest) *freightv1.SlotRequest {
			return &freightv1.SlotRequest{Site: slot.Site, Voyage: slot.Voyage, Count: slot.Count}
		}),
		Berths: container.ConvertSlice(booking.Berths, func(berth freight.BerthRequest) *freightv1.BerthRequest {
			return &freightv1.BerthRequest{Choices: container.ConvertSlice(berth.Choices, encodeWindow)}
		}),
	}
	if payment := booking.Payment; payment != (freight.Payment{}) {
		message.Payment = &freightv1.Payment{Site: payment.Site, Account: payment.Account, Amount: payment.Amount}
	}
	var response freightv1.BookResponse
	attemptCount, err := c.callMethod(ctx, freightv1.FreightServiceBookProcedure, &freightv1.BookRequest{Booking: message}, &response)
	return freight.Result{
		Status: statuses[response.Status], Reason: response.Reason, Timestamp: fencetx.Timestamp(response.CommitTimestamp),
		AttemptCount: attemptCount,
		Berths: container.ConvertSlice(response.Berths, func(window *freightv1.BerthWindow) freight.BerthWindow {
			return freight.BerthWindow{Site: window.Site, Berth: window.Berth, Window: window.Window}
		}),
	}, err
}

func encodeWindow(window freight.BerthWindow) *freightv1.BerthWindow {
	return &freightv1.BerthWindow{Site: window.Site, Berth: window.Berth, Window: window.Window}
}

// Cancel is freight.Client.Cancel.
func (c *Client) Cancel(ctx context.Context, bookingID string) (freight.Result, error) {
	var response freightv1.CancelResponse
	attemptCount, err := c.callMethod(ctx, freightv1.FreightServiceCancelProcedure, &freightv1.CancelRequest{BookingId: bookingID}, &response)
	return freight.Result{Status: statuses[response.Status], Timestamp: fencetx.Timestamp(response.CommitTimestamp), AttemptCount: attemptCount}, err
}

// Quote is freight.Client.Quote.
func (c *Client) Quote(ctx context.Context, query freight.Query) (freight.Quote, error) {
	request := &freightv1.QuoteRequest{
		MinTimestamp: int64(query.MinTimestamp), MaxStalenessMs: uint32(query.MaxStaleness.Milliseconds()),
		Berths: container.ConvertSlice(query.Berths, func(window freight.BerthWindow) *freightv1.BerthQuote {
			return &freightv1.BerthQuote{Site: window.Site, Berth: window.Berth, Window: window.Window}
		}),
		Voyages: container.ConvertSlice(query.Voyages, func(voyage freight.Record) *freightv1.VoyageQuote {
			return &freightv1.VoyageQuote{Site: voyage.Site, Voyage: voyage.ID}
		}),
		Accounts: container.ConvertSlice(query.Accounts, func(account freight.Record) *freightv1.AccountQuote {
			return &freightv1.AccountQuote{Site: account.Site, Account: account.ID}
		}),
	}
	var response freightv1.QuoteResponse
	_, err := c.callMethod(ctx, freightv1.FreightServiceQuoteProcedure, request, &response)
	return freight.Quote{
		Voyages:   container.ConvertSlice(response.Voyages, (*freightv1.VoyageQuote).GetQuantity),
		Berths:    container.ConvertSlice(response.Berths, (*freightv1.BerthQuote).GetBookingId),
		Accounts:  container.ConvertSlice(response.Accounts, (*freightv1.AccountQuote).GetQuantity),
		Timestamp: fencetx.Timestamp(response.Timestamp),
	}, err
}
