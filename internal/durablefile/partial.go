package durablefile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
)

// createPartial creates the temporary file of a replacement of path, and removes those that killed processes have
// left. A writer locks its file before the first write, so an unlocked one with content has no writer.
func createPartial(path string) (*os.File, error) {
	directory, name := filepath.Dir(path), filepath.Base(path)
	file, err := os.CreateTemp(directory, name+".*.partial")
	if err != nil {
		return nil, err
	}
	// Without locks, as on some network file systems, an abandoned file cannot be recognized.
	if lockFile(file, lockExclusive) == nil {
		removeAbandonedFiles(directory, name)
	}
	return file, nil
}

// removeAbandonedFiles takes the empty name for any. It ignores errors: another user's file must not prevent the replacement.
func removeAbandonedFiles(directory, name string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if match := partialPattern.FindStringSubmatch(entry.Name()); match == nil || name != "" && match[1] != name {
			continue
		}
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			_ = removeUnlockedFile(filepath.Join(directory, entry.Name()))
		}
	}
}

var partialPattern = regexp.MustCompile(`^(.+)\.[0-9]+\.partial$`)

func removeUnlockedFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	err = lockFile(file, tryLockShared)
	if err == nil {
		err = os.Remove(path)
	}
	return errors.Join(err, file.Close())
}

// LockDirectory excludes other callers until the result is closed, and removes the temporary files that killed processes
// have left at path. On a file system without locks it does neither.
func LockDirectory(path string) (io.Closer, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	err = lockFile(directory, tryLockExclusive)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, errors.Join(fmt.Errorf("directory %s is locked by another process", path), directory.Close())
	}
	if err == nil {
		removeAbandonedFiles(path, "")
	}
	return directory, nil
}
