//go:build unix

package durablefile

import (
	"os"
	"syscall"
)

const (
	lockExclusive    = syscall.LOCK_EX
	tryLockShared    = syscall.LOCK_SH | syscall.LOCK_NB
	tryLockExclusive = syscall.LOCK_EX | syscall.LOCK_NB
)

func lockFile(file *os.File, mode int) error { return syscall.Flock(int(file.Fd()), mode) }
