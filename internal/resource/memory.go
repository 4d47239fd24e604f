// Package resource reads the limits that the operating system sets on this process, and follows their changes.
package resource

import (
	"io/fs"
	"math"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// memoryLimit and killLimit are 0 until the first call of GetMemoryLimit.
var memoryLimit, killLimit atomic.Uint64

// GetKillLimit returns the memory at which the kernel kills or throttles the process: the machine's, or its cgroup's limit.
func GetKillLimit() uint64 {
	GetMemoryLimit()
	return killLimit.Load()
}

// GetResidentBytes returns the memory of the process that no file backs, or 0 on a system without /proc.
func GetResidentBytes() uint64 {
	const residentIndex, sharedIndex = 1, 2
	byteCounts := readMemoryStatistics(os.DirFS("/"))
	return byteCounts[residentIndex] - min(byteCounts[sharedIndex], byteCounts[residentIndex])
}

// GetMemoryLimit returns the smallest of GOMEMLIMIT, the machine's memory, the limits of the process's cgroup, and what
// RLIMIT_AS and RLIMIT_DATA leave for the heap. FollowLimits keeps it current.
func GetMemoryLimit() uint64 {
	if limit := memoryLimit.Load(); limit != 0 {
		return limit
	}
	memoryLimit.CompareAndSwap(0, readMemoryLimit())
	return memoryLimit.Load()
}

// memoryBaseline has what must be read before the process sizes itself: GOMEMLIMIT, and the mapped bytes.
type memoryBaseline struct {
	runtimeLimit, addressSpaceBytes, dataBytes uint64
}

var getMemoryBaseline = sync.OnceValue(func() memoryBaseline {
	baseline := readMappedBytes(os.DirFS("/"))
	baseline.runtimeLimit = uint64(debug.SetMemoryLimit(-1))
	return baseline
})

func readMemoryLimit() uint64 {
	baseline := getMemoryBaseline()
	// FromCgroup also finds a cgroup file system with an unusual mount point.
	killLimit.Store(findMinimum(readCgroupMemoryLimit(os.DirFS("/")), memlimit.FromCgroup, memlimit.FromSystem))
	return max(min(baseline.runtimeLimit, killLimit.Load(),
		getHeapShare(readRlimit(syscall.RLIMIT_AS), baseline.addressSpaceBytes),
		getHeapShare(readRlimit(syscall.RLIMIT_DATA), baseline.dataBytes)), 1)
}

// readCgroupMemoryLimit includes memory.high, above which the kernel throttles the process for longer than an election
// timeout. The value "max" does not parse, and sets no limit.
func readCgroupMemoryLimit(root fs.FS) uint64 {
	limit := uint64(math.MaxUint64)
	for _, content := range slices.Concat(readCgroupFiles(root, "", "memory.max"), readCgroupFiles(root, "", "memory.high")) {
		if value, err := strconv.ParseUint(content, 10, 64); err == nil {
			limit = min(limit, value)
		}
	}
	return limit
}

func readMappedBytes(root fs.FS) memoryBaseline {
	const sizeIndex, dataIndex = 0, 5
	byteCounts := readMemoryStatistics(root)
	return memoryBaseline{addressSpaceBytes: byteCounts[sizeIndex], dataBytes: byteCounts[dataIndex]}
}

// readMemoryStatistics returns the first fields of statm in bytes, or zeros on a system without /proc.
func readMemoryStatistics(root fs.FS) (byteCounts [6]uint64) {
	content, _ := fs.ReadFile(root, "proc/self/statm")
	fields := strings.Fields(string(content))
	for index := range min(len(fields), len(byteCounts)) {
		pageCount, _ := strconv.ParseUint(fields[index], 10, 64)
		byteCounts[index] = pageCount * uint64(os.Getpagesize())
	}
	return byteCounts
}

// getHeapShare returns the memory limit under an rlimit of which usedBytes were mapped at the start. An rlimit counts
// mappings, so the other half is left for thread stacks and for the pages that the runtime has released but not unmapped.
func getHeapShare(rlimit, usedBytes uint64) uint64 {
	return (rlimit - min(usedBytes, rlimit)) / 2
}

// readRlimit returns the soft limit of a resource. A failure leaves no limit.
func readRlimit(resource int) uint64 {
	limit := syscall.Rlimit{Cur: math.MaxUint64}
	_ = syscall.Getrlimit(resource, &limit)
	return limit.Cur
}

// findMinimum skips each provider that fails, which is how it reports the absence of a limit.
func findMinimum(limit uint64, providers ...memlimit.Provider) uint64 {
	for _, readLimit := range providers {
		if value, err := readLimit(); err == nil {
			limit = min(limit, value)
		}
	}
	return limit
}
