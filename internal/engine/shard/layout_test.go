package shard

import (
	"testing"
	"unsafe"
)

// An object whose size is a multiple of the cache line is aligned to it, so one more byte costs two lines.
func TestHotObjectsFillWholeCacheLines(t *testing.T) {
	if actual := unsafe.Sizeof(cachedRecord{}); actual > 3*64 {
		t.Errorf("a cachedRecord has %d bytes, expected at most 3 cache lines", actual)
	}
	if actual := unsafe.Sizeof(directRead{}); actual > 3*64 {
		t.Errorf("a directRead has %d bytes, expected at most 3 cache lines", actual)
	}
	if actual := unsafe.Sizeof(transaction{}); actual > 7*64 {
		t.Errorf("a transaction has %d bytes, expected at most 7 cache lines", actual)
	}
}
