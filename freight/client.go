package freight

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/txerror"
)

// ConflictTimeout is how long a Client retries a request that conflicts with another transaction. It
// outlasts the locks of one-shot bookings, and is short enough to report a hold as a conflict.
const ConflictTimeout = time.Second

// maxRetryAfter is the retry hint above which a booking, a cancel or a quote returns the node's refusal.
// Retrying through a lasting overload would keep the cluster overloaded after it.
const maxRetryAfter = 400 * time.Millisecond

// retryInterval is the mean delay before a repeat that this package, not package fencetx, decides on.
const retryInterval = 25 * time.Millisecond

// Client runs the freight procedures. It is safe for concurrent use.
//
// A business rejection is a Result with StatusRejected. Every error is or wraps a *fencetx.Error. Methods
// retry conflicts for ConflictTimeout, brief overloads, and outages and unknown outcomes until ctx ends. An
// error that does not match fencetx.ErrOutcomeUnknown means that the call changed nothing.
type Client struct {
	resolver
}

// NewClient returns a Client for a cluster whose nodes called Register. The caller closes cluster.
func NewClient(cluster *fencetx.Client) *Client {
	return &Client{resolver: resolver{cluster: cluster, spellings: &spellingCache{}}}
}

// Book commits or rejects a booking. Either answer is final for the ID: a repeat returns its current status,
// or ErrIDReused if the content differs. After fencetx.ErrOutcomeUnknown, call Book again.
func (c *Client) Book(ctx context.Context, booking Booking) (Result, error) {
	booking, err := c.prepareBooking(ctx, booking)
	if err != nil {
		return Result{}, err
	}
	return c.runBook(ctx, bookRequest{booking: booking}, Result{})
}

// runBook runs the book procedure until the ID has a recorded answer. It continues the counts in result.
func (c *Client) runBook(ctx context.Context, request bookRequest, result Result) (Result, error) {
	attempt := func(request bookRequest) (bookingState, error) {
		state, err := runProcedure(ctx, c, bookProcedure, request, &result)
		if stored, isKnown := decodeRepeat(err); isKnown {
			state, err, result.IsRepeat = stored, nil, true
		}
		return state, err
	}
	err := repeatWhileUnknown(ctx, func() error { return c.resolveBooking(ctx, request, &result, attempt) })
	return finishResult(result, err)
}

// resolveBooking calls attempt, which runs the book procedure, until it or a snapshot gives an answer.
func (c *Client) resolveBooking(ctx context.Context, request bookRequest, result *Result, attempt func(bookRequest) (bookingState, error)) error {
	for {
		state, err := attempt(request)
		if errors.Is(err, ErrAlreadyCommitted) {
			var info fencetx.RunInfo
			state, err = inspectProcedure.Run(ctx, c.cluster, request, fencetx.WithSnapshot(), fencetx.WithInfo(&info))
			switch {
			case err != nil:
			case state.status == StatusAbsent:
				continue
			default:
				result.IsRepeat, result.Timestamp = true, info.Timestamp
			}
		}
		if err != nil {
			return err
		}
		return result.setState(&request.booking, state)
	}
}

// setState copies the answer to a request with booking.
func (r *Result) setState(booking *Booking, state bookingState) error {
	if state.record == "" {
		r.Status, r.Berths = state.status, selectWindows(booking.Berths, state.choices)
		return nil
	}
	stored, err := decodeStoredBooking(booking.ID, state.record, state.choices)
	r.setStoredBooking(&stored)
	return err
}

func (r *Result) setStoredBooking(stored *StoredBooking) {
	r.Status, r.Berths, r.ExpiresAt, r.Revision = stored.Status, stored.Berths, stored.ExpiresAt, stored.Revision
}

// finishResult turns a rejection, which a procedure returns as an error, into a Result.
func finishResult(result Result, err error) (Result, error) {
	if !isRejection(err) {
		return result, err
	}
	result.Status, result.Reason, result.IsRepeat = StatusRejected, getRejectionReason(err), errors.Is(err, errAlreadyRejected)
	result.Rejection, result.Timestamp = GetRejection(err), 0
	return result, nil
}

