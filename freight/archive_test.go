package freight_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

// newCutoff returns a time after the epoch of every ID so far.
func newCutoff() time.Time {
	time.Sleep(2 * time.Millisecond)
	return time.Now()
}

func (f *fixture) archiveBookings(horizon freight.Horizon, expectedCount int64) freight.ArchiveSummary {
	f.Helper()
	directory := f.TempDir()
	summary, err := f.client.Archive(f.ctx, fencetx.RetentionRequest{Before: newCutoff(), Directory: directory}, horizon)
	files, checkErr := fencetx.CheckArchive(f.ctx, directory)
	if err != nil || checkErr != nil || files.RecordCount != expectedCount {
		f.Fatalf("archived %+v into %+v with errors %v and %v, expected %d bookings", summary, files, err, checkErr, expectedCount)
	}
	return summary
}

func (f *fixture) expectRecordCount(prefix fencetx.Key, expected int) {
	f.Helper()
	page, err := f.cluster.GetClient(0).ReadRange(f.ctx, fencetx.Range{Site: prefix.Site, Prefix: prefix.Name})
	if err != nil || len(page.Records) != expected {
		f.Errorf("prefix %s has the records %v with error %v, expected %d", prefix, page.Records, err, expected)
	}
}

func withNewID(booking *freight.Booking) { booking.ID = fencetx.NewID() }

func newArchiveFixture(t *testing.T) *fixture {
	return newFixture(t, startCluster(t, fencetxtest.Options{NodesPerSite: 2, StableLeaders: true, Deadline: time.Minute}))
}

func TestArchivedIDsNeverTakeEffectAgain(t *testing.T) {
	virtualtest.Run(t, testArchivedIDsNeverTakeEffectAgain)
}

