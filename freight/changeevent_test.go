package freight

import (
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestChangeEventKeepsEveryName(t *testing.T) {
	name := rapid.OneOf(rapid.StringMatching(`(|V|site-)[019]{0,3}`), rapid.StringMatching(`V?[09]{17,20}`), rapid.String())
	rapid.Check(t, func(t *rapid.T) {
		booking := Booking{Metadata: map[string]string{"key": "value"},
			Berths:  []BerthRequest{{Choices: []BerthWindow{{name.Draw(t, "site"), name.Draw(t, "berth"), 480}}}},
			Payment: Payment{name.Draw(t, "site"), name.Draw(t, "account"), rapid.Int64().Draw(t, "amount")}}
		for range 50 {
			booking.Slots = append(booking.Slots, SlotRequest{name.Draw(t, "site"), name.Draw(t, "voyage"), 1})
		}
		stored := StoredBooking{Status: StatusReserved, Booking: booking, ExpiresAt: time.UnixMilli(1).UTC(), Revision: 2}
		expected, actual := changeEvent{stored: stored, choices: "\x00"}, changeEvent{}
		data, _ := expected.AppendBinary(nil)
		err := actual.UnmarshalBinary(data)
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the event is %+v with the error %v, expected %+v", actual, err, expected)
		}
		err = actual.UnmarshalBinary(data[:rapid.IntRange(0, len(data)-1).Draw(t, "length")])
		if err == nil {
			t.Fatal("a truncated event was decoded")
		}
	})
}
