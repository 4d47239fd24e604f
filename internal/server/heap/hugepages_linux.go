package heap

import (
	"runtime/debug"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxAdvisedBytes bounds the address range that gets huge pages.
const maxAdvisedBytes = 2 << 30

// adviseHugePages marks the start of the heap for transparent huge pages, which many distributions
// grant only on request. The runtime has no such setting, but it allocates the lowest free addresses
// first, and the mark outlives the object. journal/cpu-per-booking.md has the gain.
// It returns the ascending addresses of the marked chunks.
func adviseHugePages(byteCount uint64) (addresses []uintptr) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	chunks := make([][]byte, min(byteCount, maxAdvisedBytes)/advisedChunkBytes)
	for index := range chunks {
		chunks[index] = make([]byte, advisedChunkBytes)
		markHugePages(chunks[index])
		addresses = append(addresses, uintptr(unsafe.Pointer(&chunks[index][0])))
	}
	clear(chunks)
	debug.FreeOSMemory()
	slices.Sort(addresses)
	return addresses
}

// populateChunk makes a chunk resident and keeps its content. The runtime never unmaps a part of its heap.
func populateChunk(address uintptr) {
	// Linux before 5.14 refuses the advice, which changes only the speed.
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, advisedChunkBytes, unix.MADV_POPULATE_WRITE)
}

func markHugePages(memory []byte) {
	// A kernel without transparent huge pages refuses the advice, which changes only the speed.
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
}
