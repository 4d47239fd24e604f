package verify

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/history"
)

// newLifecycleHistory reserves 2 of 5 slots at 1 s for 20 s, amends that to 5, fails to amend it to 6, and confirms too late.
func newLifecycleHistory() *fixture {
	f := newFixture()
	addEntry := func(name string, start time.Duration, entry history.Entry) {
		entry.Group = 1
		f.addEntry(name, start, start+1, entry)
	}
	amendBooking := func(id string, count int64, response history.Response) history.Entry {
		return history.Entry{Operation: history.OperationAmend, AmendmentID: id, Booking: newBooking("r", count, 2, 1), Response: &response}
	}
	addEntry("initial", 0, history.Entry{Operation: history.OperationInitial, Items: []history.Item{
		{Kind: kindVoyage, Site: testSite, ID: "V1", Quantity: 5}, {Kind: kindAccount, Site: testSite, ID: "C1", Quantity: 50}}})
	addEntry("reserve", 1, history.Entry{Operation: history.OperationReserve, Booking: newBooking("r", 2, 1), Timeout: 20 * time.Second,
		Response: &history.Response{Status: history.StatusReserved, Berths: listWindows(1)}})
	addEntry("amend", 3, amendBooking("a", 5, history.Response{Status: history.StatusReserved, Berths: listWindows(2), Revision: 1}))
	addEntry("repeat", 5, amendBooking("a", 5, history.Response{Status: history.StatusReserved, Berths: listWindows(2), Revision: 1, IsRepeat: true}))
	addEntry("rejection", 7, amendBooking("b", 6, *newShortage("V1")))
	addEntry("quote", 9, newQuote(history.OperationQuote, 1, 0, "", "r"))
	addEntry("confirm", 25, history.Entry{Operation: history.OperationConfirm, BookingID: "r", Response: &history.Response{Status: history.StatusExpired}})
	addEntry("last quote", 27, newQuote(history.OperationQuote, 2, 5, "", ""))
	addEntry("final", 30, history.Entry{Operation: history.OperationFinal, BookingID: "r",
		Response: &history.Response{Status: history.StatusExpired, Revision: 1, Booking: newBooking("r", 5, 2, 1)}})
	return f
}

// addEarlierClockFault adds a step of two wall clocks that ends before the group starts.
func (f *fixture) addEarlierClockFault(residualError time.Duration) {
	f.addEntry("clock fault", -4, -3, history.Entry{Operation: history.OperationFault,
		WallClockErrors:     map[string]time.Duration{"a": time.Minute, "b": time.Minute},
		ResidualClockErrors: map[string]time.Duration{"a": residualError, "b": residualError}})
}

