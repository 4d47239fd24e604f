package index

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// A segment has one store key for each bucket of terms, because a key costs as much as a hundred postings. A posting is
// 16 further bits of the term's hash and the record's position, which is the key to its name. These are part of the disk format.
const (
	termBucketCount = 1 << 12
	nameBucketCount = 1 << 8
	postingBytes    = 4
	// maxSegmentRecords bounds the records that share a position with a posting's record, to 0.5 on average.
	maxSegmentRecords = 1 << 15
	postingsPerChunk  = 4096
)

// Store keys, after storage.DerivedKeyTag. Integers are big-endian. The segments of one bucket are adjacent, so the
// store's compactions merge them.
//
//	'e' epoch 'n' segment bucket   the stored keys of the records whose positions have that high byte
//	'e' epoch 'p' bucket segment   postings
//	'e' epoch 'q' index key        a marker of the backlog
//	's'                            state
var stateKey = []byte{storage.DerivedKeyTag, 's'}

// segmentID names a stored segment.
type segmentID struct{ epoch, number uint32 }

func getEpochPrefix(epoch uint32) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 16), storage.DerivedKeyTag, 'e'), epoch)
}

func getPostingsPrefix(epoch uint32, bucket uint16) []byte {
	return binary.BigEndian.AppendUint16(append(getEpochPrefix(epoch), 'p'), bucket)
}

func (id segmentID) getPostingsKey(bucket uint16) []byte {
	return binary.BigEndian.AppendUint32(getPostingsPrefix(id.epoch, bucket), id.number)
}

func (id segmentID) getNamesKey(bucket byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(getEpochPrefix(id.epoch), 'n'), id.number), bucket)
}

type termHash struct{ bucket, fingerprint uint16 }

func hashTerm(seed uint32, term []byte) termHash {
	hash := protocol.HashForIndex(seed, term)
	return termHash{uint16(hash>>16) % termBucketCount, uint16(hash)}
}

// segment has the postings and the names of some records. Its slices only grow, so a copy of one stays valid.
type segment struct {
	// chunks and then lastChunk have each posting below its bucket, in the order of arrival. To append each to its
	// bucket would miss the cache.
	chunks      [][]uint64
	lastChunk   []uint64
	names       [nameBucketCount][]byte
	recordCount int
	// hasFailure reports a posting under a failure hash.
	hasFailure bool
}

func (s *segment) listChunks() [][]uint64 { return append(slices.Clip(s.chunks), s.lastChunk) }

// copyBucket returns the stored form of one bucket.
func (s *segment) copyBucket(bucket uint16) (postings []byte) {
	for _, chunk := range s.listChunks() {
		for _, posting := range chunk {
			if uint16(posting>>32) == bucket {
				postings = binary.BigEndian.AppendUint32(postings, uint32(posting))
			}
		}
	}
	return postings
}

// sortPostings returns the stored form of all buckets, and the offset at which each ends.
func (s *segment) sortPostings() (postings []byte, offsets []int) {
	chunks, offsets := s.listChunks(), make([]int, termBucketCount+1)
	for _, chunk := range chunks {
		for _, posting := range chunk {
			offsets[posting>>32+1] += postingBytes
		}
	}
	for bucket := range termBucketCount {
		offsets[bucket+1] += offsets[bucket]
	}
	postings = make([]byte, offsets[termBucketCount])
	for _, chunk := range chunks {
		for _, posting := range chunk {
			binary.BigEndian.PutUint32(postings[offsets[posting>>32]:], uint32(posting))
			offsets[posting>>32] += postingBytes
		}
	}
	return postings, offsets[:termBucketCount]
}

func (s *segment) yieldWrites(id segmentID, yield func(storage.Write) bool) (shouldContinue bool) {
	for bucket, names := range &s.names {
		if names != nil && !yield(storage.Write{Key: id.getNamesKey(byte(bucket)), Value: names}) {
			return false
		}
	}
	postings, offsets := s.sortPostings()
	start := 0
	for bucket, end := range offsets {
		if end > start && !yield(storage.Write{Key: id.getPostingsKey(uint16(bucket)), Value: postings[start:end]}) {
			return false
		}
		start = end
	}
	return true
}

// Builder collects records in segments.
type Builder struct {
	set      *Set
	segments []*segment
	// remainders has Batch.remainders of the added batches, which the readers of their index finish.
	remainders []*Batch
	// position is that of the current record, and current is nil until that has a term.
	position uint16
	current  *segment
}

// NewBuilder returns a builder without a record.
func (s *Set) NewBuilder() *Builder { return &Builder{set: s} }

// Covers is Set.CoversStoredKey.
func (b *Builder) Covers(storedKey []byte) bool { return b.set.CoversStoredKey(storedKey) }

// AddBatch adds the records of a finished batch. It runs no user code.
func (b *Builder) AddBatch(batch *Batch) {
	b.addBatch(batch, func([]byte, recordResult) {})
	b.remainders = slices.AppendSeq(b.remainders, maps.Values(batch.remainders))
}

// recordResult sums up the calls for one record.
type recordResult struct {
	hasPosting, hasDeferredCall bool
	// failure is the error of a failed call, or nil.
	failure error
}

func (b *Builder) addBatch(batch *Batch, visit func(storedKey []byte, result recordResult)) {
	callStart, hashStart := 0, 0
	for _, record := range batch.records {
		var result recordResult
		b.position, b.current = protocol.GetIndexPosition(borrowKey(record.storedKey).Name), nil
		for _, c := range batch.calls[callStart:record.callEnd] {
			for _, hash := range batch.hashes[hashStart:c.hashEnd] {
				b.addPosting(hash)
			}
			result.hasDeferredCall = result.hasDeferredCall || c.isDeferred
			if hashStart = c.hashEnd; c.err != nil {
				result.failure = c.err
				b.addPosting(c.index.getFailureHash())
				b.current.hasFailure = true
			}
		}
		if callStart = record.callEnd; b.current != nil {
			names := &b.current.names[b.position>>8]
			*names = append(binary.AppendUvarint(*names, uint64(len(record.storedKey))), record.storedKey...)
			b.current.recordCount++
			result.hasPosting = true
		}
		visit(record.storedKey, result)
	}
}

func (b *Builder) addPosting(hash termHash) {
	if b.current == nil {
		if len(b.segments) == 0 || b.segments[len(b.segments)-1].recordCount == maxSegmentRecords {
			b.segments = append(b.segments, &segment{})
		}
		b.current = b.segments[len(b.segments)-1]
	}
	s := b.current
	if len(s.lastChunk) == postingsPerChunk {
		s.chunks, s.lastChunk = append(s.chunks, s.lastChunk), make([]uint64, 0, postingsPerChunk)
	}
	s.lastChunk = append(s.lastChunk, uint64(hash.bucket)<<32|uint64(hash.fingerprint)<<16|uint64(b.position))
}
