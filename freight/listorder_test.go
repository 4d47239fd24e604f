package freight_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
)

func (f *fixture) listInPages(ctx context.Context, query freight.BookingQuery) (bookingIDs []string) {
	f.Helper()
	for {
		page, err := f.client.ListBookings(ctx, query)
		if err != nil || len(page.Bookings) > query.Limit {
			f.Fatalf("the page of %+v has %d bookings and the error %v", query, len(page.Bookings), err)
		}
		for _, stored := range page.Bookings {
			bookingIDs = append(bookingIDs, stored.Booking.ID)
		}
		if query.Cursor = page.Cursor; page.Cursor == "" {
			return bookingIDs
		}
	}
}

func TestListingHasItsOrderAndStatuses(t *testing.T) {
	runWithPartners(t, func(f *partnerFixture) {
		voyage, secondAccount := f.createVoyage(siteA, "listed", 1000), f.createAccount(siteB, "second", 1000)
		partner := f.actAsPartner("partner", f.ownerAccount, secondAccount)
		var all, cancelled, own []string
		for number := range 45 {
			account := []freight.Record{f.ownerAccount, f.otherAccount, secondAccount}[number*number/7%3]
			booking := f.newBooking(fmt.Sprintf("%03d", number), withSlots(voyage, 1), withPayment(account, 1))
			f.commitBooking(booking)
			all = append(all, booking.ID)
			if account != f.otherAccount {
				own = append(own, booking.ID)
			}
			if number == 3 || number > 40 {
				f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, booking.ID))
				cancelled = append(cancelled, booking.ID)
			}
		}
		for _, listing := range []struct {
			ctx      context.Context
			statuses freight.StatusSet
			expected []string
		}{{f.ctx, 0, all}, {f.ctx, freight.NewStatusSet(freight.StatusCancelled, freight.StatusExpired), cancelled}, {partner, 0, own}} {
			for _, limit := range []int{2, 1000} {
				query := freight.BookingQuery{Voyage: voyage, Order: fencetx.OrderAscending, Statuses: listing.statuses, Limit: limit}
				ascending := f.listInPages(listing.ctx, query)
				query.Order = fencetx.OrderDescending
				descending := f.listInPages(listing.ctx, query)
				if slices.Reverse(descending); !slices.Equal(ascending, listing.expected) || !slices.Equal(descending, listing.expected) {
					f.Errorf("%+v lists %q and in reverse %q, expected %q", query, ascending, descending, listing.expected)
				}
			}
		}
		f.expectError(freight.ErrInvalidField, "statuses")(f.client.ListBookings(f.ctx, freight.BookingQuery{Voyage: voyage, Statuses: freight.NewStatusSet(freight.StatusHeld)}))
		f.expectError(freight.ErrInvalidField, "cursor")(f.client.ListBookings(partner, freight.BookingQuery{Voyage: voyage, Cursor: "AAAA"}))
	})
}

func TestVoyagesAreListedInOrder(t *testing.T) {
	runWithPartners(t, func(f *partnerFixture) {
		var expected, actual []freight.Item
		for number := range int64(5) {
			expected = append(expected, freight.Item{Kind: freight.KindVoyage, Site: siteB, ID: fmt.Sprint("north-", number), Quantity: number})
		}
		f.loadItems(expected...)
		for query := (freight.VoyageQuery{Site: siteB, Prefix: "north-", Limit: 2}); ; {
			page, err := f.client.ListVoyages(f.other, query)
			if err != nil {
				f.Fatal(err)
			}
			actual = append(actual, page.Voyages...)
			if query.Cursor = page.Cursor; page.Cursor == "" {
				break
			}
		}
		if !slices.Equal(actual, expected) {
			f.Errorf("the voyages are %v, expected %v", actual, expected)
		}
		f.expectError(freight.ErrUnknownRecord)(f.client.ListVoyages(f.ctx, freight.VoyageQuery{Site: "atlantis"}))
	})
}
