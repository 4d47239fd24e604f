package replication

import (
	"sync"

	"github.com/galloway-freight/fencetx/internal/container"
)

// bufferPool has a *[]byte for each unused buffer of an uncompressed entry. An executor seals an entry, and the
// loop proposes it.
var bufferPool sync.Pool

// getBuffer returns an empty buffer, which may be nil.
func getBuffer() []byte {
	if buffer, isPooled := bufferPool.Get().(*[]byte); isPooled {
		return *buffer
	}
	return nil
}

// RecycleEntry reuses the memory of an entry that a Batcher has proposed. The caller must keep no reference to it.
func RecycleEntry(entry []byte) {
	container.PoisonBytes(entry)
	if cap(entry) <= maxCompressedBytes {
		bufferPool.Put(new(entry[:0]))
	}
}
