package resource

import (
	"syscall"
	"time"
)

// initialUsage is not zero after an injected crash, because the kernel keeps a process's usage across execve.
var initialUsage = readUsage()

// readUsage returns zeros if the kernel does not report the usage.
func readUsage() (usage syscall.Rusage) {
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
		return syscall.Rusage{}
	}
	return usage
}

// GetProcessTime returns the processor time that the process has used since the program started.
func GetProcessTime() time.Duration {
	usage := readUsage()
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano() - initialUsage.Utime.Nano() - initialUsage.Stime.Nano())
}

// GetWrittenBytes returns the bytes that the process has written to disks since the program started.
func GetWrittenBytes() uint64 {
	const outputBlockBytes = 512
	return uint64(readUsage().Oublock-initialUsage.Oublock) * outputBlockBytes
}
