package fsutil

import (
	"errors"
	"syscall"
)

// isMediumError matches what Linux returns in place of EIO: for a direct read, a bad sector (ENODATA) or a failed
// integrity check (EILSEQ); from ext4 and XFS, a file's metadata with a wrong checksum (EBADMSG) or structure (EUCLEAN).
func isMediumError(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno == syscall.ENODATA || errno == syscall.EILSEQ || errno == syscall.EBADMSG || errno == syscall.EUCLEAN
}
