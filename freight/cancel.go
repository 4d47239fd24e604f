package freight

import (
	"context"
	"errors"

	"github.com/galloway-freight/fencetx"
)

// cancelBooking is the root of a cancel. It returns 1 if it cancelled the booking, and 0 for a repeat.
func cancelBooking(ctx context.Context, tx *fencetx.Tx, bookingID rawString) (recordCount, error) {
	if err := validateName("bookingId", string(bookingID)); err != nil {
		return 0, err
	}
	return cancelAtShardProcedure.Call(ctx, tx, GetBookingKey(string(bookingID)), bookingID)
}

// cancelAtShard runs at the booking's record, whose exclusive lock makes the refund happen exactly once.
func cancelAtShard(ctx context.Context, tx *fencetx.Tx, input rawString) (recordCount, error) {
	bookingID := string(input)
	key := GetBookingKey(bookingID)
	record, err := tx.Get(ctx, key, fencetx.ForUpdate())
	if errors.Is(err, fencetx.ErrNotFound) {
		return 0, newBookingNotFoundError(bookingID)
	} else if err != nil {
		return 0, err
	}
	stored, err := decodeBookingRecord(bookingID, string(record))
	if err != nil || stored.Status == StatusCancelled {
		return 0, err
	}
	if stored.Status == StatusAbsent {
		return 0, newBookingNotFoundError(bookingID)
	}
	booking := &stored.Booking
	if err := tx.Put(ctx, key, appendBookingRecord(record[:0], StatusCancelled, booking)); err != nil {
		return 0, err
	}

	operations := make([]operation, 0, len(booking.Slots)+1+len(booking.Berths))
	var keys keyBuilder
	keys.names.Grow(typicalNameBytes * cap(operations))
	operations = appendCounterOperations(operations, &keys, booking, operationAdd, 1)
	for index := range booking.Berths {
		operations = append(operations, newReleaseOperation(booking, index))
	}
	outcomes, err := executeOperations(ctx, tx, operations)
	if err != nil {
		return 0, err
	}
	if len(outcomes) > 0 {
		result, op := outcomes[0], &operations[outcomes[0].index]
		if result.isUnknownRecord() {
			return 0, newUnknownBookingRecordError(op, result.status)
		}
		return 0, newOverflowError(op.key, op.number)
	}
	return 1, nil
}
