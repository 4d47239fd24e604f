package fencetx

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/structpb"

	"google.golang.org/protobuf/types/known/wrapperspb"
)

type binaryPoint struct{ X uint16 }

func (p binaryPoint) AppendBinary(buffer []byte) ([]byte, error) {
	return binary.BigEndian.AppendUint16(buffer, p.X), nil
}

func (p *binaryPoint) UnmarshalBinary(data []byte) error {
	if len(data) != 2 {
		return errors.New("length is not 2")
	}
	p.X = binary.BigEndian.Uint16(data)
	return nil
}

// checkCodec verifies the encoding of value and returns the decoded copy.
func checkCodec[T any](t *testing.T, value T, expected string) (decoded T) {
	t.Helper()
	c := newCodec[T]()
	data, err := c.encode([]byte("prefix"), &value)
	if err != nil || string(data) != "prefix"+expected {
		t.Fatalf("%T encodes as %q, %v; expected %q", value, data, err, "prefix"+expected)
	}
	data = data[len("prefix"):]
	if err := c.decode(data, &decoded); err != nil {
		t.Fatalf("decode %T: %v", value, err)
	}
	clear(data) // The decoded value must not alias data.
	return decoded
}

func TestCodecSelection(t *testing.T) {
	checkCodec(t, struct{}{}, "")
	if decoded := checkCodec(t, []byte("raw"), "raw"); !bytes.Equal(decoded, []byte("raw")) {
		t.Errorf("[]byte decoded as %q", decoded)
	}
	if decoded := checkCodec(t, binaryPoint{0x4142}, "AB"); decoded.X != 0x4142 {
		t.Errorf("binary value decoded as %v", decoded)
	}
	if decoded := checkCodec(t, &binaryPoint{0x4142}, "AB"); decoded.X != 0x4142 {
		t.Errorf("binary pointer decoded as %v", decoded)
	}
	if decoded := checkCodec(t, wrapperspb.String("a"), "\n\x01a"); decoded.Value != "a" {
		t.Errorf("protobuf message decoded as %v", decoded)
	}
	counts := map[string]int{"b": 2, "a": 1}
	if decoded := checkCodec(t, counts, `{"a":1,"b":2}`); !reflect.DeepEqual(decoded, counts) {
		t.Errorf("JSON value decoded as %v", decoded)
	}
}

func TestDeclarationErrorsPanic(t *testing.T) {
	registerTwice := func() {
		var registry Registry
		procedure := NewProcedure[int, int]("twice")
		procedure.Register(&registry, nil)
		procedure.Register(&registry, nil)
	}
	for name, declare := range map[string]func(){
		"empty name":     func() { NewProcedure[int, int]("") },
		"reserved name":  func() { NewProcedure[int, int]("fencetx.x") },
		"value receiver": func() { NewProcedure[copiedPoint, int]("copied") },
		"repeated name":  registerTwice,
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("expected a panic")
				}
			}()
			declare()
		})
	}
}

type copiedPoint struct{ X byte }

func (p copiedPoint) AppendBinary(buffer []byte) ([]byte, error) { return append(buffer, p.X), nil }
func (copiedPoint) UnmarshalBinary([]byte) error                 { return nil }

type datedAmount struct {
	time.Time
	Amount int
}

// labelledPoint overrides the methods that it would promote.
type labelledPoint struct {
	binaryPoint
	Label string
}

func (p labelledPoint) AppendBinary(buffer []byte) ([]byte, error) {
	return p.binaryPoint.AppendBinary(append(buffer, p.Label...))
}

func (p *labelledPoint) UnmarshalBinary(data []byte) error {
	labelLength := max(len(data)-2, 0)
	p.Label = string(data[:labelLength])
	return p.binaryPoint.UnmarshalBinary(data[labelLength:])
}

func getEncodingError[T any](value T) error {
	_, err := newCodec[T]().encode(nil, &value)
	return err
}

func getDecodingError[T any](data string) error { return newCodec[T]().decode([]byte(data), new(T)) }

