package freight_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

const renewalInterval = 100 * time.Millisecond

func TestHold(t *testing.T) {
	runCases(t, map[string]func(*fixture){
		"commit_hold":           checkCommitHold,
		"abort_hold":            checkAbortHold,
		"hold_without_locks":    checkHoldWithoutLocks,
		"held_window_conflicts": checkHeldWindowConflicts,
		"held_slots_conflict":   checkHeldSlotsConflict,
		"skip_locked":           checkSkipLocked,
		"malformed_hold_id":     checkMalformedHoldID,
		"child_handle":          checkChildHandle,
	})
}

// openHold opens a hold through the first node, and renews it through the last until the test ends.
func (f *fixture) openHold(booking freight.Booking, expectedBerths ...freight.BerthWindow) string {
	f.Helper()
	holdID := f.expectStatus(freight.StatusHeld, expectedBerths...)(f.client.Hold(f.ctx, booking)).HoldID
	ctx, cancel := context.WithCancel(f.ctx)
	var renewer sync.WaitGroup
	f.Cleanup(func() { cancel(); renewer.Wait() })
	renewer.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(renewalInterval) {
			if _, err := f.clients[len(f.clients)-1].KeepAlive(ctx, []string{holdID}); err != nil && ctx.Err() == nil {
				f.Errorf("KeepAlive failed: %v", err)
			}
		}
	})
	return holdID
}

func (f *fixture) expectEnded(holdID string, expected freight.Status) {
	f.Helper()
	ended, err := f.clients[1].KeepAlive(f.ctx, []string{holdID})
	if err != nil || len(ended) != 1 || ended[0].HoldID != holdID || ended[0].Status != expected || (ended[0].Cause == nil) != (expected == freight.StatusCommitted) {
		f.Fatalf("ended holds are %+v with error %v, expected one with status %s", ended, err, expected)
	}
}

func checkCommitHold(f *fixture) {
	voyage, account, windows := f.createVoyage(siteB, "V", 5), f.createAccount(siteC, "C", 50), f.createWindows(siteB, siteC)
	other := f.newBooking("other", withBerth(windows[0]))
	f.commitBooking(other, windows[0])
	booking := f.newBooking("1", withSlots(voyage, 2), withBerth(windows...), withPayment(account, 10))
	holdID := f.openHold(booking, windows[1])
	f.expectSlots(voyage, 5)
	f.expectHolders(windows, other.ID, "")
	// The hold has only read its first choice, which others may read too.
	f.expectRejection(f.newBooking("2", withBerth(windows[0])), "taken")

	commit := f.expectStatus(freight.StatusCommitted)(f.clients[2].CommitHold(f.ctx, holdID))
	f.observeCommit(commit.Timestamp)
	f.expectSlots(voyage, 3)
	f.expectBalance(account, 40)
	f.expectHolders(windows, other.ID, booking.ID)
	for _, endHold := range []func(context.Context, string) (freight.Result, error){f.client.CommitHold, f.client.AbortHold} {
		if repeat := f.expectStatus(freight.StatusCommitted)(endHold(f.ctx, holdID)); repeat.Timestamp != commit.Timestamp {
			f.Errorf("repeat has the timestamp %d, expected %d", repeat.Timestamp, commit.Timestamp)
		}
	}
	f.expectEnded(holdID, freight.StatusCommitted)
	f.commitBooking(booking, windows[1])
	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, booking.ID))
	f.expectHolders(windows, other.ID, "")
}

func checkAbortHold(f *fixture) {
	voyage, window := f.createVoyage(siteB, "V", 2), f.createWindows(siteC)[0]
	booking := f.newBooking("1", withSlots(voyage, 2), withBerth(window))
	holdID := f.openHold(booking, window)
	f.expectStatus(freight.StatusAborted)(f.clients[2].AbortHold(f.ctx, holdID))
	f.expectStatus(freight.StatusAborted)(f.client.AbortHold(f.ctx, holdID))
	f.expectEnded(holdID, freight.StatusAborted)
	f.expectError(fencetx.ErrAborted)(f.client.CommitHold(f.ctx, holdID))
	f.expectError(freight.ErrBookingNotFound)(f.client.GetBooking(f.ctx, booking.ID))
	f.commitBooking(booking, window)
}

func checkHoldWithoutLocks(f *fixture) {
	voyage, window := f.createVoyage(siteB, "V", 1), f.createWindows(siteC)[0]
	rejection := f.expectStatus(freight.StatusRejected)(f.client.Hold(f.ctx, f.newBooking("0", withSlots(voyage, 2), withBerth(window))))
	f.expectFragments(rejection.Reason, voyage.ID)
	booking := f.newBooking("1", withSlots(voyage, 1), withBerth(window))
	f.commitBooking(booking, window)
	repeat := f.expectStatus(freight.StatusCommitted, window)(f.client.Hold(f.ctx, booking))
	if rejection.HoldID != "" || repeat.HoldID != "" {
		f.Errorf("results are %+v and %+v, expected no hold ID", rejection, repeat)
	}
	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, booking.ID))
}

func checkHeldWindowConflicts(f *fixture) {
	windows := f.createWindows(siteB, siteC)
	holdID := f.openHold(f.newBooking("hold", withBerth(windows[0])), windows[0])
	booking := f.newBooking("1", withBerth(windows...))
	f.expectError(fencetx.ErrConflict)(f.client.Book(f.ctx, booking))
	f.expectError(fencetx.ErrConflict)(f.client.Hold(f.ctx, booking))
	f.expectStatus(freight.StatusCommitted)(f.client.CommitHold(f.ctx, holdID))
	f.commitBooking(booking, windows[1])
}

