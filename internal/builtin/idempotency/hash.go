package idempotency

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	halfHashBytes = sha256.Size / 2
	// maxSearchCandidates and maxSearchBytes bound the work of compareEarlierHash.
	maxSearchCandidates = 4096
	maxSearchBytes      = 32 << 20
)

// ComputeHash returns the hash for a Record. Its first half is from the digest of the exact arguments, so that a repeat
// matches on a node with any version of the input's type. Its second half is from the digest of the canonical arguments.
func (i *Invocation) ComputeHash() [sha256.Size]byte {
	hash := i.computeDigest(i.Arguments)
	if i.Canonicalize != nil {
		canonical, _ := i.Canonicalize(i.Arguments, false)
		digest := i.computeDigest(canonical)
		copy(hash[halfHashBytes:], digest[halfHashBytes:])
	}
	return hash
}

func (i *Invocation) computeDigest(arguments []byte) [sha256.Size]byte {
	w := wire.Writer{Data: make([]byte, 0, 64)}
	if i.Attributes != "" {
		// No procedure has the empty name.
		w.PutString("")
		w.PutString(i.Attributes)
	}
	w.PutString(i.Procedure)
	w.PutCount(len(arguments))
	hash := sha256.New()
	hash.Write(w.Data)
	hash.Write(arguments)
	return [sha256.Size]byte(hash.Sum(w.Data[:0]))
}

// CheckRepeat returns nil if record is that of an invocation with the same procedure and input. Otherwise its error has
// ReasonKeyReused, or ReasonInputUnknown if the record's hash cannot decide.
func (i *Invocation) CheckRepeat(record *Record) *txerror.Error {
	hash := i.ComputeHash()
	isEqual := bytes.Equal(hash[:halfHashBytes], record.Hash[:halfHashBytes]) ||
		bytes.Equal(hash[halfHashBytes:], record.Hash[halfHashBytes:])
	isConclusive := true
	switch {
	case isEqual || i.Canonicalize == nil:
	case record.HasEarlierHash:
		isEqual, isConclusive = i.compareEarlierHash(record.Hash)
	case record.HasEncodedZeros:
		if _, earlier := i.Canonicalize(i.Arguments, true); earlier != nil {
			search := earlier.SearchEncodedZeros(i.newCanonicalMatcher(record.Hash))
			isEqual, isConclusive = search.IsFound, search.IsConclusive
		}
	}
	var err *txerror.Error
	if !isConclusive {
		err = txerror.New(txerror.OutcomeUnknown, "an earlier release recorded idempotency key %.64q with a digest that "+
			"cannot show whether this input is the same; repeat the exact bytes of the first input", i.Key)
		err.Reason = ReasonInputUnknown
	} else if !isEqual {
		err = txerror.New(txerror.InvalidArgument, "idempotency key %.64q was used with another procedure or input", i.Key)
		err.Reason = ReasonKeyReused
		if record.HasEarlierHash {
			err.Message += "; if release 0.1.0 recorded it, only the exact bytes of the first input are sure to match"
		}
	}
	return err
}

// compareEarlierHash handles the record of an earlier release. That of 0.1.0 has only the digest of the exact
// arguments, and a later one may have that of another canonical form.
func (i *Invocation) compareEarlierHash(recorded [sha256.Size]byte) (isEqual, isConclusive bool) {
	var compact bytes.Buffer
	_, earlier := i.Canonicalize(i.Arguments, true)
	if earlier == nil || json.Compact(&compact, i.Arguments) != nil {
		return false, true
	}
	encodings := slices.AppendSeq([][]byte{compact.Bytes()}, earlier.IterateEncodings)
	for index, encoding := range encodings {
		if text := i.findRecordedText(encoding, recorded, maxSearchBytes>>min(index, 3)); text != nil {
			// A removal by text can also have hit the entry of a map.
			return earlier.IsEqualInput(text), true
		}
	}
	search := earlier.SearchCanonicals(i.newCanonicalMatcher(recorded))
	return search.IsFound, search.IsConclusive
}

// newCanonicalMatcher returns a function that reports whether the second half of recorded is from a canonical form.
func (i *Invocation) newCanonicalMatcher(recorded [sha256.Size]byte) func(canonical []byte) bool {
	return func(canonical []byte) bool {
		digest := i.computeDigest(canonical)
		return bytes.Equal(digest[halfHashBytes:], recorded[halfHashBytes:])
	}
}

// findRecordedText returns the exact arguments of recorded, or nil. It tries encoding without each subset of its zero
// members, the smallest subsets first.
func (i *Invocation) findRecordedText(encoding []byte, recorded [sha256.Size]byte, maxBytes int) []byte {
	type candidate struct {
		text             string
		removableMembers []string
	}
	_, earlier := i.Canonicalize(encoding, true)
	if earlier == nil {
		return nil
	}
	candidates := []candidate{{string(encoding), earlier.ZeroMembers}}
	maxCount := min(maxSearchCandidates, maxBytes/len(encoding))
	for index := 0; index < len(candidates); index++ {
		text, members := candidates[index].text, candidates[index].removableMembers
		for _, spelling := range [][]byte{[]byte(text), addSeparatorSpaces(text)} {
			if digest := i.computeDigest(spelling); bytes.Equal(digest[:halfHashBytes], recorded[:halfHashBytes]) {
				return spelling
			}
		}
		for ; len(members) > 0 && len(candidates) < maxCount; members = members[1:] {
			candidates = append(candidates, candidate{removeMember(text, members[0]), members[1:]})
		}
	}
	return nil
}

// addSeparatorSpaces returns compact JSON with a space after each comma and colon, as Python writes it.
func addSeparatorSpaces(text string) []byte {
	spaced := make([]byte, 0, len(text)+len(text)/4)
	isInString, isEscaped := false, false
	for _, character := range []byte(text) {
		spaced = append(spaced, character)
		if !isInString && (character == ',' || character == ':') {
			spaced = append(spaced, ' ')
		}
		isInString, isEscaped = isInString != (character == '"' && !isEscaped), character == '\\' && !isEscaped
	}
	return spaced
}

func removeMember(text, member string) string {
	text = strings.ReplaceAll(text, member+",", "")
	text = strings.ReplaceAll(text, ","+member+"}", "}")
	return strings.ReplaceAll(text, "{"+member+"}", "{}")
}
