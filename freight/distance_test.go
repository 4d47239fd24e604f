package freight_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

const distantRoundTrip = 120 * time.Millisecond

// newDistantFixture returns a cluster on which 15 remote steps in turn exceed the deadline.
func newDistantFixture(t *testing.T, nodesPerSite int) *fixture {
	return newFixture(t, startCluster(t, fencetxtest.Options{RoundTrip: distantRoundTrip, NodesPerSite: nodesPerSite, StableLeaders: true}))
}

func withEachWindow(windows []freight.BerthWindow) bookingPart {
	return func(b *freight.Booking) {
		for _, window := range windows {
			withBerth(window)(b)
		}
	}
}

// createFallbackBooking returns a booking with the most berth requests, and their second choices. The first ones are taken.
func (f *fixture) createFallbackBooking() (freight.Booking, []freight.BerthWindow) {
	const count = freight.MaxBerthRequests
	windows := f.createWindows(siteA, siteB)
	var firstChoices, fallbacks []freight.BerthWindow
	booking := f.newBooking("bk")
	for index := range int64(count) {
		windows[0].Window, windows[1].Window = index, count+index
		firstChoices, fallbacks = append(firstChoices, windows[0]), append(fallbacks, windows[1])
		withBerth(windows[0], windows[1])(&booking)
	}
	f.commitBooking(f.newBooking("other", withEachWindow(firstChoices)), firstChoices...)
	return booking, fallbacks
}

// createRemoteChoices returns the most choices of a request. Only the first is at siteA.
func (f *fixture) createRemoteChoices() []freight.BerthWindow {
	choices := f.createWindows(siteA, siteB)
	for next := choices[1]; len(choices) < freight.MaxChoices; {
		next.Window++
		choices = append(choices, next)
	}
	return choices
}

func TestReleasesExceedDeadline(t *testing.T) {
	for name, endBooking := range map[string]func(*fixture, string){
		"cancel": func(f *fixture, id string) { f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, id)) },
		"amend": func(f *fixture, id string) {
			f.expectStatus(freight.StatusReserved)(f.client.Amend(f.ctx, "amendment", freight.Booking{ID: id,
				Payment: freight.Payment{Site: siteA, Account: f.createAccount(siteA, "C", 1).ID, Amount: 1}}))
		},
		"expire": func(f *fixture, id string) {
			f.passDeadline()
			f.waitForStatus(id, freight.StatusExpired)
		},
	} {
		for nodesPerSite := 1; nodesPerSite <= 2; nodesPerSite++ {
			virtualtest.RunSubtest(t, fmt.Sprint(name, "-", nodesPerSite), func(t *testing.T) {
				f := newDistantFixture(t, nodesPerSite)
				booking, fallbacks := f.createFallbackBooking()
				f.expectStatus(freight.StatusReserved, fallbacks...)(f.client.Reserve(f.ctx, booking, time.Hour))
				endBooking(f, booking.ID)
				f.expectHolders(fallbacks, make([]string, len(fallbacks))...)
			})
		}
	}
}

func TestDeferredRefundsExceedDeadline(t *testing.T) {
	virtualtest.Run(t, testDeferredRefundsExceedDeadline)
}

func testDeferredRefundsExceedDeadline(t *testing.T) {
	f := newDistantFixture(t, 1)
	booking := f.newBooking("bk")
	var voyages []freight.Item
	for index := range freight.MaxSlotRequests {
		voyages = append(voyages, freight.Item{Kind: freight.KindVoyage, Site: siteB, ID: fmt.Sprint("V", index), Quantity: 1})
		withSlots(freight.Record{Site: siteB, ID: voyages[index].ID}, 1)(&booking)
	}
	f.loadItems(voyages...)
	f.expectStatus(freight.StatusReserved)(f.client.Reserve(f.ctx, booking, time.Hour))
	for index := range voyages {
		voyages[index].Quantity = math.MaxInt64
	}
	f.expectStatus(freight.StatusCommitted)(f.client.AdjustInventory(f.ctx, "adjustment", voyages))
	f.passDeadline()
	f.waitForStatus(booking.ID, freight.StatusExpired)
}

func TestOverlappingClaimsExceedDeadlineInAmendment(t *testing.T) {
	virtualtest.Run(t, testOverlappingClaimsExceedDeadlineInAmendment)
}

func testOverlappingClaimsExceedDeadlineInAmendment(t *testing.T) {
	f := newDistantFixture(t, 1)
	choices := f.createRemoteChoices()
	f.commitBooking(f.newBooking("bk", withBerth(choices[1])), choices[1])
	booking := f.newBooking("bk", slices.Repeat([]bookingPart{withBerth(choices...)}, len(choices))...)
	f.expectStatus(freight.StatusCommitted, choices...)(f.client.Amend(f.ctx, "amendment", booking))
	f.expectStatus(freight.StatusCommitted, choices...)(f.client.GetBooking(f.ctx, booking.ID))
}

func TestTakenChoicesExceedDeadline(t *testing.T) { virtualtest.Run(t, testTakenChoicesExceedDeadline) }

func testTakenChoicesExceedDeadline(t *testing.T) {
	f := newDistantFixture(t, 1)
	choices := f.createRemoteChoices()
	taken, free := choices[:len(choices)-1], choices[len(choices)-1]
	f.commitBooking(f.newBooking("other", withEachWindow(taken)), taken...)
	f.commitBooking(f.newBooking("bk", withBerth(choices...)), free)
	f.expectRejection(f.newBooking("late", withBerth(choices[:4]...)), "every choice")
}

func TestOverlappingClaimsExceedDeadlineInHold(t *testing.T) {
	virtualtest.Run(t, testOverlappingClaimsExceedDeadlineInHold)
}

func testOverlappingClaimsExceedDeadlineInHold(t *testing.T) {
	f := newDistantFixture(t, 1)
	choices := f.createRemoteChoices()
	booking := f.newBooking("bk", slices.Repeat([]bookingPart{withBerth(choices...)}, len(choices))...)
	hold := f.expectStatus(freight.StatusHeld, choices...)(f.client.Hold(f.ctx, booking))
	f.expectStatus(freight.StatusCommitted)(f.client.CommitHold(f.ctx, hold.HoldID))
}

// The times are virtual. Both bookings take the same path, and the second finds its last choice taken too.
func TestRejectionOfTakenBerthsTakesNoFurtherRound(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		f := newDistantFixture(t, 1)
		windows := f.createWindows(siteB, siteB)
		f.commitBooking(f.newBooking("first", withBerth(windows[0])), windows[0])
		timeBooking := func(id string, expected freight.Status, berths ...freight.BerthWindow) time.Duration {
			// The pause lets the locks of the previous booking go.
			time.Sleep(time.Second)
			start := time.Now()
			f.expectStatus(expected, berths...)(f.client.Book(f.ctx, f.newBooking(id, withBerth(windows...))))
			return time.Since(start)
		}
		commit, rejection := timeBooking("second", freight.StatusCommitted, windows[1]), timeBooking("third", freight.StatusRejected)
		if rejection > commit+distantRoundTrip/2 {
			t.Errorf("the rejection took %s and the commit %s, with a round trip of %s", rejection, commit, distantRoundTrip)
		}
	})
}
