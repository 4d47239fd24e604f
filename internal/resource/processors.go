package resource

import (
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"sync"
)

// processors has the two terms of GOMAXPROCS. The runtime stops following the affinity mask and the CPU quota once a
// program has set GOMAXPROCS, so FollowLimits updates baseCount.
var processors struct {
	mutex sync.Mutex
	// baseCount is valid while addedCount is not 0.
	baseCount, addedCount int
}

// AddProcessors changes GOMAXPROCS by change. The caller later subtracts what it has added.
func AddProcessors(change int) {
	processors.mutex.Lock()
	defer processors.mutex.Unlock()
	if processors.addedCount == 0 {
		processors.baseCount = runtime.GOMAXPROCS(0)
	}
	processors.addedCount += change
	runtime.GOMAXPROCS(max(processors.baseCount+processors.addedCount, 1))
}

// resetProcessors derives GOMAXPROCS from the current affinity mask and CPU quota, unless the environment sets it.
func resetProcessors() {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	processors.mutex.Lock()
	defer processors.mutex.Unlock()
	runtime.SetDefaultGOMAXPROCS()
	processors.baseCount = reserveKernelCore(runtime.GOMAXPROCS(0), countCores())
	runtime.GOMAXPROCS(max(processors.baseCount+processors.addedCount, 1))
}

// reserveKernelCore lowers a processorCount that would use all of three or more cores. The kernel needs most of a
// core for a loaded node's packets, and a thread that waits behind it keeps its goroutines waiting (journal/thread-wake-ups.md).
func reserveKernelCore(processorCount, coreCount int) int {
	if processorCount == coreCount && coreCount >= 3 {
		return processorCount - 1
	}
	return processorCount
}

// describeProcessorLimits returns a text that changes with the runtime's default GOMAXPROCS. Asking the runtime for that
// default would stop all goroutines.
func describeProcessorLimits(root fs.FS) string {
	return fmt.Sprint(countCores(), readCgroupFiles(root, "", "cpu.max"),
		readCgroupFiles(root, "cpu", "cpu.cfs_quota_us"), readCgroupFiles(root, "cpu", "cpu.cfs_period_us"))
}