func TestLifecycleAnomalies(t *testing.T) {
	expireEarly := func(f *fixture) { f.named["quote"].Response = f.named["last quote"].Response }
	expireEarlyWithWrongClocks := func(nodes ...string) func(*fixture) {
		return func(f *fixture) {
			expireEarly(f)
			for _, node := range nodes {
				f.addEntry(node, 2, 3, history.Entry{Operation: history.OperationFault, WallClockErrors: map[string]time.Duration{node: time.Minute}})
			}
		}
	}
	confirmAt := func(f *fixture, start time.Duration) {
		confirm, final := f.named["confirm"], f.named["final"].Response
		confirm.Start, confirm.Response.Status = start*time.Second, history.StatusCommitted
		final.Status, final.Berths = history.StatusCommitted, listWindows(2)
	}
	confirmAndKeep := func(start time.Duration) func(*fixture) {
		return func(f *fixture) {
			confirmAt(f, start)
			f.named["last quote"].Response = f.named["quote"].Response
		}
	}
	repeatAfterAttempts := func(count int) func(*fixture) {
		return func(f *fixture) {
			f.named["amend"].Response.IsRepeat, f.named["amend"].Response.AttemptCount = true, count
		}
	}
	setTimestamps := func(reserve, amend, repeat int64) func(*fixture) {
		return func(f *fixture) {
			f.named["reserve"].Response.Timestamp, f.named["amend"].Response.Timestamp, f.named["repeat"].Response.Timestamp = reserve, amend, repeat
		}
	}
	expireEarlyAfterFault := func(residualError time.Duration, restartedNodes ...string) func(*fixture) {
		return func(f *fixture) {
			expireEarly(f)
			f.addEarlierClockFault(residualError)
			f.addEntry("restart", -2, -1, history.Entry{Operation: history.OperationFault, RestartedNodes: restartedNodes})
		}
	}
	checkAnomalies(t, newLifecycleHistory, []anomaly{
		{"correct", func(*fixture) {}, "", ""},
		{"lost acknowledgement", repeatAfterAttempts(2), "", ""},
		{"first attempt is a repeat", repeatAfterAttempts(1), KindSerializability, "the amend has"},
		{"attempts are unknown in version 2", func(f *fixture) {
			repeatAfterAttempts(1)(f)
			f.named["header"].Header.Version = 2
		}, "", ""},
		{"reason names another voyage", func(f *fixture) { f.named["rejection"].Response = newShortage("V2") }, KindSerializability, "the amend has"},
		{"repeat with another valid reason", func(f *fixture) {
			f.addEntry("second rejection", 11, 12, *f.named["rejection"]).Response = &history.Response{Status: history.StatusRejected, IsRepeat: true,
				Reason: `account "C1" at site "site-01" has too low a balance`}
		}, KindSerializability, "the amend has"},
		{"increasing timestamps", setTimestamps(5, 6, 6), "", ""},
		{"amendment precedes its reservation", setTimestamps(5, 4, 6), KindSerializability, "the amend has"},
		{"repeat precedes its commit", setTimestamps(5, 7, 6), KindSerializability, "the amend has"},
		{"early expiry after undone steps", expireEarlyAfterFault(0), KindExpiry, "before its deadline"},
		{"early expiry with residual errors", expireEarlyAfterFault(time.Minute), "", ""},
		{"early expiry after a restart has reset an error", expireEarlyAfterFault(time.Minute, "a"), KindExpiry, "before its deadline"},
		{"late confirmation after undone steps", func(f *fixture) {
			confirmAndKeep(25)(f)
			f.addEarlierClockFault(0)
		}, KindExpiry, "the confirm has"},
		{"confirmation in time", confirmAndKeep(21), "", ""},
		{"early expiry with two wrong clocks", expireEarlyWithWrongClocks("a", "b"), "", ""},
		{"early expiry with one wrong clock", expireEarlyWithWrongClocks("a", "a"), KindExpiry, "before its deadline"},
		{"early expiry", expireEarly, KindExpiry, "before its deadline"},
		{"late confirmation", confirmAndKeep(25), KindExpiry, "the confirm has"},
		{"no expiry", func(f *fixture) { f.named["final"].Response.Status = history.StatusReserved }, KindExpiry, "still reserved"},
		{"expiry and confirmation both win", func(f *fixture) { confirmAt(f, 21) }, KindSerializability, "the quote has"},
		{"amendment applied twice", func(f *fixture) { f.named["repeat"].Response.Revision = 2 }, KindSerializability, "the amend has"},
		{"amendment acknowledged twice", func(f *fixture) { f.named["repeat"].Response.IsRepeat = false }, KindSerializability, "the amend has"},
		{"old window kept", func(f *fixture) { f.named["quote"].Response.Holders[0] = "r" }, KindSerializability, "the quote has"},
		{"old slots not reused", func(f *fixture) { f.named["rejection"].Booking = newBooking("r", 4, 1) }, KindSerializability, "the amend has"},
		{"refund of the old content", func(f *fixture) { f.named["last quote"].Response.Slots[0] = 2 }, KindSerializability, "the quote has"},
		{"lost content", func(f *fixture) { f.named["final"].Response.Booking = newBooking("r", 2, 1) }, KindSerializability, "the final has"},
	})
}

// newRacingQuoteHistory has a quote that overlaps the booking "r" and the later booking "o", and shows only "o".
func newRacingQuoteHistory() *fixture {
	f := newLifecycleHistory()
	f.entries = f.entries[:3]
	f.named["reserve"].Operation, f.named["reserve"].Response = history.OperationBook, newCommit(0, 1)
	f.addEntry("other", 3, 4, history.Entry{Operation: history.OperationBook, Group: 1, Booking: newBooking("o", 1, 2), Response: newCommit(0, 2)})
	f.addEntry("quote", 0, 5, newQuote(history.OperationQuote, 1, 4, "", "o")).Group = 1
	f.addEntry("final", 30, 31, *f.named["final"]).Response = &history.Response{Status: history.StatusCommitted, Berths: listWindows(1),
		Booking: newBooking("r", 2, 1)}
	return f
}

func TestRacingQuoteAnomalies(t *testing.T) {
	checkAnomalies(t, newRacingQuoteHistory, []anomaly{
		{"only the later of two independent commits", func(*fixture) {}, "", ""},
		{"acknowledged commit is omitted", func(f *fixture) { f.named["quote"].Start = 3 * time.Second }, KindSerializability, "the quote has"},
		{"later commit has skipped the omitted window", func(f *fixture) {
			f.named["other"].Booking = newBooking("o", 1, 1, 2)
		}, KindSerializability, "the quote has"},
		{"later commit has freed the window that the omitted one skipped", func(f *fixture) {
			f.named["other"].Booking = newBooking("o", 1, 1, 2)
			f.named["quote"].Start, f.named["quote"].End = 3*time.Second, 8*time.Second
			f.named["quote"].Response = newQuote(history.OperationQuote, 1, 5, "", "").Response
			f.named["final"].Response.Status, f.named["final"].Response.Berths = history.StatusCancelled, nil
			f.addEntry("cancel", 6, 7, history.Entry{Operation: history.OperationCancel, Group: 1, BookingID: "r",
				Response: &history.Response{Status: history.StatusCancelled}})
		}, KindSerializability, "the quote has"},
		{"omitted commit is not above the quote's timestamp", func(f *fixture) {
			f.named["reserve"].Response.Timestamp = f.named["quote"].Response.Timestamp
		}, KindSerializability, "the quote has"},
		{"part of a commit", func(f *fixture) { f.named["quote"].Response.Holders[0] = "r" }, KindSerializability, "the quote has"},
	})
}
