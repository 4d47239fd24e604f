package freight

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestTermsMatchDecodedBooking(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stored := StoredBooking{Status: StatusCommitted, Booking: drawBooking(t)}
		var expected, actual []string
		for _, slot := range append(stored.Booking.Slots, SlotRequest{Site: stored.Booking.Payment.Site, Voyage: stored.Booking.Payment.Account}) {
			if slot.Voyage != "" {
				expected = append(expected, string(appendString(appendString(nil, slot.Site), slot.Voyage)))
			}
		}
		addTerm := func(term []byte) { actual = append(actual, string(term)) }
		for _, record := range [][]byte{appendBookingRecord(nil, &stored), encodeRejection(&stored.Booking, "sold out")} {
			extractVoyages(nil, record, addTerm)
			extractAccount(nil, record, addTerm)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("the terms are %q, expected %q", actual, expected)
		}
	})
}

// BenchmarkTerms derives the terms of a booking of the standard workload.
func BenchmarkTerms(b *testing.B) {
	choices := slices.Repeat([]BerthWindow{{Site: "site-01", Berth: "B1234", Window: 480}}, 2)
	record := appendBookingRecord(nil, &StoredBooking{Status: StatusCommitted, Booking: Booking{
		Slots:   slices.Repeat([]SlotRequest{{Site: "site-01", Voyage: "V12345", Count: 2}}, 18),
		Berths:  []BerthRequest{{Choices: choices}, {Choices: choices}},
		Payment: Payment{Site: "site-01", Account: "C1234", Amount: 125_000},
	}})
	for b.Loop() {
		extractVoyages(nil, record, func([]byte) {})
		extractAccount(nil, record, func([]byte) {})
	}
}
