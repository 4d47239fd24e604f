package verify

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/history"
)

// newFreightHistory returns a correct history of a voyage with 10 slots. The acknowledgement of booking
// "d", whose timestamp is 700, is lost.
func newFreightHistory() *fixture {
	f := newFixture()
	addBook := func(name string, start, end time.Duration, booking *history.Booking, response *history.Response) *history.Entry {
		return f.addEntry(name, start, end, history.Entry{Operation: history.OperationBook, Booking: booking, Response: response})
	}
	f.addEntry("initial", 0, 0, history.Entry{Operation: history.OperationInitial, Items: []history.Item{
		{Kind: kindVoyage, Site: testSite, ID: "V1", Quantity: 10}, {Kind: kindAccount, Site: testSite, ID: "C1", Quantity: 100}}})
	addBook("book a", 1, 2, newBooking("a", 4, 1), newCommit(100, 1))
	f.addEntry("quote a", 3, 4, newQuote(history.OperationQuote, 150, 6, "a", ""))
	addBook("book b", 5, 6, newBooking("b", 3, 1, 2), newCommit(200, 2))
	addBook("shortage", 7, 8, newBooking("x", 4, 4), newShortage("V1"))
	addBook("berth taken", 7, 8, newBooking("y", 1, 1), &history.Response{Status: history.StatusRejected, Reason: `berth "B1" window 1 at site "site-01"`})
	f.addEntry("cancel a", 9, 10, history.Entry{Operation: history.OperationCancel, BookingID: "a", Response: &history.Response{Status: history.StatusCancelled, Timestamp: 300}})
	addBook("repeat a", 11, 12, newBooking("a", 4, 1), &history.Response{Status: history.StatusCancelled, Timestamp: 350, IsRepeat: true, AttemptCount: 1})
	f.addEntry("hold c", 13, 14, history.Entry{Operation: history.OperationHold, Booking: newBooking("c", 2, 1),
		Response: &history.Response{Status: history.StatusHeld, HoldID: "h1", Berths: listWindows(1)}})
	f.addEntry("quote hold", 15, 16, newQuote(history.OperationQuote, 450, 7, "", "b"))
	f.addEntry("commit c", 17, 18, history.Entry{Operation: history.OperationCommitHold, HoldIDs: []string{"h1"},
		Response: &history.Response{Status: history.StatusCommitted, Timestamp: 500}})
	addBook("book d", 19, 20, newBooking("d", 1, 3), nil).Error = &history.Error{Code: codeOutcomeUnknown}
	f.addEntry("quote before d", 21, 24, newQuote(history.OperationQuote, 650, 5, "c", "b", ""))
	f.addEntry("quote after d", 21, 24, newQuote(history.OperationQuote, 750, 4, "c", "b", "d"))
	addBook("repeat d", 25, 26, newBooking("d", 1, 3), newCommit(800, 3)).Response.IsRepeat = true
	f.addEntry("final records", 30, 31, newQuote(history.OperationFinal, 900, 4, "c", "b", "d", ""))
	f.addEntry("final bookings", 30, 31, history.Entry{Operation: history.OperationFinal, Stored: []history.StoredBooking{
		{ID: "a", Status: history.StatusCancelled}, {ID: "b", Status: history.StatusCommitted, Berths: listWindows(2)},
		{ID: "c", Status: history.StatusCommitted, Berths: listWindows(1)}, {ID: "d", Status: history.StatusCommitted, Berths: listWindows(3)},
		{ID: "x", Status: history.StatusAbsent, Rejection: newShortage("V1").Reason}}})
	return f
}

func (f *fixture) copyEntry(name string) *history.Entry {
	entry := f.addEntry("copy", 27, 28, *f.named[name])
	entry.Response = new(*entry.Response)
	return entry
}

func TestCorrectHistoryIsCounted(t *testing.T) {
	report := newFreightHistory().checkHistory(t)
	if !report.IsVerified || report.CommitCount != 5 || report.UntimedCommitCount != 1 || report.QuoteCount != 4 || report.RejectionCount != 2 {
		t.Errorf("expected 5 commits, 1 of them untimed, 4 quotes and 2 rejections:\n%s", report.FormatText())
	}
}

