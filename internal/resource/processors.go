package resource

import (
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
