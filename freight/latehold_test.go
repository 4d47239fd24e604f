package freight_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func TestLateHoldRejectsBooking(t *testing.T) { virtualtest.Run(t, testLateHoldRejectsBooking) }

// testLateHoldRejectsBooking delivers two earlier copies of a hold after its repeat: while the slot is free, and while
// the voyage is sold out.
func testLateHoldRejectsBooking(t *testing.T) {
	f := newFixture(t, startCluster(t, fencetxtest.Options{StableLeaders: true}))
	voyage := f.createVoyage(siteB, "V", 1)
	booking, other := f.newBooking("1", withSlots(voyage, 1)), f.newBooking("other", withSlots(voyage, 1))
	newAttempt := func(unknownCount uint32) freight.HoldAttempt {
		return freight.HoldAttempt{RunID: "0123456789abcdef", UnknownCount: unknownCount}
	}
	sendLateCopies := func() {
		for unknownCount := range uint32(2) {
			if result, err := f.client.HoldInOrder(f.ctx, booking, newAttempt(unknownCount)); !errors.Is(err, freight.ErrInvalidField) {
				t.Fatalf("the late copy %d has status %s and error %v, expected an invalid field", unknownCount, result.Status, err)
			}
		}
	}
	for _, unknownCount := range []uint32{0, 2, 2} {
		hold := f.expectStatus(freight.StatusHeld)(f.clients[1].HoldInOrder(f.ctx, booking, newAttempt(unknownCount)))
		f.expectStatus(freight.StatusAborted)(f.client.AbortHold(f.ctx, hold.HoldID))
	}
	sendLateCopies()
	f.commitBooking(other)
	sendLateCopies()
	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, other.ID))
	f.commitBooking(booking)
}

// The second Hold stands for a late first copy of a gRPC or JSON request without an attempt.
func TestLateHoldWithoutAttemptRejectsBooking(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		f := newFixture(t, startCluster(t, fencetxtest.Options{StableLeaders: true}))
		voyage := f.createVoyage(siteB, "V", 1)
		booking, other := f.newBooking("1", withSlots(voyage, 1)), f.newBooking("other", withSlots(voyage, 1))
		hold := f.expectStatus(freight.StatusHeld)(f.clients[1].Hold(f.ctx, booking))
		f.expectStatus(freight.StatusAborted)(f.client.AbortHold(f.ctx, hold.HoldID))
		f.commitBooking(other)
		var violation error
		if result, err := f.client.Hold(f.ctx, booking); err == nil && result.Status == freight.StatusRejected {
			violation = errors.New("the late copy has rejected the booking's ID")
		}
		knownbug.ExpectFailure(t, "late-hold-without-attempt", violation)
	})
}

func TestRepeatedHoldLeavesCounter(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		f := newFixture(t, startCluster(t, fencetxtest.Options{StableLeaders: true}))
		booking := f.newBooking("", withNewID, withSlots(f.createVoyage(siteB, "V", 1), 1))
		attempt := freight.HoldAttempt{RunID: "0123456789abcdef", UnknownCount: 1}
		hold := f.expectStatus(freight.StatusHeld)(f.client.HoldInOrder(f.ctx, booking, attempt))
		f.expectStatus(freight.StatusCommitted)(f.client.CommitHold(f.ctx, hold.HoldID))
		f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, booking.ID))
		f.archiveBookings(freight.Horizon{}, 1)
		page, err := f.cluster.GetClient(0).ReadRange(f.ctx, fencetx.Range{Prefix: "freight.hold/"})
		if err != nil {
			t.Fatal(err)
		}
		var violation error
		if len(page.Records) > 0 {
			violation = errors.New("the attempt's counter has outlasted its archived booking")
		}
		knownbug.ExpectFailure(t, "repeated-hold-leaves-counter", violation)
	})
}

func TestOrderedHoldIsFinal(t *testing.T) { virtualtest.Run(t, testOrderedHoldIsFinal) }

func testOrderedHoldIsFinal(t *testing.T) {
	f := newFixture(t, startCluster(t, fencetxtest.Options{StableLeaders: true}))
	voyage := f.createVoyage(siteB, "V", 1)
	first, second := f.newBooking("1", withSlots(voyage, 1)), f.newBooking("2", withSlots(voyage, 1))
	attempt := freight.HoldAttempt{RunID: "0123456789abcdef"}
	hold := f.expectStatus(freight.StatusHeld)(f.client.HoldInOrder(f.ctx, first, attempt))
	f.expectStatus(freight.StatusCommitted)(f.client.CommitHold(f.ctx, hold.HoldID))
	f.expectStatus(freight.StatusCommitted)(f.client.HoldInOrder(f.ctx, first, attempt))
	f.expectStatus(freight.StatusRejected)(f.client.HoldInOrder(f.ctx, second, freight.HoldAttempt{RunID: "fedcba9876543210"}))
	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, first.ID))
	f.expectStatus(freight.StatusRejected)(f.client.Book(f.ctx, second))
	for _, invalid := range []freight.HoldAttempt{{RunID: "short"}, {UnknownCount: 1}} {
		if _, err := f.client.HoldInOrder(f.ctx, first, invalid); !errors.Is(err, freight.ErrInvalidField) {
			t.Errorf("the attempt %+v has error %v, expected an invalid field", invalid, err)
		}
	}
}

func TestRefusedRepeatOfHoldStoresNoCounter(t *testing.T) {
	runWithPartners(t, func(f *partnerFixture) {
		booking := f.newBooking("second", withSlots(f.voyage, 1), withPayment(f.ownerAccount, 1))
		attempt := freight.HoldAttempt{RunID: "0123456789abcdef", UnknownCount: 1}
		f.expectError(freight.ErrNotPermitted)(f.client.HoldInOrder(f.other, booking, attempt))
		attempt.UnknownCount = 0
		f.expectStatus(freight.StatusHeld)(f.client.HoldInOrder(f.owner, booking, attempt))
	})
}

// TestFirstCopyOfHoldReturnsUnavailable lets the hook return the error of an unavailable shard, once for each hold.
func TestFirstCopyOfHoldReturnsUnavailable(t *testing.T) {
	runWithHook(t, func(f *hookFixture) {
		var hasFailed atomic.Bool
		f.setHook(func(context.Context, *fencetx.Tx, freight.ChangeNotice) error {
			if hasFailed.Swap(true) {
				return nil
			}
			return fencetx.ErrUnavailable
		})
		const runID = "0123456789abcdef"
		f.expectError(fencetx.ErrUnavailable)(f.client.HoldInOrder(f.ctx, f.newBooking("first", withSlots(f.voyage, 1)), freight.HoldAttempt{RunID: runID}))
		for name, attempt := range map[string]freight.HoldAttempt{"unordered": {}, "repeat": {RunID: runID, UnknownCount: 1}} {
			hasFailed.Store(false)
			f.expectStatus(freight.StatusHeld)(f.client.HoldInOrder(f.ctx, f.newBooking(name, withSlots(f.voyage, 1)), attempt))
		}
	})
}
