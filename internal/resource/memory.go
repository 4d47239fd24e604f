// Package resource reads the limits that the operating system sets on this process.
package resource

import (
	"runtime/debug"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// GetMemoryLimit returns the smallest of GOMEMLIMIT, the machine's memory and the limit of the process's cgroup,
// version 1 or 2, as they were at the first call.
var GetMemoryLimit = sync.OnceValue(func() uint64 {
	return findMinimum(uint64(debug.SetMemoryLimit(-1)), memlimit.FromCgroup, memlimit.FromSystem)
})

// findMinimum skips each provider that fails, which is how it reports the absence of a limit.
func findMinimum(limit uint64, providers ...memlimit.Provider) uint64 {
	for _, readLimit := range providers {
		if value, err := readLimit(); err == nil {
			limit = min(limit, value)
		}
	}
	return limit
}
