package freight_test

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
)

func TestFinding(t *testing.T) {
	runCases(t, map[string]func(*fixture){"listing": checkListing, "windows": checkFreeWindows, "invalid": checkInvalidSearches})
}

// expectListing reads each page through another node, and compares the bookings with those of ReadBookings.
func (f *fixture) expectListing(query freight.BookingQuery, expectedIDs ...string) {
	f.Helper()
	var actual, expected []freight.StoredBooking
	for pageCount := 0; pageCount == 0 || query.Cursor != ""; pageCount++ {
		page, err := f.clients[pageCount%len(f.clients)].ListBookings(f.ctx, query)
		if err != nil {
			f.Fatal(err)
		}
		actual, query.Cursor = append(actual, page.Bookings...), page.Cursor
	}
	slices.SortFunc(actual, func(left, right freight.StoredBooking) int { return strings.Compare(left.Booking.ID, right.Booking.ID) })
	var err error
	if len(expectedIDs) > 0 {
		expected, err = f.client.ReadBookings(f.ctx, expectedIDs)
	}
	if err != nil || !reflect.DeepEqual(actual, expected) {
		f.Errorf("the listing of %+v is %+v, expected %+v with error %v", query, actual, expected, err)
	}
}

func checkListing(f *fixture) {
	// The account has the site and the ID of a voyage.
	first, second, account := f.createVoyage(siteB, "é", 100), f.createVoyage(siteC, "é", 100), f.createAccount(siteC, "é", 100)
	windows := f.createWindows(siteA, siteB)
	f.expectListing(freight.BookingQuery{Voyage: first})
	f.expectListing(freight.BookingQuery{Voyage: f.createVoyage(siteA, "closed", 0)})
	f.expectListing(freight.BookingQuery{Account: f.createAccount(siteA, "empty", 0)})
	var ids []string
	for number := range 9 {
		booking := f.newBooking(fmt.Sprint(number), withSlots(first, 1), withSlots(first, 1))
		var expectedBerths []freight.BerthWindow
		if number < 2 {
			withBerth(windows...)(&booking)
			withPayment(account, 1)(&booking)
			expectedBerths = windows[number : number+1]
		}
		f.commitBooking(booking, expectedBerths...)
		ids = append(ids, booking.ID)
	}
	f.expectRejection(f.newBooking("rejected", withSlots(first, 1000), withPayment(account, 1)))
	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, ids[2]))
	amended := f.newBooking("8", withSlots(second, 1), withPayment(account, 1))
	amended.Metadata = map[string]string{"reference": "PO-7"}
	f.expectStatus(freight.StatusCommitted)(f.client.Amend(f.ctx, amended.ID, amended))

	f.expectListing(freight.BookingQuery{Voyage: first, Limit: 3}, ids[:8]...)
	f.expectListing(freight.BookingQuery{Account: account, Limit: 1}, ids[0], ids[1], ids[8])
	second.ID = f.qualifyName("e\u0301 ")
	f.expectListing(freight.BookingQuery{Voyage: second}, ids[8])
}

func checkFreeWindows(f *fixture) {
	berth := f.createWindows(siteB)[0]
	booking := f.newBooking("windows")
	var taken []freight.BerthWindow
	for berth.Window = 0; berth.Window < 33; berth.Window++ {
		if berth.Window != 9 {
			withBerth(berth)(&booking)
			taken = append(taken, berth)
		}
	}
	f.commitBooking(booking, taken...)
	for query, expected := range map[freight.WindowQuery]string{
		{Limit: 3}:                                                 "[9 33 34] 35",
		{EndWindow: 35}:                                            "[9 33 34] 0",
		{StartWindow: 10, EndWindow: 33}:                           "[] 0",
		{StartWindow: 40, EndWindow: 40}:                           "[] 0",
		{StartWindow: math.MaxInt64 - 1}:                           "[9223372036854775806 9223372036854775807] 0",
		{StartWindow: math.MaxInt64 - 1, Limit: 1}:                 "[9223372036854775806] 9223372036854775807",
		{StartWindow: math.MaxInt64 - 1, EndWindow: math.MaxInt64}: "[9223372036854775806] 0",
	} {
		query.Site, query.Berth = berth.Site, " "+berth.Berth
		page, err := f.clients[1].FindFreeWindows(f.ctx, query)
		if actual := fmt.Sprint(page.Windows, " ", page.NextWindow); err != nil || actual != expected {
			f.Errorf("the free windows of %+v are %s with error %v, expected %s", query, actual, err, expected)
		}
	}
}

func checkInvalidSearches(f *fixture) {
	voyage, berth := f.createVoyage(siteB, "V", 1), f.createWindows(siteB)[0]
	// A negative quantity does not create the berth at siteC.
	decrease := []freight.Item{{Kind: freight.KindBerth, Site: siteC, ID: berth.Berth, Quantity: -1}}
	f.expectError(freight.ErrUnknownRecord, "changes[0]")(f.client.AdjustInventory(f.ctx, voyage.ID, decrease))
	for query, expected := range map[freight.BookingQuery]error{
		{}: freight.ErrInvalidField, {Voyage: voyage, Account: voyage}: freight.ErrInvalidField,
		{Voyage: voyage, Limit: freight.MaxListedBookings + 1}: freight.ErrInvalidField,
		{Voyage: voyage, Cursor: "x"}:                          fencetx.ErrInvalidArgument,
		{Account: voyage}:                                      freight.ErrUnknownRecord,
		{Voyage: freight.Record{Site: "site-09", ID: "V"}}:     freight.ErrUnknownRecord,
	} {
		f.expectError(expected)(f.client.ListBookings(f.ctx, query))
	}
	for query, expected := range map[freight.WindowQuery]error{
		{Site: siteB, Berth: berth.Berth, StartWindow: -1}:              freight.ErrInvalidField,
		{Site: siteB, Berth: berth.Berth, StartWindow: 2, EndWindow: 1}: freight.ErrInvalidField,
		{Site: siteC, Berth: berth.Berth}:                               freight.ErrUnknownRecord,
		{Site: "site-09", Berth: berth.Berth}:                           freight.ErrUnknownRecord,
	} {
		f.expectError(expected)(f.client.FindFreeWindows(f.ctx, query))
	}
}
