package freight_test

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
)

func TestHoldThatWaitedHasWholeDeadline(t *testing.T) {
	t.Parallel()
	const deadline = 15 * time.Second
	f := newFixture(t, startCluster(t, fencetxtest.Options{Deadline: deadline, StableLeaders: true}))
	windows := f.createWindows(siteC)
	first := f.expectStatus(freight.StatusHeld, windows...)(f.client.Hold(f.ctx, f.newBooking("first", withBerth(windows...))))
	abortErrors := make(chan error, 1)
	time.AfterFunc(deadline/3, func() {
		_, err := f.client.AbortHold(f.ctx, first.HoldID)
		abortErrors <- err
	})
	second := f.expectStatus(freight.StatusHeld, windows...)(f.repeatWhileRetryable(func() (freight.Result, error) {
		return f.client.Hold(f.ctx, f.newBooking("second", withBerth(windows...)))
	}))
	time.Sleep(deadline * 7 / 10)
	f.expectStatus(freight.StatusCommitted)(f.client.CommitHold(f.ctx, second.HoldID))
	if err := <-abortErrors; err != nil {
		t.Fatal(err)
	}
}

// The second hold waits for the slots and then for the window, in one sequence.
func TestHoldBehindHoldIsConflict(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, fencetxtest.Options{StableLeaders: true}))
	voyage, windows := f.createVoyage(siteB, "V", 1), f.createWindows(siteB, siteB)
	session, err := f.cluster.GetClient(0).Begin(f.ctx)
	if err == nil {
		_, err = freight.BookProcedure.Call(f.ctx, session.Tx, fencetx.Key{}, f.newBooking("first", withSlots(voyage, 1), withBerth(windows...)))
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, booking := range []freight.Booking{
		f.newBooking("fallback", withSlots(voyage, 1), withBerth(windows...)),
		f.newBooking("single", withSlots(voyage, 1), withBerth(windows[0])),
		f.newBooking("first", withSlots(voyage, 1), withBerth(windows...)),
	} {
		f.expectError(fencetx.ErrConflict, `record "`)(f.client.Hold(f.ctx, booking))
	}
}

func TestSkipsExceedDeadline(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, fencetxtest.Options{RoundTrip: 120 * time.Millisecond, StableLeaders: true}))
	windows := f.createWindows(slices.Repeat([]string{siteB}, freight.MaxChoices)...)
	held, free := f.newBooking("held"), windows[len(windows)-1]
	for _, window := range windows[:len(windows)-1] {
		held.Berths = append(held.Berths, freight.BerthRequest{Choices: []freight.BerthWindow{window}})
	}
	session, err := f.cluster.GetClient(0).Begin(f.ctx)
	if err == nil {
		_, err = freight.BookProcedure.Call(f.ctx, session.Tx, fencetx.Key{}, held)
	}
	if err != nil {
		t.Fatal(err)
	}
	booking := f.newBooking("skipping", withBerth(windows...))
	booking.SkipLocked = true
	hold := f.expectStatus(freight.StatusHeld, free)(f.client.Hold(f.ctx, booking))
	f.expectStatus(freight.StatusAborted)(f.client.AbortHold(f.ctx, hold.HoldID))
	f.expectStatus(freight.StatusCommitted, free)(f.client.Book(f.ctx, booking))
}
