package main

import (
	"fmt"
	"slices"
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
		requireSuccess(client.Book(ctx, freight.Booking{ID: fmt.Sprint(index), Slots: []freight.SlotRequest{{Site: source.Site, Voyage: source.ID, Count: 1}}}))
	}
	bookingIDs, err := listBookingIDs(ctx, client, source)
	requireSuccess(nil, err)
	requireSuccess(client.Cancel(ctx, bookingIDs[0]))

	report, err := rollOverInBatches(ctx, cluster, Rollover{source, target, bookingIDs})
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
