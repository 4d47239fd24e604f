package fencetx

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"net"
	"net/netip"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/known/structpb"
	"google.golang.org/protobuf/types/known/timestamppb"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

type holder[T any] struct{ Value T }

func newHolder[T any](value T) holder[T] { return holder[T]{value} }

// cents is encoded in currency units, by methods with pointer receivers.
type cents int64

func (c *cents) MarshalJSON() ([]byte, error) {
	return fmt.Appendf(nil, "%d.%02d", *c/100, *c%100), nil
}

func (c *cents) UnmarshalJSON(data []byte) error {
	units, err := strconv.ParseFloat(string(data), 64)
	*c = cents(math.Round(units * 100))
	return err
}

// upperCode changes its case when it is decoded.
type upperCode string

func (u *upperCode) UnmarshalText(text []byte) error {
	*u = upperCode(strings.ToUpper(string(text)))
	return nil
}

// unixTime is encoded in whole seconds.
type unixTime time.Time

func (u unixTime) MarshalJSON() ([]byte, error) { return json.Marshal(time.Time(u).Unix()) }

func (u *unixTime) UnmarshalJSON(data []byte) error {
	seconds, err := strconv.ParseInt(string(data), 10, 64)
	*u = unixTime(time.Unix(seconds, 0))
	return err
}

// enabledByDefault turns an omitted false into true.
type enabledByDefault struct {
	IsEnabled bool `json:",omitempty"`
}

func (e *enabledByDefault) UnmarshalJSON(data []byte) error {
	type plain enabledByDefault
	e.IsEnabled = true
	return json.Unmarshal(data, (*plain)(e))
}

// narrowAmount has a binary encoding of 32 bits.
type narrowAmount struct{ Amount int64 }

func (n narrowAmount) AppendBinary(buffer []byte) ([]byte, error) {
	return binary.BigEndian.AppendUint32(buffer, uint32(n.Amount)), nil
}

func (n *narrowAmount) UnmarshalBinary(data []byte) error {
	n.Amount = int64(binary.BigEndian.Uint32(data))
	return nil
}

// encodeOnlyState has no method that decodes.
type encodeOnlyState int

func (s encodeOnlyState) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "state-%d", int(s)), nil
}

// encodeOnlyName has no method that decodes.
type encodeOnlyName struct{ text string }

func (n encodeOnlyName) MarshalText() ([]byte, error) { return []byte(n.text), nil }

// ringNode is a cyclic value that its methods restore.
type ringNode struct {
	label          int
	previous, next *ringNode
}

func (r *ringNode) MarshalJSON() ([]byte, error) { return json.Marshal(r.label) }

func (r *ringNode) UnmarshalJSON(data []byte) error {
	r.previous, r.next = r, r
	return json.Unmarshal(data, &r.label)
}

// transferValue returns the decoded encoding of value.
func transferValue[T any](value T) (received T, err error) {
	c := newCodec[T]()
	data, err := c.encode([]byte("prefix"), &value)
	if err == nil {
		err = c.decode(data[len("prefix"):], &received)
	}
	return received, err
}

func getTransferError[T any](value T) error {
	_, err := transferValue(value)
	return err
}

// checkExactTransfer fails unless value arrives deeply equal.
func checkExactTransfer[T any](value T) error {
	received, err := transferValue(value)
	if err == nil && !reflect.DeepEqual(received, value) {
		return fmt.Errorf("%+v arrived as %+v", value, received)
	}
	return err
}

