package resource

import (
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"sync"
)

// processors has the terms of GOMAXPROCS. The runtime stops following the affinity mask and the CPU quota once a
// program has set GOMAXPROCS, so FollowLimits updates baseCount.
var processors processorState

type processorState struct {
	mutex sync.Mutex
	// baseCount is valid while addedCount is not 0 or isReduced.
	baseCount, addedCount int
	// isReduced replaces baseCount with 1.
	isReduced bool
	// isDedicated is true from FollowLimits until its context ends.
	isDedicated bool
}

func (p *processorState) updateBaseCount() {
	if p.addedCount == 0 && !p.isReduced {
		p.baseCount = runtime.GOMAXPROCS(0)
	}
}

func (p *processorState) applyCounts() {
	count := p.baseCount
	if p.isReduced {
		count = 1
	}
	runtime.GOMAXPROCS(max(count+p.addedCount, 1))
}

// AddProcessors changes GOMAXPROCS by change. The caller later subtracts what it has added.
func AddProcessors(change int) {
	processors.mutex.Lock()
	defer processors.mutex.Unlock()
	processors.updateBaseCount()
	processors.addedCount += change
	processors.applyCounts()
}

// IsDedicatedProcess reports that FollowLimits runs, so the process has one node and no other work.
func IsDedicatedProcess() bool {
	processors.mutex.Lock()
	defer processors.mutex.Unlock()
	return processors.isDedicated
}

func setDedicatedProcess(isDedicated bool) {
	processors.mutex.Lock()
	defer processors.mutex.Unlock()
	processors.isDedicated = isDedicated
}

// SetProcessorsReduced with true leaves one processor, and those of AddProcessors. With false it restores the others.
// Each change stops all goroutines briefly.
func SetProcessorsReduced(isReduced bool) {
	processors.mutex.Lock()
	defer processors.mutex.Unlock()
	processors.updateBaseCount()
	processors.isReduced = isReduced
	processors.applyCounts()
}

// GetProcessorLimit returns GOMAXPROCS without the effects of AddProcessors and SetProcessorsReduced.
func GetProcessorLimit() int {
	processors.mutex.Lock()
	defer processors.mutex.Unlock()
	processors.updateBaseCount()
	return processors.baseCount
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
	processors.applyCounts()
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
