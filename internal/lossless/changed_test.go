package lossless

import (
	"encoding/json"
	"math/big"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"
)

type CurrencyDefaults struct{ Currency string }

func (d *CurrencyDefaults) UnmarshalJSON(data []byte) error {
	type plain CurrencyDefaults
	d.Currency = "EUR"
	return json.Unmarshal(data, (*plain)(d))
}

type defaultedPayment struct {
	CurrencyDefaults
	Amount int64
}

type rawText struct{ text string }

func (r rawText) MarshalText() ([]byte, error) { return []byte(r.text), nil }

func (r *rawText) UnmarshalText(text []byte) error {
	r.text = string(text)
	return nil
}

type money struct {
	Units    int64
	Currency string
}

func (m money) IsZero() bool { return m.Units == 0 }

type OptionalLimit struct {
	Maximum int `json:",omitempty"`
}

type variedInput struct {
	*OptionalLimit
	Price     money              `json:",omitzero"`
	Quoted    int64              `json:",omitzero,string"`
	Integers  []big.Int          `json:",omitzero"`
	Precise   *big.Float         `json:",omitzero"`
	Times     []time.Time        `json:",omitzero"`
	Documents []json.RawMessage  `json:",omitzero"`
	Payment   *defaultedPayment  `json:",omitzero"`
	Name      rawText            `json:",omitzero"`
	Time      time.Time          `json:",omitzero"`
	Untyped   any                `json:",omitzero"`
	Patch     **int              `json:",omitzero"`
	Amount    int64              `json:",omitzero"`
	Amounts   []int64            `json:",omitzero"`
	Prices    map[int]int        `json:",omitzero"`
	Hosts     map[netip.Addr]int `json:",omitzero"`
	Size      [3]int             `json:",omitzero"`
	Weight    float64            `json:",omitzero"`
	Fractions []float32          `json:",omitzero"`
}

func TestValueArrivesUnchangedOrNamesItsField(t *testing.T) {
	codec := NewJSONCodec[variedInput]()
	for _, test := range []struct {
		value        variedInput
		refusedField string
	}{
		{variedInput{Payment: &defaultedPayment{CurrencyDefaults{"USD"}, 500}}, "Payment.Amount"},
		{variedInput{Name: rawText{"M\xfcller"}}, "Name.text"},
		{variedInput{Time: time.Unix(0, 0).In(time.FixedZone("", -2670))}, "Time"},
		{variedInput{Untyped: []byte("abc")}, "Untyped"},
		{variedInput{Untyped: []any{time.Unix(0, 0).UTC()}}, "Untyped[0]"},
		{variedInput{Patch: new(*int)}, "Patch"},
		{variedInput{Price: money{0, "EUR"}}, "Price.Currency"},
		{variedInput{OptionalLimit: &OptionalLimit{}}, "OptionalLimit"},
		{variedInput{Precise: new(big.Float).SetPrec(100).Quo(big.NewFloat(1), big.NewFloat(3))}, "Precise"},
		{variedInput{OptionalLimit: &OptionalLimit{1}, Price: money{1, "EUR"}, Quoted: 5}, ""},
		{variedInput{Payment: &defaultedPayment{CurrencyDefaults{"USD"}, 0}, Name: rawText{"Müller"}, Time: time.Unix(0, 0).UTC(),
			Untyped: "abc", Patch: new(new(0)), Weight: 1.2345678901234567e20, Fractions: []float32{1e10 + 1024}}, ""},
	} {
		var received variedInput
		data, err := codec.AppendValue(nil, &test.value)
		if err == nil {
			// The space keeps the receiver from recognizing its own encoding.
			err = codec.UnmarshalValue(append(data, ' '), &received)
		}
		if test.refusedField == "" && (err != nil || !reflect.DeepEqual(received, test.value)) {
			t.Errorf("%+v arrived as %+v with the error %v", test.value, received, err)
		}
		if test.refusedField != "" && (err == nil || !strings.Contains(err.Error(), "field "+test.refusedField+" ")) {
			t.Errorf("%s: the error is %v, expected one that names %s", data, err, test.refusedField)
		}
	}
}

func TestReceiverRefusesTextThatItWouldChange(t *testing.T) {
	for text, refusedField := range map[string]string{
		`{"Integers":[1,null]}`:            "Integers[1]",
		`{"Times":[null]}`:                 "Times[0]",
		`{"Quoted":"null"}`:                "Quoted",
		`{"Documents":[null],"Time":null}`: "",
		`{"Amount":null}`:                  "Amount",
		`{"Amounts":[5,null,7]}`:           "Amounts[1]",
		`{"Fractions":[null]}`:             "Fractions[0]",
		`{"Prices":{"7":null}}`:            "Prices.7",
		`{"Prices":{"7":1,"07":2}}`:        "Prices.07",
		`{"Hosts":{"::1":1,"0:0::1":2}}`:   "Hosts.0:0::1",
		`{"Size":[12,2]}`:                  "Size",
		`{"Weight":9007199254740993}`:      "Weight",
		`{"Fractions":[16777217]}`:         "Fractions[0]",
		`{"Weight": 1152921504606846976, "Fractions":[0.1,16777216],"Patch":null,"Amounts":null,"Prices":{"7":1,"8":2}}`: "",
	} {
		err := NewJSONCodec[variedInput]().UnmarshalValue([]byte(text), new(variedInput))
		if (err == nil) != (refusedField == "") || err != nil && !strings.Contains(err.Error(), "field "+refusedField+" ") {
			t.Errorf("%s: the error is %v, expected the refused field %q", text, err, refusedField)
		}
	}
}

// wrappedPointer panics if its zero value is encoded.
type wrappedPointer struct{ text *string }

func (w wrappedPointer) MarshalJSON() ([]byte, error) { return json.Marshal(*w.text) }

func (w *wrappedPointer) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &w.text) }

func TestNullFieldNeedsNoEncodableZeroValue(t *testing.T) {
	type input struct {
		Callback wrappedPointer `json:",omitzero"`
	}
	if err := NewJSONCodec[input]().UnmarshalValue([]byte(`{"Callback":null}`), new(input)); err != nil {
		t.Error(err)
	}
}
