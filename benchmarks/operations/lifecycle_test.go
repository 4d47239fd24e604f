package operations

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightservice"
	"github.com/galloway-freight/fencetx/freight/freightv1"
)

func listLifecycleOperations() []operation {
	operations := []operation{{"amend-go", slotCounts, prepareAmend}, {"amend-in-session", slotCounts, prepareComposedAmend},
		{"reserve-and-confirm-go", slotCounts, prepareReserve}}
	for _, protocol := range []string{"json", "grpc"} {
		operations = append(operations,
			operation{"amend-" + protocol, slotCounts, func(f *fixture, size int) func() error {
				return prepareServiceAmend(f, size, f.connectService(protocol == "grpc"))
			}},
			operation{"reserve-and-confirm-" + protocol, slotCounts, func(f *fixture, size int) func() error {
				return prepareServiceReserve(f, size, f.connectService(protocol == "grpc"))
			}})
	}
	return operations
}

// createAmendment commits a booking, and returns content for it that has other voyages.
func (f *fixture) createAmendment(slotCount int) *freightv1.Booking {
	original, next := f.createBooking(slotCount), f.createBookingRequest(slotCount)
	f.requireSuccess(f.commitBooking(original))
	next.Id = original.ID
	return next
}

func prepareAmend(f *fixture, slotCount int) func() error {
	booking := freightservice.DecodeBooking(f.createAmendment(slotCount))
	return func() error {
		result, err := f.freight.Amend(f.ctx, booking.ID, booking)
		return cmp.Or(err, checkEqual("revision", result.Revision, 1))
	}
}

func prepareComposedAmend(f *fixture, slotCount int) func() error {
	booking := freightservice.DecodeBooking(f.createAmendment(slotCount))
	return func() error {
		return f.client.RunTransaction(f.ctx, func(ctx context.Context, tx *fencetx.Tx) error {
			outcome, err := freight.AmendProcedure.Call(ctx, tx, fencetx.Key{}, freight.Amendment{ID: booking.ID, Booking: booking})
			return cmp.Or(err, checkEqual("revision", outcome.Revision, 1))
		})
	}
}

func prepareServiceAmend(f *fixture, slotCount int, service freightv1.FreightServiceClient) func() error {
	booking := f.createAmendment(slotCount)
	return func() error {
		response, err := service.Amend(f.ctx, connect.NewRequest(&freightv1.AmendRequest{AmendmentId: booking.Id, Booking: booking}))
		if err != nil {
			return err
		}
		return checkEqual("revision", response.Msg.Revision, 1)
	}
}

func prepareReserve(f *fixture, slotCount int) func() error {
	booking := f.createBooking(slotCount)
	return func() error {
		result, err := f.freight.Reserve(f.ctx, booking, time.Minute)
		if err == nil {
			result, err = f.freight.Confirm(f.ctx, booking.ID)
		}
		return cmp.Or(err, checkEqual("status", result.Status, freight.StatusCommitted))
	}
}

func prepareServiceReserve(f *fixture, slotCount int, service freightv1.FreightServiceClient) func() error {
	booking := f.createBookingRequest(slotCount)
	return func() error {
		if _, err := service.Reserve(f.ctx, connect.NewRequest(&freightv1.ReserveRequest{Booking: booking, TimeoutMs: 60_000})); err != nil {
			return err
		}
		response, err := service.Confirm(f.ctx, connect.NewRequest(&freightv1.ConfirmRequest{BookingId: booking.Id}))
		if err != nil {
			return err
		}
		return checkEqual("status", response.Msg.Status, freightv1.BookingStatus_BOOKING_STATUS_COMMITTED)
	}
}
