package freight

import (
	"encoding"
	"encoding/hex"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"pgregory.net/rapid"
)

// drawList returns nil for an empty list, as the decoders do.
func drawList[T any](t *rapid.T, maxLength int) []T {
	if values := rapid.SliceOfN(rapid.Make[T](), 0, maxLength).Draw(t, "list"); len(values) > 0 {
		return values
	}
	return nil
}

func drawBooking(t *rapid.T) Booking {
	booking := Booking{ID: rapid.String().Draw(t, "id"), Slots: drawList[SlotRequest](t, 40),
		Payment: rapid.Make[Payment]().Draw(t, "payment"), SkipLocked: rapid.Bool().Draw(t, "skipLocked"),
		NoWait: rapid.Bool().Draw(t, "noWait")}
	for range rapid.IntRange(0, 4).Draw(t, "berthCount") {
		booking.Berths = append(booking.Berths, BerthRequest{Choices: drawList[BerthWindow](t, MaxChoices)})
	}
	if metadata := rapid.MapOfN(rapid.String(), rapid.String(), 0, 3).Draw(t, "metadata"); len(metadata) > 0 {
		booking.Metadata = metadata
	}
	return booking
}

type decodable[T any] interface {
	*T
	encoding.BinaryUnmarshaler
}

// checkRoundTrip also checks that every proper prefix of the encoding is refused.
func checkRoundTrip[T encoding.BinaryAppender, P decodable[T]](t *rapid.T, expected T) {
	data, err := expected.AppendBinary(nil)
	if err != nil {
		t.Fatal(err)
	}
	var actual T
	if err := P(&actual).UnmarshalBinary(data); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("decoded %+v with error %v, expected %+v", actual, err, expected)
	}
	length := rapid.IntRange(0, len(data)-1).Draw(t, "prefixLength")
	if err := P(new(T)).UnmarshalBinary(data[:length]); !errors.Is(err, ErrInvalidField) {
		t.Fatalf("decoding %d of %d bytes returned %v, expected ErrInvalidField", length, len(data), err)
	}
}

func TestMessagesRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		attempt := HoldAttempt{RunID: "0123456789abcdef", UnknownCount: rapid.Uint32().Draw(t, "unknownCount")}
		checkRoundTrip(t, holdAttemptRequest(attempt))
		checkRoundTrip(t, bookRequest{drawBooking(t), false, rapid.String().Draw(t, "rejection"),
			rapid.Make[time.Duration]().Draw(t, "timeout"), rapid.SampledFrom([]HoldAttempt{{}, attempt}).Draw(t, "attempt")})
		checkRoundTrip(t, bookingState{rapid.Make[Status]().Draw(t, "status"), rapid.String().Draw(t, "choices"), rapid.String().Draw(t, "record")})
		checkRoundTrip(t, amendRequest{rapid.String().Draw(t, "amendmentID"), drawBooking(t)})
		checkRoundTrip(t, transition{rapid.Make[Status]().Draw(t, "status"), rapid.Bool().Draw(t, "isRepeat")})
		checkRoundTrip(t, stringList(drawList[string](t, 10)))
		checkRoundTrip(t, quoteRequest{Voyages: drawList[Record](t, 10), Berths: drawList[BerthWindow](t, 10), Accounts: drawList[Record](t, 10)})
		checkRoundTrip(t, quoteResponse{Voyages: drawList[int64](t, 10), Berths: drawList[string](t, 10), Accounts: drawList[int64](t, 10)})
		checkRoundTrip(t, inventoryRequest{rapid.String().Draw(t, "id"), drawList[Item](t, 10)})
		checkRoundTrip(t, recordCount(rapid.IntRange(0, 1<<30).Draw(t, "count")))
	})
}

func TestBookingRecordRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := StoredBooking{Status: rapid.SampledFrom([]Status{StatusCommitted, StatusCancelled}).Draw(t, "status"), Booking: drawBooking(t)}
		record := string(appendBookingRecord(nil, &expected))
		expected.Booking.SkipLocked, expected.Booking.NoWait = false, false
		if actual, err := decodeBookingRecord(expected.Booking.ID, record); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("decoded %+v with error %v, expected %+v", actual, err, expected)
		}
	})
}

func TestOperationsRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.SliceOf(rapid.Custom(func(t *rapid.T) operation {
			key := fencetx.Key{Site: rapid.SampledFrom([]string{"", "s1", "s2"}).Draw(t, "site"), Name: rapid.String().Draw(t, "name")}
			return operation{kind: operationKind(rapid.IntRange(1, int(operationAdjust)).Draw(t, "kind")), key: key,
				number: rapid.Int64().Draw(t, "number"), data: rapid.String().Draw(t, "data")}
		})).Draw(t, "operations")
		var data []byte
		previousSite := ""
		for index := range expected {
			data, previousSite = appendOperation(data, index, &expected[index], previousSite), expected[index].key.Site
		}
		d := decoder{data: string(data)}
		var actual operation
		for index := range expected {
			if actualIndex := d.readOperation(&actual); actualIndex != index || actual != expected[index] {
				t.Fatalf("decoded %+v with index %d, expected %+v with index %d", actual, actualIndex, expected[index], index)
			}
		}
		if err := d.finishDecoding("operation list"); err != nil {
			t.Fatal(err)
		}
	})
}

var exampleBooking = Booking{ID: "bk-1",
	Slots:   []SlotRequest{{"s2", "V1", 2}},
	Berths:  []BerthRequest{{Choices: []BerthWindow{{"s2", "B1", 480}, {"s3", "B7", 480}}}},
	Payment: Payment{"s1", "C9", 125000}}

var extendedExample = StoredBooking{Status: StatusReserved, ExpiresAt: time.UnixMilli(1000).UTC(), Revision: 3, originalDigest: "xy",
	Booking: Booking{ID: "bk-1", Payment: Payment{"s1", "C9", 1}, Metadata: map[string]string{"b": "2", "a": "1"}}}

func TestExtendedRecordFormatIsStable(t *testing.T) {
	const expected = "0206" + "0000" + "047331" + "044339" + "02" + "04" + "02610231" + "02620232" + "d00f" + "06" + "047879"
	record := appendBookingRecord(nil, &extendedExample)
	if actual := hex.EncodeToString(record); actual != expected {
		t.Errorf("record is %s, expected %s", actual, expected)
	}
	if actual, err := decodeBookingRecord("bk-1", string(record)); err != nil || !reflect.DeepEqual(actual, extendedExample) {
		t.Errorf("decoded %+v with error %v, expected %+v", actual, err, extendedExample)
	}
}

func TestRejectionsRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		site, id, number := rapid.String().Draw(t, "site"), rapid.String().Draw(t, "id"), rapid.Int64Min(0).Draw(t, "number")
		booking := Booking{SkipLocked: rapid.Bool().Draw(t, "skipLocked"),
			Berths: []BerthRequest{{}, {Choices: []BerthWindow{{site, id, number}, {"s2", "B2", 1}}}}}
		for expected, err := range map[Rejection]error{
			{Cause: CauseSoldOut, Site: site, ID: id, Quantity: number}:           newShortageError(GetVoyageKey(site, id), uint64(number)),
			{Cause: CauseInsufficientFunds, Site: site, ID: id, Quantity: number}: newShortageError(GetAccountKey(site, id), uint64(number)),
			{Cause: CauseBerthsTaken, Site: site, ID: id, BerthRequest: 1}:        newBerthsTakenError(&booking, 1),
			{Cause: CauseBookingEnded, ID: id}:                                    newError(ErrRejected, bookingEndedFormat, id, StatusExpired),
			{}:                                                                    newBookingNotFoundError(id),
		} {
			if actual := GetRejection(err); actual != expected {
				t.Fatalf("error %q has the fields %+v, expected %+v", err, actual, expected)
			}
		}
	})
}