func TestPlantedFreightAnomalies(t *testing.T) {
	checkAnomalies(t, newFreightHistory, []anomaly{
		{"unsorted lines", func(f *fixture) { slices.Reverse(f.entries[1:]) }, "", ""},
		{"oversold voyage", func(f *fixture) { f.named["initial"].Items[0].Quantity = 6 }, KindSerializability, `voyage "V1" at site "site-01" is at least 0`},
		{"window booked twice", func(f *fixture) { f.named["book b"].Response.Berths = listWindows(1) }, KindSerializability, `is held by booking "b"`},
		{"window that is no choice", func(f *fixture) { f.named["book b"].Response.Berths = listWindows(4) }, KindSerializability, "one of its choices"},
		{"fallback from a free window", func(f *fixture) { f.named["book b"].Booking = newBooking("b", 3, 4, 2) }, KindSerializability, "is taken"},
		{"fallback with skipLocked", func(f *fixture) {
			f.named["book b"].Booking = newBooking("b", 3, 4, 2)
			f.named["book b"].Booking.SkipLocked = true
		}, "", ""},
		{"cancel before its commit", func(f *fixture) { f.named["cancel a"].Response.Timestamp = 50 }, KindSerializability, "cancelled before its commit"},
		{"cancel of nothing", func(f *fixture) { f.copyEntry("cancel a").BookingID = "x" }, KindSerializability, "no request can have committed"},
		{"timestamps against real time", func(f *fixture) {
			f.named["commit c"].Start, f.named["commit c"].End = 0, 1
		}, KindRealTime, "was acknowledged before the start"},

		{"fractured quote", func(f *fixture) { f.named["quote a"].Response.Balances[0] = 100 }, KindView, `is 100, but in the serial order it is 60 after the book of booking "a" at line 3`},
		{"quote of a hold", func(f *fixture) { f.named["quote hold"].Response.Holders[0] = "c" }, KindView, "it is free"},
		{"quote from the future", func(f *fixture) {
			*f.named["quote a"].Response = *newQuote("", 250, 3, "a", "b").Response
		}, KindRealTime, "started after the quote had ended"},
		{"quote without the client's commit", func(f *fixture) {
			*f.named["quote a"].Response = *newQuote("", 50, 10, "", "").Response
		}, KindRealTime, "its client had received"},
		{"quote that allows staleness", func(f *fixture) {
			*f.named["quote a"].Response, f.named["quote a"].Query.MaxStaleness = *newQuote("", 50, 10, "", "").Response, time.Minute
		}, "", ""},
		{"rejection with enough stock", func(f *fixture) { f.named["shortage"].Booking = newBooking("x", 3, 4) }, KindView, "was rejected"},
		{"rejection that names another record", func(f *fixture) { f.named["shortage"].Response = newShortage("V2") }, KindView, "names no record"},
		{"rejection because of a hold", func(f *fixture) {
			f.named["berth taken"].Start, f.named["berth taken"].End = 15*time.Second, 16*time.Second
		}, KindView, "is free"},
		{"rejection of a committed ID", func(f *fixture) { f.named["shortage"].Booking.ID = "b" }, KindView, `booking "b" is absent`},
		{"hold of a taken window", func(f *fixture) { f.named["hold c"].Start, f.named["hold c"].End = 7*time.Second, 8*time.Second }, KindView, "is free"},
		{"cancel misses a commit", func(f *fixture) {
			entry := f.copyEntry("cancel a")
			entry.BookingID, entry.Client, entry.Response, entry.Error = "b", 1, nil, &history.Error{Reason: reasonBookingNotFound}
		}, KindView, `booking "b" is absent`},

		{"untimed commit in part", func(f *fixture) { f.named["quote after d"].Response.Holders[2] = "" }, KindView, "do not explain"},
		{"untimed commit disappears", func(f *fixture) {
			f.named["quote before d"].Response.Timestamp, f.named["quote after d"].Response.Timestamp = 750, 650
		}, KindView, "do not explain"},
		{"untimed commit before its request", func(f *fixture) { f.named["book d"].Start, f.named["book d"].End = 25*time.Second, 25*time.Second }, KindView, "do not explain"},
		{"untimed commit falls back from a free window", func(f *fixture) {
			f.named["book d"].Booking, f.named["repeat d"].Booking = newBooking("d", 1, 4, 3), newBooking("d", 1, 4, 3)
		}, KindSerializability, "at none of those"},

		{"lost booking", func(f *fixture) {
			f.named["final bookings"].Stored[1] = history.StoredBooking{ID: "b", Status: history.StatusAbsent}
		}, KindDurability, `booking "b" is absent`},
		{"lost debit", func(f *fixture) { f.named["final records"].Response.Slots[0] = 7 }, KindDurability, "is 7"},
		{"lost cancel", func(f *fixture) {
			f.named["final bookings"].Stored[0] = history.StoredBooking{ID: "a", Status: history.StatusCommitted, Berths: listWindows(1)}
		}, KindDurability, "it is cancelled"},
		{"lost inventory", func(f *fixture) { f.named["book d"].Error.Reason = reasonUnknownRecord }, KindDurability, "was loaded"},
		{"rejected booking is stored", func(f *fixture) { f.named["final bookings"].Stored[4].Status = history.StatusCommitted }, KindDurability, `booking "x" is committed`},

		{"ID commits twice", func(f *fixture) { f.copyEntry("book b").Response.Timestamp = 850 }, KindAtMostOnce, "took effect here and at line 5"},
		{"cancel commits twice", func(f *fixture) { f.copyEntry("cancel a").Response.Timestamp = 850 }, KindAtMostOnce, "took effect here"},
		{"hold's commit is repeated", func(f *fixture) { f.copyEntry("commit c") }, "", ""},
		{"repeat with other content", func(f *fixture) { f.named["repeat a"].Booking = newBooking("a", 5, 1) }, KindAtMostOnce, "other content"},
		{"repeat with other berths", func(f *fixture) {
			entry := f.copyEntry("book b")
			entry.Response.IsRepeat, entry.Response.Berths = true, listWindows(1)
		}, KindAtMostOnce, "other berths"},
		{"abort that committed", func(f *fixture) { f.named["book d"].Error.Code = "unavailable" }, KindAtMostOnce, `booking "d" is committed`},
		{"aborted hold that committed", func(f *fixture) {
			f.addEntry("renewal", 15, 16, history.Entry{Operation: history.OperationKeepAlive, Response: &history.Response{Ended: map[string]string{"h1": history.StatusAborted}}})
		}, KindAtMostOnce, "reported as aborted"},
	})
}