func TestCodecDropsField(t *testing.T) {
	type leg struct{ Count int }
	type otherLeg struct{ Count int }
	type order struct {
		Name   string
		Legs   []*leg
		Pair   [2]int
		Notes  map[string]any
		Raw    json.RawMessage
		Date   *time.Time
		Cache  string `json:"-"`
		amount int
	}
	now := time.Now()
	for name, test := range map[string]struct {
		err error
		// expected is empty if nothing is lost.
		expected string
	}{
		"complete value":         {getEncodingError(order{Name: "é\uFFFD", Legs: []*leg{nil, {1}}, Date: &now, Cache: "\xff"}), ""},
		"unexported field":       {getEncodingError(order{amount: 1}), "field amount is unexported"},
		"only unexported fields": {getEncodingError(map[int]struct{ id int }{7: {1}}), `field ["7"].id is unexported`},
		"invalid string":         {getEncodingError(&order{Name: "a\xff"}), "field Name has the string"},
		"invalid map key":        {getEncodingError(order{Notes: map[string]any{"\xff": 1}}), "field Notes["},
		"rounded integer":        {getEncodingError(order{Notes: map[string]any{"id": 1<<53 + 1}}), `field Notes["id"]`},
		"ambiguous name": {getEncodingError(struct {
			leg
			otherLeg
		}{leg: leg{1}}), "field Count shares"},
		"embedded struct":        {getEncodingError(map[int]struct{ leg }{1: {leg{1}}}), ""},
		"promoted binary method": {getEncodingError(datedAmount{now, 5}), "field Amount is omitted"},
		"promoted to a pointer":  {getEncodingError(&struct{ datedAmount }{datedAmount{now, 5}}), "Amount is omitted"},
		"promoted JSON method":   {getEncodingError(map[int]any{1: datedAmount{now, 5}}), `field ["1"] has a fencetx.datedAmount in an interface`},
		"promoted protobuf method": {getEncodingError(struct {
			*wrapperspb.StringValue
			Amount int
		}{wrapperspb.String("a"), 5}), "field Amount is omitted"},
		"overridden method":        {getEncodingError(labelledPoint{binaryPoint{1}, "a"}), ""},
		"misspelt field":           {getDecodingError[order](`{"legs": [{"cuont": 1}]}`), "field Legs[0].cuont is unknown"},
		"field that is unexported": {getDecodingError[order](`{"amount": 1}`), "field amount is unknown"},
		"added zero fields":        {getDecodingError[order](`{"a": 0, "b": {"c": "", "d": null}, "e": "0001-01-01T00:00:00Z"}`), ""},
		"added list of a zero":     {getDecodingError[order](`{"windows": [0]}`), "field windows is unknown"},
		"free-form members":        {getDecodingError[order](`{"notes": {"a": [{"b": 1.5}]}, "raw": {"c": 1}}`), ""},
		"repeated member":          {getDecodingError[order](`{"name": "a", "Name": "b"}`), "field Name is repeated"},
		"long array":               {getDecodingError[order](`{"pair": [1, 2, 3]}`), "field Pair has more than 2"},
		"rounded member":           {getDecodingError[order](`{"notes": {"id": 9007199254740993}}`), "field Notes.id"},
		"invalid byte":             {getDecodingError[order]("{\"name\": \"a\xff\"}"), "name"},
		"lone surrogate":           {getDecodingError[order](`{"name": "\ud83d"}`), "name"},
		"surrogate pair":           {getDecodingError[order](`{"name": "\ud83d\uDE00 \\ud83d"}`), ""},
		"field of an empty input":  {getDecodingError[struct{}](`{"dryRun": true}`), "field dryRun is unknown"},
		"unknown protobuf field":   {getDecodingError[*wrapperspb.StringValue]("\x10\x01"), "field 2 of message"},
		"nested protobuf field":    {getDecodingError[*structpb.ListValue]("\n\x02\x48\x01"), "field 9 of message"},
	} {
		if (test.err == nil) != (test.expected == "") || !strings.Contains(fmt.Sprint(test.err), test.expected) {
			t.Errorf("%s: error is %v, expected %q", name, test.err, test.expected)
		}
	}
}

func TestEmptyOutputIsJSON(t *testing.T) {
	data, err := NewProcedure[int, struct{}]("empty").output.encode(nil, &struct{}{})
	if err != nil || !json.Valid(data) {
		t.Errorf("output is %q with error %v, expected JSON", data, err)
	}
}
