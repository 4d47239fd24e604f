package freight

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/galloway-freight/fencetx"
)

// Amend replaces the content of the booking with booking.ID, at most once for amendmentID. The result is that of a
// cancel and a new booking in one transaction, so the new content may use what the old one held. A rejection leaves the
// booking unchanged, and is final for amendmentID. A repeat returns the booking's current status and windows.
func (c *Client) Amend(ctx context.Context, amendmentID string, booking Booking) (Result, error) {
	request := amendRequest{id: amendmentID, booking: booking}
	if err := request.validateFields(); err != nil {
		return Result{}, err
	}
	booking, err := c.prepareBooking(ctx, booking)
	if err != nil {
		return Result{}, err
	}
	request.booking = booking
	var result Result
	err = repeatWhileUnknown(ctx, func() error {
		state, err := runProcedure(ctx, c, amendProcedure, request, &result)
		if errors.Is(err, ErrAlreadyCommitted) {
			var info fencetx.RunInfo
			state, err = readStateProcedure.Run(ctx, c.cluster, rawString(booking.ID), fencetx.WithSnapshot(), fencetx.WithInfo(&info))
			result.IsRepeat, result.Timestamp = true, info.Timestamp
		}
		if err != nil {
			return err
		}
		return result.setState(&booking, state)
	})
	return finishResult(result, err)
}

func (r *amendRequest) validateFields() error {
	return cmp.Or(validateName("amendmentId", r.id), validateName("amendmentId", NormalizeID(r.id)), r.booking.Validate())
}

// amendBooking is the root of an amendment. It inserts the amendment's ID in parallel with the work (rule N5).
func amendBooking(ctx context.Context, tx *fencetx.Tx, request amendRequest) (bookingState, error) {
	if err := request.validateFields(); err != nil {
		return bookingState{}, err
	}
	booking := &request.booking
	if err := checkPayer(ctx, booking); err != nil {
		return bookingState{}, err
	}
	id := newRequestID(amendmentPrefix+NormalizeID(request.id), appendContent(appendString(nil, booking.ID), booking))
	batch := tx.NewBatch()
	batch.QueueInsert(id.key, id.record)
	options := getAmendmentOptions(booking)
	amendAtShardProcedure.Queue(batch, GetBookingKey(booking.ID), &request, options...)
	batch.Run(ctx)
	state, callErr := amendAtShardProcedure.GetOutput(batch, 1)
	var err error
	id.Insertion, err = batch.GetInsertion(0)
	if err != nil {
		return bookingState{}, err
	}
	if len(options) > 0 && mayBeLongRunningRefusal(callErr) {
		state, callErr = amendAtShardProcedure.Call(ctx, tx, GetBookingKey(booking.ID), request)
	}
	return state, id.finishRequest("amendmentId", request.id, callErr)
}

// getAmendmentOptions makes the call of amendAtShard long-running if a berth request has a fallback. Fallbacks,
// overlapping requests and keepHeldWindows take their round trips in turn.
func getAmendmentOptions(booking *Booking) []fencetx.CallOption {
	for _, request := range booking.Berths {
		if len(request.Choices) > 1 {
			return []fencetx.CallOption{fencetx.WithLongRunning()}
		}
	}
	return nil
}

// amendAtShard runs at the booking's record. Its first round changes the counters and frees the old windows, and
// its second takes the new ones.
func amendAtShard(ctx context.Context, tx *fencetx.Tx, request amendRequest) (bookingState, error) {
	booking := &request.booking
	stored, err := lockBooking(ctx, tx, booking.ID)
	if err != nil {
		return bookingState{}, err
	}
	if !stored.Status.IsActive() {
		return bookingState{}, newError(ErrRejected, bookingEndedFormat, booking.ID, stored.Status)
	}
	if stored.IsArchived {
		return bookingState{}, newBookingArchivedError(booking.ID)
	}
	previous := stored.Booking
	rounds := [][]operation{
		appendReleases(planCounterChanges(&stored.Booking, booking), &stored.Booking),
		appendBerthOperations(nil, &keyBuilder{}, booking),
	}
	stored.originalDigest = stored.getOriginalDigest()
	stored.Booking = *booking
	stored.Revision++
	choices := make([]byte, len(booking.Berths))
	var rejection error
	var released, closed []BerthWindow
	for round, operations := range rounds {
		outcomes, err := executeWithID(ctx, tx, operations, &idInsert{booking: *booking}, nil)
		err = interpretOutcomes(booking, operations, outcomes, err, choices)
		// As in a booking, an unknown berth overrides a shortage.
		if err != nil && !errors.Is(err, ErrRejected) {
			return bookingState{}, err
		}
		rejection = cmp.Or(rejection, err)
		if round == 0 {
			released = listReleasedWindows(&previous, operations, outcomes)
		}
		closed = listClosedChoices(booking, operations, outcomes)
	}
	if rejection != nil {
		return bookingState{}, rejection
	}
	err = keepHeldWindows(ctx, tx, booking, choices, released, closed)
	if err == nil {
		err = putBookingWithChoices(ctx, tx, &stored, string(choices))
	}
	return newBookingState(&stored, string(choices)), err
}

// planCounterChanges returns one Add for each counter: the refund of previous plus the debit of next. An unchanged
// quantity takes no lock, so it cannot wait behind the requests for a sold-out voyage. A debit of 0 keeps its Add,
// which is the only check that its account exists.
func planCounterChanges(previous, next *Booking) []operation {
	var keys keyBuilder
	debits := appendCounterOperations(nil, &keys, next, operationAdd, -1)
	var changes []operation
	indexes := map[fencetx.Key]int{}
	for _, op := range appendCounterOperations(debits, &keys, previous, operationAdd, 1) {
		if index, exists := indexes[op.key]; exists {
			changes[index].number += op.number
			continue
		}
		indexes[op.key] = len(changes)
		changes = append(changes, op)
	}
	for index := range changes {
		if changes[index].number < 0 {
			changes[index].kind = getDebitKind(next, false)
		}
	}
	var zeroDebitKey fencetx.Key
	if next.hasPayment() && next.Payment.Amount == 0 {
		zeroDebitKey = keys.buildKey(next.Payment.Site, accountPrefix, next.Payment.Account)
	}
	return slices.DeleteFunc(changes, func(op operation) bool { return op.number == 0 && op.key != zeroDebitKey })
}
