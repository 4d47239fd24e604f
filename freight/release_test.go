package freight_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func withSkipLocked(b *freight.Booking) { b.SkipLocked = true }

// The response of the first Hold is lost, so its repeat meets its locks until its deadline.
func TestRepeatDoesNotSkipItsOwnHold(t *testing.T) {
	virtualtest.Run(t, testRepeatDoesNotSkipItsOwnHold)
}

func testRepeatDoesNotSkipItsOwnHold(t *testing.T) {
	const deadline = time.Second
	f := newFixture(t, startCluster(t, fencetxtest.Options{Deadline: deadline, StableLeaders: true}))
	windows := f.createWindows(siteC)
	booking := f.newBooking("1", withBerth(windows...), withSkipLocked)
	f.expectStatus(freight.StatusHeld, windows...)(f.client.Hold(f.ctx, booking))
	// The repeat's own deadline is then after the release.
	time.Sleep(deadline / 2)
	result, err := f.clients[1].Hold(f.ctx, booking)
	for errors.Is(err, fencetx.ErrConflict) && f.ctx.Err() == nil {
		result, err = f.clients[1].Hold(f.ctx, booking)
	}
	f.expectStatus(freight.StatusHeld, windows...)(result, err)
}

// The hold ends without AbortHold, and its release cannot reach the window's site.
func TestHoldReportedAsEndedIsNotSkipped(t *testing.T) {
	for name, awaitReport := range map[string]func(f *fixture, holdID string){
		"CommitHold": func(f *fixture, holdID string) {
			f.expectError(fencetx.ErrAborted)(f.client.CommitHold(f.ctx, holdID))
		},
		"KeepAlive": func(f *fixture, holdID string) {
			for status := freight.StatusHeld; status != freight.StatusAborted; {
				ended, err := f.client.KeepAlive(f.ctx, []string{holdID})
				if err != nil || len(ended) != 1 {
					f.Fatalf("ended holds are %+v with error %v, expected one", ended, err)
				}
				status = ended[0].Status
			}
		},
	} {
		virtualtest.RunSubtest(t, name, func(t *testing.T) {
			f := newFixture(t, startCluster(t, fencetxtest.Options{StableLeaders: true}))
			windows := f.createWindows(siteC)
			held := f.expectStatus(freight.StatusHeld, windows...)(f.client.Hold(f.ctx, f.newBooking("held", withBerth(windows...))))
			// A booking whose records are all at siteC does not need the link that is cut.
			booking := f.newBooking("next", withBerth(windows...), withSkipLocked)
			for f.locateKey(freight.GetBookingKey(booking.ID)) != f.locateKey(freight.GetWindowKey(windows[0])) {
				booking.ID += "+"
			}
			f.cluster.CutLink(0, 2)
			session, err := f.cluster.GetClient(0).Resume(fencetx.Handle(held.HoldID))
			if err == nil {
				err = session.Abort(f.ctx)
			}
			if err != nil {
				t.Fatal(err)
			}
			awaitReport(f, held.HoldID)
			f.expectStatus(freight.StatusCommitted, windows...)(f.clients[2].Book(f.ctx, booking))
		})
	}
}

func (f *fixture) locateKey(key fencetx.Key) uint64 {
	f.Helper()
	shard, err := f.cluster.GetClient(0).Locate(key)
	if err != nil {
		f.Fatal(err)
	}
	return uint64(shard)
}

func TestUnconfirmedAbortIsUnknownOutcome(t *testing.T) {
	virtualtest.Run(t, testUnconfirmedAbortIsUnknownOutcome)
}

func testUnconfirmedAbortIsUnknownOutcome(t *testing.T) {
	// In lazy, only the shard's acknowledgement ends the wait for the release.
	f := newFixture(t, startCluster(t, fencetxtest.Options{Elimination: "lazy", StableLeaders: true}))
	windows := f.createWindows(siteC)
	held := f.expectStatus(freight.StatusHeld, windows...)(f.client.Hold(f.ctx, f.newBooking("held", withBerth(windows...))))
	f.cluster.CutLink(0, 2)
	ctx, cancel := context.WithTimeout(f.ctx, 200*time.Millisecond)
	defer cancel()
	f.expectError(fencetx.ErrOutcomeUnknown)(f.client.AbortHold(ctx, held.HoldID))
}
