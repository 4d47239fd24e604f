// Package prefetch starts loading memory into the processor's cache without waiting for it. A caller
// that prefetches for a whole batch, one level of pointers at a time, overlaps the batch's cache misses.
//
// A prefetch has no other effect, and a nil pointer is allowed. It does nothing on architectures
// other than amd64 and arm64.
package prefetch

import "unsafe"

// maxSliceBytes bounds the prefix of a slice or string that is prefetched, and so the cost of a call.
const maxSliceBytes = 2048

// Value prefetches *pointer.
func Value[T any](pointer *T) {
	if pointer != nil {
		prefetchRange(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer))
	}
}

// Slice prefetches the first elements of slice.
func Slice[T any](slice []T) {
	if len(slice) > 0 {
		prefetchRange(unsafe.Pointer(unsafe.SliceData(slice)), min(uintptr(len(slice))*unsafe.Sizeof(slice[0]), maxSliceBytes))
	}
}

// String prefetches the first bytes of text.
func String(text string) { Slice(unsafe.Slice(unsafe.StringData(text), len(text))) }
