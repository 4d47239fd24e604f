package resource

import (
	"os"
	"runtime"
	"sync"
)

var processorMutex sync.Mutex

// AddProcessors changes GOMAXPROCS by change. The caller later subtracts what it has added.
func AddProcessors(change int) {
	processorMutex.Lock()
	defer processorMutex.Unlock()
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0)+change, 1))
}

// ReserveKernelCore lowers a default GOMAXPROCS that would use all of three or more cores. The kernel needs most of a
// core for a loaded node's packets, and a thread that waits behind it keeps its goroutines waiting (journal/thread-wake-ups.md).
func ReserveKernelCore() {
	if needsKernelCore(os.Getenv("GOMAXPROCS"), runtime.GOMAXPROCS(0), runtime.NumCPU()) {
		AddProcessors(-1)
	}
}

func needsKernelCore(variable string, processorCount, coreCount int) bool {
	return variable == "" && processorCount == coreCount && coreCount >= 3
}