// GetBooking returns the status and content of a booking, or ErrBookingNotFound if it has not committed. It reads under a lock, so it reflects
// every commit that any node has acknowledged, and the ID of an open hold is a conflict. ErrBookingNotFound
// does not resolve an unknown outcome, because the booking may commit later.
func (c *Client) GetBooking(ctx context.Context, bookingID string) (Result, error) {
	bookingID, err := c.resolveBookingID(ctx, bookingID)
	if err != nil {
		return Result{}, err
	}
	var result Result
	var output stringList
	err = repeatWhileUnknown(ctx, func() (err error) {
		output, err = runProcedure(ctx, c, readProcedure, stringList{bookingID}, &result)
		return err
	})
	if err != nil {
		return Result{}, err
	}
	stored, err := decodeExistingBooking(bookingID, output)
	if err != nil {
		return Result{}, err
	}
	result.setStoredBooking(&stored)
	result.Booking, result.IsArchived = &stored.Booking, stored.IsArchived
	return result, nil
}

// decodeExistingBooking decodes the output of readBookings for one ID, or returns ErrBookingNotFound.
func decodeExistingBooking(bookingID string, output stringList) (StoredBooking, error) {
	stored, err := decodeStoredBooking(bookingID, output[0], output[1])
	switch {
	case err != nil || stored.Status != StatusAbsent:
		return stored, err
	case stored.IsArchived:
		return stored, fencetx.NewIDExpiredError(bookingID)
	default:
		return stored, newBookingNotFoundError(bookingID)
	}
}

// ReadBookings returns the state and content of up to MaxRecords bookings from one snapshot, in order.
func (c *Client) ReadBookings(ctx context.Context, bookingIDs []string) ([]StoredBooking, error) {
	if err := validateBookingIDs(bookingIDs); err != nil {
		return nil, err
	}
	ids := idSet{bookingIDs: bookingIDs}
	if err := c.resolveIDs(ctx, &ids); err != nil {
		return nil, err
	}
	output, err := readProcedure.Run(ctx, c.cluster, ids.bookingIDs, fencetx.WithSnapshot())
	if err != nil {
		return nil, err
	}
	bookings := make([]StoredBooking, len(bookingIDs))
	for index, bookingID := range ids.bookingIDs {
		if bookings[index], err = decodeStoredBooking(bookingID, output[2*index], output[2*index+1]); err != nil {
			return nil, err
		}
	}
	return bookings, nil
}

// decodeStoredBooking decodes the two strings that readBookings returns for bookingID.
func decodeStoredBooking(bookingID, record, choices string) (StoredBooking, error) {
	if record == "" {
		return StoredBooking{Booking: Booking{ID: bookingID}}, nil
	}
	stored, err := decodeBookingRecord(bookingID, record)
	if err == nil {
		stored.Berths = selectWindows(stored.Booking.Berths, choices)
	}
	return stored, err
}

// Cancel returns a booking's slots, windows and money, exactly once. It returns StatusCancelled, also for
// a repeat, StatusExpired for a reservation that has expired, or ErrBookingNotFound.
func (c *Client) Cancel(ctx context.Context, bookingID string) (Result, error) {
	return c.runTransition(ctx, cancelProcedure, bookingID)
}

func (c *Client) runTransition(ctx context.Context, procedure *transitionProcedure, bookingID string) (Result, error) {
	bookingID, err := c.resolveBookingID(ctx, bookingID)
	if err != nil {
		return Result{}, err
	}
	var result Result
	err = repeatWhileUnknown(ctx, func() error {
		answer, err := runProcedure(ctx, c, procedure, rawString(bookingID), &result)
		if err == nil {
			result.Status, result.IsRepeat = answer.status, answer.isRepeat
		}
		return err
	})
	return result, err
}

