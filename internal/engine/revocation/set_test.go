package revocation_test

import (
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/engine/revocation"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const groupCount = 4

type testSet struct {
	*revocation.Set
	clock    *clock.Clock
	reported []revocation.Revocation
}

func newSet() *testSet {
	s := &testSet{clock: clock.New(&environmenttest.Source{}, false)}
	s.Set = revocation.NewSet(s.clock, groupCount, func(revoked revocation.Revocation) { s.reported = append(s.reported, revoked) })
	return s
}

func (s *testSet) encodeSince(version uint64) []byte {
	var w wire.Writer
	s.Encode(&w, version)
	return w.Data
}

func newID(coordinator ident.GroupID, term uint32, sequence uint64) ident.TransactionID {
	return ident.TransactionID{Coordinator: coordinator, Term: term, Sequence: sequence}
}

func TestTermRevocationCoversEarlierTermsAndNeverExpires(t *testing.T) {
	s := newSet()
	s.Add(revocation.Revocation{Transaction: newID(2, 2, 7), Expiry: 100})
	for _, term := range []uint32{3, 3, 2} {
		s.RevokeTerms(2, term)
	}
	s.Add(revocation.Revocation{Transaction: newID(2, 1, 1), Expiry: 100})
	if s.GetSingleCount() != 0 || len(s.reported) != 2 {
		t.Errorf("%d single revocations remain and %v were reported, expected 0 and the first two", s.GetSingleCount(), s.reported)
	}
	s.clock.Merge(clock.Never - 1)
	s.RemoveExpired()
	for id, expected := range map[ident.TransactionID]bool{newID(2, 2, 7): true, newID(2, 1, 9): true,
		newID(2, 3, 1): false, newID(4, 1, 1): false, newID(0, 1, 1): false} {
		if s.Covers(id) != expected {
			t.Errorf("Covers(%s) is %t", id, !expected)
		}
	}
}

func TestSingleRevocationLastsUntilClockStandsInForIt(t *testing.T) {
	s, id := newSet(), newID(2, 1, 7)
	s.Add(revocation.Revocation{Transaction: id, Expiry: 100})
	s.clock.Merge(99)
	if s.RemoveExpired(); !s.Covers(id) || s.Covers(newID(2, 1, 8)) {
		t.Error("before its expiry the revocation must cover exactly its transaction")
	}
	s.clock.Merge(100)
	if s.RemoveExpired(); s.Covers(id) || s.clock.GetFloor() != 100 {
		t.Errorf("at the expiry Covers is %t and the clock's floor is %d, expected false and 100", s.Covers(id), s.clock.GetFloor())
	}
}

func TestEncodeWritesOnlyNewerRevocations(t *testing.T) {
	s := newSet()
	s.RevokeTerms(2, 2)
	s.RevokeTerms(4, 2)
	s.Add(revocation.Revocation{Transaction: newID(4, 2, 1), Expiry: 100})
	s.RevokeTerms(2, 3)
	// The last revocation has replaced the first.
	for version, expected := range [][]revocation.Revocation{s.reported[1:], s.reported[1:], s.reported[2:], s.reported[3:], nil, nil} {
		receiver, r := newSet(), &wire.Reader{Data: s.encodeSince(uint64(version))}
		if receiver.Merge(r); r.Err != nil || r.HasMore() || !slices.Equal(receiver.reported, expected) {
			t.Errorf("after version %d the receiver learned %v with error %v, expected %v", version, receiver.reported, r.Err, expected)
		}
	}
}

func TestPartialRevocationCoversOnlyItsSubtrees(t *testing.T) {
	sender, s, id := newSet(), newSet(), newID(2, 1, 7)
	sender.Add(revocation.Revocation{Transaction: id, Expiry: 100, Subtrees: revocation.Subtrees{Parent: "\x04", First: 1, Count: 2}})
	for range 2 {
		s.Merge(&wire.Reader{Data: sender.encodeSince(0)})
	}
	if !slices.Equal(s.reported, sender.reported) {
		t.Errorf("the receiver learned %v, expected %v", s.reported, sender.reported)
	}
	for path, expected := range map[ident.Path]bool{"": false, "\x01": false, "\x04": false, "\x04\x00": false,
		"\x04\x01": true, "\x04\x02\x09": true, "\x04\x03": false} {
		if s.CoversActivity(protocol.ActivityID{Transaction: id, Path: path}) != expected {
			t.Errorf("CoversActivity of path %s is %t", path, !expected)
		}
	}
}

func FuzzMerge(f *testing.F) {
	seed := newSet()
	seed.RevokeTerms(2, 2)
	seed.Add(revocation.Revocation{Transaction: newID(4, 2, 1), Expiry: 100})
	seed.Add(revocation.Revocation{Transaction: newID(4, 2, 2), Expiry: 100, Subtrees: revocation.Subtrees{First: 1, Count: 2}})
	f.Add(seed.encodeSince(0))
	f.Add([]byte{1, groupCount + 1, 1, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		relay, receiver := newSet(), newSet()
		relay.Merge(&wire.Reader{Data: data})
		r := &wire.Reader{Data: relay.encodeSince(0)}
		if receiver.Merge(r); r.Err != nil || !slices.Equal(receiver.encodeSince(0), relay.encodeSince(0)) {
			t.Errorf("the relay has %v, and the receiver %v with error %v", relay.reported, receiver.reported, r.Err)
		}
	})
}

func TestCoversIsExactForManyRevocationsAndAfterSomeExpire(t *testing.T) {
	const maxSequence = 10_000
	s := newSet()
	for sequence := uint64(3); sequence < maxSequence; sequence += 3 {
		s.Add(revocation.Revocation{Transaction: newID(2, 1, sequence), Expiry: clock.Timestamp(sequence)})
	}
	for _, now := range []uint64{0, 5000, 9900} {
		s.clock.Merge(clock.Timestamp(now))
		s.RemoveExpired()
		for sequence := uint64(1); sequence < maxSequence; sequence++ {
			expected := sequence%3 == 0 && sequence > now
			if s.Covers(newID(2, 1, sequence)) != expected || s.Covers(newID(3, 1, sequence)) {
				t.Fatalf("at time %d, Covers is wrong for sequence %d; expected %t at coordinator 2 only", now, sequence, expected)
			}
		}
	}
}

func BenchmarkCovers(b *testing.B) {
	s, sequence := newSet(), uint64(0)
	for revoked := range uint64(20) {
		s.Add(revocation.Revocation{Transaction: newID(2, 1, 1+97*revoked), Expiry: clock.Never})
	}
	for b.Loop() {
		sequence++
		s.Covers(newID(3, 1, sequence))
	}
}