func testArchivedIDsNeverTakeEffectAgain(t *testing.T) {
	f := newArchiveFixture(t)
	voyage, windows := f.createVoyage(siteA, "V", 100), f.createWindows(siteB, siteB, siteB, siteB)
	slots := withSlots(voyage, 1)
	forgotten, plain := f.newBooking("", withNewID, slots, withBerth(windows[0])), f.newBooking("plain", slots, withBerth(windows[:2]...))
	cancelled, rejected := f.newBooking("cancelled", slots), f.newBooking("", withNewID, withSlots(voyage, 101))
	future, reserved := f.newBooking("", withNewID, slots, withBerth(windows[3])), f.newBooking("", withNewID, slots)
	f.commitBooking(forgotten, windows[0])
	f.commitBooking(plain, windows[1])
	f.commitBooking(cancelled)
	f.commitBooking(future, windows[3])
	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, cancelled.ID))
	f.expectStatus(freight.StatusReserved)(f.client.Reserve(f.ctx, reserved, time.Hour))
	f.expectRejection(rejected)
	amendmentID, adjustmentID := fencetx.NewID(), fencetx.NewID()
	restock := []freight.Item{{Kind: freight.KindVoyage, Site: voyage.Site, ID: voyage.ID, Quantity: 100}}
	f.expectStatus(freight.StatusCommitted, windows[3])(f.client.Amend(f.ctx, amendmentID, future))
	f.expectStatus(freight.StatusCommitted)(f.client.AdjustInventory(f.ctx, adjustmentID, restock))

	f.archiveBookings(freight.Horizon{}, 1)
	f.archiveBookings(freight.Horizon{BeforeWindow: 3, DepartedVoyages: []freight.Record{voyage}}, 2)
	f.expectRejection(rejected)
	for _, rule := range []string{freight.RejectionRule, freight.AmendmentRule, freight.AdjustmentRule} {
		summary, err := f.cluster.GetClient(0).FreeFinished(f.ctx, fencetx.RetentionRequest{Rule: rule, Before: newCutoff()})
		if err != nil || summary.DeletedCount != 1 {
			t.Fatalf("rule %s has the summary %+v and error %v, expected one deletion", rule, summary, err)
		}
	}
	expectExpired := f.expectError(fencetx.ErrIDExpired)
	for _, booking := range []freight.Booking{forgotten, rejected} {
		f.expectError(fencetx.ErrIDExpired, `"`+booking.ID+`"`)(f.client.Book(f.ctx, booking))
		expectExpired(f.client.Hold(f.ctx, booking))
		expectExpired(f.client.Reserve(f.ctx, booking, time.Hour))
		expectExpired(f.client.Amend(f.ctx, fencetx.NewID(), booking))
		expectExpired(f.client.GetBooking(f.ctx, booking.ID))
		expectExpired(f.client.Cancel(f.ctx, booking.ID))
		expectExpired(f.client.Confirm(f.ctx, booking.ID))
	}
	expectExpired(f.client.Amend(f.ctx, amendmentID, future))
	expectExpired(f.client.AdjustInventory(f.ctx, adjustmentID, restock))
	// A timer that fails runs again for ever.
	if _, err := fencetx.NewProcedure[[]byte, []byte]("freight.expire").Run(f.ctx, f.cluster.GetClient(0), []byte(forgotten.ID)); err != nil {
		t.Errorf("the expiry of a forgotten booking failed: %v", err)
	}
	f.expectError(freight.ErrBookingNotFound)(f.client.GetBooking(f.ctx, fencetx.NewID()))

	if !f.commitBooking(plain).IsRepeat || !f.expectStatus(freight.StatusCommitted)(f.client.GetBooking(f.ctx, plain.ID)).IsArchived {
		t.Error("the tombstone's answers are not a repeat and an archived booking")
	}
	f.expectStatus(freight.StatusCommitted)(f.client.Hold(f.ctx, plain))
	f.expectStatus(freight.StatusCancelled)(f.client.Book(f.ctx, cancelled))
	f.expectError(freight.ErrIDReused)(f.client.Book(f.ctx, f.newBooking("plain", slots)))
	f.expectError(freight.ErrBookingArchived)(f.client.Cancel(f.ctx, plain.ID))
	f.expectError(freight.ErrBookingArchived)(f.client.Amend(f.ctx, "late", plain))

	f.expectSlots(voyage, 196)
	f.expectRecordCount(fencetx.Key{Site: siteB, Name: "w/"}, 1)
	f.expectRecordCount(fencetx.Key{Site: siteB, Name: "f/"}, 0)
	if page, err := f.client.ListBookings(f.ctx, freight.BookingQuery{Voyage: voyage}); err != nil || len(page.Bookings) != 2 {
		t.Errorf("the listing is %+v with error %v, expected the two bookings that are not archived", page, err)
	}
	// A booking below the floor keeps working for as long as it has its record.
	f.commitBooking(future, windows[3])
	f.expectStatus(freight.StatusCommitted)(f.client.Confirm(f.ctx, reserved.ID))
	f.archiveBookings(freight.Horizon{DepartedVoyages: []freight.Record{voyage}}, 1)
}

func TestAmendmentKeepsItsChoiceAfterClosedOne(t *testing.T) {
	virtualtest.Run(t, testAmendmentKeepsItsChoiceAfterClosedOne)
}

func testAmendmentKeepsItsChoiceAfterClosedOne(t *testing.T) {
	f := newArchiveFixture(t)
	windows := f.createWindows(siteB, siteB, siteB)
	first, second := f.newBooking("first", withBerth(windows[0])), f.newBooking("second", withBerth(windows[0], windows[2]))
	f.commitBooking(first, windows[0])
	f.commitBooking(second, windows[2])
	f.archiveBookings(freight.Horizon{BeforeWindow: 1}, 1)
	for keptCount := int64(1); keptCount > 0; {
		keptCount = f.archiveBookings(freight.Horizon{BeforeWindow: 1}, 0).Windows.KeptCount
	}

	twice := f.newBooking("second", withBerth(windows[2]), withBerth(windows[0], windows[2]))
	f.expectError(freight.ErrWindowClosed, "berths[1].choices[0]")(f.client.Amend(f.ctx, "twice", twice))
	f.expectStatus(freight.StatusCommitted, windows[2])(f.client.Amend(f.ctx, "unchanged", second))
	f.expectStatus(freight.StatusCommitted, windows[2])(f.client.GetBooking(f.ctx, second.ID))
	f.expectHolders(windows, "", "", second.ID)
	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, second.ID))
	f.expectHolders(windows, "", "", "")
}

func TestAmendmentKeepsWindowsOfOverlappingRequests(t *testing.T) {
	virtualtest.Run(t, testAmendmentKeepsWindowsOfOverlappingRequests)
}

