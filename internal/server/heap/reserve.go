package heap

import (
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// reservedBytes is the argument of the last Reserve.
var reservedBytes atomic.Uint64

// Reserve lets a tuned heap grow by at least byteCount between collections, within the memory limit. It makes that much
// memory resident, and half as much again for the live heap and for what is allocated during a collection.
// On a virtual machine the first use of a page can take milliseconds, during which other allocations wait.
func Reserve(byteCount int) {
	const chunkBytes = 64 << 20
	byteCount = min(byteCount, int(getSoftLimit()/2))
	reservedBytes.Store(uint64(byteCount))
	memory, pageBytes := make([]byte, byteCount+byteCount/2), os.Getpagesize()
	markHugePages(memory)
	var writers sync.WaitGroup
	for chunk := range slices.Chunk(memory, chunkBytes) {
		writers.Go(func() {
			for offset := 0; offset < len(chunk); offset += pageBytes {
				chunk[offset] = 1
			}
		})
	}
	writers.Wait()
	runtime.GC()
}