func TestSenderRefusesChangedValue(t *testing.T) {
	invalidTag := reflect.StructOf([]reflect.StructField{
		{Name: "Fee", Type: reflect.TypeFor[int](), Tag: `json:"fee\\"`}, {Name: "Total", Type: reflect.TypeFor[int](), Tag: `json:"Fee"`},
	})
	invalidTagValue := reflect.New(invalidTag).Elem()
	invalidTagValue.Field(0).SetInt(5)
	type optionalTime struct {
		Expiry *time.Time `json:",omitzero"`
	}
	type embeddedTime struct{ *time.Time }
	type reportedState struct {
		State  encodeOnlyState
		amount int
	}
	for name, test := range map[string]struct {
		err      error
		expected string
	}{
		"pointer method in a map":  {getEncodingError(newHolder(map[string]cents{"a": 1250})), `field Value["a"] has the fencetx.cents 1250, which would arrive as the fencetx.cents 125000`},
		"struct in a map":          {getEncodingError(map[int]holder[cents]{7: {1250}}), `field ["7"].Value `},
		"array in a map":           {getEncodingError(map[int][1]cents{7: {1250}}), `field ["7"][0] `},
		"own number in any":        {getEncodingError(newHolder[any](new(cents(1250)))), "field Value "},
		"changing decoder":         {getEncodingError(newHolder(upperCode("eur"))), "field Value "},
		"changed map key":          {getEncodingError(newHolder(map[upperCode]int{"eur": 1})), `field Value["eur"] `},
		"merged map keys":          {getEncodingError(newHolder(map[upperCode]int{"eur": 1, "EUR": 2})), "field Value has 2 elements"},
		"truncated time":           {getEncodingError(newHolder(unixTime(time.Unix(5, 1)))), "field Value "},
		"default for an omission":  {getEncodingError(newHolder(enabledByDefault{})), "field Value.IsEnabled "},
		"invalid tag":              {getEncodingError(newHolder(invalidTagValue.Interface())), "field Value.Fee "},
		"long fraction in any":     {getEncodingError(newHolder[any](json.Number("0.12345678901234567890"))), "field Value "},
		"long fraction in raw any": {getEncodingError(newHolder[any](json.RawMessage(`[0.12345678901234567890]`))), "field Value[0] "},
		"empty number":             {getEncodingError(newHolder(json.Number(""))), "field Value "},
		"omitted zero time":        {getEncodingError(optionalTime{new(time.Time)}), "field Expiry "},
		"null message":             {getEncodingError(newHolder(structpb.NewNullValue())), "field Value "},
		"pointer to raw null":      {getEncodingError(newHolder(new(json.RawMessage("null")))), "field Value "},
		"space around raw text":    {getEncodingError(newHolder(json.RawMessage("{}\n"))), "field Value has the JSON text"},
		"not a number":             {getEncodingError(newHolder([]float64{1, math.NaN()})), "field Value[1] cannot be encoded"},
		"nil embedded time":        {getEncodingError(embeddedTime{}), "field Time is a nil embedded pointer"},
		"nested nil embedded time": {getEncodingError(newHolder(embeddedTime{})), "field Value.Time is a nil embedded pointer"},
		"nil binary pointer":       {getEncodingError((*time.Time)(nil)), "is a nil *time.Time"},
		"nil message":              {getEncodingError((*wrapperspb.Int64Value)(nil)), "is a nil *wrapperspb.Int64Value"},
		"nil message in a list":    {getEncodingError(&structpb.ListValue{Values: []*structpb.Value{nil}}), "field Values[0] has nil"},
		"narrow binary encoding":   {getEncodingError(narrowAmount{1<<32 + 5}), "field Amount "},
		"beside an encode-only":    {getEncodingError(reportedState{1, 5}), "field amount is unexported"},
		"invalid encode-only text": {getEncodingError(newHolder(encodeOnlyName{"M\xfcller"})), "field Value has the text"},
		"error value":              {getEncodingError(newHolder(errors.New("text"))), "field Value.s is unexported"},
	} {
		if test.err == nil || !strings.Contains(test.err.Error(), test.expected) {
			t.Errorf("%s: error is %v, expected %q", name, test.err, test.expected)
		}
	}
}

