package index

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// ErrBuilding reports that a build or a backlog has yet to add more records than a Reader scans.
var ErrBuilding = errors.New("the index is being built")

// Reader finds the candidates for one term.
type Reader struct {
	index *Index
	query *protocol.Query
	// hashes has that of the term, and the index's failure hash.
	hashes []termHash
	// memory has the extra segments.
	memory []memorySegment
	// remainders has the recent records that those lack.
	remainders []*Batch
	// hasFailureHit reports that some candidate so far has the failure hash.
	hasFailureHit bool
	// checkpoint and state are set during IterateCandidates.
	checkpoint storage.Iterator
	state      state
	// scanEnd has no name unless an ordered read has exhausted its budget.
	scanEnd protocol.Key
}

type memorySegment struct {
	segment
	// postings has the bucket of each of the reader's hashes.
	postings [][]byte
}

// copyPostings takes the hashes of NewReader. It makes no second pass over a segment without a failure.
func (m *memorySegment) copyPostings(hashes []termHash) {
	m.postings = [][]byte{m.copyBucket(hashes[0].bucket), nil}
	if m.hasFailure {
		m.postings[1] = m.copyBucket(hashes[1].bucket)
	}
}

// hit is a posting of the term. It is from a stored segment, unless memory is set.
type hit struct {
	position  uint16
	stored    segmentID
	memory    *memorySegment
	isFailure bool
}

// NewReader returns a reader for query.Term.
func (x *Index) NewReader(query *protocol.Query) *Reader {
	return &Reader{index: x, query: query, hashes: []termHash{hashTerm(x.seed, []byte(query.Term)), x.getFailureHash()}}
}

// AddSegments adds the current records of b, which may receive more on another goroutine afterwards.
func (r *Reader) AddSegments(b *Builder) {
	for _, s := range b.segments {
		r.memory = append(r.memory, memorySegment{segment: *s})
	}
	for _, batch := range b.remainders {
		if batch.set.indexes[0] == r.index {
			r.remainders = append(r.remainders, batch)
		}
	}
}

// AddBatch adds the records of a finished batch.
func (r *Reader) AddBatch(batch *Batch) {
	builder := batch.set.NewBuilder()
	builder.AddBatch(batch)
	r.AddSegments(builder)
}

// HasTerm is Index.HasTerm for a candidate. One for which the function may have failed is first tested in a Batch.
func (r *Reader) HasTerm(record protocol.Record) (bool, error) {
	if r.hasFailureHit && r.index.hasTimeout {
		batch := r.index.newSingleSet().NewBatch()
		batch.AddDecodedRecord(record)
		r.extractTerms(batch)
		if len(batch.calls) > 0 && !slices.Contains(batch.hashes, r.hashes[0]) {
			return false, batch.calls[0].err
		}
	}
	return r.index.HasTerm(record, r.query.Term)
}

// extractTerms takes the index's retestTurn if batch may have a record for which the function has failed.
func (r *Reader) extractTerms(batch *Batch) {
	if r.hasFailureHit && r.index.hasTimeout {
		r.index.retestTurn <- struct{}{}
		defer func() { <-r.index.retestTurn }()
	}
	batch.ExtractTerms()
}

func encodeStoredKey(key protocol.Key) []byte { return append([]byte{byte(key.Space)}, key.Name...) }

func cloneKey(key protocol.Key) protocol.Key {
	return protocol.Key{Space: key.Space, Name: strings.Clone(key.Name)}
}

// IterateCandidates yields the candidates after query.After, once each and in the query's order. An error is the last element.
// In key order it may end early, which GetScanEnd reports.
func (r *Reader) IterateCandidates(checkpoint storage.Iterator) iter.Seq2[protocol.Key, error] {
	return func(yield func(protocol.Key, error) bool) {
		r.checkpoint, r.state = checkpoint, readState(checkpoint)
		err := r.scanUnindexedRecords()
		if err == nil && (r.state.hasBacklog || len(r.remainders) > 0) {
			err = r.runDeferredCalls()
		}
		for index := range r.memory {
			r.memory[index].copyPostings(r.hashes)
		}
		if err == nil && r.query.Order != protocol.OrderAny {
			err = r.yieldInKeyOrder(yield)
		} else if err == nil {
			err = r.yieldCandidates(r.query.After, r.query.Limit+1, yield)
		}
		if err != nil {
			yield(protocol.Key{}, err)
		}
	}
}

func (r *Reader) scanUnindexedRecords() error {
	if slices.Contains(r.state.completeIDs, r.index.id) {
		return nil
	}
	start := []byte{0}
	if slices.Contains(r.state.builtIDs, r.index.id) {
		start = r.state.buildKey
	}
	only := r.index.newSingleSet()
	builder, batch := only.NewBuilder(), only.NewBatch()
	flushBatch := func() {
		batch.ExtractTerms()
		builder.AddBatch(batch)
		batch = batch.recycle()
	}
	nextKey := only.scanRecords(r.checkpoint, start, defaultBudget, func(key, value []byte) (shouldContinue bool) {
		if batch.AddRecord(key, value); batch.IsFull() {
			flushBatch()
		}
		return true
	})
	flushBatch()
	r.AddSegments(builder)
	if nextKey != nil {
		return ErrBuilding
	}
	return nil
}

