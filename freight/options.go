package freight

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx"
)

// Options let an application put its own rules around freight. Every field is optional.
type Options struct {
	// IsInternal keeps network clients from all freight procedures, so that they reach freight only through the
	// application's own. They may still read the changes.
	IsInternal bool
	// OnChange runs as a child of each transaction that changes a booking, after the change, and with the transaction's
	// caller. The application registers it. Its error undoes any change but an expiry. It does not run for a repeat, a
	// rejection or archiving, and runs again for each change that it makes itself.
	OnChange *fencetx.Procedure[ChangeNotice, struct{}]
}

// ChangeKind is the step that has changed a booking.
type ChangeKind string

// The kinds of changes. A hold is a ChangeBook in a transaction that commits later.
const (
	ChangeBook    ChangeKind = "book"
	ChangeReserve ChangeKind = "reserve"
	ChangeConfirm ChangeKind = "confirm"
	ChangeAmend   ChangeKind = "amend"
	ChangeCancel  ChangeKind = "cancel"
	ChangeExpire  ChangeKind = "expire"
)

// ChangeNotice is the input of Options.OnChange. Its other fields are those of the StoredBooking after the change.
type ChangeNotice struct {
	Kind    ChangeKind `json:"kind"`
	Status  Status     `json:"status"`
	Booking Booking    `json:"booking"`
	// Berths is set only by a step that takes windows.
	Berths    []BerthWindow `json:"berths,omitempty"`
	ExpiresAt time.Time     `json:"expiresAt,omitzero"`
	Revision  int64         `json:"revision,omitempty"`
	// Previous is the content that an amendment has replaced.
	Previous *Booking `json:"previous,omitempty"`
}

// ErrChangeRefused replaces an error of Options.OnChange that is one of freight's own, such as the rejection of a further
// booking. A Client would take that for the answer to its own request.
var ErrChangeRefused = fencetx.NewError("change_refused", "the application has refused the change")

// changeHook calls Options.OnChange, which may be nil, after each function that changes a booking.
type changeHook struct {
	procedure      *fencetx.Procedure[ChangeNotice, struct{}]
	expiryFailures *expiryFailures
}

type amendmentShard = func(context.Context, *fencetx.Tx, amendRequest) (bookingState, error)

// runBooking is the function of that name, followed by the procedure.
func (h changeHook) runBooking(ctx context.Context, tx *fencetx.Tx, request *bookRequest) (bookingState, error) {
	state, err := runBooking(ctx, tx, request)
	if err != nil || h.procedure == nil {
		return state, err
	}
	kind := ChangeBook
	if state.status == StatusReserved {
		kind = ChangeReserve
	}
	return state, h.reportState(ctx, tx, ChangeNotice{Kind: kind, Booking: request.booking}, state)
}

func (h changeHook) wrapAmendment(run amendmentShard) amendmentShard {
	if h.procedure == nil {
		return run
	}
	return func(ctx context.Context, tx *fencetx.Tx, request amendRequest) (bookingState, error) {
		previous, err := lockBooking(ctx, tx, request.booking.ID)
		if err != nil {
			return bookingState{}, err
		}
		state, err := run(ctx, tx, request)
		if err != nil {
			return state, err
		}
		return state, h.reportState(ctx, tx, ChangeNotice{Kind: ChangeAmend, Booking: request.booking, Previous: &previous.Booking}, state)
	}
}

// reportState completes notice from state, and calls the procedure.
func (h changeHook) reportState(ctx context.Context, tx *fencetx.Tx, notice ChangeNotice, state bookingState) error {
	var result Result
	if err := result.setState(&notice.Booking, state); err != nil {
		return err
	}
	notice.Status, notice.Berths, notice.ExpiresAt, notice.Revision = result.Status, result.Berths, result.ExpiresAt, result.Revision
	return h.callProcedure(ctx, tx, notice)
}

var transitionKinds = map[Status]ChangeKind{StatusCommitted: ChangeConfirm, StatusCancelled: ChangeCancel, StatusExpired: ChangeExpire}

// wrapTransition wraps a function that runs at the booking's record.
func (h changeHook) wrapTransition(run transitionRoot) transitionRoot {
	if h.procedure == nil {
		return run
	}
	return func(ctx context.Context, tx *fencetx.Tx, bookingID rawString) (transition, error) {
		answer, err := run(ctx, tx, bookingID)
		if err != nil || answer.isRepeat || answer.status == StatusAbsent {
			return answer, err
		}
		stored, err := lockBooking(ctx, tx, string(bookingID))
		if err != nil {
			return answer, err
		}
		notice := ChangeNotice{Kind: transitionKinds[answer.status], Status: stored.Status, Booking: stored.Booking,
			ExpiresAt: stored.ExpiresAt, Revision: stored.Revision}
		if notice.Kind == ChangeExpire {
			return answer, h.reportExpiry(ctx, tx, notice)
		}
		return answer, h.callProcedure(ctx, tx, notice)
	}
}

// ownErrors are those that a Client, the service or a caller's procedure interprets.
var ownErrors = []error{ErrRejected, errAlreadyRejected, ErrAlreadyCommitted, ErrIDReused, ErrBookingNotFound, ErrBookingArchived, fencetx.ErrIDExpired,
	ErrInvalidField, ErrUnknownRecord, ErrWindowClosed}

func (h changeHook) callProcedure(ctx context.Context, tx *fencetx.Tx, notice ChangeNotice) error {
	_, err := h.procedure.Call(ctx, tx, fencetx.Key{}, notice)
	if slices.ContainsFunc(ownErrors, func(own error) bool { return errors.Is(err, own) }) {
		return newError(ErrChangeRefused, "OnChange of booking %q has failed: %v", notice.Booking.ID, err)
	}
	return err
}

// registerEntry registers a procedure that clients may call unless options hide it.
func registerEntry[In, Out any](registry *fencetx.Registry, options Options, procedure *fencetx.Procedure[In, Out],
	body func(context.Context, *fencetx.Tx, In) (Out, error)) {
	if options.IsInternal {
		procedure.Register(registry, body)
	} else {
		procedure.RegisterPublic(registry, body)
	}
}
