package freight_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
)

// The voyage's failure withdraws the skip, which waits for the hold's coordinator.
func TestWithdrawnSkipKeepsRejection(t *testing.T) {
	t.Parallel()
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
