package pebblestore

import (
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// keysPerWord is the load at which a filter grows. It then passes about 0.5% of absent keys.
	keysPerWord = 4
	// maxKeysPerWord is the load at which a filter of the maximum size is not worth the rest of its scan.
	maxKeysPerWord     = 16
	minFilterWordCount = 16 << 10
	// filterGrowthFactor is large because each growth scans the whole store.
	filterGrowthFactor = 16
	// tableBytesPerWord sizes the first filter of an existing store.
	tableBytesPerWord = 256
	// keysPerScanStep bounds the time for which the scan delays a batch or Close.
	keysPerScanStep = 16 << 10
	// maxStagedKeys is the number of additions whose cache misses are overlapped.
	maxStagedKeys = 512
	wordsPerPage  = 512
)

// keyFilter is a Bloom filter of all keys in the store, with each key's bits in one word. Pebble has a filter
// for each table, so it pays for an absent key once for every level and for every batch in level 0.
//
// One goroutine adds keys, and any may look them up.
type keyFilter struct {
	seed  maphash.Seed
	words []atomic.Uint64
	// keyCount is the number of additions that changed the filter, which estimates the distinct keys.
	keyCount int
	// staged has the hashes that the next applyStaged adds, and sink keeps the compiler from removing its prefetches.
	staged []uint64
	sink   uint64
}

func newKeyFilter(wordCount int) *keyFilter {
	return &keyFilter{seed: maphash.MakeSeed(), words: make([]atomic.Uint64, wordCount)}
}

func (f *keyFilter) locateHash(hash uint64) (word *atomic.Uint64, mask uint64) {
	index, _ := bits.Mul64(hash, uint64(len(f.words)))
	return &f.words[index], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

// stageKey does nothing if f is nil.
func (f *keyFilter) stageKey(key []byte) {
	if f == nil {
		return
	}
	if f.staged = append(f.staged, maphash.Bytes(f.seed, key)); len(f.staged) == maxStagedKeys {
		f.applyStaged()
	}
}

// applyStaged first loads the words in a loop without dependencies, so that the processor overlaps the cache misses.
func (f *keyFilter) applyStaged() {
	if f == nil {
		return
	}
	for _, hash := range f.staged {
		word, _ := f.locateHash(hash)
		f.sink += word.Load()
	}
	for _, hash := range f.staged {
		if word, mask := f.locateHash(hash); word.Load()&mask != mask {
			word.Or(mask)
			f.keyCount++
		}
	}
	f.staged = f.staged[:0]
}

// mayContain is true for every key if f is nil.
func (f *keyFilter) mayContain(key []byte) bool {
	if f == nil {
		return true
	}
	word, mask := f.locateHash(maphash.Bytes(f.seed, key))
	return word.Load()&mask == mask
}

// filterScan fills a new filter from the store, between batches. Each batch adds its own keys to it.
type filterScan struct {
	// filter is nil unless a scan is in progress.
	filter  *keyFilter
	nextKey []byte
}

func (s *Store) getMaxFilterWordCount() int {
	return max(int(s.options.CacheBytes/8), minFilterWordCount)
}

func (s *Store) startFilterScan(wordCount int) {
	s.scan = filterScan{filter: newKeyFilter(min(max(wordCount, minFilterWordCount), s.getMaxFilterWordCount()))}
}

// growFilterIfFull starts a scan for a larger filter than f, and reports whether it did.
func (s *Store) growFilterIfFull(f *keyFilter) bool {
	if f == nil || f.keyCount <= keysPerWord*len(f.words) || len(f.words) == s.getMaxFilterWordCount() {
		return false
	}
	s.startFilterScan(filterGrowthFactor * len(f.words))
	// The first keys would touch every page within one slice, and on a virtual machine each huge page takes milliseconds.
	for page := range slices.Chunk(s.scan.filter.words, wordsPerPage) {
		page[0].Store(0)
		s.paceWriter(rescanPause)
	}
	return true
}

// advanceFilterScan does one step of a scan that is in progress or due, and reports whether there was one.
func (s *Store) advanceFilterScan() (hasAdvanced bool, err error) {
	if s.scan.filter == nil && !s.growFilterIfFull(s.filter.Load()) {
		return false, nil
	}
	f := s.scan.filter
	switch hasMore, err := s.scanKeys(); {
	case err != nil:
		return false, fmt.Errorf("scan the keys from %q: %w", s.scan.nextKey, err)
	case !hasMore:
		s.filter.Store(f)
		s.scan = filterScan{}
	case !s.growFilterIfFull(f) && f.keyCount > maxKeysPerWord*len(f.words):
		s.filter.Store(nil)
		s.scan = filterScan{}
	}
	return true, nil
}

func (s *Store) scanKeys() (hasMore bool, err error) {
	cursor, err := s.db.NewIter(nil)
	if err != nil {
		return false, err
	}
	var pause time.Duration
	if current := s.filter.Load(); current != nil && current.keyCount < 2*keysPerWord*len(current.words) {
		pause = rescanPause
	}
	hasMore = cursor.SeekGE(s.scan.nextKey)
	for count := 1; hasMore && count <= keysPerScanStep; count++ {
		s.scan.filter.stageKey(cursor.Key())
		if hasMore = cursor.Next(); count%maxStagedKeys == 0 {
			s.paceWriter(pause)
		}
	}
	if s.scan.filter.applyStaged(); hasMore {
		s.scan.nextKey = append([]byte(nil), cursor.Key()...)
	}
	return hasMore, cursor.Close()
}
