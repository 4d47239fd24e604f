package verify

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/bench/history"
)

// newFeedHistory books "a" and "b", and cancels "a" with an unknown outcome. The request for "c" fails.
func newFeedHistory() *fixture {
	f, unknown := newFixture(), &history.Error{Code: codeOutcomeUnknown}
	f.addEntry("initial", 0, 0, history.Entry{Operation: history.OperationInitial,
		Items: []history.Item{{Kind: kindVoyage, Site: testSite, ID: "V1", Quantity: 9}, {Kind: kindAccount, Site: testSite, ID: "C1", Quantity: 90}}})
	a, b := newBooking("a", 1, 1), newBooking("b", 2, 1, 2)
	f.addEntry("a", 1, 2, history.Entry{Operation: history.OperationBook, Booking: a, Response: newCommit(100, 1)})
	f.addEntry("b", 3, 4, history.Entry{Operation: history.OperationBook, Booking: b, Response: newCommit(200, 2)})
	f.addEntry("c", 3, 4, history.Entry{Operation: history.OperationBook, Booking: newBooking("c", 1, 3), Error: unknown})
	f.addEntry("cancel", 7, 8, history.Entry{Operation: history.OperationCancel, BookingID: "a", Error: unknown})
	f.addEntry("first page", 5, 6, history.Entry{Operation: history.OperationChanges, Page: &history.Page{PartitionCount: 1, Changes: []history.Change{
		{Booking: *a, Status: history.StatusCommitted, Berths: listWindows(1), Timestamp: 100},
		{Booking: *b, Status: history.StatusCommitted, Berths: listWindows(2), Timestamp: 200}}}})
	f.addEntry("last page", 9, 10, history.Entry{Operation: history.OperationChanges, Page: &history.Page{PartitionCount: 1, IsFinal: true,
		Changes: []history.Change{{Booking: *a, Status: history.StatusCancelled, Timestamp: 300}}}})
	f.addEntry("final records", 11, 11, newQuote(history.OperationFinal, 400, 7, "", "b", ""))
	f.addEntry("final bookings", 11, 11, history.Entry{Operation: history.OperationFinal, Stored: []history.StoredBooking{
		{ID: "a", Status: history.StatusCancelled}, {ID: "b", Status: history.StatusCommitted, Berths: listWindows(2)}, {ID: "c", Status: history.StatusAbsent}}})
	return f
}

func TestPlantedFeedAnomalies(t *testing.T) {
	editPages := func(edit func(first, last *history.Page)) func(*fixture) {
		return func(f *fixture) { edit(f.named["first page"].Page, f.named["last page"].Page) }
	}
	delayChange := func(first, last *history.Page) {
		first.Changes, last.Changes = first.Changes[:1], []history.Change{first.Changes[1], last.Changes[0]}
	}
	checkAnomalies(t, newFeedHistory, []anomaly{
		{"unchanged", func(*fixture) {}, "", ""},
		{"missing commit", editPages(func(first, _ *history.Page) { first.Changes = first.Changes[:1] }), KindFeed, "lacks the change"},
		{"missing unknown cancel", editPages(func(_, last *history.Page) { last.Changes = nil }), KindFeed, "is finally cancelled"},
		{"repeat", editPages(func(first, _ *history.Page) { first.Changes = append(first.Changes, first.Changes[1]) }), KindFeed, "cannot follow"},
		{"order", editPages(func(first, _ *history.Page) {
			first.Changes[0], first.Changes[1] = first.Changes[1], first.Changes[0]
		}), KindFeed, "follows one with"},
		{"aborted booking", editPages(func(_, last *history.Page) {
			last.Changes = append(last.Changes, history.Change{Booking: *newBooking("c", 1, 3), Status: history.StatusCommitted, Timestamp: 350})
		}), KindFeed, "is finally absent"},
		{"timestamp", editPages(func(first, _ *history.Page) { first.Changes[1].Timestamp++ }), KindFeed, "has timestamp 201"},
		{"content", editPages(func(first, _ *history.Page) { first.Changes[1].Booking.Payment.Amount++ }), KindFeed, "other content"},
		{"berths", editPages(func(first, _ *history.Page) { first.Changes[1].Berths = listWindows(1) }), KindFeed, "other content"},
		{"early end", editPages(delayChange), KindFeed, "had no more"},
		{"short page", editPages(func(first, last *history.Page) {
			delayChange(first, last)
			first.HasMore = true
		}), "", ""},
	})
}

// newLifecycleFeedHistory adds a consumer to newLifecycleHistory.
func newLifecycleFeedHistory() *fixture {
	f := newLifecycleHistory()
	reserve, amend := f.named["reserve"], f.named["amend"]
	reserve.Response.Timestamp, amend.Response.Timestamp = 100, 200
	f.addEntry("page", 32, 33, history.Entry{Operation: history.OperationChanges, Page: &history.Page{PartitionCount: 1, IsFinal: true,
		Changes: []history.Change{
			{Booking: *reserve.Booking, Status: history.StatusReserved, Berths: listWindows(1), Timestamp: 100},
			{Booking: *amend.Booking, Status: history.StatusReserved, Berths: listWindows(2), Revision: 1, Timestamp: 200},
			{Booking: *amend.Booking, Status: history.StatusExpired, Revision: 1, Timestamp: 300},
		}}})
	return f
}

func TestFeedAnomaliesOfReservations(t *testing.T) {
	checkAnomalies(t, newLifecycleFeedHistory, []anomaly{
		{"unchanged", func(*fixture) {}, "", ""},
		{"missing expiry", func(f *fixture) { f.named["page"].Page.Changes = f.named["page"].Page.Changes[:2] }, KindFeed, "is finally expired"},
		{"old content", func(f *fixture) { f.named["page"].Page.Changes[1].Booking = *f.named["reserve"].Booking }, KindFeed, "of this amend"},
	})
}
