package freight_test

import (
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func (f *fixture) readAllChanges() (changes []freight.Change) {
	f.Helper()
	for page := (freight.ChangePage{HasMore: true}); page.HasMore; changes = append(changes, page.Changes...) {
		var err error
		page, err = f.client.ReadChanges(f.ctx, fencetx.FeedRequest{Cursor: page.Cursor, Limit: 2})
		if err != nil {
			f.Fatal(err)
		}
	}
	return changes
}

func TestEachCommittedStepIsOneChange(t *testing.T) {
	virtualtest.Run(t, testEachCommittedStepIsOneChange)
}

func testEachCommittedStepIsOneChange(t *testing.T) {
	f := newFixture(t, startCluster(t, fencetxtest.Options{StableLeaders: true}))
	voyage, windows := f.createVoyage(siteA, "V", 5), f.createWindows(siteA, siteB)
	first := f.newBooking("first", withSlots(voyage, 1), withBerth(windows...))
	second := f.newBooking("second", withBerth(windows...))
	amended := f.newBooking("first", withSlots(voyage, 2), withBerth(windows[1], windows[0]))
	amended.Metadata = map[string]string{"reference": "r-1"}

	var expected []freight.Change
	addChange := func(result freight.Result, booking freight.Booking, revision int64) {
		stored := freight.StoredBooking{Status: result.Status, Booking: booking, Berths: result.Berths, Revision: revision}
		expected = append(expected, freight.Change{StoredBooking: stored, Timestamp: result.Timestamp})
	}
	addChange(f.commitBooking(first, windows[0]), first, 0)
	addChange(f.commitBooking(second, windows[1]), second, 0)
	f.commitBooking(first, windows[0])
	f.expectRejection(f.newBooking("rejected", withSlots(voyage, 9)))
	f.expectStatus(freight.StatusRejected)(f.client.Amend(f.ctx, "rejected", f.newBooking("first", withSlots(voyage, 9))))
	addChange(f.expectStatus(freight.StatusCommitted, windows[0])(f.client.Amend(f.ctx, "amendment", amended)), amended, 1)
	f.expectStatus(freight.StatusCommitted, windows[0])(f.client.Amend(f.ctx, "amendment", amended))
	addChange(f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, first.ID)), amended, 1)
	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, first.ID))

	var actual []freight.Change
	for _, change := range f.readAllChanges() {
		stored := freight.StoredBooking{Status: change.Status, Booking: change.Booking, Berths: change.Berths, Revision: change.Revision}
		actual = append(actual, freight.Change{StoredBooking: stored, Timestamp: change.Timestamp})
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("changes are\n%+v\nexpected\n%+v", actual, expected)
	}
}

// Repeated names take two bytes in an event, so the limit on a page's events does not bound its response.
func TestPageOfLargeBookingsIsShortened(t *testing.T) {
	virtualtest.Run(t, testPageOfLargeBookingsIsShortened)
}

func testPageOfLargeBookingsIsShortened(t *testing.T) {
	if testing.Short() {
		t.Skip("the test books 90,000 slots")
	}
	f := newFixture(t, startCluster(t, fencetxtest.Options{StableLeaders: true}))
	const bookingCount = 90
	voyage := strings.Repeat("V", 15) + "1"
	f.loadItems(freight.Item{Kind: freight.KindVoyage, Site: siteA, ID: voyage, Quantity: bookingCount * freight.MaxSlotRequests})
	slots := slices.Repeat([]freight.SlotRequest{{Site: siteA, Voyage: voyage, Count: 1}}, freight.MaxSlotRequests)
	for index := range bookingCount {
		f.commitBooking(freight.Booking{ID: strconv.Itoa(index), Slots: slots})
	}
	changeCount := 0
	for page := (freight.ChangePage{HasMore: true}); page.HasMore; changeCount += len(page.Changes) {
		var err error
		page, err = f.client.ReadChanges(f.ctx, fencetx.FeedRequest{Cursor: page.Cursor})
		if err != nil || len(page.Changes) == bookingCount {
			t.Fatalf("a page has %d changes and the error %v, expected fewer than %d", len(page.Changes), err, bookingCount)
		}
	}
	if changeCount != bookingCount {
		t.Errorf("the pages have %d changes, expected %d", changeCount, bookingCount)
	}
}
