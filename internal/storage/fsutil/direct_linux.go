package fsutil

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// EnableDirectIO makes writes to file bypass the page cache, which saves a copy and keeps the log
// from evicting other data. Durability does not depend on it: every write is still synced.
func EnableDirectIO(file vfs.File) {
	if file.Fd() == vfs.InvalidFd {
		return
	}
	// A file system without direct I/O rejects the flag, and the file stays buffered.
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
}
