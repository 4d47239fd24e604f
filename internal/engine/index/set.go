// Package index finds a shard's records by terms that an application derives from their values.
//
// A transaction never writes an index. Each replica adds the records of a checkpoint to a segment, which it stores in the
// same batch. Replicas therefore have different segments, and no log entry, digest or backup has them.
//
// Invariant: a Reader yields every record of its checkpoint and of its extra segments that has the term, or whose terms are
// unknown. It may yield others, such as a record that had the term earlier, so its caller reads each record and tests it with HasTerm.
package index

import (
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"unsafe"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

// Index is one index of a Set.
type Index struct {
	protocol.IndexDefinition
	// id identifies the index in a checkpoint, and seed separates its terms from those of the others.
	id     string
	seed   uint32
	logger *slog.Logger
	// hasFailed limits the log to one failure of Extract.
	hasFailed  atomic.Bool
	hasTimeout bool
	abandoned  abandonedSet
	// retestTurn is full during Reader.HasTerm for a record that may have failed, so that only one of its calls can hang.
	retestTurn chan struct{}
}

// Set has the indexes of a node. The zero value is empty. It is safe for concurrent use.
type Set struct {
	// indexes is sorted by id.
	indexes []*Index
	// firstBytes has a bit for the first byte of each name that an index may cover.
	firstBytes [4]uint64
}

// NewSet returns the set of definitions, whose names are distinct.
func NewSet(definitions []protocol.IndexDefinition, logger *slog.Logger) (s Set) {
	for _, definition := range definitions {
		id := fmt.Sprintf("%q%q", definition.Name, definition.Prefix)
		s.indexes = append(s.indexes, &Index{IndexDefinition: definition, id: id, seed: protocol.HashForIndex(0, []byte(id)), logger: logger,
			retestTurn: make(chan struct{}, 1)})
		for first := range 256 {
			if definition.Prefix == "" || definition.Prefix[0] == byte(first) {
				s.firstBytes[first/64] |= 1 << (first % 64)
			}
		}
	}
	slices.SortFunc(s.indexes, func(left, right *Index) int { return strings.Compare(left.id, right.id) })
	return s
}

// EnableTimeouts makes each Batch run on a goroutine of its own, which a real clock supervises and charges to its allowance. The simulator has neither.
// It precedes any use of s.
func (s *Set) EnableTimeouts() {
	for _, x := range s.indexes {
		x.hasTimeout = true
	}
}

// FindIndex returns the index with the given name, or nil.
func (s *Set) FindIndex(name string) *Index {
	if position := slices.IndexFunc(s.indexes, func(x *Index) bool { return x.Name == name }); position >= 0 {
		return s.indexes[position]
	}
	return nil
}

// MayCover is a fast test that is true if any index covers key.
func (s *Set) MayCover(key protocol.Key) bool {
	return key.Space.HasAffinity() || key.Name != "" && s.firstBytes[key.Name[0]/64]&(1<<(key.Name[0]%64)) != 0
}

// CoversStoredKey reports whether any index covers the record with the given key space and name.
func (s *Set) CoversStoredKey(storedKey []byte) bool {
	key := borrowKey(storedKey)
	return s.MayCover(key) && slices.ContainsFunc(s.indexes, func(x *Index) bool { return x.Covers(key) })
}

func (s *Set) listIDs() (ids []string) {
	for _, x := range s.indexes {
		ids = append(ids, x.id)
	}
	return ids
}

// borrowKey returns a key whose name aliases storedKey.
func borrowKey(storedKey []byte) protocol.Key {
	if len(storedKey) < 2 {
		return protocol.Key{}
	}
	return protocol.Key{Space: protocol.Space(storedKey[0]), Name: unsafe.String(&storedKey[1], len(storedKey)-1)}
}

// newSingleSet returns the set that has only x.
func (x *Index) newSingleSet() *Set {
	return &Set{indexes: []*Index{x}, firstBytes: [4]uint64{math.MaxUint64, math.MaxUint64, math.MaxUint64, math.MaxUint64}}
}

// Covers reports whether the index has the terms of the record at key.
func (x *Index) Covers(key protocol.Key) bool {
	_, name := key.SplitName()
	return key.Space.IsApplication() && strings.HasPrefix(name, x.Prefix)
}

// HasTerm reports whether record has term. It fails if Extract panics before it has emitted that term.
func (x *Index) HasTerm(record protocol.Record, term string) (isFound bool, err error) {
	err = x.extractTerms(record, func(other []byte) { isFound = isFound || string(other) == term })
	if isFound {
		return true, nil
	}
	return false, err
}

// extractTerms returns a panic of the user code, which would otherwise stop every replica at each restart.
func (x *Index) extractTerms(record protocol.Record, emit func(term []byte)) (err error) {
	if record.Value.Kind != protocol.ValueBytes || !x.Covers(record.Key) {
		return nil
	}
	if err := x.abandoned.checkRecord(record); err != nil {
		return err
	}
	_, name := record.Key.SplitName()
	defer func() {
		if value := recover(); value != nil {
			err = x.newCallError(record.Key, "panics", value)
			x.logFailure(err)
		}
	}()
	x.Extract(unsafe.Slice(unsafe.StringData(name), len(name)), record.Value.Bytes, emit)
	return nil
}

func (x *Index) logFailure(err error) {
	if isRepeat := x.hasFailed.Swap(true); !isRepeat {
		x.logger.Error("the function of an index has failed, so reads of that index fail", "index", x.Name, "error", err)
	}
}
