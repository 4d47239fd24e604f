package freight

import (
	"errors"
	"fmt"
	"strings"

	"github.com/galloway-freight/fencetx"
)

// RejectionCause classifies a rejection.
type RejectionCause string

// The causes of rejections.
const (
	// CauseSoldOut is a voyage with too few free slots.
	CauseSoldOut RejectionCause = "sold_out"
	// CauseInsufficientFunds is an account with too low a balance.
	CauseInsufficientFunds RejectionCause = "insufficient_funds"
	// CauseBerthsTaken is a berth request without a free choice.
	CauseBerthsTaken RejectionCause = "berths_taken"
	// CauseBookingEnded is an amendment of a cancelled or expired booking.
	CauseBookingEnded RejectionCause = "booking_ended"
)

// Rejection has the fields of a rejection's reason.
type Rejection struct {
	Cause RejectionCause
	// Site and ID name the voyage, the account, the berth of the first choice, or the booking, which has no site.
	Site, ID string
	// Quantity is the count or amount that the record could not supply. For an amendment it is the increase.
	Quantity int64
	// BerthRequest is the index into Booking.Berths for CauseBerthsTaken.
	BerthRequest int
}

// A reason is the encoding of its Rejection in errors and in records, so these formats are part of the record format.
const (
	soldOutFormat           = "voyage %q at site %q has too few free slots for a count of %d"
	insufficientFundsFormat = "account %q at site %q has too low a balance for an amount of %d"
	berthsTakenFormat       = "every choice of berths[%d] is taken: "
	berthsLockedFormat      = "every choice of berths[%d] is taken or locked: "
	choiceFormat            = "berth %q window %d at site %q"
	bookingEndedFormat      = "booking %q is %s"
)

// GetRejection returns the fields of an error that matches ErrRejected, and a zero Rejection for any other.
func GetRejection(err error) Rejection {
	if !isRejection(err) {
		return Rejection{}
	}
	reason := getRejectionReason(err)
	var r Rejection
	for _, encoding := range []struct {
		cause  RejectionCause
		format string
		fields []any
	}{
		{CauseSoldOut, soldOutFormat, []any{&r.ID, &r.Site, &r.Quantity}},
		{CauseInsufficientFunds, insufficientFundsFormat, []any{&r.ID, &r.Site, &r.Quantity}},
		{CauseBerthsTaken, berthsTakenFormat + choiceFormat, []any{&r.BerthRequest, &r.ID, new(int64), &r.Site}},
		{CauseBerthsTaken, berthsLockedFormat + choiceFormat, []any{&r.BerthRequest, &r.ID, new(int64), &r.Site}},
		{CauseBookingEnded, bookingEndedFormat, []any{&r.ID, new(string)}},
	} {
		r = Rejection{Cause: encoding.cause}
		_, err := fmt.Sscanf(reason, encoding.format, encoding.fields...)
		if err == nil {
			return r
		}
	}
	return Rejection{}
}

func isRejection(err error) bool {
	return errors.Is(err, ErrRejected) || errors.Is(err, errAlreadyRejected)
}

// getRejectionReason returns the procedure's message, without the error of a context that has ended since.
func getRejectionReason(err error) string {
	rejection, _ := errors.AsType[*fencetx.Error](err)
	return rejection.Message
}

// newShortageError rejects a request that takes amount from the voyage or account at key.
func newShortageError(key fencetx.Key, amount uint64) error {
	kind, id := splitName(key.Name)
	if kind == KindVoyage {
		return newError(ErrRejected, soldOutFormat, id, key.Site, amount)
	}
	return newError(ErrRejected, insufficientFundsFormat, id, key.Site, amount)
}

func newBerthsTakenError(booking *Booking, requestIndex int) error {
	var descriptions []string
	for _, choice := range booking.Berths[requestIndex].Choices {
		descriptions = append(descriptions, fmt.Sprintf(choiceFormat, choice.Berth, choice.Window, choice.Site))
	}
	format := berthsTakenFormat
	if booking.SkipLocked {
		format = berthsLockedFormat
	}
	return newError(ErrRejected, format+"%s", requestIndex, strings.Join(descriptions, ", "))
}
