package heap

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// advisedBytes is the address range that gets huge pages. It is never touched here, so it uses no memory.
const advisedBytes = 1 << 30

// adviseHugePages marks the start of the heap for transparent huge pages, which many distributions
// grant only on request. The runtime has no such setting, but it allocates the lowest free addresses
// first, and the mark outlives the object. journal/cpu-per-booking.md has the gain.
func adviseHugePages() {
	markHugePages(make([]byte, advisedBytes))
	debug.FreeOSMemory()
}

func markHugePages(memory []byte) {
	// A kernel without transparent huge pages refuses the advice, which changes only the speed.
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
}
