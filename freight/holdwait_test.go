package freight_test

import (
	"testing"
	"time"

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
