package resource

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// countCores returns the size of the process's current affinity mask. runtime.NumCPU is its size at the start.
func countCores() int {
	var mask unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &mask); err != nil {
		return runtime.NumCPU()
	}
	return mask.Count()
}

// readAffinity returns whether the process may run on a core.
func readAffinity() func(core int) bool {
	var mask unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &mask); err != nil {
		return func(int) bool { return true }
	}
	return mask.IsSet
}
