// Package revocation holds the revocations that a node knows (rule F6).
//
// Invariant: whatever depends on a release under a revocation carries that revocation, or a clock
// reading past its expiry. The caller therefore puts Encode's result in every frame, log entry and
// checkpoint, and calls Merge before it acts on their content.
package revocation

import (
	"cmp"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// Revocation states that transactions are over. With Sequence 0 it covers every term below
// Transaction.Term and never expires; a newer one replaces it, so there is one per coordinator.
// Otherwise it covers one aborted transaction, or only its Subtrees if those are set, until Expiry, the highest
// quiesce time granted to what it covers.
type Revocation struct {
	Transaction ident.TransactionID
	Expiry      clock.Timestamp
	Subtrees    Subtrees
}

type versioned struct {
	Revocation
	version uint64
}

// Counts has the numbers of the revocations of one coordinator that expire.
type Counts struct{ Singles, Partials int }

// Set is a node's revocations, numbered in the order in which it learned them.
type Set struct {
	clock    *clock.Clock
	onRevoke func(Revocation)
	minTerms []uint32
	singles  map[ident.TransactionID]struct{}
	partials partialIndex
	entries  []versioned
	counts   map[ident.GroupID]Counts
	version  uint64
	// filter has the bit of each ID in entries. It saves nearly every fence check the lookups in singles and partials.
	filter [filterWordCount]uint64
}

const filterWordCount = 32

func (s *Set) getFilterBit(id ident.TransactionID) (word *uint64, mask uint64) {
	return &s.filter[(id.Sequence/64+uint64(id.Coordinator))%filterWordCount], 1 << (id.Sequence % 64)
}

func (s *Set) mayContain(id ident.TransactionID) bool {
	word, mask := s.getFilterBit(id)
	return *word&mask != 0
}

// NewSet returns an empty set for group IDs up to groupCount. onRevoke receives each new revocation.
func NewSet(fenceClock *clock.Clock, groupCount int, onRevoke func(Revocation)) *Set {
	return &Set{clock: fenceClock, onRevoke: onRevoke, minTerms: make([]uint32, groupCount+1),
		singles: map[ident.TransactionID]struct{}{}, counts: map[ident.GroupID]Counts{}}
}

// SetGroupCount raises the groupCount of NewSet.
func (s *Set) SetGroupCount(groupCount int) { s.minTerms = container.Extend(s.minTerms, groupCount+1) }

// Covers reports whether id is revoked.
func (s *Set) Covers(id ident.TransactionID) bool {
	if id.Term < s.minTerms[id.Coordinator] {
		return true
	}
	if !s.mayContain(id) {
		return false
	}
	_, isRevoked := s.singles[id]
	return isRevoked
}

// RevokeTerms revokes the transactions of coordinator in the terms below term.
func (s *Set) RevokeTerms(coordinator ident.GroupID, term uint32) {
	// Raft's first term is 1. An empty revocation of each coordinator would cross every link of the cluster.
	if term > 1 {
		s.Add(Revocation{Transaction: ident.TransactionID{Coordinator: coordinator, Term: term}, Expiry: clock.Never})
	}
}

// Add inserts revocation, unless it is known or has expired.
func (s *Set) Add(revocation Revocation) {
	id := revocation.Transaction
	switch {
	case id.Sequence == 0 && id.Term > s.minTerms[id.Coordinator]:
		s.minTerms[id.Coordinator] = id.Term
		s.removeIf(func(old Revocation) bool {
			return old.Transaction.Coordinator == id.Coordinator && old.Transaction.Term < id.Term
		})
	case id.Sequence == 0 || s.Covers(id) || s.hasExpired(revocation):
		return
	case revocation.IsPartial():
		if s.partials.containsRevocation(revocation) {
			return
		}
		s.partials.addRevocation(revocation)
		s.addToFilter(id)
	default:
		s.singles[id] = struct{}{}
		s.addToFilter(id)
	}
	s.updateCounts(revocation, 1)
	s.version++
	s.entries = append(s.entries, versioned{Revocation: revocation, version: s.version})
	s.onRevoke(revocation)
}

// hasExpired also raises the clock's floor, because the clock then stands in for the revocation.
func (s *Set) hasExpired(revocation Revocation) bool {
	if s.clock.GetNow() < revocation.Expiry {
		return false
	}
	s.clock.MergeDurable(revocation.Expiry)
	return true
}

func (s *Set) removeIf(isObsolete func(Revocation) bool) {
	s.entries = slices.DeleteFunc(s.entries, func(entry versioned) bool {
		if !isObsolete(entry.Revocation) {
			return false
		}
		s.updateCounts(entry.Revocation, -1)
		if entry.IsPartial() {
			s.partials.removeRevocation(entry.Revocation)
		} else {
			delete(s.singles, entry.Transaction)
		}
		return true
	})
	clear(s.filter[:])
	for index := range s.entries {
		s.addToFilter(s.entries[index].Transaction)
	}
}

func (s *Set) updateCounts(revocation Revocation, change int) {
	id := revocation.Transaction
	counts := s.counts[id.Coordinator]
	switch {
	case revocation.IsPartial():
		counts.Partials += change
	case id.Sequence != 0:
		counts.Singles += change
	}
	s.counts[id.Coordinator] = counts
}

// GetCounts returns the revocations of the transactions of coordinator.
func (s *Set) GetCounts(coordinator ident.GroupID) Counts { return s.counts[coordinator] }

func (s *Set) addToFilter(id ident.TransactionID) {
	word, mask := s.getFilterBit(id)
	*word |= mask
}

// RemoveExpired drops the revocations whose expiry the clock has passed.
func (s *Set) RemoveExpired() {
	if len(s.singles)+s.partials.count > 0 {
		s.removeIf(s.hasExpired)
	}
}

// GetSingleCount returns the number of revocations of single transactions.
func (s *Set) GetSingleCount() int { return len(s.singles) }

// GetVersion returns the number of the newest revocation.
func (s *Set) GetVersion() uint64 { return s.version }

// Encode writes the revocations that are newer than version.
func (s *Set) Encode(w *wire.Writer, version uint64) {
	start := len(s.entries)
	if version < s.version {
		start, _ = slices.BinarySearchFunc(s.entries, version+1, func(entry versioned, version uint64) int { return cmp.Compare(entry.version, version) })
	}
	wire.PutList(w, s.entries[start:], func(w *wire.Writer, entry versioned) {
		putSubtrees(w, entry.Subtrees)
		protocol.PutTransactionID(w, entry.Transaction)
		if entry.Transaction.Sequence != 0 {
			protocol.PutTimestamp(w, entry.Expiry)
		}
	})
}

// SkipEncoded reads and discards the revocations that Encode wrote.
func SkipEncoded(r *wire.Reader) {
	for count := r.GetCount(); count > 0 && r.Err == nil; count-- {
		readSubtrees(r)
		if protocol.GetTransactionID(r).Sequence != 0 {
			protocol.GetTimestamp(r)
		}
	}
}

// Merge adds the revocations that Encode wrote.
func (s *Set) Merge(r *wire.Reader) {
	for range r.GetCount() {
		revocation := Revocation{Subtrees: readSubtrees(r), Transaction: protocol.GetTransactionID(r), Expiry: clock.Never}
		if revocation.Transaction.Sequence != 0 {
			revocation.Expiry = protocol.GetTimestamp(r)
		} else if revocation.IsPartial() {
			r.Fail()
		}
		if coordinator := revocation.Transaction.Coordinator; r.Err != nil || coordinator == 0 ||
			int(coordinator) > max(len(s.minTerms)-1, topology.MaxGroupCount) {
			r.Fail()
			return
		}
		// A crash can lose the topology that added the coordinator and keep a log entry that revokes its transactions.
		s.SetGroupCount(int(revocation.Transaction.Coordinator))
		s.Add(revocation)
	}
}
