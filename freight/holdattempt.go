package freight

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"

	"github.com/galloway-freight/fencetx"
)

// runIDBytes is the length of HoldAttempt.RunID.
const runIDBytes = 16

// HoldAttempt orders the copies of a hold that a service's client repeats after an unknown outcome. An aborted hold
// leaves no record, so the booking ID cannot do that. The zero value selects no ordering.
//
// A repeat commits UnknownCount to a counter before it holds. Each copy reads that counter in the transaction of its
// hold and in that of its rejection, and fails if a later copy has raised it (rule N17).
type HoldAttempt struct {
	// RunID has 16 random bytes, which are the same in each copy.
	RunID string
	// UnknownCount is the number of earlier copies with an unknown outcome.
	UnknownCount uint32
}

// holdAttemptRequest is the encoded form of a HoldAttempt.
type holdAttemptRequest HoldAttempt

func (r holdAttemptRequest) AppendBinary(data []byte) ([]byte, error) {
	return binary.AppendVarint(appendString(data, r.RunID), int64(r.UnknownCount)), nil
}

func (r *holdAttemptRequest) UnmarshalBinary(data []byte) error {
	d := decoder{data: string(data)}
	*r = holdAttemptRequest(d.readHoldAttempt())
	return d.finishDecoding("attempt")
}

func (d *decoder) readHoldAttempt() HoldAttempt {
	runID, count := d.readString(), d.readInt()
	if len(runID) != runIDBytes || count != int64(uint32(count)) {
		d.markFailed()
	}
	return HoldAttempt{RunID: runID, UnknownCount: uint32(count)}
}

func (a HoldAttempt) getKey() fencetx.Key {
	return fencetx.Key{Name: holdAttemptPrefix + hex.EncodeToString([]byte(a.RunID))}
}

// needsNewRunID reports whether err may come from an unavailable shard of the counter, which a new RunID would avoid.
func (a HoldAttempt) needsNewRunID(err error) bool {
	return a.RunID != "" && a.UnknownCount == 0 && (errors.Is(err, fencetx.ErrUnavailable) || errors.Is(err, fencetx.ErrExpired))
}

// startHoldAttempt returns nil once no copy of the hold before attempt can take effect.
func (c *Client) startHoldAttempt(ctx context.Context, booking *Booking, attempt HoldAttempt) error {
	switch {
	case attempt != HoldAttempt{} && len(attempt.RunID) != runIDBytes:
		return newInvalidError("attempt.runId has %d bytes, expected %d", len(attempt.RunID), runIDBytes)
	case attempt.UnknownCount == 0:
		return nil
	}
	// A request that the booking's root would refuse must not store a counter.
	if err := checkPayer(ctx, booking); err != nil {
		return err
	}
	return repeatWhileUnknown(ctx, func() error {
		_, err := runProcedure(ctx, c, recordHoldAttemptProcedure, holdAttemptRequest(attempt), &Result{})
		return err
	})
}

func recordHoldAttempt(ctx context.Context, tx *fencetx.Tx, request holdAttemptRequest) (rawString, error) {
	attempt := HoldAttempt(request)
	if err := attempt.checkIsLatest(ctx, tx, fencetx.ForUpdate()); err != nil {
		return "", err
	}
	return "", tx.PutCounter(ctx, attempt.getKey(), int64(attempt.UnknownCount))
}

// checkIsLatest fails if a later copy of the hold has started.
func (a HoldAttempt) checkIsLatest(ctx context.Context, tx *fencetx.Tx, options ...fencetx.LockOption) error {
	switch latest, err := tx.GetCounter(ctx, a.getKey(), options...); {
	case errors.Is(err, fencetx.ErrNotFound):
		return nil
	case err == nil && latest > int64(a.UnknownCount):
		return newInvalidError("attempt.unknownCount is %d, but the hold's repeat with %d has started", a.UnknownCount, latest)
	default:
		return err
	}
}

// runOrderedBooking is runBooking for a request that may have an attempt.
func (h changeHook) runOrderedBooking(ctx context.Context, tx *fencetx.Tx, request *bookRequest) (bookingState, error) {
	attempt := request.attempt
	if attempt.RunID == "" {
		return h.runBooking(ctx, tx, request)
	}
	check := tx.StartChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error { return attempt.checkIsLatest(ctx, tx) })
	if request.rejection != "" {
		// A recorded error cancels the running children, so the check cannot run in parallel with it.
		if _, err := check.Wait(ctx); err != nil {
			return bookingState{}, err
		}
		return h.runBooking(ctx, tx, request)
	}
	state, err := h.runBooking(ctx, tx, request)
	if err == nil {
		_, err = check.Wait(ctx)
	}
	return state, err
}
