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
		matches := []bool{second.MatchesHash(first.ComputeHash()), first.MatchesHash(second.ComputeHash()), second.MatchesHash(releasedHash)}
		if slices.Contains(matches, !test.isEqual) {
			t.Errorf("%s and %s: the forward, backward and released matches are %v, expected %v", test.first, test.second, matches, test.isEqual)
		}
	}
}

func TestExactRepeatRefusedAsReuse(t *testing.T) {
	for _, arguments := range []string{`{"Ceiling":0,"Amount":1}`, `{"Ceiling": 0, "Amount": 1}`, `{ "Ceiling" : 0, "Amount" : 1 }`} {
		if !newInvocation[struct{ Amount int }](arguments).MatchesHash(newInvocation[testInput](arguments).ComputeHash()) {
			t.Error("a node whose type lacks a field takes the same bytes for another input")
		}
	}
}
