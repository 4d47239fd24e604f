package freight_test

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func TestRejectionsAreFinal(t *testing.T) {
	runCases(t, map[string]func(*fixture){
		"book":       func(f *fixture) { checkFinalRejection(f, false) },
		"hold":       func(f *fixture) { checkFinalRejection(f, true) },
		"adjustment": checkFinalAdjustment,
	})
}

func (f *fixture) adjustVoyage(name string, voyage freight.Record, quantity int64) (freight.Result, error) {
	change := freight.Item{Kind: freight.KindVoyage, Site: voyage.Site, ID: voyage.ID, Quantity: quantity}
	return f.client.AdjustInventory(f.ctx, f.qualifyName(name), []freight.Item{change})
}

// expectRepeatOf is expectStatus for a repeat of the rejection first.
func (f *fixture) expectRepeatOf(first freight.Result) func(freight.Result, error) {
	return func(result freight.Result, err error) {
		f.Helper()
		f.expectStatus(freight.StatusRejected)(result, err)
		if first.IsRepeat || !result.IsRepeat || result.Reason != first.Reason {
			f.Errorf("the repeat of %+v is %+v", first, result)
		}
	}
}

func checkFinalRejection(f *fixture, isHold bool) {
	voyage, windows := f.createVoyage(siteB, "V", 1), f.createWindows(siteC)
	booking, send := f.newBooking("1", withSlots(voyage, 2), withBerth(windows...)), f.client.Book
	if isHold {
		send = f.client.Hold
	}
	first := f.expectStatus(freight.StatusRejected)(send(f.ctx, booking))
	f.expectStatus(freight.StatusCommitted)(f.adjustVoyage("restock", voyage, 9))

	f.expectRepeatOf(first)(f.clients[1].Book(f.ctx, booking))
	f.expectRepeatOf(first)(f.clients[2].Hold(f.ctx, booking))
	f.expectError(freight.ErrIDReused)(f.client.Book(f.ctx, f.newBooking("1", withSlots(voyage, 1))))
	f.expectError(freight.ErrBookingNotFound)(f.client.GetBooking(f.ctx, booking.ID))
	f.expectError(freight.ErrBookingNotFound)(f.client.Cancel(f.ctx, booking.ID))
	f.expectSlots(voyage, 10)
	f.expectHolders(windows, "")

	snapshot, err := f.client.OpenSnapshot(f.ctx)
	if err != nil {
		f.Fatal(err)
	}
	defer snapshot.Close()
	for stored, err := range snapshot.IterateBookings(f.ctx) {
		if err != nil || stored.Booking.ID == booking.ID {
			f.Fatalf("the export has %+v with error %v, expected no rejected booking", stored, err)
		}
	}
}

func checkFinalAdjustment(f *fixture) {
	voyage := f.createVoyage(siteB, "V", 1)
	first := f.expectStatus(freight.StatusRejected)(f.adjustVoyage("withdraw", voyage, -2))
	f.expectStatus(freight.StatusCommitted)(f.adjustVoyage("restock", voyage, 9))
	f.expectRepeatOf(first)(f.adjustVoyage("withdraw", voyage, -2))
	f.expectError(freight.ErrIDReused)(f.adjustVoyage("withdraw", voyage, -1))
	f.expectSlots(voyage, 10)
}

// With the round trip, the losers meet the winner's pending reservation, so a snapshot decides their rejection.
func TestRejectionFromSnapshotIsFinal(t *testing.T) {
	virtualtest.Run(t, testRejectionFromSnapshotIsFinal)
}

func testRejectionFromSnapshotIsFinal(t *testing.T) {
	f := newFixture(t, startCluster(t, fencetxtest.Options{RoundTrip: 20 * time.Millisecond, StableLeaders: true}))
	voyage := f.createVoyage(siteB, "V", 1)
	bookAll := func() (statuses [6]freight.Status) {
		var requests errgroup.Group
		for index := range statuses {
			requests.Go(func() error {
				result, err := f.clients[index%len(f.clients)].Book(f.ctx, f.newBooking(fmt.Sprint(index), withSlots(voyage, 1)))
				statuses[index] = result.Status
				return err
			})
		}
		if err := requests.Wait(); err != nil {
			t.Fatal(err)
		}
		return statuses
	}
	first := bookAll()
	f.expectStatus(freight.StatusCommitted)(f.adjustVoyage("restock", voyage, 10))
	if repeated := bookAll(); repeated != first {
		t.Errorf("the repeats have the statuses %v, expected %v", repeated, first)
	}
	f.expectSlots(voyage, 10)
}

// A release takes half a round trip to the window's site, where the next booking starts at once.
func TestFreedWindowIsNotSkipped(t *testing.T) { virtualtest.Run(t, testFreedWindowIsNotSkipped) }

func testFreedWindowIsNotSkipped(t *testing.T) {
	f := newFixture(t, startCluster(t, fencetxtest.Options{RoundTrip: 40 * time.Millisecond, StableLeaders: true}))
	windows := f.createWindows(siteC, siteC)
	bookAtWindowSite := func(name string, window freight.BerthWindow) {
		t.Helper()
		booking := f.newBooking(name, withBerth(window))
		booking.SkipLocked = true
		f.expectStatus(freight.StatusCommitted, window)(f.clients[2].Book(f.ctx, booking))
	}
	f.commitBooking(f.newBooking("booked", withBerth(windows[0])), windows[0])
	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, f.qualifyName("booked")))
	bookAtWindowSite("after-cancel", windows[0])

	held := f.expectStatus(freight.StatusHeld, windows[1])(f.client.Hold(f.ctx, f.newBooking("held", withBerth(windows[1]))))
	f.expectStatus(freight.StatusAborted)(f.client.AbortHold(f.ctx, held.HoldID))
	bookAtWindowSite("after-abort", windows[1])
}
