package continuous_test

import (
	"os"
	"syscall"
	"testing"

	"go.uber.org/goleak"
)

// TestMain puts the nodes' data in memory if there is space. On a disk most of the time goes to fsync, on which only
// a power failure depends.
func TestMain(m *testing.M) {
	const memoryDirectory, minFreeBytes = "/dev/shm", 4 << 30
	var stats syscall.Statfs_t
	if syscall.Statfs(memoryDirectory, &stats) == nil && float64(stats.Bavail)*float64(stats.Bsize) >= minFreeBytes {
		if err := os.Setenv("TMPDIR", memoryDirectory); err != nil {
			panic(err)
		}
	}
	goleak.VerifyTestMain(m)
}
