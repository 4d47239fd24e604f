package idempotency

import (
	"crypto/sha256"
	"encoding/json"
	"testing"

	"github.com/galloway-freight/fencetx/internal/knownbug"
)

type Limit struct{ MaxAmount int64 }

type limitedInput struct {
	Amount int64
	*Limit
}

// computeStoredHash returns the hash that an earlier release stored for arguments with the given canonical form.
func computeStoredHash(arguments, canonical string) [sha256.Size]byte {
	invocation := newInvocation[testInput](arguments)
	hash, digest := invocation.computeDigest([]byte(arguments)), invocation.computeDigest([]byte(canonical))
	copy(hash[halfHashBytes:], digest[halfHashBytes:])
	return hash
}

type repeatCase struct {
	first, earlierCanonical, repeat string
	isEqual                         bool
}

func checkRepeats[Input any](t *testing.T, tests []repeatCase) {
	t.Helper()
	for _, test := range tests {
		for release, hash := range map[string][sha256.Size]byte{"this": newInvocation[Input](test.first).ComputeHash(),
			"an earlier": computeStoredHash(test.first, test.earlierCanonical)} {
			if isMatch := newInvocation[Input](test.repeat).matchesHash(hash); isMatch != test.isEqual {
				t.Errorf("%s after %s under %s release: the match is %t", test.repeat, test.first, release, isMatch)
			}
		}
	}
}

func TestHashIgnoresEmptyListsAndMaps(t *testing.T) {
	checkRepeats[testInput](t, []repeatCase{
		{`{ "Amount":1}`, `{"Amount":1}`, `{"Amount":1,"Legs":[],"Limits":{}}`, true},
		{`{ "Legs":[],"Amount":1}`, `{"Amount":1,"Legs":[]}`, `{"Amount":1,"Limits":{}}`, true},
		{`{ "legs":[],"amount":1}`, `{"amount":1,"legs":[]}`, `{"amount":1,"legs":[]}`, true},
		{`{ "Legs":[],"Amount":1}`, `{"Amount":1,"Legs":[]}`, `{"Amount":1,"Legs":[{}]}`, false},
	})
}

func TestHashTellsEmbeddedPointersApart(t *testing.T) {
	const withoutLimit, withLimit = `{"Amount":500}`, `{"Amount":500,"MaxAmount":0}`
	checkRepeats[limitedInput](t, []repeatCase{
		{withoutLimit, withoutLimit, withLimit, false},
		{withLimit, withoutLimit, withoutLimit, false},
	})
}

type TaggedLimit struct {
	Max  int
	Tags []string
}

type annotatedInput struct {
	*TaggedLimit
	Amount int
	Notes  []string
}

func TestStoredHashWithEmptyListHidesEmbeddedPointer(t *testing.T) {
	const withoutLimit = `{"Amount":5,"Notes":null}`
	checkRepeats[annotatedInput](t, []repeatCase{
		{`{"Max":0,"Tags":[],"Amount":5,"Notes":null}`, `{"Amount":5,"Tags":[]}`, withoutLimit, false},
		{`{"Max":0,"Tags":null,"Amount":5,"Notes":[]}`, `{"Amount":5,"Notes":[]}`, withoutLimit, false},
		{`{"Amount":5,"Notes":[]}`, `{"Amount":5,"Notes":[]}`, `{"Max":0,"Tags":null,"Amount":5,"Notes":null}`, false},
		{`{"Max":1,"Tags":[],"Amount":5,"Notes":null}`, `{"Amount":5,"Max":1,"Tags":[]}`, `{"Max":1,"Amount":5}`, true},
	})
}

type namedKind uint8

func (namedKind) MarshalText() ([]byte, error) { return []byte("voyage"), nil }

func (k *namedKind) UnmarshalJSON(data []byte) error {
	if string(data) == `"voyage"` {
		data = []byte("1")
	}
	return json.Unmarshal(data, (*uint8)(k))
}

// taggedInput had neither tags, Metadata nor a name for its kind in release 0.1.0.
type taggedInput struct {
	ID       string            `json:"id"`
	Kind     namedKind         `json:"kind"`
	Counts   []int             `json:"counts,omitempty"`
	Metadata map[string]string `json:"metadata,omitempty"`
}

func TestHashOfFirstReleaseMatchesRenamedMembers(t *testing.T) {
	for _, first := range []string{`{"ID":"a","Kind":1,"Counts":null}`, `{"ID":"a","Kind":1,"Counts":[]}`, `{"id":"a","kind":"voyage"}`} {
		for repeat, isEqual := range map[string]bool{`{"kind":"voyage","id":"a"}`: true, `{"id":"b","kind":"voyage"}`: false,
			`{"id":"a","kind":"voyage","metadata":{"a":"b"}}`: false} {
			if isMatch := newInvocation[taggedInput](repeat).matchesHash(computeStoredHash(first, first)); isMatch != isEqual {
				t.Errorf("%s after %s: the match is %t", repeat, first, isMatch)
			}
		}
	}
}

// Python's json.dumps writes these spaces.
func TestStoredHashOfSpacedTextHidesEmbeddedPointer(t *testing.T) {
	const canonical, withoutLimit, withLimit = `{"Amount":500}`, `{"Amount": 500}`, `{"Amount": 500, "MaxAmount": 0}`
	checkRepeats[limitedInput](t, []repeatCase{
		{withoutLimit, canonical, withLimit, false},
		{withLimit, canonical, withoutLimit, false},
		{withLimit, canonical, `{"Amount":500,"MaxAmount":0}`, true},
		{withoutLimit, canonical, canonical, true},
	})
	checkRepeats[testInput](t, []repeatCase{
		{`{"Account": "a\",b:c"}`, "", `{"Account":"a\",b:c","Fee":0}`, true},
		{`{"Account": "a, b"}`, "", `{"Account":"a,b"}`, false},
	})
}

type wideInput struct{ A, B, C, D, E, F, G, H, I, J []int }

func TestStoredHashHasEmptyListBeyondEighth(t *testing.T) {
	const allEmpty = `{"A":[],"B":[],"C":[],"D":[],"E":[],"F":[],"G":[],"H":[],"I":[],"J":[]}`
	checkRepeats[wideInput](t, []repeatCase{
		{`{ "J":[]}`, `{"J":[]}`, `{}`, true},
		{" " + allEmpty, allEmpty, `{}`, true},
		{`{ "J":[]}`, `{"J":[]}`, `{"J":[0]}`, false},
	})
}

func (i *Invocation) matchesHash(hash [sha256.Size]byte) bool {
	return i.CheckRepeat(&Record{Hash: hash, HasEarlierHash: true}) == nil
}

// Release 0.1.0 stored only the digest of the exact bytes.
func TestHashOfFirstReleaseMatchesOtherWhiteSpace(t *testing.T) {
	const first, repeat = "{\n  \"Amount\": 1\n}", `{"Amount":1}`
	record := &Record{Hash: computeStoredHash(first, first), HasEarlierHash: true}
	if err := newInvocation[testInput](first).CheckRepeat(record); err != nil {
		t.Fatalf("the repeat of the exact bytes returned %v", err)
	}
	var violation error
	if err := newInvocation[testInput](repeat).CheckRepeat(record); err != nil && err.Reason == ReasonKeyReused {
		violation = err
	}
	knownbug.ExpectFailure(t, "first-release-key-misjudged", violation)
}
