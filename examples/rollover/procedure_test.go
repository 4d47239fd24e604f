package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
)

func TestRolloverMovesTheBookingsThatFit(t *testing.T) {
	const bookingCount, targetSlotCount = 60, 50
	requireSuccess := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, cluster := t.Context(), fencetxtest.Start(t, newApplication(), fencetxtest.Options{StableLeaders: true}).Dial()
	client, source, target := freight.NewClient(cluster), freight.Record{Site: "site-02", ID: "V1"}, freight.Record{Site: "site-03", ID: "V2"}
	requireSuccess(client.Load(ctx, []freight.Item{
		{Kind: freight.KindVoyage, Site: source.Site, ID: source.ID, Quantity: bookingCount},
		{Kind: freight.KindVoyage, Site: target.Site, ID: target.ID, Quantity: targetSlotCount},
	}, nil))
	for index := range bookingCount {
		// The last IDs have the greatest lengths that are valid.
		id := fmt.Sprintf("%0*d", 256-(bookingCount-1)+index, index)
		requireSuccess(client.Book(ctx, freight.Booking{ID: id, Slots: []freight.SlotRequest{{Site: source.Site, Voyage: source.ID, Count: 1}}}))
	}
	bookingIDs, err := listBookingIDs(ctx, client, source)
	requireSuccess(nil, err)
	requireSuccess(client.Cancel(ctx, bookingIDs[0]))

	report, err := rollOverInBatches(ctx, cluster, Rollover{freight.Record{Site: source.Site, ID: " V1"}, target, bookingIDs})
	if err != nil || len(report.MovedIDs) != targetSlotCount || len(report.RejectedIDs) != bookingCount-targetSlotCount-1 {
		t.Fatalf("report is %+v with error %v, expected %d moved bookings and one skipped", report, err, targetSlotCount)
	}
	quote, err := client.Quote(ctx, freight.Query{Voyages: []freight.Record{source, target}})
	if expected := []int64{targetSlotCount + 1, 0}; err != nil || !slices.Equal(quote.Voyages, expected) {
		t.Errorf("free slots are %v with error %v, expected %v", quote.Voyages, err, expected)
	}
	if remaining, err := listBookingIDs(ctx, client, source); err != nil || !slices.Equal(remaining, report.RejectedIDs) {
		t.Errorf("bookings %v remain with error %v, expected %v", remaining, err, report.RejectedIDs)
	}
}

func TestBatchesAreSmallAndShareNoWindow(t *testing.T) {
	const bookingCount = 3000
	var batches []*batch
	bookings := map[string]freight.Booking{}
	for index := range int64(bookingCount) {
		booking := freight.Booking{ID: fmt.Sprint(index), Metadata: map[string]string{"manifest": strings.Repeat("x", 4000)},
			Berths: []freight.BerthRequest{{Choices: []freight.BerthWindow{{Window: index}, {Window: index + 1}}}}}
		bookings[booking.ID], batches = booking, addToBatches(batches, &freight.StoredBooking{Booking: booking})
	}
	for _, planned := range batches {
		windows := map[freight.BerthWindow]bool{}
		for _, bookingID := range planned.bookingIDs {
			for _, window := range bookings[bookingID].Berths[0].Choices {
				windows[window] = true
			}
			delete(bookings, bookingID)
		}
		if count := len(planned.bookingIDs); len(windows) != 2*count || 4000*count > maxBatchBytes {
			t.Errorf("a batch has %d bookings of 4,000 bytes with %d distinct windows", count, len(windows))
		}
	}
	if len(bookings) > 0 || len(batches) > bookingCount/100 {
		t.Errorf("%d batches omit %d bookings", len(batches), len(bookings))
	}
}
