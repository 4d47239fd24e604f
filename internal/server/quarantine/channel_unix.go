//go:build unix

package quarantine

import (
	"os"
	"syscall"
)

// openCrashChannel returns a connected pair of blocking sockets with the least buffer. On Linux that holds about six writes,
// and the runtime prints a stack in more, so the crashing process cannot exit before reader has been read.
func openCrashChannel() (reader, writer *os.File, _ error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	for _, descriptor := range descriptors {
		syscall.CloseOnExec(descriptor)
		// With a larger buffer, the report only races with the first retry.
		_ = syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_SNDBUF, 1)
	}
	return os.NewFile(uintptr(descriptors[0]), "crash output"), os.NewFile(uintptr(descriptors[1]), "crash output"), nil
}
