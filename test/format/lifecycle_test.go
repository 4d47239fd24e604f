package format

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
)

// reservationID names the reservation and its voyage.
const reservationID = "reserved"

type amendment struct {
	ID                string
	Original, Amended freight.Booking
}

func newSlotBooking(id, voyage string, count int64) freight.Booking {
	return freight.Booking{ID: id, Slots: []freight.SlotRequest{{Site: "site-01", Voyage: voyage, Count: count}}}
}

// writeAmendment leaves a booking with a revision and metadata.
func (c *cluster) writeAmendment(name string, expected *expectation) {
	client, id := freight.NewClient(c.client), name+"-amended"
	a := amendment{ID: name + "-amendment", Original: newSlotBooking(id, name, 1), Amended: newSlotBooking(id, name, 2)}
	a.Amended.Metadata = map[string]string{"reference": name, "cargo": "Stückgut"}
	_, bookErr := client.Book(c.ctx, a.Original)
	_, err := client.Amend(c.ctx, a.ID, a.Amended)
	requireNoError(c.t, errors.Join(bookErr, err))
	expected.Amendments = append(expected.Amendments, a)
}

// writeTombstone archives a cancelled booking.
func (c *cluster) writeTombstone(name string, expected *expectation) {
	client, booking := freight.NewClient(c.client), newSlotBooking(name+"-archived", name, 1)
	_, bookErr := client.Book(c.ctx, booking)
	_, cancelErr := client.Cancel(c.ctx, booking.ID)
	request := fencetx.RetentionRequest{Before: time.Now(), IDPrefix: booking.ID, Directory: c.t.TempDir()}
	_, err := client.Archive(c.ctx, request, freight.Horizon{})
	requireNoError(c.t, errors.Join(bookErr, cancelErr, err))
	expected.ArchivedBookings = append(expected.ArchivedBookings, booking)
}

// writeReservation leaves a timer that is due whenever a stored fixture is opened, and returns its deadline.
func (c *cluster) writeReservation(expected *expectation) time.Time {
	result, err := freight.NewClient(c.client).Reserve(c.ctx, newSlotBooking(reservationID, reservationID, 1), 3*time.Second)
	requireNoError(c.t, err)
	expected.HasReservation = true
	return result.ExpiresAt
}

// checkNewReservations reads cluster time at a root, at a shard and at a commit, with the fixture's cluster version.
func (c *cluster) checkNewReservations() {
	client := freight.NewClient(c.client)
	_, err := client.Load(c.ctx, []freight.Item{{Kind: freight.KindVoyage, Site: "site-01", ID: "new-voyage", Quantity: 2}}, nil)
	requireNoError(c.t, err)
	for id, options := range map[string]fencetx.RunOption{"new-root": fencetx.WithIdempotent(), "new-child": fencetx.WithIdempotencyKey("new-key")} {
		_, err := client.Reserve(c.ctx, newSlotBooking(id, "new-voyage", 1), time.Hour)
		requireNoError(c.t, err)
		outcome, err := freight.ConfirmProcedure.Run(c.ctx, c.client, id, options)
		requireNoError(c.t, err)
		checkEqual(c.t, "status of "+id, outcome.Status, freight.StatusCommitted)
	}
}

func (c *cluster) readChanges(cursor fencetx.Cursor) (changes []freight.Change) {
	for page := (freight.ChangePage{Cursor: cursor, HasMore: true}); page.HasMore; {
		var err error
		page, err = freight.NewClient(c.client).ReadChanges(c.ctx, fencetx.FeedRequest{Cursor: page.Cursor})
		requireNoError(c.t, err)
		changes = append(changes, page.Changes...)
	}
	for index := range changes {
		change := &changes[index]
		change.Time, change.ExpiresAt = change.Time.UTC(), change.ExpiresAt.UTC()
	}
	return changes
}

// waitForExpiry only reads the feed, so nothing but the timer can expire the reservation.
func (c *cluster) waitForExpiry() {
	isExpiry := func(change freight.Change) bool { return change.Status == freight.StatusExpired }
	for !slices.ContainsFunc(c.readChanges(""), isExpiry) {
		time.Sleep(50 * time.Millisecond)
	}
}

// removeReservation leaves what expectation.Contents has, because the expiry has returned the reserved slot.
func (c *contents) removeReservation() {
	c.Records = slices.DeleteFunc(c.Records, func(record fencetx.Record) bool { return record.Key.Name == "k/"+reservationID })
	c.Bookings = slices.DeleteFunc(c.Bookings, func(stored freight.StoredBooking) bool { return stored.Booking.ID == reservationID })
}

// checkEqualJSON ignores unexported fields, which expected.json lacks.
func checkEqualJSON(t *testing.T, name string, actual, expected any) {
	t.Helper()
	actualText, actualErr := json.Marshal(actual)
	expectedText, expectedErr := json.Marshal(expected)
	requireNoError(t, errors.Join(actualErr, expectedErr))
	checkEqual(t, name, string(actualText), string(expectedText))
}

func (c *cluster) checkAmendment(a amendment) {
	client := freight.NewClient(c.client)
	booked, bookErr := client.Book(c.ctx, a.Original)
	amended, err := client.Amend(c.ctx, a.ID, a.Amended)
	requireNoError(c.t, errors.Join(bookErr, err))
	checkEqual(c.t, "repeats of amendment "+a.ID, []any{booked.IsRepeat, amended.IsRepeat, amended.Revision}, []any{true, true, int64(1)})
}

func (c *cluster) checkTombstone(booking freight.Booking) {
	client := freight.NewClient(c.client)
	booked, bookErr := client.Book(c.ctx, booking)
	stored, err := client.GetBooking(c.ctx, booking.ID)
	requireNoError(c.t, errors.Join(bookErr, err))
	checkEqual(c.t, "archived booking "+booking.ID, []any{booked.Status, stored.IsArchived}, []any{freight.StatusCancelled, true})
}
