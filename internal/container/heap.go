package container

import "cmp"

// Heap is a binary min-heap. Each key is stored beside its value, so ordering reads no value. The zero value is empty.
type Heap[K cmp.Ordered, V any] struct{ entries []heapEntry[K, V] }

type heapEntry[K cmp.Ordered, V any] struct {
	key   K
	value V
}

// HasKeyUpTo reports whether the lowest key is at most limit.
func (h *Heap[K, V]) HasKeyUpTo(limit K) bool { return len(h.entries) > 0 && h.entries[0].key <= limit }

// Push adds value with key.
func (h *Heap[K, V]) Push(key K, value V) {
	index := len(h.entries)
	h.entries = append(h.entries, heapEntry[K, V]{})
	for ; index > 0 && key < h.entries[(index-1)/2].key; index = (index - 1) / 2 {
		h.entries[index] = h.entries[(index-1)/2]
	}
	h.entries[index] = heapEntry[K, V]{key: key, value: value}
}

// Pop removes and returns a value with the lowest key. h must not be empty.
func (h *Heap[K, V]) Pop() V {
	entries, last := h.entries, len(h.entries)-1
	value, index := entries[0].value, 0
	for child := 1; child < last; index, child = child, 2*child+1 {
		if child+1 < last && entries[child+1].key < entries[child].key {
			child++
		}
		if entries[last].key <= entries[child].key {
			break
		}
		entries[index] = entries[child]
	}
	entries[index] = entries[last]
	entries[last], h.entries = heapEntry[K, V]{}, entries[:last]
	return value
}

// GetMinKey returns the key of the element that Pop would return.
func (h *Heap[K, V]) GetMinKey() (key K, exists bool) {
	if len(h.entries) == 0 {
		return key, false
	}
	return h.entries[0].key, true
}
