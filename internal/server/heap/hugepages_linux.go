package heap

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	// maxAdvisedBytes bounds the address range that gets huge pages.
	maxAdvisedBytes = 1 << 30
	// advisedChunkBytes bounds the memory that is touched: the runtime clears a whole object if one of its pages was used before.
	advisedChunkBytes = 4 << 20
)

// adviseHugePages marks the start of the heap for transparent huge pages, which many distributions
// grant only on request. The runtime has no such setting, but it allocates the lowest free addresses
// first, and the mark outlives the object. journal/cpu-per-booking.md has the gain.
func adviseHugePages(byteCount uint64) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	chunks := make([][]byte, min(byteCount, maxAdvisedBytes)/advisedChunkBytes)
	for index := range chunks {
		chunks[index] = make([]byte, advisedChunkBytes)
		markHugePages(chunks[index])
	}
	clear(chunks)
	debug.FreeOSMemory()
}

func markHugePages(memory []byte) {
	// A kernel without transparent huge pages refuses the advice, which changes only the speed.
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
}
