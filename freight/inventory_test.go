package freight_test

import (
	"math"
	"strconv"
	"testing"

	"github.com/galloway-freight/fencetx/freight"
)

func TestInventory(t *testing.T) {
	runCases(t, map[string]func(*fixture){
		"adjust":              checkAdjust,
		"adjust_failures":     checkAdjustFailures,
		"load_keeps_quantity": checkLoadKeepsQuantity,
		"load_in_batches":     checkLoadInBatches,
	})
}

func newVoyageChange(voyage freight.Record, quantity int64) freight.Item {
	return freight.Item{Kind: freight.KindVoyage, Site: voyage.Site, ID: voyage.ID, Quantity: quantity}
}

func checkAdjust(f *fixture) {
	voyage, account := f.createVoyage(siteA, "V", 5), freight.Record{Site: siteB, ID: f.qualifyName("C")}
	window := freight.BerthWindow{Site: siteC, Berth: f.qualifyName("B")}
	changes := []freight.Item{newVoyageChange(voyage, -5),
		{Kind: freight.KindAccount, Site: siteB, ID: account.ID, Quantity: 70},
		{Kind: freight.KindAccount, Site: siteB, ID: account.ID, Quantity: -20},
		{Kind: freight.KindBerth, Site: siteC, ID: window.Berth}}
	id := f.qualifyName("1")
	for index, client := range f.clients {
		if result := f.expectStatus(freight.StatusCommitted)(client.AdjustInventory(f.ctx, id, changes)); result.IsRepeat != (index > 0) || result.Timestamp == 0 {
			f.Errorf("adjustment %d has the result %+v", index, result)
		}
	}
	f.expectError(freight.ErrIDReused, id)(f.client.AdjustInventory(f.ctx, id, changes[1:]))
	f.expectStatus(freight.StatusCommitted)(f.client.AdjustInventory(f.ctx, f.qualifyName("2"), changes[1:]))
	f.expectSlots(voyage, 0)
	f.expectBalance(account, 100)
	// Adjustments and bookings have separate IDs.
	f.commitBooking(f.newBooking("1", withBerth(window)), window)
}

func checkAdjustFailures(f *fixture) {
	first, second := f.createVoyage(siteA, "V1", 5), f.createVoyage(siteB, "V2", 5)
	adjust := func(change freight.Item) (freight.Result, error) {
		return f.client.AdjustInventory(f.ctx, f.qualifyName("1"), []freight.Item{newVoyageChange(first, 1), change})
	}
	f.expectError(freight.ErrInvalidField, "overflows", second.ID)(adjust(newVoyageChange(second, math.MaxInt64)))
	f.expectError(freight.ErrInvalidField, "changes[1].quantity")(adjust(newVoyageChange(second, math.MinInt64)))
	f.expectError(freight.ErrInvalidField, "changes[1].kind")(adjust(freight.Item{Site: siteA, ID: "V"}))
	f.expectError(freight.ErrUnknownRecord, "changes[1].id", "missing")(adjust(newVoyageChange(freight.Record{Site: siteA, ID: "missing"}, -1)))
	f.expectError(freight.ErrUnknownRecord, "changes[1].site", "atlantis")(adjust(newVoyageChange(freight.Record{Site: "atlantis", ID: "V"}, 1)))
	f.expectFragments(f.expectStatus(freight.StatusRejected)(adjust(newVoyageChange(second, -6))).Reason, second.ID)
	f.expectSlots(first, 5)
	f.expectSlots(second, 5)
}

func checkLoadKeepsQuantity(f *fixture) {
	voyage := f.createVoyage(siteB, "V", 5)
	f.commitBooking(f.newBooking("1", withSlots(voyage, 2)))
	// A load must not conflict with the escrow lock of a hold either.
	f.openHold(f.newBooking("2", withSlots(voyage, 1)))
	if createdCount, err := f.client.Load(f.ctx, []freight.Item{newVoyageChange(voyage, 5)}, nil); err != nil || createdCount != 0 {
		f.Errorf("created %d records with error %v, expected 0", createdCount, err)
	}
	f.expectSlots(voyage, 3)
}

func checkLoadInBatches(f *fixture) {
	var items []freight.Item
	var query freight.Query
	for index := range 3500 {
		voyage := freight.Record{Site: []string{siteA, siteA, siteC}[index%3], ID: f.qualifyName(strconv.Itoa(index))}
		items, query.Voyages = append(items, newVoyageChange(voyage, int64(index))), append(query.Voyages, voyage)
	}
	f.expectError(freight.ErrUnknownRecord, "items[3500].site")(f.client.Load(f.ctx, append(items, newVoyageChange(freight.Record{Site: "atlantis", ID: "V"}, 1)), nil))
	f.expectError(freight.ErrInvalidField, "items[3500].quantity -1")(f.client.Load(f.ctx, append(items, newVoyageChange(query.Voyages[0], -1)), nil))
	f.loadItems(items[:100]...)

	progress := 0
	createdCount, err := f.client.Load(f.ctx, items, func(itemCount int) { progress += itemCount })
	if err != nil || createdCount != len(items)-100 || progress != len(items) {
		f.Fatalf("created %d records with progress %d and error %v, expected %d and %d", createdCount, progress, err, len(items)-100, len(items))
	}
	for index, quantity := range f.getQuote(query).Voyages {
		if quantity != int64(index) {
			f.Fatalf("voyage %d has %d slots, expected %d", index, quantity, index)
		}
	}
}
