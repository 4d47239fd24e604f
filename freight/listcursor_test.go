package freight

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx"
)

// Each round ends after a fixed number of bookings, of which only the first and the last few belong to the partner.
func TestListingCrossesOtherPartnersBookingsWithoutTheirIDs(t *testing.T) {
	const bookingCount, ownCount, roundLength = 100_000, 3, 2048
	var names, expected []string
	for number := range bookingCount {
		names = append(names, fmt.Sprintf("%sbooking-%06d", bookingPrefix, number))
	}
	isOwn := func(name string) bool { return name < names[ownCount] || name >= names[bookingCount-ownCount] }
	for _, order := range []fencetx.Order{fencetx.OrderAscending, fencetx.OrderDescending} {
		query := &BookingQuery{Order: order, Limit: 2}
		listing := &orderedListing{query: query}
		sorted := slices.SortedFunc(slices.Values(names), listing.compareNames)
		expected = slices.DeleteFunc(slices.Clone(sorted), func(name string) bool { return !isOwn(name) })
		readRound := func(lookup fencetx.Lookup) (records []fencetx.Record, end string, _ error) {
			first, isFound := slices.BinarySearchFunc(sorted, lookup.After, listing.compareNames)
			if isFound {
				first++
			}
			for _, end = range sorted[first:min(first+roundLength, bookingCount)] {
				if isOwn(end) {
					records = append(records, fencetx.Record{Key: fencetx.Key{Name: end}})
				}
			}
			if first+roundLength >= bookingCount {
				end = ""
			}
			return records, end, nil
		}
		var actual []string
		for pageCount := 0; pageCount == 0 || query.Cursor != ""; pageCount++ {
			page, err := listing.fillPage(readRound)
			if err != nil || pageCount > bookingCount/roundLength+2*ownCount {
				t.Fatalf("order %d: page %d has the error %v, expected an earlier end", order, pageCount, err)
			}
			for _, record := range page.Records {
				actual = append(actual, record.Key.Name)
			}
			name, _ := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(page.Cursor, orderedCursorPrefix))
			if query.Cursor = page.Cursor; len(name) > len(names[0])-3 && !isOwn(string(name)) {
				t.Fatalf("order %d: a cursor has the name %q, which shows another partner's booking", order, name)
			}
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("order %d lists %q, expected %q", order, actual, expected)
		}
	}
}
