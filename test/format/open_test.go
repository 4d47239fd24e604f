package format

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func TestStoredFixtures(t *testing.T) {
	for _, path := range listFixtures(t, "testdata/*.zip") {
		virtualtest.RunSubtest(t, filepath.Base(path), func(t *testing.T) { checkFixture(t, readFile(t, path)) })
	}
}

// In virtual time a node has no sockets, and writes its log without Linux AIO.
func TestFixtureOpensInRealTime(t *testing.T) {
	if testing.Short() {
		t.Skip("under the race detector, six nodes of one process miss their timeouts on a busy machine")
	}
	checkFixture(t, readFile(t, "testdata/cluster-version-7.zip"))
}

// listFixtures requires that pattern matches a fixture of this cluster version.
func listFixtures(t *testing.T, pattern string) []string {
	paths, err := filepath.Glob(pattern)
	requireNoError(t, err)
	if expected := filepath.Join(filepath.Dir(pattern), currentFixtureName); !slices.Contains(paths, expected) {
		t.Errorf("%s is missing; run go test ./test/format -run TestNew -update", expected)
	}
	return paths
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	requireNoError(t, err)
	return data
}

func checkEqual(t *testing.T, name string, actual, expected any) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("%s:\n%.3000s\nexpected\n%.3000s", name, fmt.Sprint(actual), fmt.Sprint(expected))
	}
}

func extractFixture(t *testing.T, fixture []byte) string {
	directory := t.TempDir()
	archive, err := zip.NewReader(bytes.NewReader(fixture), int64(len(fixture)))
	requireNoError(t, err)
	requireNoError(t, os.CopyFS(directory, archive))
	return directory
}

func checkFixture(t *testing.T, fixture []byte) {
	directory := extractFixture(t, fixture)
	var expected expectation
	requireNoError(t, json.Unmarshal(readFile(t, filepath.Join(directory, expectedFileName)), &expected))

	virtualtest.RunStep(t, "data directories", func(t *testing.T) {
		c := startCluster(t, directory, 0)
		checkEqual(t, "replicas", c.readReplicas(), expected.Replicas)
		if len(expected.Changes) > 0 {
			for cursor, consumedCount := range map[fencetx.Cursor]int{"": 0, expected.Cursor: expected.ConsumedChangeCount} {
				changes, remaining := c.readChanges(cursor), expected.Changes[consumedCount:]
				checkEqualJSON(t, fmt.Sprintf("changes after cursor %q", cursor), changes[:min(len(changes), len(remaining))], remaining)
			}
		}
		for _, commit := range expected.Commits {
			outcome, timestamp, err := c.client.GetOutcome(c.ctx, commit.Handle)
			requireNoError(t, err)
			checkEqual(t, "outcome and timestamp", []any{outcome, timestamp}, []any{fencetx.OutcomeCommitted, commit.Timestamp})
		}
		c.checkRecords(&expected)
		c.checkInterruptedArchive(directory, &expected)
		c.checkNewReservations()
	})
	virtualtest.RunStep(t, "backup", func(t *testing.T) {
		c := startCluster(t, t.TempDir(), 0)
		_, err := c.client.Restore(c.ctx, bytes.NewReader(readFile(t, filepath.Join(directory, backupFileName))), nil)
		requireNoError(t, err)
		c.checkRecords(&expected)
		c.checkInterruptedArchive(directory, &expected)
	})
}

func (c *cluster) checkRejected(booking freight.Booking) {
	result, err := freight.NewClient(c.client).Book(c.ctx, booking)
	requireNoError(c.t, err)
	checkEqual(c.t, "status of booking "+booking.ID, result.Status, freight.StatusRejected)
}

// checkListings requires that each booking is in the listings of its voyages and of its account.
func (c *cluster) checkListings(bookings []freight.StoredBooking) {
	expectedIDs := map[freight.BookingQuery][]string{}
	for _, stored := range bookings {
		booking := stored.Booking
		queries := []freight.BookingQuery{{Account: freight.Record{Site: booking.Payment.Site, ID: booking.Payment.Account}}}
		for _, slot := range booking.Slots {
			queries = append(queries, freight.BookingQuery{Voyage: freight.Record{Site: slot.Site, ID: slot.Voyage}})
		}
		for _, query := range queries {
			expectedIDs[query] = append(expectedIDs[query], booking.ID)
		}
	}
	delete(expectedIDs, freight.BookingQuery{})
	for query, expected := range expectedIDs {
		page, err := freight.NewClient(c.client).ListBookings(c.ctx, query)
		requireNoError(c.t, err)
		var actual []string
		for _, stored := range page.Bookings {
			actual = append(actual, stored.Booking.ID)
		}
		slices.Sort(actual)
		checkEqual(c.t, fmt.Sprintf("listing of %+v", query), actual, slices.Compact(expected))
	}
}

// checkRecords requires that repeats change nothing, that every record is as expected, and that they can be changed.
func (c *cluster) checkRecords(expected *expectation) {
	t, client := c.t, freight.NewClient(c.client)
	if expected.HasReservation {
		c.waitForExpiry()
	}
	for _, amendment := range expected.Amendments {
		c.checkAmendment(amendment)
	}
	for _, booking := range expected.ArchivedBookings {
		c.checkTombstone(booking)
	}
	bookings := slices.DeleteFunc(slices.Clone(expected.Contents.Bookings), func(stored freight.StoredBooking) bool { return stored.IsArchived })
	for _, run := range expected.Runs {
		output, err := incrementProcedure.Run(c.ctx, c.client, run.Input, fencetx.WithIdempotencyKey(run.IdempotencyKey))
		requireNoError(t, err)
		checkEqual(t, "output for key "+run.IdempotencyKey, output, run.Output)
	}
	for _, stored := range bookings {
		if stored.Revision > 0 {
			continue
		}
		result, err := client.Book(c.ctx, stored.Booking)
		requireNoError(t, err)
		checkEqual(t, "repeat of booking "+stored.Booking.ID, []any{result.IsRepeat, result.Status}, []any{true, stored.Status})
	}
	for _, booking := range expected.RejectedBookings {
		c.checkRejected(booking)
	}
	c.checkListings(bookings)
	actual := c.readContents()
	actual.removeReservation()
	checkEqual(t, "records", actual.Records, expected.Contents.Records)
	checkEqualJSON(t, "bookings", actual.Bookings, expected.Contents.Bookings)
	checkEqual(t, "inventory", actual.Inventory, expected.Contents.Inventory)

	for _, stored := range bookings {
		if stored.Status.IsActive() {
			stored.Booking.Metadata = map[string]string{"reference": "amended"}
			result, err := client.Amend(c.ctx, stored.Booking.ID, stored.Booking)
			requireNoError(t, err)
			checkEqual(t, "amendment of booking "+stored.Booking.ID, []any{result.Status, result.Revision}, []any{stored.Status, stored.Revision + 1})
		}
		_, err := client.Cancel(c.ctx, stored.Booking.ID)
		requireNoError(t, err)
	}
	for _, key := range expected.OrphanedKeys {
		requireNoError(t, c.client.RunTransaction(c.ctx, func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, key, 1) }))
	}
}
