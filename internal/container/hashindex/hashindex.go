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

// slot is free if reference is 0.
type slot struct{ hash, reference uint32 }

// Index uses linear probing and is at most half full. References are not 0. The zero value is empty.
type Index struct {
	slots []slot
	count int
}

// GetCount returns the number of references.
func (x *Index) GetCount() int { return x.count }

// GetMemoryBytes returns the size of the slots.
func (x *Index) GetMemoryBytes() int { return len(x.slots) * int(unsafe.Sizeof(slot{})) }

// Prefetch prefetches the first slot for hash.
func (x *Index) Prefetch(hash uint32) {
	if x.slots != nil {
		prefetch.Value(&x.slots[int(hash)&(len(x.slots)-1)])
	}
}

// Peek returns the first reference with hash, or 0. It is almost always the result of Find, so the caller can prefetch its element.
func (x *Index) Peek(hash uint32) uint32 {
	return x.Find(hash, func(uint32) bool { return true })
}

// Find returns the reference with hash for which isMatch is true, or 0.
func (x *Index) Find(hash uint32, isMatch func(reference uint32) bool) uint32 {
	if x.slots == nil {
		return 0
	}
	for index, mask := int(hash), len(x.slots)-1; ; index++ {
		if s := x.slots[index&mask]; s.reference == 0 || (s.hash == hash && isMatch(s.reference)) {
			return s.reference
		}
	}
}

// Reserve makes room for count references.
func (x *Index) Reserve(count int) {
	length := max(len(x.slots), 16)
	for length < 2*count {
		length *= 2
	}
	if length == len(x.slots) {
		return
	}
	old := x.slots
	x.slots = make([]slot, length)
	for _, s := range old {
		if s.reference != 0 {
			x.insertSlot(s)
		}
	}
}

func (x *Index) insertSlot(s slot) {
	index, mask := int(s.hash), len(x.slots)-1
	for x.slots[index&mask].reference != 0 {
		index++
	}
	x.slots[index&mask] = s
}

// Insert adds a reference.
func (x *Index) Insert(hash, reference uint32) {
	if x.count++; 2*x.count > len(x.slots) {
		x.Reserve(x.count)
	}
	x.insertSlot(slot{hash: hash, reference: reference})
}

// Delete removes a reference that is present.
func (x *Index) Delete(hash, reference uint32) {
	mask := len(x.slots) - 1
	hole := int(hash) & mask
	for x.slots[hole].reference != reference {
		hole = (hole + 1) & mask
	}
	// A later slot moves into the hole if its probe sequence passes through it.
	for index := (hole + 1) & mask; x.slots[index].reference != 0; index = (index + 1) & mask {
		if (index-int(x.slots[index].hash))&mask >= (index-hole)&mask {
			x.slots[hole], hole = x.slots[index], index
		}
	}
	x.slots[hole] = slot{}
	x.count--
}