func checkHeldSlotsConflict(f *fixture) {
	voyage := f.createVoyage(siteB, "V", 3)
	holdID := f.openHold(f.newBooking("hold", withSlots(voyage, 2)))
	f.commitBooking(f.newBooking("fits", withSlots(voyage, 1)))
	f.expectRejection(f.newBooking("never_fits", withSlots(voyage, 3)), voyage.ID)
	booking := f.newBooking("fits_after_abort", withSlots(voyage, 2))
	f.expectError(fencetx.ErrConflict)(f.client.Book(f.ctx, booking))
	f.expectStatus(freight.StatusAborted)(f.client.AbortHold(f.ctx, holdID))
	f.commitBooking(booking)
}

func checkSkipLocked(f *fixture) {
	windows := f.createWindows(siteB, siteC)
	holdID := f.openHold(f.newBooking("hold", withBerth(windows[0])), windows[0])
	booking := f.newBooking("1", withBerth(windows[0]))
	booking.SkipLocked = true
	f.expectRejection(booking, "locked")
	booking.ID, booking.Berths[0].Choices = f.qualifyName("2"), windows
	f.commitBooking(booking, windows[1])

	// None of these depends on the held window, although it is the booking's first choice.
	booking.SkipLocked = false
	f.commitBooking(booking, windows[1])
	f.expectStatus(freight.StatusCommitted, windows[1])(f.client.GetBooking(f.ctx, booking.ID))
	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, booking.ID))
	f.expectStatus(freight.StatusCommitted)(f.client.CommitHold(f.ctx, holdID))
	f.expectHolders(windows, f.qualifyName("hold"), "")
}

func checkChildHandle(f *fixture) {
	parent, err := f.cluster.Dial().Begin(f.ctx)
	if err != nil {
		f.Fatal(err)
	}
	child, err := parent.BeginChild(f.ctx)
	if err != nil {
		f.Fatal(err)
	}
	f.expectError(fencetx.ErrOutcomeUnknown, "subtransaction")(f.client.CommitHold(f.ctx, string(child.GetHandle())))
	f.expectError(fencetx.ErrOutcomeUnknown, "subtransaction")(f.client.AbortHold(f.ctx, string(child.GetHandle())))
}

func checkMalformedHoldID(f *fixture) {
	f.expectError(fencetx.ErrInvalidArgument, "holdId", "malformed-id")(f.client.CommitHold(f.ctx, "malformed-id"))
	f.expectError(fencetx.ErrInvalidArgument, "holdId", "malformed-id")(f.client.AbortHold(f.ctx, "malformed-id"))
	ended, err := f.client.KeepAlive(f.ctx, []string{"malformed-id"})
	if err != nil || len(ended) != 1 {
		f.Fatalf("KeepAlive returned %v with error %v, expected one ended hold", ended, err)
	}
	f.expectError(fencetx.ErrInvalidArgument, "malformed-id")(nil, ended[0].Cause)
}

func TestOnlyRenewedHoldOutlivesDeadline(t *testing.T) {
	virtualtest.Run(t, testOnlyRenewedHoldOutlivesDeadline)
}

func testOnlyRenewedHoldOutlivesDeadline(t *testing.T) {
	f := newFixture(t, startCluster(t, fencetxtest.Options{StableLeaders: true}))
	windows := f.createWindows(siteB, siteC)
	renewedID := f.openHold(f.newBooking("renewed", withBerth(windows[0])), windows[0])
	abandonedID := f.expectStatus(freight.StatusHeld, windows[1])(f.client.Hold(f.ctx, f.newBooking("abandoned", withBerth(windows[1])))).HoldID

	booking := f.newBooking("1", withBerth(windows[1]))
	result, err := f.client.Book(f.ctx, booking)
	for errors.Is(err, fencetx.ErrConflict) && f.ctx.Err() == nil {
		result, err = f.client.Book(f.ctx, booking)
	}
	f.expectStatus(freight.StatusCommitted, windows[1])(result, err)
	f.expectEnded(abandonedID, freight.StatusAborted)
	if _, err := f.client.CommitHold(f.ctx, abandonedID); fencetx.GetRetryClass(err) != fencetx.RetryTransaction {
		t.Errorf("committing an expired hold returned %v, expected the retry class %s", err, fencetx.RetryTransaction)
	}
	f.expectStatus(freight.StatusCommitted)(f.client.CommitHold(f.ctx, renewedID))
	f.expectHolders(windows, f.qualifyName("renewed"), booking.ID)
}

func TestAbortedHoldAsksForRepeat(t *testing.T) { virtualtest.Run(t, testAbortedHoldAsksForRepeat) }

// testAbortedHoldAsksForRepeat commits a hold at the node that has aborted it when it lost the leadership.
func testAbortedHoldAsksForRepeat(t *testing.T) {
	cluster := startCluster(t, fencetxtest.Options{})
	f := newFixture(t, cluster)
	window := f.createWindows(siteB)[0]
	holdID := f.expectStatus(freight.StatusHeld, window)(f.client.Hold(f.ctx, f.newBooking("1", withBerth(window)))).HoldID
	cluster.IsolateNode(0)
	time.Sleep(2 * time.Second)
	cluster.HealLinks()
	for range 20 {
		// The leadership returns during these attempts.
		time.Sleep(time.Second)
		if _, err := f.client.CommitHold(f.ctx, holdID); !errors.Is(err, fencetx.ErrAborted) {
			t.Fatalf("committing the aborted hold returned %v, expected ErrAborted", err)
		}
	}
}
