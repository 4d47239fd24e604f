package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightservice"
)

// maxBatchSize bounds the children of one transaction, because each Add is checked against those of all its siblings.
const maxBatchSize = 1000

// Rollover moves the slots of bookings from the voyage Source to the voyage Target.
type Rollover struct {
	Source, Target freight.Record
	BookingIDs     []string
}

// Report lists the bookings that a rollover has moved, and those for which its target had too few slots or a berth no window.
type Report struct {
	MovedIDs    []string `json:"movedIds"`
	RejectedIDs []string `json:"rejectedIds"`
}

var rollOver = fencetx.NewProcedure[Rollover, Report]("rollover.roll_over")

// errNotOnVoyage is a booking that was cancelled or amended after it was listed.
var errNotOnVoyage = fencetx.NewError("not_on_voyage", "the booking has no slots on the source voyage")

func newApplication() fencetx.Application {
	application := freightservice.NewApplication()
	rollOver.RegisterPublic(application.Registry, runRollover)
	return application
}

// runRollover moves each booking in a child of its own, so one that does not fit fails alone.
func runRollover(ctx context.Context, tx *fencetx.Tx, input Rollover) (Report, error) {
	if len(input.BookingIDs) > maxBatchSize {
		return Report{}, fmt.Errorf("%w: %d booking IDs, above the limit %d", fencetx.ErrInvalidArgument, len(input.BookingIDs), maxBatchSize)
	}
	moves := make([]*fencetx.Future[struct{}], len(input.BookingIDs))
	for index, bookingID := range input.BookingIDs {
		moves[index] = tx.StartChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
			return moveBooking(ctx, tx, bookingID, input.Source, input.Target)
		})
	}
	var report Report
	for index, move := range moves {
		switch _, err := move.Wait(ctx); {
		case err == nil:
			report.MovedIDs = append(report.MovedIDs, input.BookingIDs[index])
		case errors.Is(err, freight.ErrRejected) || errors.Is(err, freight.ErrWindowClosed):
			report.RejectedIDs = append(report.RejectedIDs, input.BookingIDs[index])
		case !errors.Is(err, errNotOnVoyage):
			return Report{}, err
		}
	}
	return report, nil
}

func moveBooking(ctx context.Context, tx *fencetx.Tx, bookingID string, source, target freight.Record) error {
	current, err := freight.GetBookingProcedure.Call(ctx, tx, fencetx.Key{}, bookingID)
	if err != nil {
		return err
	}
	booking := *current.Booking
	source = resolveSpelling(&booking, source)
	if !current.Status.IsActive() || !hasVoyage(&booking, source) {
		return errNotOnVoyage
	}
	for index, slot := range booking.Slots {
		if getVoyage(slot) == source {
			booking.Slots[index].Site, booking.Slots[index].Voyage = target.Site, target.ID
		}
	}
	// bookingID may already have the greatest length of an ID.
	amendment := freight.Amendment{ID: fmt.Sprintf("rollover/%x/%d", sha256.Sum256([]byte(bookingID)), current.Revision), Booking: booking}
	_, err = freight.AmendProcedure.Call(ctx, tx, fencetx.Key{}, amendment)
	return err
}

// resolveSpelling returns voyage as booking has stored it, which may differ from how a user has typed it.
func resolveSpelling(booking *freight.Booking, voyage freight.Record) freight.Record {
	index := slices.IndexFunc(booking.Slots, func(slot freight.SlotRequest) bool {
		return slot.Site == voyage.Site && freight.NormalizeID(slot.Voyage) == freight.NormalizeID(voyage.ID)
	})
	if index < 0 || hasVoyage(booking, voyage) {
		return voyage
	}
	return getVoyage(booking.Slots[index])
}

func getVoyage(slot freight.SlotRequest) freight.Record {
	return freight.Record{Site: slot.Site, ID: slot.Voyage}
}

func hasVoyage(booking *freight.Booking, voyage freight.Record) bool {
	return slices.ContainsFunc(booking.Slots, func(slot freight.SlotRequest) bool { return getVoyage(slot) == voyage })
}