func testAmendmentKeepsWindowsOfOverlappingRequests(t *testing.T) {
	f := newArchiveFixture(t)
	windows := f.createWindows(siteB, siteB, siteB, siteB, siteB)
	closed := windows[0]
	consecutive := f.newBooking("consecutive", withBerth(closed, windows[1]), withBerth(windows[1], windows[2]))
	equal := f.newBooking("equal", withBerth(closed, windows[3], windows[4]), withBerth(closed, windows[3], windows[4]))
	f.commitBooking(f.newBooking("past", withBerth(closed)), closed)
	f.commitBooking(consecutive, windows[1:3]...)
	f.commitBooking(equal, windows[3:]...)
	f.archiveBookings(freight.Horizon{BeforeWindow: 1}, 1)
	for keptCount := int64(1); keptCount > 0; {
		keptCount = f.archiveBookings(freight.Horizon{BeforeWindow: 1}, 0).Windows.KeptCount
	}

	f.expectStatus(freight.StatusCommitted, windows[1:3]...)(f.client.Amend(f.ctx, "consecutive", consecutive))
	f.expectStatus(freight.StatusCommitted, windows[3:]...)(f.client.Amend(f.ctx, "equal", equal))
	f.expectStatus(freight.StatusCommitted, windows[3:]...)(f.client.GetBooking(f.ctx, equal.ID))
	f.expectHolders(windows, "", consecutive.ID, consecutive.ID, equal.ID, equal.ID)
}

// The names of these bookings' fallback records exceed the input of one call.
func TestLongIDsWithManyBerthRequestsAreListedAndArchived(t *testing.T) {
	virtualtest.Run(t, testLongIDsWithManyBerthRequestsAreListedAndArchived)
}

func testLongIDsWithManyBerthRequestsAreListedAndArchived(t *testing.T) {
	const bookingCount = 550
	// A site has one shard, which gets all those names.
	f := newFixture(t, startCluster(t, fencetxtest.Options{StableLeaders: true, Deadline: time.Minute}))
	voyage := f.createVoyage(siteA, "V", bookingCount)
	f.loadItems(freight.Item{Kind: freight.KindBerth, Site: siteB, ID: "B"})
	var bookings errgroup.Group
	bookings.SetLimit(8)
	for number := range bookingCount {
		booking := f.newBooking("", withSlots(voyage, 1))
		booking.ID = fmt.Sprintf("%0256d", number)
		for index := range freight.MaxBerthRequests {
			window := int64(2 * (number*freight.MaxBerthRequests + index))
			withBerth(freight.BerthWindow{Site: siteB, Berth: "B", Window: window}, freight.BerthWindow{Site: siteB, Berth: "B", Window: window + 1})(&booking)
		}
		bookings.Go(func() error {
			_, err := f.repeatWhileRetryable(func() (freight.Result, error) { return f.client.Book(f.ctx, booking) })
			return err
		})
	}
	if err := bookings.Wait(); err != nil {
		t.Fatal(err)
	}
	page, err := f.client.ListBookings(f.ctx, freight.BookingQuery{Voyage: voyage, Limit: freight.MaxListedBookings})
	if err != nil || len(page.Bookings) != bookingCount {
		t.Errorf("listed %d bookings with error %v, expected %d", len(page.Bookings), err, bookingCount)
	}
	f.archiveBookings(freight.Horizon{BeforeWindow: math.MaxInt64}, bookingCount)
}

func TestFreedWindowIsSoldAgain(t *testing.T) { virtualtest.Run(t, testFreedWindowIsSoldAgain) }

