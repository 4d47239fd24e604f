package memdisk

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/storage"
)

// Store is the storage.Store of a Disk.
type Store struct {
	durable        storeVersion
	isDamageKnown  bool
	durableTicket  storage.Ticket
	pending        []storeVersion  // the result of each batch that is not durable, in commit order
	publishedCount int             // length of the visible prefix of pending
	reads          []*storage.Read // unfinished
	iteratorCount  int
	failingRange   storage.KeyRange // with iteratorError, the arguments of a pending FailNextIterator
	iteratorError  error
	err            error
}

var _ storage.Store = (*Store)(nil)

// Get implements storage.Store.
func (s *Store) Get(key []byte) ([]byte, error) {
	if err := s.checkRange(storage.GetPointRange(key)); err != nil {
		return nil, err
	}
	visible := s.getVersion(s.publishedCount).contents
	if index, isFound := visible.findKey(key); isFound {
		return bytes.Clone(visible[index].Value), nil
	}
	return nil, nil
}

// NewIterator implements storage.Store.
func (s *Store) NewIterator(keyRange storage.KeyRange) (storage.Iterator, error) {
	if err := s.checkRange(keyRange); err != nil {
		return nil, err
	}
	visible := s.getVersion(s.publishedCount).contents
	lower, upper := visible.findRange(keyRange)
	s.iteratorCount++
	if keyRange.HasOverlap(s.failingRange) {
		s.failingRange = storage.KeyRange{}
		return &iterator{store: s, err: s.iteratorError}, nil
	}
	return &iterator{store: s, all: visible[lower:upper], remaining: visible[lower:upper], value: []byte{}}, nil
}

// EstimateBytes implements storage.Store.
func (s *Store) EstimateBytes(keyRange storage.KeyRange) (byteCount int, err error) {
	visible := s.getVersion(s.publishedCount).contents
	lower, upper := visible.findRange(keyRange)
	for _, pair := range visible[lower:upper] {
		byteCount += len(pair.Key) + len(pair.Value)
	}
	return byteCount, s.err
}

// ReportGarbage implements storage.Store. A Store keeps no replaced value.
func (*Store) ReportGarbage(storage.KeyRange, int) {}

// Commit implements storage.Store. It panics if two writes of batch have the same key.
func (s *Store) Commit(batch storage.Batch) storage.Ticket {
	last := s.getVersion(len(s.pending))
	s.pending = append(s.pending, storeVersion{contents: last.applyBatch(batch), damage: last.damage.ApplyBatch(batch)})
	return s.durableTicket + storage.Ticket(len(s.pending))
}

// GetDurable implements storage.Store.
func (s *Store) GetDurable() (storage.Ticket, error) { return s.durableTicket, s.err }

// GetIteratorCount returns the number of open iterators, for leak checks.
func (s *Store) GetIteratorCount() int { return s.iteratorCount }

// getVersion returns the store after the first batchCount pending batches.
func (s *Store) getVersion(batchCount int) storeVersion {
	if batchCount == 0 {
		return s.durable
	}
	return s.pending[batchCount-1]
}

func (s *Store) completeBatch() {
	s.durable = s.pending[0]
	s.pending = slices.Delete(s.pending, 0, 1)
	s.publishedCount = max(s.publishedCount-1, 0)
	s.durableTicket++
}

type storeVersion struct {
	contents
	damage storage.DamageList
}

// contents has the pairs of one version of the store, sorted by key. It is immutable, so iterators and clones
// share it.
type contents []storage.Write

func (c contents) findKey(key []byte) (index int, isFound bool) {
	return slices.BinarySearchFunc(c, key, func(pair storage.Write, key []byte) int {
		return bytes.Compare(pair.Key, key)
	})
}

func (c contents) findRange(keyRange storage.KeyRange) (lower, upper int) {
	lower, _ = c.findKey(keyRange.Lower)
	upper, _ = c.findKey(keyRange.Upper)
	return lower, max(lower, upper)
}

func (c contents) applyBatch(batch storage.Batch) contents {
	for _, keyRange := range batch.DeleteRanges {
		lower, upper := c.findRange(keyRange)
		c = slices.Concat(c[:lower], c[upper:])
	}
	batch.Writes = slices.SortedFunc(batch.IterateWrites(), func(a, b storage.Write) int { return bytes.Compare(a.Key, b.Key) })
	merged := make(contents, 0, len(c)+len(batch.Writes))
	for writeIndex, write := range batch.Writes {
		if writeIndex > 0 && bytes.Equal(batch.Writes[writeIndex-1].Key, write.Key) {
			panic(fmt.Sprintf("memdisk: batch writes key %q twice", write.Key))
		}
		index, isFound := c.findKey(write.Key)
		merged = append(merged, c[:index]...)
		if isFound {
			index++
		}
		c = c[index:]
		if write.Value != nil {
			merged = append(merged, storage.Write{Key: bytes.Clone(write.Key), Value: bytes.Clone(write.Value)})
		}
	}
	return append(merged, c...)
}

type iterator struct {
	store          *Store
	all, remaining contents
	key, value     []byte // reused, so that a caller that keeps a pair too long sees it change
	isDescending   bool
	err            error
}

func (i *iterator) Next() (key, value []byte, ok bool) {
	if len(i.remaining) == 0 {
		return nil, nil, false
	}
	var next storage.Write
	if last := len(i.remaining) - 1; i.isDescending {
		next, i.remaining = i.remaining[last], i.remaining[:last]
	} else {
		next, i.remaining = i.remaining[0], i.remaining[1:]
	}
	i.key, i.value = append(i.key[:0], next.Key...), append(i.value[:0], next.Value...)
	return i.key, i.value, true
}

func (i *iterator) Seek(key []byte) {
	index, _ := i.all.findKey(key)
	i.remaining, i.isDescending = i.all[index:], false
}

func (i *iterator) SeekBefore(key []byte) {
	index, _ := i.all.findKey(key)
	i.remaining, i.isDescending = i.all[:index], true
}

func (i *iterator) GetError() error { return i.err }

func (i *iterator) Close() error {
	i.store.iteratorCount--
	return i.err
}
