// Package hashindex is a hash table from 32-bit hashes to 32-bit references, for a caller that stores
// and compares the keys itself.
//
// A built-in map with string keys misses the cache for its control word, its slot, the key's bytes
// and the value, and the collector scans it. Here a lookup reads one slot, which can be prefetched,
// and then the caller's element.
package hashindex

import (
	"hash/maphash"
	"unsafe"

	"github.com/galloway-freight/fencetx/internal/container/prefetch"
)

// seed is random, so that clients cannot choose keys that collide.
var seed = maphash.MakeSeed()

// HashBytes returns the hash of key.
func HashBytes(key []byte) uint32 { return uint32(maphash.Bytes(seed, key)) }

// HashString returns the hash of key.
func HashString(key string) uint32 { return uint32(maphash.String(seed, key)) }

const (
	minSlotCount = 16
	// An Index with more than maxSingleCount references consists of 1<<partBits tables. They grow at different
	// counts, so no Insert moves more than a small part of the references.
	maxSingleCount, partBits = 1 << 17, 6
)

// Index is about half full at most. References are not 0. The zero value is empty.
type Index struct {
	// single is empty once parts is not nil.
	single           table
	parts            *[1 << partBits]table
	count, slotCount int
}

func getPartNumber(hash uint32) int { return int(hash >> (32 - partBits)) }

func (x *Index) getTable(hash uint32) *table {
	if x.parts == nil {
		return &x.single
	}
	return &x.parts[getPartNumber(hash)]
}

// GetCount returns the number of references.
func (x *Index) GetCount() int { return x.count }

// GetMemoryBytes returns the size of the slots.
func (x *Index) GetMemoryBytes() int { return x.slotCount * int(unsafe.Sizeof(slot{})) }

// Prefetch prefetches the first slot for hash.
func (x *Index) Prefetch(hash uint32) {
	if slots := x.getTable(hash).slots; slots != nil {
		prefetch.Value(&slots[int(hash)&(len(slots)-1)])
	}
}

// Peek returns the first reference with hash, or 0. It is almost always the result of Find, so the caller can prefetch its element.
func (x *Index) Peek(hash uint32) uint32 {
	return x.Find(hash, func(uint32) bool { return true })
}

// Find returns the reference with hash for which isMatch is true, or 0.
func (x *Index) Find(hash uint32, isMatch func(reference uint32) bool) uint32 {
	slots := x.getTable(hash).slots
	if slots == nil {
		return 0
	}
	for index, mask := int(hash), len(slots)-1; ; index++ {
		if s := slots[index&mask]; s.reference == 0 || (s.hash == hash && isMatch(s.reference)) {
			return s.reference
		}
	}
}

// Reserve makes room for count references, or for maxSingleCount if that is less.
func (x *Index) Reserve(count int) {
	length := max(len(x.single.slots), minSlotCount)
	for length < 2*min(count, maxSingleCount) {
		length *= 2
	}
	if x.parts == nil && length > len(x.single.slots) {
		x.resizeTable(&x.single, length)
	}
}

func (x *Index) resizeTable(t *table, length int) {
	x.slotCount += length - len(t.slots)
	t.resizeSlots(length)
}

// Insert adds a reference.
func (x *Index) Insert(hash, reference uint32) {
	if x.parts == nil && x.count == maxSingleCount {
		x.splitTable()
	}
	x.count++
	x.insertSlot(slot{hash: hash, reference: reference})
}

func (x *Index) insertSlot(s slot) {
	t, maxPercent := x.getTable(s.hash), 50
	if x.parts != nil {
		maxPercent = 40 + getPartNumber(s.hash)/3
	}
	if 100*(t.count+1) > maxPercent*len(t.slots) {
		x.resizeTable(t, max(2*len(t.slots), minSlotCount))
	}
	t.insertSlot(s)
}

func (x *Index) splitTable() {
	old := x.single.slots
	*x = Index{parts: new([1 << partBits]table), count: x.count}
	for number := range x.parts {
		x.resizeTable(&x.parts[number], 2*len(old)>>partBits)
	}
	for _, s := range old {
		if s.reference != 0 {
			x.insertSlot(s)
		}
	}
}

// Delete removes a reference that is present.
func (x *Index) Delete(hash, reference uint32) {
	x.getTable(hash).deleteSlot(slot{hash: hash, reference: reference})
	x.count--
}

// Shrink rebuilds an index that uses less than a sixteenth of its slots.
func (x *Index) Shrink() {
	if x.slotCount <= max(16*x.count, minSlotCount) {
		return
	}
	tables := []table{x.single}
	if x.parts != nil {
		tables = x.parts[:]
	}
	count := x.count
	*x = Index{}
	x.Reserve(count)
	for _, t := range tables {
		for _, s := range t.slots {
			if s.reference != 0 {
				x.Insert(s.hash, s.reference)
			}
		}
	}
}
