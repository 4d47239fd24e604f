//go:build amd64 || arm64

package prefetch

import "unsafe"

// prefetchRange prefetches each 64-byte line that overlaps the byteCount bytes at start.
//
//go:noescape
func prefetchRange(start unsafe.Pointer, byteCount uintptr)
