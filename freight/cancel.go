package freight

import (
	"context"
	"slices"

	"github.com/galloway-freight/fencetx"
)

// transitionProcedure changes the status of the booking whose ID is its input.
type transitionProcedure = fencetx.Procedure[rawString, transition]

// transitionRoot is the body of a transitionProcedure.
type transitionRoot = func(context.Context, *fencetx.Tx, rawString) (transition, error)

// newTransitionRoot returns the body of a procedure that calls atShard at the booking's record.
func newTransitionRoot(atShard *transitionProcedure) transitionRoot {
	return func(ctx context.Context, tx *fencetx.Tx, bookingID rawString) (transition, error) {
		if err := validateName("bookingId", string(bookingID)); err != nil {
			return transition{}, err
		}
		return atShard.Call(ctx, tx, GetBookingKey(string(bookingID)), bookingID)
	}
}

// cancelAtShard runs at the booking's record, whose exclusive lock makes the refund happen exactly once.
func cancelAtShard(ctx context.Context, tx *fencetx.Tx, bookingID rawString) (transition, error) {
	stored, err := lockBooking(ctx, tx, string(bookingID))
	if err != nil || !stored.Status.IsActive() {
		return transition{status: stored.Status, isRepeat: true}, err
	}
	if stored.IsArchived {
		return transition{}, newBookingArchivedError(stored.Booking.ID)
	}
	if stored.Status == StatusReserved {
		return transition{status: StatusCancelled}, cancelReservation(ctx, tx, &stored)
	}
	return transition{status: StatusCancelled}, endBooking(ctx, tx, &stored, StatusCancelled)
}

// endBooking gives an active booking its final status, and returns its slots, windows and money.
func endBooking(ctx context.Context, tx *fencetx.Tx, stored *StoredBooking, status Status) error {
	stored.Status = status
	if err := putBooking(ctx, tx, stored); err != nil {
		return err
	}
	booking := &stored.Booking
	operations := make([]operation, 0, len(booking.Slots)+1+len(booking.Berths))
	var keys keyBuilder
	keys.names.Grow(typicalNameBytes * cap(operations))
	operations = appendCounterOperations(operations, &keys, booking, operationAdd, 1)
	// An earlier release stored amendments that pay 0 from an account that does not exist.
	operations = appendReleases(slices.DeleteFunc(operations, func(op operation) bool { return op.number == 0 }), booking)
	outcomes, err := executeOperations(ctx, tx, operations)
	if err == nil && status == StatusExpired {
		outcomes, err = deferOverflowingRefunds(ctx, tx, stored, operations, outcomes)
	}
	return interpretOutcomes(booking, operations, outcomes, err, nil)
}
