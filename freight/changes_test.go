package freight_test

import (
	"reflect"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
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
	t.Parallel()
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
