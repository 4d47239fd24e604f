package request

import (
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/bench/history"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/txerror"
)

func describeWindows(windows []freight.BerthWindow) []history.Window {
	return container.ConvertSlice(windows, func(window freight.BerthWindow) history.Window { return history.Window(window) })
}

func describeRecords(records []freight.Record) []history.Record {
	return container.ConvertSlice(records, func(record freight.Record) history.Record { return history.Record(record) })
}

// DescribeBooking returns the history's form of booking.
func DescribeBooking(booking freight.Booking) *history.Booking {
	return &history.Booking{
		ID:    booking.ID,
		Slots: container.ConvertSlice(booking.Slots, func(slot freight.SlotRequest) history.Slot { return history.Slot(slot) }),
		Berths: container.ConvertSlice(booking.Berths, func(berth freight.BerthRequest) history.Berth {
			return history.Berth{Choices: describeWindows(berth.Choices)}
		}),
		Payment:    history.Payment(booking.Payment),
		SkipLocked: booking.SkipLocked,
		Metadata:   booking.Metadata,
	}
}

// DescribeQuery returns the history's form of query.
func DescribeQuery(query freight.Query) *history.Query {
	return &history.Query{
		Voyages: describeRecords(query.Voyages), Berths: describeWindows(query.Berths), Accounts: describeRecords(query.Accounts),
		MaxStaleness: query.MaxStaleness,
	}
}

// DescribeResult returns the history's form of result.
func DescribeResult(result freight.Result) *history.Response {
	response := &history.Response{
		Status: result.Status.String(), Berths: describeWindows(result.Berths), Reason: result.Reason, HoldID: result.HoldID,
		IsRepeat: result.IsRepeat, IsArchived: result.IsArchived,
		AttemptCount: result.AttemptCount, Timestamp: int64(result.Timestamp), Revision: result.Revision,
	}
	if result.Booking != nil {
		response.Booking = DescribeBooking(*result.Booking)
	}
	return response
}

// DescribeStoredBookings returns the history's form of bookings.
func DescribeStoredBookings(bookings []freight.StoredBooking) []history.StoredBooking {
	return container.ConvertSlice(bookings, func(stored freight.StoredBooking) history.StoredBooking {
		return history.StoredBooking{ID: stored.Booking.ID, Status: stored.Status.String(), Berths: describeWindows(stored.Berths),
			Rejection: stored.Rejection}
	})
}

// DescribeQuote returns the history's form of quote.
func DescribeQuote(quote freight.Quote) *history.Response {
	return &history.Response{Slots: quote.Voyages, Holders: quote.Berths, Balances: quote.Accounts, Timestamp: int64(quote.Timestamp)}
}

// DescribeError returns the history's form of err, which must not be nil.
func DescribeError(err error) *history.Error {
	failure := txerror.Convert(err)
	return &history.Error{Code: failure.Code.String(), Reason: failure.Reason, Message: failure.Message}
}

// DescribeChanges returns changes in the form of a history.
func DescribeChanges(changes []freight.Change) []history.Change {
	return container.ConvertSlice(changes, func(change freight.Change) history.Change {
		return history.Change{Booking: *DescribeBooking(change.Booking), Status: change.Status.String(), Berths: describeWindows(change.Berths),
			Revision: change.Revision, Timestamp: int64(change.Timestamp)}
	})
}
