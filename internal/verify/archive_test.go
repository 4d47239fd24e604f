package verify

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/bench/history"
)

// newArchiveHistory archives the booking of newLifecycleHistory, and repeats its request.
func newArchiveHistory() *fixture {
	f := newLifecycleHistory()
	document, repeat := *f.named["final"], *f.named["reserve"]
	document.Operation, document.Response = history.OperationArchived, new(*document.Response)
	repeat.IsLate, repeat.Response = true, &history.Response{Status: history.StatusIDExpired}
	f.addEntry("document", 32, 33, document)
	f.addEntry("late", 34, 35, repeat)
	return f
}

func TestArchiveAnomalies(t *testing.T) {
	answerLate := func(response history.Response) func(*fixture) {
		return func(f *fixture) { f.named["late"].Response = &response }
	}
	tombstone := history.Response{Status: history.StatusExpired, IsArchived: true}
	readLate := func(response history.Response) func(*fixture) {
		return func(f *fixture) {
			f.addEntry("late read", 36, 37, history.Entry{Operation: history.OperationGetBooking, Group: 1, BookingID: "r", IsLate: true, Response: &response})
		}
	}
	checkAnomalies(t, newArchiveHistory, []anomaly{
		{"correct", func(*fixture) {}, "", ""},
		{"tombstone", answerLate(history.Response{Status: history.StatusExpired, IsRepeat: true}), "", ""},
		{"tombstone without a document", func(f *fixture) {
			answerLate(history.Response{Status: history.StatusExpired, IsRepeat: true})(f)
			f.named["document"].Operation = history.OperationGetBooking
		}, KindSerializability, "the reserve has"},
		{"read of a tombstone", readLate(tombstone), "", ""},
		{"read of a tombstone without a document", func(f *fixture) {
			readLate(tombstone)(f)
			f.named["document"].Operation = history.OperationGetBooking
		}, KindDurability, "no document"},
		{"document of a booking that remains", func(f *fixture) { readLate(*f.named["final"].Response)(f) }, KindSerializability, "the get_booking has"},
		{"holder of a free window", func(f *fixture) {
			quote := f.addEntry("late quote", 36, 37, newQuote(history.OperationQuote, 3, 5, "", "r"))
			quote.Group, quote.IsLate = 1, true
		}, KindSerializability, "the quote has"},
		{"wrong tombstone", answerLate(history.Response{Status: history.StatusCancelled, IsRepeat: true}), KindSerializability, "the reserve has"},
		{"second effect", answerLate(history.Response{Status: history.StatusReserved}), KindSerializability, "the reserve has"},
		{"obsolete document", func(f *fixture) { f.named["document"].Response.Revision = 0 }, KindSerializability, "the archived has"},
		{"missing document", func(f *fixture) { f.named["document"].Operation = history.OperationGetBooking }, KindDurability, "nor in the archive"},
		{"duplicate document", func(f *fixture) { f.addEntry("copy", 36, 37, *f.named["document"]) }, KindAtMostOnce, "twice"},
	})
}
