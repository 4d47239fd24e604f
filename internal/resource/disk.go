package resource

import "golang.org/x/sys/unix"

// ReadDiskSpace returns the size of the file system of directory, and the part of it that the process can still write.
func ReadDiskSpace(directory string) (totalBytes, availableBytes uint64, _ error) {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(directory, &fileSystem); err != nil {
		return 0, 0, err
	}
	return fileSystem.Blocks * uint64(fileSystem.Bsize), fileSystem.Bavail * uint64(fileSystem.Bsize), nil
}
