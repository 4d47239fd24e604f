package freight_test

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func TestNoWaitRefusesUndecidedStockOnce(t *testing.T) {
	virtualtest.Run(t, testNoWaitRefusesUndecidedStockOnce)
}

func testNoWaitRefusesUndecidedStockOnce(t *testing.T) {
	f := newFixture(t, startCluster(t, fencetxtest.Options{Deadline: testTimeout, StableLeaders: true}))
	voyage, ample := f.createVoyage(siteA, "last-slot", 1), f.createVoyage(siteB, "ample", 10)
	withNoWait := func(b *freight.Booking) { b.NoWait = true }
	f.expectStatus(freight.StatusCommitted)(f.client.Book(f.ctx, f.newBooking("amended", withSlots(ample, 1), withNoWait)))
	session, err := f.cluster.GetClient(0).Begin(f.ctx)
	if err == nil {
		_, err = freight.BookProcedure.Call(f.ctx, session.Tx, fencetx.Key{}, f.newBooking("open", withSlots(voyage, 1)))
	}
	if err != nil {
		t.Fatal(err)
	}
	booking := f.newBooking("late", withSlots(voyage, 1), withNoWait)
	for name, send := range map[string]func() (freight.Result, error){
		"Book":    func() (freight.Result, error) { return f.client.Book(f.ctx, booking) },
		"Reserve": func() (freight.Result, error) { return f.client.Reserve(f.ctx, booking, time.Minute) },
		"Hold":    func() (freight.Result, error) { return f.client.Hold(f.ctx, booking) },
		"Amend": func() (freight.Result, error) {
			return f.client.Amend(f.ctx, "amendment", f.newBooking("amended", withSlots(voyage, 1), withNoWait))
		},
	} {
		start := time.Now()
		result, err := send()
		f.expectError(fencetx.ErrOversubscribed)(result, err)
		if elapsed := time.Since(start); result.AttemptCount != 1 || elapsed >= freight.ConflictTimeout {
			t.Errorf("%s took %d attempts and %s, expected one attempt without a wait", name, result.AttemptCount, elapsed)
		}
	}
	_, err = freight.BookProcedure.Run(f.ctx, f.cluster.GetClient(0), booking)
	f.expectError(fencetx.ErrOversubscribed)(freight.Result{}, err)
	if _, err := session.Commit(f.ctx); err != nil {
		t.Fatal(err)
	}
	// The refusals have recorded nothing, so the ID gets its definite answer once the stock is decided.
	f.expectStatus(freight.StatusRejected)(f.client.Book(f.ctx, booking))
}
