package idempotency

import (
	"encoding/binary"
	"encoding/json"
	"strings"
	"testing"
)

// price has its own decoding method, and an object as its encoding.
type price struct{ Units int }

func (p *price) UnmarshalJSON(data []byte) error {
	type plain price
	return json.Unmarshal(data, (*plain)(p))
}

// tagList has its own decoding method.
type tagList []string

func (l *tagList) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*[]string)(l)) }

type documentInput struct {
	Amount   int
	Metadata json.RawMessage
	Patch    json.RawMessage `json:",omitempty"`
	Tags     tagList
}

type quotedLine struct {
	Count int
	Fee   int64 `json:"fee,string"`
	Tax   int64 `json:"tax,string"`
}

type QuotedLimit struct {
	Maximum int64 `json:",string"`
	Period  int
}

type quotedInput struct {
	Amount  int
	Fee     int64   `json:"fee,string"`
	IsPaid  bool    `json:",string"`
	Note    string  `json:",string"`
	Rate    float64 `json:",string"`
	Ceiling *int64  `json:",string"`
	Price   price
	First   quotedLine
}

type quotedLimitInput struct {
	*QuotedLimit
	Amount int
}

func formatLines(line string) string { return "[" + strings.Repeat(line+",", 19) + line + "]" }

func TestHashIgnoresEncodedZeros(t *testing.T) {
	const bareLine, feeLine, fullLine = `{"Count":1}`, `{"Count":1,"fee":"0"}`, `{"Count":1,"fee":"0","tax":"0"}`
	for _, test := range []struct {
		newInvocation func(string) *Invocation
		// first is in the canonical form of the release that kept these zeros, unless storedCanonical has that.
		first, storedCanonical, repeat string
		isEqual                        bool
	}{
		{newInvocation[quotedInput], `{"Amount":5,"fee":"0"}`, "", `{"Amount":5}`, true},
		{newInvocation[quotedInput], `{"Amount":5}`, "", `{"Amount":5,"fee":"0"}`, true},
		{newInvocation[quotedInput], `{"Amount":5,"fee":"0"}`, "", `{"fee":"0","Amount":5}`, true},
		{newInvocation[quotedInput], `{"Amount":5,"IsPaid":"false","Note":"\"\""}`, "", `{"Amount":5,"Rate":"0"}`, true},
		{newInvocation[quotedInput], `{"Amount":5,"First":{"tax":"0"}}`, "", `{"Amount":5}`, true},
		{newInvocation[quotedInput], `{"Amount":5,"Price":{"Units":0}}`, "", `{"Amount":5}`, true},
		{newInvocation[struct{ Price price }], `{"Price":{"Units":0}}`, "", `{}`, true},
		{newInvocation[documentInput], `{"Amount":5,"Metadata":null}`, "", `{"Amount":5}`, true},
		{newInvocation[documentInput], `{"Amount":5}`, "", `{"Amount":5,"Metadata":null,"Tags":[]}`, true},
		{newInvocation[documentInput], `{"Amount":5,"Tags":[]}`, "", `{"Amount":5,"Tags":null}`, true},
		{newInvocation[documentInput], `{"Amount":5,"Patch":null}`, "", `{"Amount":5}`, false},
		{newInvocation[documentInput], `{"Amount":5,"Metadata":[]}`, "", `{"Amount":5}`, false},
		{newInvocation[[]quotedLine], formatLines(fullLine), "", formatLines(bareLine), true},
		{newInvocation[[]quotedLine], formatLines(feeLine), "", formatLines(fullLine), true},
		{newInvocation[[]quotedLine], "[" + feeLine + "," + bareLine + "]", "", "[" + bareLine + "," + fullLine + "]", true},
		{newInvocation[quotedLimitInput], `{"Maximum":"0"}`, `{"\u0000QuotedLimit":true,"Maximum":"0"}` + "\x00", `{"Period":0}`, true},
		{newInvocation[quotedLimitInput], `{"Maximum":"0"}`, `{"\u0000QuotedLimit":true,"Maximum":"0"}` + "\x00", `{}`, false},
		{newInvocation[quotedInput], `{"Amount":5,"fee":"1"}`, "", `{"Amount":5}`, false},
		{newInvocation[quotedInput], `{"Amount":5,"fee":"0"}`, "", `{"Amount":6,"fee":"0"}`, false},
		{newInvocation[quotedInput], `{"Amount":5,"Ceiling":"0"}`, "", `{"Amount":5}`, false},
		{newInvocation[quotedInput], `{"Amount":5,"Note":"\"0\""}`, "", `{"Amount":5}`, false},
		{newInvocation[quotedInput], `{"Amount":5,"Price":{"Units":1}}`, "", `{"Amount":5}`, false},
	} {
		if test.storedCanonical == "" {
			test.storedCanonical = test.first
		}
		storedHash := computeStoredHash(test.first, test.storedCanonical)
		for release, value := range map[string][]byte{
			"this":         Record{Hash: test.newInvocation(test.first).ComputeHash()}.Encode(),
			"the previous": binary.LittleEndian.AppendUint64(storedHash[:], 1<<62),
		} {
			record, err := DecodeRecord("key", value)
			if err != nil {
				t.Fatal(err)
			}
			mismatch := test.newInvocation(test.repeat).CheckRepeat(&record)
			if (mismatch == nil) != test.isEqual || mismatch != nil && mismatch.Reason != ReasonKeyReused {
				t.Errorf("%.80s after %.80s under %s release: the error is %v", test.repeat, test.first, release, mismatch)
			}
		}
	}
}

func TestNewRecordNeedsNoSearchForZeros(t *testing.T) {
	record, err := DecodeRecord("key", Record{Hash: newInvocation[[]quotedLine](formatLines(`{"Count":1}`)).ComputeHash()}.Encode())
	if err != nil {
		t.Fatal(err)
	}
	if mismatch := newInvocation[[]quotedLine](formatLines(`{"Count":2}`)).CheckRepeat(&record); mismatch == nil || mismatch.Reason != ReasonKeyReused {
		t.Errorf("the error is %v, expected the reason %s", mismatch, ReasonKeyReused)
	}
}
