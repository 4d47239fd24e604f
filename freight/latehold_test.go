package freight_test

import (
	"fmt"
	"testing"

	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func TestLateHoldRejectsBooking(t *testing.T) { virtualtest.Run(t, testLateHoldRejectsBooking) }

// testLateHoldRejectsBooking delivers one Hold request twice. The second copy arrives while the voyage is sold out.
func testLateHoldRejectsBooking(t *testing.T) {
	f := newFixture(t, startCluster(t, fencetxtest.Options{StableLeaders: true}))
	voyage := f.createVoyage(siteB, "V", 1)
	booking, other := f.newBooking("1", withSlots(voyage, 1)), f.newBooking("other", withSlots(voyage, 1))
	hold := f.expectStatus(freight.StatusHeld)(f.clients[1].Hold(f.ctx, booking))
	f.expectStatus(freight.StatusAborted)(f.client.AbortHold(f.ctx, hold.HoldID))
	f.commitBooking(other)
	_, _ = f.client.Hold(f.ctx, booking) // No client waits for the answer to the late copy.
	if _, err := f.client.Cancel(f.ctx, other.ID); err != nil {
		t.Fatal(err)
	}
	result, err := f.client.Book(f.ctx, booking)
	if err != nil {
		t.Fatal(err)
	}
	var violation error
	if result.Status != freight.StatusCommitted {
		violation = fmt.Errorf("the booking of a free slot has status %s, expected %s", result.Status, freight.StatusCommitted)
	}
	knownbug.ExpectFailure(t, "late-hold-rejects-booking", violation)
}
