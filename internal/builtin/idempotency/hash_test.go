package idempotency

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/lossless"
)

type testInput struct {
	Account     string
	Amount, Fee int64
	Legs        []struct{ Count, Weight int }
	Limits      map[string]int
	Ceiling     *int
	Date        time.Time
}

func newInvocation[Input any](arguments string) *Invocation {
	return &Invocation{Procedure: "pay", Arguments: []byte(arguments), Canonicalize: lossless.CanonicalizeJSON[Input]}
}

func TestHashMatchesEqualInputs(t *testing.T) {
	for _, test := range []struct {
		first, second string
		isEqual       bool
	}{
		{`{"Amount":1}`, "{ \"Amount\": 1 }\n", true},
		{`{"Amount":0,"Account":"a"}`, `{"Amount":0,"Fee":0,"Account":"a","Date":"0001-01-01T00:00:00Z"}`, true},
		{`{"Legs":[{"Count":0},{"Count":2}]}`, `{"Legs":[{"Count":0,"Weight":0},{"Count":2,"Weight":0}],"Ceiling":null}`, true},
		{`{"Amount":1}`, `{"Amount":1,"Added":""}`, true},
		{`{"Amount":1}`, `{"Amount":1,"Fee":1}`, false},
		{`{"Amount":9007199254740992}`, `{"Amount":9007199254740993}`, false},
		{`{"Amount":1}`, `{"Amount":1,"Ceiling":0}`, false},
		{`{"Limits":{"a":0}}`, `{"Limits":{"b":0}}`, false},
		{`{"Limits":{}}`, `{"Fee":0,"Limits":{"Fee":0}}`, false},
	} {
		// Release 0.1.0 stored the digest of both strings, each after its length.
		releasedHash := sha256.Sum256(fmt.Appendf(nil, "\x03pay%c%s", len(test.first), test.first))
		first, second := newInvocation[testInput](test.first), newInvocation[testInput](test.second)
		matches := []bool{second.matchesHash(first.ComputeHash()), first.matchesHash(second.ComputeHash()), second.matchesHash(releasedHash)}
		if slices.Contains(matches, !test.isEqual) {
			t.Errorf("%s and %s: the forward, backward and released matches are %v, expected %v", test.first, test.second, matches, test.isEqual)
		}
	}
}

func TestExactRepeatRefusedAsReuse(t *testing.T) {
	for _, arguments := range []string{`{"Ceiling":0,"Amount":1}`, `{"Ceiling": 0, "Amount": 1}`, `{ "Ceiling" : 0, "Amount" : 1 }`} {
		if !newInvocation[struct{ Amount int }](arguments).matchesHash(newInvocation[testInput](arguments).ComputeHash()) {
			t.Error("a node whose type lacks a field takes the same bytes for another input")
		}
	}
}

func TestInconclusiveDigestGivesUnknownOutcome(t *testing.T) {
	const withoutLimit, withLimit, twoEmpty = `{"Amount":500}`, `{"Amount":500,"MaxAmount":0}`, `{"I":[],"J":[]}`
	const twoElements = `[{"Amount":1},{"Amount":2}]`
	for _, test := range []struct {
		newInvocation                   func(string) *Invocation
		first, earlierCanonical, repeat string
		earlierReason, currentReason    string
	}{
		{newInvocation[wideInput], " " + twoEmpty, twoEmpty, `{}`, "", ""},
		{newInvocation[wideInput], `{"A":[1]}`, `{"A":[1]}`, `{"A":[2]}`, ReasonKeyReused, ReasonKeyReused},
		{newInvocation[[]testInput], `[{"Legs":[]},{}]`, `[{"Legs":[]},{}]`, `[{},{}]`, "", ""},
		{newInvocation[[]wideInput], `[{"A":[]},{}]`, `[{"A":[]},{}]`, `[{},{}]`, ReasonInputUnknown, ""},
		{newInvocation[[]wideInput], `[{}]`, `[{}]`, `[{},{}]`, ReasonInputUnknown, ReasonKeyReused},
		{newInvocation[limitedInput], "{\n\t\"Amount\": 500\n}", withoutLimit, withLimit, ReasonInputUnknown, ReasonKeyReused},
		{newInvocation[limitedInput], `{"MaxAmount":0, "Amount":500}`, withoutLimit, withLimit, ReasonInputUnknown, ""},
		{newInvocation[limitedInput], `{ "Amount":500}`, withoutLimit, withoutLimit, ReasonInputUnknown, ""},
		{newInvocation[limitedInput], `{ "Amount":500}`, withoutLimit, `{ "Amount":500}`, "", ""},
		{newInvocation[limitedInput], withoutLimit, withoutLimit, `{"Amount":501}`, ReasonKeyReused, ReasonKeyReused},
		{newInvocation[annotatedInput], `{"Notes":[],"Amount":5}`, `{"Amount":5,"Notes":[]}`, `{"Amount":5,"Notes":null}`,
			ReasonInputUnknown, ""},
		{newInvocation[annotatedInput], `{ "Tags":[],"Amount":5}`, `{"Amount":5,"Tags":[]}`,
			`{"Max":0,"Tags":[],"Amount":5,"Notes":null}`, ReasonInputUnknown, ""},
		{newInvocation[[]limitedInput], `[{"Amount":1,"MaxAmount":0},{"Amount":2}]`, twoElements, twoElements,
			ReasonInputUnknown, ReasonKeyReused},
	} {
		records := []Record{{Hash: computeStoredHash(test.first, test.earlierCanonical), HasEarlierHash: true},
			{Hash: test.newInvocation(test.first).ComputeHash()}}
		for index, expectedReason := range []string{test.earlierReason, test.currentReason} {
			record, err := DecodeRecord("key", records[index].Encode())
			if err != nil {
				t.Fatal(err)
			}
			var reason string
			if mismatch := test.newInvocation(test.repeat).CheckRepeat(&record); mismatch != nil {
				reason = mismatch.Reason
			}
			if reason != expectedReason {
				t.Errorf("%s after %s with HasEarlierHash=%t: reason %q, expected %q",
					test.repeat, test.first, record.HasEarlierHash, reason, expectedReason)
			}
		}
	}
}