// Quote reads committed state at one timestamp and takes no lock. Unless query.MaxStaleness is set, it
// reflects every commit that any node acknowledged before it.
func (c *Client) Quote(ctx context.Context, query Query) (Quote, error) {
	if err := query.validateFields(); err != nil {
		return Quote{}, err
	}
	ids := idSet{query: query}
	if err := c.resolveIDs(ctx, &ids); err != nil {
		return Quote{}, err
	}
	var info fencetx.RunInfo
	response, err := quoteProcedure.Run(ctx, c.cluster, quoteRequest(ids.query), fencetx.WithInfo(&info), fencetx.WithMaxRetryAfter(maxRetryAfter),
		fencetx.WithMinTimestamp(query.MinTimestamp), fencetx.WithMaxStaleness(query.MaxStaleness))
	response.Timestamp = info.Timestamp
	return Quote(response), err
}

// AdjustInventory adds each change's quantity to its record, in order and atomically, at most once for
// adjustmentID. An absent record is created, unless the quantity is negative. A change that would take a
// record below zero rejects them all.
func (c *Client) AdjustInventory(ctx context.Context, adjustmentID string, changes []Item) (Result, error) {
	request, err := c.prepareAdjustment(ctx, adjustmentID, changes)
	if err != nil {
		return Result{}, err
	}
	var result Result
	err = repeatWhileUnknown(ctx, func() error {
		_, err := runProcedure(ctx, c, adjustProcedure, request, &result)
		if errors.Is(err, ErrAlreadyCommitted) {
			err, result.IsRepeat = nil, true
		}
		if err == nil {
			result.Status = StatusCommitted
		}
		return err
	})
	return finishResult(result, err)
}

// runProcedure runs a read-write transaction, and records its timestamp and attempts in result. Its callers
// repeat it after an unknown outcome.
func runProcedure[In, Out any](ctx context.Context, c *Client, procedure *fencetx.Procedure[In, Out], input In, result *Result, options ...fencetx.RunOption) (Out, error) {
	var info fencetx.RunInfo
	options = append(append(make([]fencetx.RunOption, 0, 5), options...), fencetx.WithInfo(&info), fencetx.WithCallerRepeat(),
		fencetx.WithConflictTimeout(ConflictTimeout), fencetx.WithMaxRetryAfter(maxRetryAfter))
	output, err := procedure.Run(ctx, c.cluster, input, options...)
	result.Timestamp, result.AttemptCount = info.Timestamp, result.AttemptCount+info.AttemptCount
	return output, err
}

// repeatWhileUnknown calls the idempotent request until its outcome is known or ctx ends. It replaces
// fencetx.WithIdempotent, under which the error that reports a repeat would stay an unknown outcome.
func repeatWhileUnknown(ctx context.Context, request func() error) error {
	err := request()
	// Options.OnChange is an application's code.
	var nodeLosses fencetx.NodeLossGuard
	for errors.Is(err, fencetx.ErrOutcomeUnknown) && nodeLosses.CheckAttempt(err) == nil && waitForRetry(ctx) {
		next := request()
		switch final := nodeLosses.CheckAttempt(next); {
		case next == nil || isRejection(next) || errors.Is(next, ErrIDReused):
			return next
		case final != nil:
			failure := *txerror.Convert(final)
			failure.Code = fencetx.CodeOutcomeUnknown
			return &failure
		case fencetx.GetRetryClass(next) == fencetx.RetryNever:
			// The error is not recorded, so a paused node may still run the earlier attempt.
			return fmt.Errorf("%w; a repeat failed with: %v", err, next)
		}
	}
	return err
}

// waitForRetry sleeps for about retryInterval. It returns false if ctx ends first.
func waitForRetry(ctx context.Context) bool { return waitForRetryAfter(ctx, 0) }

func waitForRetryAfter(ctx context.Context, retryAfter time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(retryAfter + rand.N(2*retryInterval)):
		return ctx.Err() == nil
	}
}