func TestBadFileIsAnError(t *testing.T) {
	valid := newFreightHistory().formatText(t)
	lines := slices.Collect(strings.Lines(valid))
	for expected, text := range map[string]string{
		"the history is empty":                  "\n",
		"line 1 is not a history entry":         "kind,site,id\n",
		"line 1: op is \"book\", but a history": `{"at_us": 0, "op": "book"}`,
		"line 18 is not a history entry":        valid[:len(valid)-20],
		"line 19: a second header":              valid + valid,
		"the format version is 9":               strings.Replace(valid, `"version":3`, `"version":9`, 1),
		`line 19: op "refund" is unknown`:       valid + `{"op": "refund", "response": {}}`,
		"needs either a response or an error":   valid + `{"op": "book"}`,
		"lacks its booking":                     valid + `{"op": "book", "response": {}}`,
		"lacks its probe":                       valid + `{"op": "view"}`,
		"end_ns 1 is before start_ns 2":         valid + `{"op": "fault", "start_ns": 2, "end_ns": 1}`,
		`has the status "sold"`:                 strings.Replace(valid, `"committed"`, `"sold"`, 1),
		"one value for each of its records":     strings.Replace(valid, `"slots":[6]`, `"slots":[]`, 1),
		`no hold has the ID "h2"`:               strings.Replace(valid, `["h1"]`, `["h2"]`, 1),
		`no initial quantity of voyage "V1"`:    lines[0] + strings.Join(lines[2:], ""),
		"it has no operation":                   lines[0],
		`it has no final state of booking "a"`:  strings.Join(lines[:len(lines)-1], ""),
		"line 2 exceeds the limit of 64 MiB":    lines[0] + strings.Repeat(" ", maxLineBytes+1),
	} {
		if _, err := Check(t.Context(), strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}

func TestByteOrderMarkAndEmptyLinesAreAccepted(t *testing.T) {
	text := "\ufeff" + strings.ReplaceAll(newFreightHistory().formatText(t), "\n", "\r\n\r\n")
	if report, err := Check(t.Context(), strings.NewReader(text)); err != nil || !report.IsVerified {
		t.Errorf("report = %+v, error = %v, expected a verified history", report, err)
	}
}
