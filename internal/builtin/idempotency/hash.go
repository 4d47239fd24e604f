package idempotency

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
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

// matchesEarlierEncoding handles a record of release 0.1.0, whose hash is the whole digest of the exact arguments. It
// tries the compact JSON without each subset of its zero members, the smallest subsets first.
func (i *Invocation) matchesEarlierEncoding(recorded [sha256.Size]byte) bool {
	var compact bytes.Buffer
	if json.Compact(&compact, i.Arguments) != nil {
		return false
	}
	type candidate struct {
		text             string
		removableMembers []string
	}
	canonical, zeroMembers := i.Canonicalize(i.Arguments, true)
	candidates := []candidate{{compact.String(), zeroMembers}}
	maxCount := min(maxSearchCandidates, maxSearchBytes/compact.Len())
	for index := 0; index < len(candidates); index++ {
		text, members := candidates[index].text, candidates[index].removableMembers
		if i.computeDigest([]byte(text)) == recorded {
			// A removal by text can also have hit the entry of a map.
			earlier, _ := i.Canonicalize([]byte(text), false)
			return bytes.Equal(earlier, canonical)
		}
		for ; len(members) > 0 && len(candidates) < maxCount; members = members[1:] {
			candidates = append(candidates, candidate{removeMember(text, members[0]), members[1:]})
		}
	}
	return false
}

func removeMember(text, member string) string {
	text = strings.ReplaceAll(text, member+",", "")
	text = strings.ReplaceAll(text, ","+member+"}", "}")
	return strings.ReplaceAll(text, "{"+member+"}", "{}")
}
