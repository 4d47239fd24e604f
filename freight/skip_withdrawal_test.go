package freight_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

// The voyage's failure withdraws the skip, which waits for the hold's coordinator.
func TestWithdrawnSkipKeepsRejection(t *testing.T) {
	virtualtest.Run(t, testWithdrawnSkipKeepsRejection)
}

func testWithdrawnSkipKeepsRejection(t *testing.T) {
	f := newFixture(t, startCluster(t, fencetxtest.Options{RoundTrip: 60 * time.Millisecond, StableLeaders: true}))
	window, voyage := f.createWindows(siteB)[0], f.createVoyage(siteA, "sold-out", 0)
	session, err := f.cluster.GetClient(0).Begin(f.ctx)
	if err == nil {
		_, err = freight.BookProcedure.Call(f.ctx, session.Tx, fencetx.Key{}, f.newBooking("held", withBerth(window)))
	}
	if err != nil {
		t.Fatal(err)
	}
	for index := range 3 {
		booking := f.newBooking(fmt.Sprint("late-", index), withSlots(voyage, 1), withBerth(window), withSkipLocked)
		f.expectStatus(freight.StatusRejected)(f.client.Book(f.ctx, booking))
	}
}

// The window is free whether the open transaction commits or aborts.
func TestSkipOfWindowFreedInSession(t *testing.T) { virtualtest.Run(t, testSkipOfWindowFreedInSession) }

func testSkipOfWindowFreedInSession(t *testing.T) {
	f := newFixture(t, startCluster(t, fencetxtest.Options{Deadline: testTimeout, StableLeaders: true}))
	windows := f.createWindows(siteB, siteB, siteB)
	amended, cancelled := f.newBooking("amended", withBerth(windows[0])), f.newBooking("cancelled", withBerth(windows[1]))
	session, err := f.cluster.GetClient(0).Begin(f.ctx)
	requireSuccess := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	requireSuccess(session, err)
	requireSuccess(freight.BookProcedure.Call(f.ctx, session.Tx, fencetx.Key{}, amended))
	requireSuccess(freight.BookProcedure.Call(f.ctx, session.Tx, fencetx.Key{}, cancelled))
	requireSuccess(freight.AmendProcedure.Call(f.ctx, session.Tx, fencetx.Key{},
		freight.Amendment{ID: "amendment", Booking: f.newBooking("amended", withBerth(windows[2]))}))
	requireSuccess(freight.CancelProcedure.Call(f.ctx, session.Tx, fencetx.Key{}, cancelled.ID))
	for index, window := range windows[:2] {
		f.expectError(fencetx.ErrConflict)(f.client.Book(f.ctx, f.newBooking(fmt.Sprint("late-", index), withBerth(window), withSkipLocked)))
	}
	f.expectRejection(f.newBooking("skipping", withBerth(windows[2]), withSkipLocked))
}