func testFreedWindowIsSoldAgain(t *testing.T) {
	f := newArchiveFixture(t)
	windows := f.createWindows(siteB, siteB, siteB, siteB)
	mixed, other := f.newBooking("mixed", withBerth(windows[1], windows[2]), withBerth(windows[3])), f.newBooking("other", withBerth(windows[2]))
	f.commitBooking(mixed, windows[1], windows[3])
	hold := f.expectStatus(freight.StatusHeld, windows[2])(f.client.Hold(f.ctx, other))
	if summary := f.archiveBookings(freight.Horizon{BeforeWindow: 2}, 0); summary.Windows.KeptCount != 1 {
		t.Errorf("summary is %+v, expected that the hold's berth keeps its window", summary)
	}
	f.expectStatus(freight.StatusCommitted)(f.client.CommitHold(f.ctx, hold.HoldID))
	for keptCount := int64(1); keptCount > 0; {
		keptCount = f.archiveBookings(freight.Horizon{BeforeWindow: 2}, 0).Windows.KeptCount
	}
	f.expectHolders(windows, "", "", other.ID, mixed.ID)

	f.expectError(freight.ErrWindowClosed, "berths[0].choices[1]")(f.client.Book(f.ctx, f.newBooking("late", withBerth(windows[2], windows[1]))))
	f.expectError(freight.ErrWindowClosed)(f.client.Amend(f.ctx, "takes", f.newBooking("other", withBerth(windows[1]))))
	f.commitBooking(mixed, windows[1], windows[3])
	f.expectStatus(freight.StatusCommitted, windows[1], windows[3])(f.client.Amend(f.ctx, "keeps", mixed))
	page, err := f.client.FindFreeWindows(f.ctx, freight.WindowQuery{Site: siteB, Berth: windows[0].Berth, EndWindow: 5})
	if err != nil || !slices.Equal(page.Windows, []int64{4}) {
		t.Errorf("the free windows are %v with error %v, expected [4]", page.Windows, err)
	}
}

func TestOpenSessionBlocksRetention(t *testing.T) { virtualtest.Run(t, testOpenSessionBlocksRetention) }

func testOpenSessionBlocksRetention(t *testing.T) {
	f := newArchiveFixture(t)
	client := f.cluster.GetClient(0)
	booking := f.newBooking("", withNewID, withSlots(f.createVoyage(siteA, "V", 1), 1))
	absentID := fencetx.NewID()
	f.commitBooking(booking)
	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, booking.ID))
	beginLookup := func(id string) *fencetx.Session {
		session, err := client.Begin(f.ctx)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := freight.GetBookingProcedure.Call(f.ctx, session.Tx, fencetx.Key{}, id); !errors.Is(err, fencetx.ErrNotFound) {
			t.Fatalf("the lookup of %s returned %v, expected not_found", id, err)
		}
		return session
	}
	reader, unrelated := beginLookup(absentID), beginLookup("plain")
	f.archiveBookings(freight.Horizon{}, 1)
	if _, err := reader.Commit(f.ctx); err == nil {
		t.Error("a session has committed after its absent ID expired")
	}
	if _, err := unrelated.Commit(f.ctx); err != nil {
		t.Errorf("the commit of a session that has read no floor returned %v", err)
	}
}

func TestUnchangedFloorAbortsReader(t *testing.T) { virtualtest.Run(t, testUnchangedFloorAbortsReader) }

func testUnchangedFloorAbortsReader(t *testing.T) {
	f := newArchiveFixture(t)
	client, voyage := f.cluster.GetClient(0), f.createVoyage(siteA, "V", 1)
	const firstID, secondID = "01500000-0000-7000-8000-000000000001", "01500000-0000-7000-8000-000000000002"
	for _, id := range []string{firstID, secondID} {
		booking := f.newBooking(id, withSlots(voyage, 1))
		booking.ID = id
		f.commitBooking(booking)
		f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, id))
	}
	archiveBooking := func(id string, age time.Duration) {
		summary, err := client.FreeFinished(f.ctx, fencetx.RetentionRequest{Rule: "freight-bookings", OlderThan: age, IDPrefix: id, Directory: t.TempDir()})
		if err != nil || summary.DeletedCount != 1 {
			t.Fatalf("the summary is %v with error %v, expected one deletion", summary, err)
		}
	}
	archiveBooking(firstID, time.Hour)
	session, err := client.Begin(f.ctx)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := freight.GetBookingProcedure.Call(f.ctx, session.Tx, fencetx.Key{}, fencetx.NewID()); !errors.Is(err, fencetx.ErrNotFound) {
		t.Fatalf("the lookup returned %v, expected not_found", err)
	}
	archiveBooking(secondID, 2*time.Hour)
	if _, err := session.Commit(f.ctx); err != nil {
		t.Errorf("the commit of a reader of an unchanged floor returned %v", err)
	}
}