func TestSenderAcceptsUnchangedValue(t *testing.T) {
	type signedDocument struct {
		holder[json.RawMessage]
		Parts map[string]json.RawMessage
	}
	type sparseLists struct {
		List []cents        `json:",omitempty"`
		Map  map[string]int `json:",omitempty"`
		holder[int]
	}
	rawText := json.RawMessage("{\"name\": \"A & B\",\n \"tags\": [ \"<\" ]}")
	address, _ := url.Parse("https://user:secret@example.com/a%2Fb?c=d e#f")
	ring := &ringNode{label: 5}
	ring.previous, ring.next = ring, ring
	for name, err := range map[string]error{
		"pointer method in a slice": checkExactTransfer(newHolder([]cents{1250})),
		"pointers in a map":         checkExactTransfer(map[string]*cents{"a": new(cents(1250)), "b": nil}),
		"raw text":                  checkExactTransfer(rawText),
		"raw field":                 checkExactTransfer(newHolder(rawText)),
		"raw texts in other types":  checkExactTransfer(signedDocument{newHolder(rawText), map[string]json.RawMessage{"a": []byte("[1, 2]"), "b": []byte("3")}}),
		"binary URL":                checkExactTransfer(address),
		"address as a key":          checkExactTransfer(map[netip.Addr]string{netip.MustParseAddr("fe80::1%eth0"): "é"}),
		"binary value":              checkExactTransfer(narrowAmount{5}),
		"cyclic value":              checkExactTransfer(ring),
		"local time":                getTransferError(time.Now()),
		"times":                     getTransferError(map[time.Time]unixTime{time.Now(): unixTime(time.Unix(5, 0).UTC())}),
		"short IP address":          getTransferError(newHolder(net.IP{10, 0, 0, 1})),
		"large numbers":             getTransferError(struct{ A, B, C any }{1 << 53, float32(0.1), json.Number("12.50")}),
		"big integer":               getTransferError([]*big.Int{big.NewInt(0), new(big.Int).Lsh(big.NewInt(-1), 100)}),
		"big fraction":              getTransferError([]*big.Rat{new(big.Rat), big.NewRat(1, 3)}),
		"big float":                 getTransferError(big.NewFloat(0.1)),
		"omitted empty lists":       getTransferError(sparseLists{List: []cents{}, Map: map[string]int{}}),
		"containers in any":         getTransferError([]any{[]string{"a"}, map[int]bool{1: true}, &sparseLists{}, (*int)(nil), rawText}),
		"message in JSON":           getTransferError(newHolder(timestamppb.Now())),
		"message with JSON methods": getTransferError(newHolder(structpb.NewStringValue("a"))),
		"message with NaN":          getTransferError(wrapperspb.Double(math.NaN())),
		"encode-only output":        getEncodingError(map[string]holder[encodeOnlyState]{"a": {0}, "b": {1}}),
		"interface in an output":    getEncodingError(newHolder[fmt.Stringer](time.Second)),
	} {
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestReceiverRefusesTruncatedVarint(t *testing.T) {
	encode := func(integer int64) string {
		data, err := proto.Marshal(wrapperspb.Int64(integer))
		if err != nil {
			t.Fatal(err)
		}
		return string(data)
	}
	// Field 1 of a SourceCodeInfo is a list of messages, whose field 1 is a packed list of int32.
	const nestedList = "\x0a\x08\x0a\x06\x01\x85\x80\x80\x80\x10"
	for name, test := range map[string]struct {
		err       error
		isRefused bool
	}{
		"large int32":     {getDecodingError[*wrapperspb.Int32Value](encode(1<<32 + 5)), true},
		"small int32":     {getDecodingError[*wrapperspb.Int32Value](encode(math.MinInt32 - 1)), true},
		"negative uint32": {getDecodingError[*wrapperspb.UInt32Value](encode(-1)), true},
		"bool":            {getDecodingError[*wrapperspb.BoolValue](encode(2)), true},
		"packed list":     {getDecodingError[*descriptorpb.SourceCodeInfo](nestedList), true},
		"least int32":     {getDecodingError[*wrapperspb.Int32Value](encode(math.MinInt32)), false},
		"greatest uint32": {getDecodingError[*wrapperspb.UInt32Value](encode(math.MaxUint32)), false},
	} {
		if (test.err != nil) != test.isRefused || test.isRefused && !strings.Contains(test.err.Error(), "exceeds its type") {
			t.Errorf("%s: error is %v, expected a refusal: %t", name, test.err, test.isRefused)
		}
	}
}

func benchmarkEncoding[T any](b *testing.B, name string, value T) {
	c := newCodec[T]()
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			if _, err := c.encode(nil, &value); err != nil {
				b.Fatal(err)
			}
		}
	})
}

func BenchmarkEncoding(b *testing.B) {
	type plainLine struct {
		Site  string
		Count int
	}
	type timedLine struct {
		Site   string
		Amount cents
		Time   time.Time
	}
	for _, count := range []int{1, 10_000} {
		amounts, list := map[string]int64{}, &structpb.ListValue{}
		for index := range count {
			amounts[strconv.Itoa(index)], list.Values = int64(index), append(list.Values, structpb.NewNumberValue(1))
		}
		benchmarkEncoding(b, fmt.Sprint("plain/", count), slices.Repeat([]plainLine{{"site-01", 3}}, count))
		benchmarkEncoding(b, fmt.Sprint("methods/", count), slices.Repeat([]timedLine{{"site-01", 1250, time.Unix(1e9, 0)}}, count))
		benchmarkEncoding(b, fmt.Sprint("map/", count), amounts)
		benchmarkEncoding(b, fmt.Sprint("protobuf/", count), list)
	}
	benchmarkEncoding(b, "binary", narrowAmount{5})
}
