package benchmark_test

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/freight"
)

// Half of the bookings need one of two sold-out voyages, and half need both. Cancels refund a part of the demand.
func TestBookingOfTwoScarceVoyagesCommits(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs 40 engines")
	}
	const rate, duration = 100, 10 * time.Second
	r := startScarceRun(t, scarceWorkload{voyageRate: 2 * rate, cancelRatio: 0.2}, 1)
	r.runClient(r.createInventory)
	for singleVoyageRatio, class := range []string{"both", "one"} {
		r.scheduleClass(class, rate, duration, func() freight.Booking {
			r.singleVoyageRatio = float64(singleVoyageRatio)
			return r.drawBooking(false, true)
		})
	}
	r.scheduleEvent(3*time.Second, func() { clear(r.commitCounts) })
	r.runEvents()
	t.Logf("commits by class: %v", r.commitCounts)
	if 3*r.commitCounts["both"] < r.commitCounts["one"] {
		t.Errorf("%d bookings of both voyages committed, and %d of one", r.commitCounts["both"], r.commitCounts["one"])
	}
}

// Equal numbers of bookings need the exhausted account, both sold-out voyages, and all three records.
func TestBookingOfThreeScarceRecordsCommits(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs 40 engines")
	}
	const rate, duration = 100, 10 * time.Second
	r := startScarceRun(t, scarceWorkload{accountRate: 2 * rate, voyageRate: 2 * rate, cancelRatio: 0.2}, 1)
	r.runClient(r.createInventory)
	for _, class := range []string{"one", "two", "three"} {
		r.scheduleClass(class, rate, duration, func() freight.Booking { return r.drawBooking(class != "two", class != "one") })
	}
	r.scheduleEvent(3*time.Second, func() { clear(r.commitCounts) })
	r.runEvents()
	t.Logf("commits by class: %v", r.commitCounts)
	if counts := r.commitCounts; 3*min(counts["one"], counts["two"], counts["three"]) < max(counts["two"], counts["three"]) {
		t.Errorf("the commits by the number of scarce records are %v", counts)
	}
}
