package idempotency

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const (
	halfHashBytes = sha256.Size / 2
	// maxSearchCandidates and maxSearchBytes bound the work of matchesEarlierEncoding.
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
	w.PutString(i.Procedure)
	w.PutCount(len(arguments))
	hash := sha256.New()
	hash.Write(w.Data)
	hash.Write(arguments)
	return [sha256.Size]byte(hash.Sum(w.Data[:0]))
}

// MatchesHash reports whether recorded is the hash of an invocation with the same procedure and input.
func (i *Invocation) MatchesHash(recorded [sha256.Size]byte) bool {
	hash := i.ComputeHash()
	return bytes.Equal(hash[:halfHashBytes], recorded[:halfHashBytes]) ||
		bytes.Equal(hash[halfHashBytes:], recorded[halfHashBytes:]) ||
		i.Canonicalize != nil && i.matchesEarlierEncoding(recorded)
}

// matchesEarlierEncoding handles the record of an earlier release. That of 0.1.0 has only the digest of the exact
// arguments, and a later one may have that of another canonical form.
func (i *Invocation) matchesEarlierEncoding(recorded [sha256.Size]byte) bool {
	var compact bytes.Buffer
	_, earlier := i.Canonicalize(i.Arguments, true)
	if earlier == nil || json.Compact(&compact, i.Arguments) != nil {
		return false
	}
	encodings := slices.AppendSeq([][]byte{compact.Bytes()}, earlier.IterateEncodings)
	for index, encoding := range encodings {
		if text := i.findRecordedText(encoding, recorded, maxSearchBytes>>min(index, 3)); text != nil {
			// A removal by text can also have hit the entry of a map.
			return earlier.IsEqualInput(text)
		}
	}
	for canonical := range earlier.IterateCanonicals {
		if digest := i.computeDigest(canonical); bytes.Equal(digest[halfHashBytes:], recorded[halfHashBytes:]) {
			return true
		}
	}
	return false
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
