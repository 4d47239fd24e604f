package freight

import (
	"fmt"

	"github.com/galloway-freight/fencetx"
)

// Targets for errors.Is. A returned error has the same code and reason, and a more specific message.
var (
	// ErrInvalidField is a field that is malformed or past a limit.
	ErrInvalidField = &fencetx.Error{Code: fencetx.CodeInvalidArgument, Reason: "invalid_field", Message: "invalid field"}
	// ErrUnknownRecord is a site, voyage, berth or account that does not exist.
	ErrUnknownRecord = &fencetx.Error{Code: fencetx.CodeInvalidArgument, Reason: "unknown_record", Message: "unknown record"}
	// ErrIDReused is a booking, amendment or adjustment ID that committed or was rejected with other content.
	ErrIDReused = &fencetx.Error{Code: fencetx.CodeInvalidArgument, Reason: "id_reused", Message: "ID committed with other content"}
	// ErrBookingNotFound is a booking ID that has not committed.
	ErrBookingNotFound = &fencetx.Error{Code: fencetx.CodeNotFound, Reason: "booking_not_found", Message: "booking not found"}
	// ErrBookingArchived is a cancel or an amendment of a committed booking that has been archived.
	ErrBookingArchived = &fencetx.Error{Code: fencetx.CodeInvalidArgument, Reason: "booking_archived", Message: "booking archived"}
	// ErrWindowClosed is a berth request whose first free choice is a past window, which archiving has closed.
	ErrWindowClosed = &fencetx.Error{Code: fencetx.CodeInvalidArgument, Reason: "window_closed", Message: "window closed"}
	// ErrTimeUncertain is a reservation or a confirmation for which the clocks of the reachable sites disagree too much.
	ErrTimeUncertain = &fencetx.Error{Code: fencetx.CodeUnavailable, Reason: "time_uncertain", Message: "cluster time is uncertain"}
	// ErrRejected is how a procedure reports a rejection. GetRejection returns its fields. A Client returns a Result instead.
	ErrRejected = fencetx.NewError("rejected", "rejected")
	// ErrAlreadyCommitted is how a procedure reports the repeat of an ID. A Client returns a Result instead.
	ErrAlreadyCommitted = fencetx.NewError("already_committed", "the ID has already committed")
)

// A procedure undoes its writes with these errors. Client turns each into a Result or a retry.
var (
	errAlreadyRejected = fencetx.NewError("already_rejected", "the ID has already been rejected")
)

// newError returns an error that matches target, with a formatted message.
func newError(target *fencetx.Error, format string, arguments ...any) error {
	return &fencetx.Error{Code: target.Code, Reason: target.Reason, Message: fmt.Sprintf(format, arguments...)}
}

func newInvalidError(format string, arguments ...any) error {
	return newError(ErrInvalidField, format, arguments...)
}

func newUnknownOutcomeError(format string, arguments ...any) error {
	return &fencetx.Error{Code: fencetx.CodeOutcomeUnknown, Message: fmt.Sprintf(format, arguments...)}
}

func newBookingNotFoundError(bookingID string) error {
	return newError(ErrBookingNotFound, "booking %q has not committed", bookingID)
}

func newBookingArchivedError(bookingID string) error {
	return newError(ErrBookingArchived, "booking %q has committed and is archived, so it cannot change", bookingID)
}

// newUnknownRecordError describes the failed operation on a voyage, berth or account. entry is the
// request's field that names the record, and idField the field of entry that has its ID.
func newUnknownRecordError(entry, idField string, key fencetx.Key, status outcomeStatus) error {
	if status == outcomeUnknownSite {
		return newError(ErrUnknownRecord, "%s.site %q is not a site of this cluster", entry, key.Site)
	}
	kind, id := splitName(key.Name)
	return newError(ErrUnknownRecord, "%s.%s: %s %q does not exist at site %q", entry, idField, kind, id, key.Site)
}

// newOverflowError refuses a request that adds amount to the voyage or account at key.
func newOverflowError(key fencetx.Key, amount int64) error {
	kind, id := splitName(key.Name)
	return newInvalidError("adding quantity %d overflows the 64-bit quantity of %s %q at site %q", amount, kind, id, key.Site)
}
