package freight_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func TestHoldThatWaitedHasWholeDeadline(t *testing.T) {
	virtualtest.Run(t, testHoldThatWaitedHasWholeDeadline)
}

func testHoldThatWaitedHasWholeDeadline(t *testing.T) {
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
func TestHoldBehindHoldIsConflict(t *testing.T) { virtualtest.Run(t, testHoldBehindHoldIsConflict) }

func testHoldBehindHoldIsConflict(t *testing.T) {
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

// newSkipFixture returns a skipLocked booking whose choices are all held, except the last, which it also returns.
func newSkipFixture(t *testing.T) (*fixture, freight.Booking, freight.BerthWindow) {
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
	return f, booking, free
}

func TestSkipsExceedDeadline(t *testing.T) { virtualtest.Run(t, testSkipsExceedDeadline) }

func testSkipsExceedDeadline(t *testing.T) {
	f, booking, free := newSkipFixture(t)
	hold := f.expectStatus(freight.StatusHeld, free)(f.client.Hold(f.ctx, booking))
	f.expectStatus(freight.StatusAborted)(f.client.AbortHold(f.ctx, hold.HoldID))
	f.expectStatus(freight.StatusCommitted, free)(f.client.Book(f.ctx, booking))
}

func TestSkipsExceedDeadlineInAmendment(t *testing.T) {
	virtualtest.Run(t, testSkipsExceedDeadlineInAmendment)
}

func testSkipsExceedDeadlineInAmendment(t *testing.T) {
	f, booking, free := newSkipFixture(t)
	original := booking
	original.Berths = []freight.BerthRequest{{Choices: []freight.BerthWindow{free}}}
	f.expectStatus(freight.StatusCommitted, free)(f.client.Book(f.ctx, original))
	f.expectStatus(freight.StatusCommitted, free)(f.client.Amend(f.ctx, "amendment", booking))
}

func TestSkipsExceedDeadlineInComposedBooking(t *testing.T) {
	virtualtest.Run(t, testSkipsExceedDeadlineInComposedBooking)
}

func testSkipsExceedDeadlineInComposedBooking(t *testing.T) {
	f, booking, free := newSkipFixture(t)
	var outcome freight.Outcome
	err := f.cluster.GetClient(0).RunTransaction(f.ctx, func(ctx context.Context, tx *fencetx.Tx) (err error) {
		outcome, err = freight.BookProcedure.Call(ctx, tx, fencetx.Key{}, booking)
		return err
	})
	if err != nil || !slices.Equal(outcome.Berths, []freight.BerthWindow{free}) {
		t.Fatalf("the outcome is %+v with the error %v, expected the window %v", outcome, err, free)
	}
}

func TestSkipsExceedDeadlineInOverlappingRequest(t *testing.T) {
	virtualtest.Run(t, testSkipsExceedDeadlineInOverlappingRequest)
}

func testSkipsExceedDeadlineInOverlappingRequest(t *testing.T) {
	f, booking, free := newSkipFixture(t)
	other := free
	other.Window += freight.MaxChoices
	booking.Berths = slices.Insert(booking.Berths, 0, freight.BerthRequest{Choices: []freight.BerthWindow{other, free}})
	f.expectStatus(freight.StatusCommitted, other, free)(f.client.Book(f.ctx, booking))
}

// A call at a shard that is not long-running cannot start one that is.
func TestSkipLockedInsideOrdinaryCall(t *testing.T) {
	virtualtest.Run(t, testSkipLockedInsideOrdinaryCall)
}

func testSkipLockedInsideOrdinaryCall(t *testing.T) {
	f := newFixture(t, startCluster(t, fencetxtest.Options{StableLeaders: true}))
	windows := f.createWindows(slices.Repeat([]string{siteB}, freight.MaxChoices)...)
	f.expectStatus(freight.StatusCommitted, windows[0])(f.client.Book(f.ctx, f.newBooking("first", withBerth(windows[0]))))
	booking := f.newBooking("skipping", withBerth(windows...))
	booking.SkipLocked = true
	var booked, amended freight.Outcome
	err := f.cluster.GetClient(0).RunTransaction(f.ctx, func(ctx context.Context, tx *fencetx.Tx) (err error) {
		key := freight.GetBookingKey(booking.ID)
		if booked, err = freight.BookProcedure.Call(ctx, tx, key, booking); err == nil {
			amended, err = freight.AmendProcedure.Call(ctx, tx, key, freight.Amendment{ID: "amendment", Booking: booking})
		}
		return err
	})
	if err != nil || !slices.Equal(booked.Berths, windows[1:2]) || !slices.Equal(amended.Berths, windows[1:2]) {
		t.Fatalf("the outcomes are %+v and %+v with the error %v, expected the window %v", booked, amended, err, windows[1])
	}
}