// Stored data outlives the program, so a change to one of these values needs a new record version.
func TestRecordFormatIsStable(t *testing.T) {
	const expectedRecord = "0101" + "02" + "047332" + "045631" + "04" + "0204" + "047332" + "044231" + "c007" + "047333" + "044237" + "c007" + "047331" + "044339" + "90a10f"
	if actual := hex.EncodeToString(appendBookingRecord(nil, &StoredBooking{Status: StatusCommitted, Booking: exampleBooking})); actual != expectedRecord {
		t.Errorf("record is %s, expected %s", actual, expectedRecord)
	}
	choices := exampleBooking.Berths[0].Choices
	actualKeys := []fencetx.Key{GetVoyageKey("s2", "V1"), GetAccountKey("s1", "C9"), GetBerthKey("s2", "B1"), GetWindowKey(choices[1]), GetBookingKey("bk-1"), getFallbackKey("bk-1", 3, choices)}
	expectedKeys := []fencetx.Key{{Site: "s2", Name: "v/V1"}, {Site: "s1", Name: "a/C9"}, {Site: "s2", Name: "b/B1"}, {Site: "s3", Name: "w/B7/480"}, {Name: "k/bk-1"}, {Site: "s2", Name: "f/bk-1/3"}}
	if !reflect.DeepEqual(actualKeys, expectedKeys) {
		t.Errorf("keys are %v, expected %v", actualKeys, expectedKeys)
	}
}

func TestBookingRecordOfLaterVersionIsRefused(t *testing.T) {
	record := "\x04" + string(appendBookingRecord(nil, &StoredBooking{Status: StatusCommitted, Booking: exampleBooking}))[1:]
	if _, err := decodeBookingRecord("bk-1", record); err == nil || !strings.Contains(err.Error(), "version 4") {
		t.Fatalf("error is %v, expected one that names version 4", err)
	}
}

// checkReencoding checks that whatever decodes without an error survives another round trip.
func checkReencoding[T encoding.BinaryAppender, P decodable[T]](t *testing.T, data []byte) {
	var first, second T
	if P(&first).UnmarshalBinary(data) != nil {
		return
	}
	encoded, err := first.AppendBinary(nil)
	if err = errors.Join(err, P(&second).UnmarshalBinary(encoded)); err != nil || !reflect.DeepEqual(first, second) {
		t.Fatalf("decoded %+v, then %+v with error %v", first, second, err)
	}
}

func FuzzDecoders(f *testing.F) {
	for _, message := range []encoding.BinaryAppender{
		bookRequest{booking: exampleBooking}, stringList{"a", ""}, inventoryRequest{"id", []Item{{KindVoyage, "s1", "V1", -5}}},
		quoteRequest{Berths: exampleBooking.Berths[0].Choices}, quoteResponse{Voyages: []int64{1 << 40}},
		rawString(appendBookingRecord(nil, &extendedExample)), rawString(newReleaseOperation(&exampleBooking, 0).data),
	} {
		data, err := message.AppendBinary(nil)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(data)
	}
	f.Add([]byte("\x03000000000000000"))
	f.Fuzz(func(t *testing.T, data []byte) {
		checkReencoding[bookRequest](t, data)
		checkReencoding[bookingState](t, data)
		checkReencoding[stringList](t, data)
		checkReencoding[quoteRequest](t, data)
		checkReencoding[quoteResponse](t, data)
		checkReencoding[inventoryRequest](t, data)
		checkReencoding[recordCount](t, data)
		if claim, err := decodeBerthClaim(string(data)); err == nil && (len(claim.choices) == 0 || len(claim.choices) > MaxChoices) {
			t.Fatalf("decoded a claim with %d choices", len(claim.choices))
		}
		if stored, err := decodeBookingRecord("id", string(data)); err == nil && (stored.Status > StatusExpired || stored.Status >= StatusRejected && stored.Status <= StatusAborted) {
			t.Fatalf("decoded a record with status %s", stored.Status)
		}
		for d := (decoder{data: string(data)}); d.data != ""; {
			if result := d.readOutcome(5); result.index < 0 || result.index > 5 {
				t.Fatalf("decoded an outcome with index %d, expected at most 5", result.index)
			}
		}
		for d := (decoder{data: string(data)}); d.data != ""; {
			if index := d.readOperation(&operation{}); index < 0 {
				t.Fatalf("decoded an operation with index %d", index)
			}
		}
	})
}
