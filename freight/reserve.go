package freight

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/galloway-freight/fencetx"
)

// maxTimeUncertainty bounds how much longer than its timeout a reservation may last because the sites' clocks disagree.
const maxTimeUncertainty = time.Minute

// Reserve commits a booking that the cluster cancels unless Confirm follows within timeout. It returns StatusReserved
// with ExpiresAt, or a rejection. Repeats work as for Book, and keep the first deadline.
func (c *Client) Reserve(ctx context.Context, booking Booking, timeout time.Duration) (Result, error) {
	if err := validateTimeout(timeout.Milliseconds()); err != nil {
		return Result{}, err
	}
	booking, err := c.prepareBooking(ctx, booking)
	if err != nil {
		return Result{}, err
	}
	return c.runBook(ctx, bookRequest{booking: booking, timeout: timeout}, Result{})
}

// Confirm makes a reservation permanent and returns StatusCommitted, also for a repeat. Otherwise it returns
// StatusExpired or StatusCancelled, after which the booking holds nothing, or ErrBookingNotFound.
func (c *Client) Confirm(ctx context.Context, bookingID string) (Result, error) {
	return c.runTransition(ctx, confirmProcedure, bookingID)
}

func validateTimeout(milliseconds int64) error {
	if maximum := MaxReservationTimeout.Milliseconds(); milliseconds < 1 || milliseconds > maximum {
		return newInvalidError("timeoutMs %d is outside the range 1 to %d", milliseconds, maximum)
	}
	return nil
}

func getExpiryTimer(bookingID string, expiresAt time.Time) fencetx.Timer {
	return fencetx.Timer{Name: "freight.expiry/" + bookingID, DueAt: expiresAt}
}

// startReservation makes stored a reservation, and creates its timer in parallel with the caller's round.
func startReservation(ctx context.Context, tx *fencetx.Tx, stored *StoredBooking, timeout time.Duration) (*fencetx.Future[struct{}], error) {
	if err := validateTimeout(timeout.Milliseconds()); err != nil {
		return nil, err
	}
	now, err := tx.GetClusterTime(ctx)
	if err != nil {
		return nil, err
	}
	if now.Latest.Sub(now.Earliest) > maxTimeUncertainty {
		return nil, newTimeUncertainError(now)
	}
	stored.Status, stored.ExpiresAt = StatusReserved, now.Latest.Add(timeout+time.Millisecond-1).Truncate(time.Millisecond)
	bookingID := stored.Booking.ID
	timer := getExpiryTimer(bookingID, stored.ExpiresAt)
	return tx.StartChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		return expireProcedure.Schedule(ctx, tx, timer, rawString(bookingID))
	}), nil
}

func newTimeUncertainError(now fencetx.ClusterTime) error {
	return newError(ErrTimeUncertain, "cluster time is between %s and %s, which is too uncertain for the reservation's deadline",
		now.Earliest.Format(time.RFC3339Nano), now.Latest.Format(time.RFC3339Nano))
}

// confirmBooking is the root of a confirmation. The caller of one inside another transaction decides later whether it
// commits, so that commit must precede the deadline too.
func confirmBooking(ctx context.Context, tx *fencetx.Tx, bookingID rawString) (transition, error) {
	confirm := newTransitionRoot(confirmAtShardProcedure)
	if tx.IsOneShotRoot() {
		return confirm(ctx, tx, bookingID)
	}
	if err := validateName("bookingId", string(bookingID)); err != nil {
		return transition{}, err
	}
	stored, err := lockBooking(ctx, tx, string(bookingID))
	if err != nil {
		return transition{}, err
	}
	answer, err := confirm(ctx, tx, bookingID)
	if err == nil && stored.Status == StatusReserved && answer.status == StatusCommitted {
		err = tx.SetCommitDeadline(ctx, stored.ExpiresAt)
	}
	return answer, err
}

// confirmAtShard runs at the booking's record, whose exclusive lock lets only one of it and the expiry win (rule N11).
// It reads the time first, so that the wait for that lock does not make it late.
func confirmAtShard(ctx context.Context, tx *fencetx.Tx, bookingID rawString) (transition, error) {
	now, timeErr := tx.GetClusterTime(ctx)
	stored, err := lockBooking(ctx, tx, string(bookingID))
	if err != nil || stored.Status != StatusReserved {
		return transition{status: stored.Status, isRepeat: true}, err
	}
	if timeErr != nil {
		return transition{}, timeErr
	}
	if !now.Earliest.Before(stored.ExpiresAt) {
		// The timer's transaction may be waiting for the booking, so cancelling the timer would deadlock.
		return transition{status: StatusExpired}, endBooking(ctx, tx, &stored, StatusExpired)
	}
	if !now.Latest.Before(stored.ExpiresAt) {
		return transition{}, newTimeUncertainError(now)
	}
	timer := getExpiryTimer(stored.Booking.ID, stored.ExpiresAt)
	stored.Status, stored.ExpiresAt = StatusCommitted, time.Time{}
	if err := putBooking(ctx, tx, &stored); err != nil {
		return transition{}, err
	}
	return transition{status: StatusCommitted}, tx.CancelTimer(ctx, timer)
}

// cancelReservation is endBooking that deletes the timer in the same round.
func cancelReservation(ctx context.Context, tx *fencetx.Tx, stored *StoredBooking) error {
	timer := getExpiryTimer(stored.Booking.ID, stored.ExpiresAt)
	deletion := tx.StartChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error { return tx.CancelTimer(ctx, timer) })
	err := endBooking(ctx, tx, stored, StatusCancelled)
	_, deletionErr := deletion.Wait(ctx)
	return cmp.Or(err, deletionErr)
}

// expireAtShard runs at the booking's record when its timer fires.
func expireAtShard(ctx context.Context, tx *fencetx.Tx, bookingID rawString) (transition, error) {
	stored, err := lockBooking(ctx, tx, string(bookingID))
	// A confirmation that expires the booking leaves its timer, which may fire after the booking was archived.
	if errors.Is(err, ErrBookingNotFound) || errors.Is(err, fencetx.ErrIDExpired) {
		return transition{}, nil
	}
	if err != nil || stored.Status != StatusReserved {
		return transition{}, err
	}
	return transition{status: StatusExpired}, endBooking(ctx, tx, &stored, StatusExpired)
}