func (r *Reader) runDeferredCalls() error {
	builder := r.index.newSingleSet().NewBuilder()
	if !r.index.scanBacklog(r.checkpoint, &r.state, &timeAllowance{limit: readAllowance}, func(batch *Batch, _ [][]byte) { builder.AddBatch(batch) }) {
		return fmt.Errorf("%w, because its function is slow", ErrBuilding)
	}
	for _, batch := range r.remainders {
		batch.ExtractTerms()
		builder.AddBatch(batch)
	}
	r.AddSegments(builder)
	return r.checkpoint.GetError()
}

// yieldCandidates yields the candidates that follow after in the order of positions. It first selects about count.
func (r *Reader) yieldCandidates(after protocol.Key, count int, yield func(protocol.Key, error) bool) error {
	window := selection{count: count}
	if after.Name != "" {
		window.first = protocol.GetIndexPosition(after.Name)
	}
	for {
		r.selectHits(&window)
		for hits := window.hits; len(hits) > 0; {
			var keys []protocol.Key
			keys, hits = r.resolveFirstPosition(hits)
			if err := r.checkpoint.GetError(); err != nil {
				return err
			}
			for _, key := range keys {
				if (after.Name == "" || r.query.CompareKeys(key, after) > 0) && !yield(key, nil) {
					return nil
				}
			}
		}
		if window.last == math.MaxUint16 {
			return r.checkpoint.GetError()
		}
		window = selection{first: window.last + 1, count: 4 * window.count}
	}
}

// selection keeps all hits with positions from first to last, and lowers last so that they are about count.
type selection struct {
	first, last uint16
	count       int
	hits        []hit
	// keptCount is the length of hits after the last trimHits.
	keptCount int
}

func (s *selection) addHit(added hit) {
	s.hits = append(s.hits, added)
	if len(s.hits) >= 2*max(s.count, s.keptCount) {
		s.trimHits()
	}
}

func (s *selection) trimHits() {
	slices.SortFunc(s.hits, func(left, right hit) int { return cmp.Compare(left.position, right.position) })
	if len(s.hits) > s.count {
		s.last = s.hits[s.count-1].position
		s.hits = slices.DeleteFunc(s.hits, func(other hit) bool { return other.position > s.last })
	}
	s.keptCount = len(s.hits)
}

func (r *Reader) selectHits(window *selection) {
	window.last = math.MaxUint16
	r.visitPostings(func(fingerprint uint16, postings []byte, source hit) (wantsStored bool) {
		selectPostings(window, fingerprint, postings, source)
		return true
	})
	window.trimHits()
}

// visitPostings passes once over the bucket of each hash. After a false result it skips the stored segments of that hash.
func (r *Reader) visitPostings(visit func(fingerprint uint16, postings []byte, source hit) (wantsStored bool)) {
	for hashIndex, hash := range r.hashes {
		for epoch, wantsStored := r.state.firstEpoch, true; epoch <= r.state.next.epoch && wantsStored; epoch++ {
			prefix := getPostingsPrefix(epoch, hash.bucket)
			r.checkpoint.Seek(prefix)
			for key, postings, _ := r.checkpoint.Next(); wantsStored && bytes.HasPrefix(key, prefix); key, postings, _ = r.checkpoint.Next() {
				id := segmentID{epoch: epoch, number: binary.BigEndian.Uint32(key[len(key)-4:])}
				wantsStored = visit(hash.fingerprint, postings, hit{stored: id, isFailure: hashIndex > 0})
			}
		}
		for index := range r.memory {
			visit(hash.fingerprint, r.memory[index].postings[hashIndex], hit{memory: &r.memory[index], isFailure: hashIndex > 0})
		}
	}
}

// readNames returns a name bucket of the segment of source. It is valid until the next use of the checkpoint.
func (r *Reader) readNames(source hit, bucket byte) []byte {
	if source.memory != nil {
		return source.memory.names[bucket]
	}
	return readValue(r.checkpoint, source.stored.getNamesKey(bucket))
}

func selectPostings(window *selection, fingerprint uint16, postings []byte, source hit) {
	lowest := uint32(fingerprint)<<16 | uint32(window.first)
	for ; len(postings) >= postingBytes; postings = postings[postingBytes:] {
		// One predictable comparison tests the fingerprint and both bounds.
		if posting := binary.BigEndian.Uint32(postings); posting-lowest <= uint32(window.last-window.first) {
			source.position = uint16(posting)
			window.addHit(source)
		}
	}
}

// resolveFirstPosition returns the sorted keys for the hits that have the position of the first, and the other hits.
func (r *Reader) resolveFirstPosition(hits []hit) (keys []protocol.Key, rest []hit) {
	position := hits[0].position
	for ; len(hits) > 0 && hits[0].position == position; hits = hits[1:] {
		r.hasFailureHit = r.hasFailureHit || hits[0].isFailure
		for names := (wire.Reader{Data: r.readNames(hits[0], byte(position>>8))}); names.HasMore(); {
			if key := borrowKey(names.GetBytes()); protocol.GetIndexPosition(key.Name) == position {
				keys = append(keys, cloneKey(key))
			}
		}
	}
	slices.SortFunc(keys, protocol.CompareKeys)
	return slices.Compact(keys), hits
}
