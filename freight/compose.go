package freight

import (
	"context"
	"errors"
	"time"

	"github.com/galloway-freight/fencetx"
)

// The procedures that an application's own transaction calls as children, at the zero fencetx.Key. Their inputs and
// outputs are JSON. Each does what the Client's method of that name does, and commits with its caller.
//
// A call that returns an error has changed nothing, and its caller may continue. A rejection is ErrRejected, and is
// not recorded, so the ID stays usable. A booking, amendment or adjustment ID that has committed with the same content
// is ErrAlreadyCommitted.
var (
	BookProcedure    = fencetx.NewProcedure[Booking, Outcome]("freight.v1.book")
	ReserveProcedure = fencetx.NewProcedure[Reservation, Outcome]("freight.v1.reserve")
	AmendProcedure   = fencetx.NewProcedure[Amendment, Outcome]("freight.v1.amend")
	AdjustProcedure  = fencetx.NewProcedure[Adjustment, Outcome]("freight.v1.adjust")
	// The input of these is a booking ID.
	ConfirmProcedure    = fencetx.NewProcedure[string, Outcome]("freight.v1.confirm")
	CancelProcedure     = fencetx.NewProcedure[string, Outcome]("freight.v1.cancel")
	GetBookingProcedure = fencetx.NewProcedure[string, Outcome]("freight.v1.get_booking")
)

// Reservation is the input of ReserveProcedure.
type Reservation struct {
	Booking   Booking `json:"booking"`
	TimeoutMs int64   `json:"timeoutMs"`
}

// Amendment is the input of AmendProcedure.
type Amendment struct {
	ID      string  `json:"amendmentId"`
	Booking Booking `json:"booking"`
}

// Adjustment is the input of AdjustProcedure.
type Adjustment struct {
	ID      string `json:"id"`
	Changes []Item `json:"changes"`
}

// Outcome has the fields of a Result that are known before the commit.
type Outcome struct {
	Status     Status        `json:"status"`
	Berths     []BerthWindow `json:"berths,omitempty"`
	Booking    *Booking      `json:"booking,omitempty"`
	ExpiresAt  time.Time     `json:"expiresAt,omitzero"`
	Revision   int64         `json:"revision,omitempty"`
	IsRepeat   bool          `json:"isRepeat,omitempty"`
	IsArchived bool          `json:"isArchived,omitempty"`
}

// composer implements the exported procedures.
type composer struct {
	options   Options
	spellings spellingCache
}

func (c *composer) registerProcedures(registry *fencetx.Registry) {
	registerEntry(registry, c.options, BookProcedure, func(ctx context.Context, tx *fencetx.Tx, booking Booking) (Outcome, error) {
		return c.createBooking(ctx, tx, booking, 0)
	})
	registerEntry(registry, c.options, ReserveProcedure, func(ctx context.Context, tx *fencetx.Tx, input Reservation) (Outcome, error) {
		if err := validateTimeout(input.TimeoutMs); err != nil {
			return Outcome{}, err
		}
		return c.createBooking(ctx, tx, input.Booking, time.Duration(input.TimeoutMs)*time.Millisecond)
	})
	registerEntry(registry, c.options, AmendProcedure, func(ctx context.Context, tx *fencetx.Tx, input Amendment) (Outcome, error) {
		return c.runWithBooking(ctx, tx, input.Booking, func(booking Booking) (bookingState, error) {
			return amendBooking(ctx, tx, amendRequest{id: input.ID, booking: booking})
		})
	})
	registerEntry(registry, c.options, AdjustProcedure, c.applyAdjustment)
	c.registerTransition(registry, ConfirmProcedure, confirmBooking)
	c.registerTransition(registry, CancelProcedure, newTransitionRoot(cancelAtShardProcedure))
	registerEntry(registry, c.options, GetBookingProcedure, c.getBooking)
	registerEntry(registry, c.options, FindFreeWindowsProcedure, c.findFreeWindows)
	registerEntry(registry, c.options, ListVoyagesProcedure, listVoyages)
}

func (c *composer) createBooking(ctx context.Context, tx *fencetx.Tx, booking Booking, timeout time.Duration) (Outcome, error) {
	return c.runWithBooking(ctx, tx, booking, func(booking Booking) (bookingState, error) {
		return changeHook{procedure: c.options.OnChange}.runBooking(ctx, tx, &bookRequest{booking: booking, timeout: timeout, isComposed: true})
	})
}

// runWithBooking calls run with the stored spellings of the IDs of booking, and converts its results.
func (c *composer) runWithBooking(ctx context.Context, tx *fencetx.Tx, booking Booking, run func(Booking) (bookingState, error)) (Outcome, error) {
	booking, err := c.newResolver(tx).prepareBooking(ctx, booking)
	if err != nil {
		return Outcome{}, err
	}
	state, err := run(booking)
	if err != nil {
		return Outcome{}, exportError(err)
	}
	var result Result
	err = result.setState(&booking, state)
	return Outcome{Status: result.Status, Berths: result.Berths, ExpiresAt: result.ExpiresAt, Revision: result.Revision}, err
}

func (c *composer) applyAdjustment(ctx context.Context, tx *fencetx.Tx, input Adjustment) (Outcome, error) {
	request, err := c.newResolver(tx).prepareAdjustment(ctx, input.ID, input.Changes)
	if err == nil {
		_, err = adjustInventory(ctx, tx, request)
	}
	return Outcome{Status: StatusCommitted}, exportError(err)
}

func (c *composer) registerTransition(registry *fencetx.Registry, exported *fencetx.Procedure[string, Outcome], run transitionRoot) {
	registerEntry(registry, c.options, exported, func(ctx context.Context, tx *fencetx.Tx, bookingID string) (Outcome, error) {
		bookingID, err := c.newResolver(tx).resolveBookingID(ctx, bookingID)
		if err != nil {
			return Outcome{}, err
		}
		answer, err := run(ctx, tx, rawString(bookingID))
		return Outcome{Status: answer.status, IsRepeat: answer.isRepeat}, err
	})
}

func (c *composer) getBooking(ctx context.Context, tx *fencetx.Tx, bookingID string) (Outcome, error) {
	bookingID, err := c.newResolver(tx).resolveBookingID(ctx, bookingID)
	if err != nil {
		return Outcome{}, err
	}
	output, err := readBookings(ctx, tx, stringList{bookingID})
	if err != nil {
		return Outcome{}, err
	}
	stored, err := decodeExistingBooking(bookingID, output)
	return Outcome{Status: stored.Status, Berths: stored.Berths, Booking: &stored.Booking, ExpiresAt: stored.ExpiresAt, Revision: stored.Revision,
		IsArchived: stored.IsArchived}, err
}

func (c *composer) newResolver(tx *fencetx.Tx) resolver {
	return resolver{spellings: &c.spellings, tx: tx}
}

// exportError replaces the errors that only a Client interprets.
func exportError(err error) error {
	switch {
	case errors.Is(err, errAlreadyRejected):
		return newError(ErrRejected, "%s", getRejectionReason(err))
	case errors.Is(err, ErrAlreadyCommitted):
		return ErrAlreadyCommitted
	default:
		return err
	}
}
