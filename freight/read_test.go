package freight_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func TestOversizedReadStopsAtItsShard(t *testing.T) {
	virtualtest.Run(t, testOversizedReadStopsAtItsShard)
}

func testOversizedReadStopsAtItsShard(t *testing.T) {
	f := newFixture(t, startCluster(t, fencetxtest.Options{StableLeaders: true}))
	booking := f.newBooking("large", withSlots(f.createVoyage("site-01", "V", 1), 1))
	booking.Metadata = map[string]string{"note": strings.Repeat("x", 4000)}
	f.commitBooking(booking)
	// The engine's own check of the output has another message, and follows the last read.
	f.expectError(fencetx.ErrInvalidArgument, "request fewer")(f.client.ReadBookings(t.Context(), slices.Repeat([]string{booking.ID}, 5000)))
	if _, err := f.client.ReadBookings(t.Context(), slices.Repeat([]string{booking.ID}, 900)); err != nil {
		t.Error(err)
	}
}
