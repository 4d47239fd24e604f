package verify

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/history"
)

// repeatShortage repeats the rejected booking "x" at a time when its slots are free.
func (f *fixture) repeatShortage() *history.Entry {
	entry := f.copyEntry("shortage")
	entry.Response.IsRepeat = true
	return entry
}

// reuseRejectedID adds a request for "x" with other content, which fails with id_reused.
func (f *fixture) reuseRejectedID() *history.Entry {
	entry := f.copyEntry("shortage")
	entry.Booking, entry.Response, entry.Error = newBooking("x", 1, 4), nil, &history.Error{Reason: reasonIDReused}
	return entry
}

// commitLateRequest lets a request for "x" that preceded its rejection take the last 4 slots, with no answer.
func (f *fixture) commitLateRequest() {
	f.addEntry("late", 5, 6, history.Entry{Operation: history.OperationBook, Booking: newBooking("x", 4, 4), Error: &history.Error{Code: codeOutcomeUnknown}})
	f.named["final records"].Response = newQuote("", 900, 0, "c", "b", "d", "x").Response
	f.named["final bookings"].Stored[4] = history.StoredBooking{ID: "x", Status: history.StatusCommitted, Berths: listWindows(4)}
}

// skipWindow moves the rejection for window 1 to the second that follows start, and gives it skipLocked.
func (f *fixture) skipWindow(start time.Duration) {
	entry := f.named["berth taken"]
	entry.Start, entry.End, entry.Booking.SkipLocked, entry.Client = start, start+time.Second, true, 1
}

func TestPlantedFinalityAnomalies(t *testing.T) {
	checkAnomalies(t, newFreightHistory, []anomaly{
		{"repeat after a refund", func(f *fixture) { f.repeatShortage() }, "", ""},
		{"late request commits", (*fixture).commitLateRequest, KindFinality, "it is finally committed"},
		{"late request commits in version 1", func(f *fixture) {
			f.commitLateRequest()
			f.named["header"].Header.Version = 1
		}, "", ""},
		{"late request is acknowledged", func(f *fixture) {
			f.commitLateRequest()
			f.copyEntry("shortage").Response = newCommit(850, 4)
		}, KindFinality, "the book says that it is committed"},
		{"hold of a rejected ID", func(f *fixture) {
			entry := f.copyEntry("shortage")
			entry.Operation, entry.Response = history.OperationHold, &history.Response{Status: history.StatusHeld, HoldID: "h2", Berths: listWindows(4)}
		}, KindFinality, "it is held"},
		{"rejected twice", func(f *fixture) { f.addEntry("again", 7, 8, *f.named["shortage"]) }, KindFinality, "two requests found"},
		{"repeat with another reason", func(f *fixture) { f.repeatShortage().Response.Reason += "!" }, KindFinality, "another reason"},
		{"lost rejection", func(f *fixture) { f.named["final bookings"].Stored[4].Rejection = "" }, KindFinality, "lacks that rejection"},
		{"other content under a rejected ID", func(f *fixture) { f.reuseRejectedID() }, "", ""},
		{"id_reused for the rejected content", func(f *fixture) {
			f.reuseRejectedID().Booking = f.named["shortage"].Booking
		}, KindFinality, "has the content that was rejected"},
		{"id_reused before the rejection", func(f *fixture) {
			entry := f.reuseRejectedID()
			entry.Start, entry.End = 0, time.Second
		}, KindFinality, "before any request"},
		{"repeat of a rejection whose answer was lost", func(f *fixture) {
			f.repeatShortage()
			f.named["shortage"].Response, f.named["shortage"].Error = nil, &history.Error{Code: codeOutcomeUnknown}
		}, "", ""},
		{"conflict is recorded as a rejection", func(f *fixture) {
			f.repeatShortage()
			f.named["shortage"].Response, f.named["shortage"].Error = nil, &history.Error{Code: codeConflict}
		}, KindView, "was rejected"},
		{"skip of a held window", func(f *fixture) { f.skipWindow(15 * time.Second) }, "", ""},
		{"skip after a cancel", func(f *fixture) { f.skipWindow(11 * time.Second) }, KindView, "is free"},
	})
}
