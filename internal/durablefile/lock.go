package durablefile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

const (
	lockPollInterval = 20 * time.Millisecond
	lockSuffix       = ".rename-lock"
)

// AwaitLock takes an exclusive lock, which ends when file is closed.
func AwaitLock(ctx context.Context, file *os.File) error {
	for {
		if err := lockFile(file, tryLockExclusive); !errors.Is(err, syscall.EWOULDBLOCK) {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s is locked by another process: %w", file.Name(), context.Cause(ctx))
		case <-time.After(lockPollInterval):
		}
	}
}

// lockReplacement excludes its other callers for path, by a file that exists only meanwhile.
func lockReplacement(ctx context.Context, path string) (unlock func(), _ error) {
	for {
		file, err := os.OpenFile(path+lockSuffix, os.O_CREATE|os.O_RDWR, 0o600)
		if err != nil {
			return nil, err
		}
		// Any other error means that the file system has no locks.
		if err := AwaitLock(ctx, file); err != nil && ctx.Err() != nil {
			return nil, errors.Join(err, file.Close())
		}
		if !isUnlinked(file) {
			// The next caller takes over a file that stays.
			return func() { _, _ = os.Remove(file.Name()), file.Close() }, nil
		}
		if err := file.Close(); err != nil {
			return nil, err
		}
	}
}

// sortLockPaths returns the targets of paths in an order that is the same for every process.
func sortLockPaths(paths []string) (sorted []string, _ error) {
	for _, path := range paths {
		directory, name := filepath.Split(ResolveLinks(path))
		// The second resolution is for the working directory.
		directory, err := filepath.Abs(ResolveLinks(directory + "."))
		if err != nil {
			return nil, err
		}
		sorted = append(sorted, filepath.Join(ResolveLinks(directory), name))
	}
	slices.Sort(sorted)
	return sorted, nil
}

// hasSameLock requires that the caller has the lock of lockedPath.
func hasSameLock(lockedPath, path string) bool {
	info, err := os.Stat(lockedPath + lockSuffix)
	return err == nil && hasPath(info, path+lockSuffix)
}

// isUnlinked reports whether another process has removed file since it was opened.
func isUnlinked(file *os.File) bool {
	info, err := file.Stat()
	return err == nil && !hasPath(info, file.Name())
}

func hasPath(info fs.FileInfo, path string) bool {
	current, err := os.Stat(path)
	return err == nil && os.SameFile(info, current)
}

// LockDirectory excludes other callers until the result is closed, and removes the temporary files that killed processes
// have left at path. On a file system without locks it does neither.
func LockDirectory(path string) (io.Closer, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if errors.Is(lockFile(directory, tryLockExclusive), syscall.EWOULDBLOCK) {
		return nil, errors.Join(fmt.Errorf("directory %s is locked by another process", path), directory.Close())
	}
	RemoveAbandonedFiles(path, func(string) bool { return true })
	return directory, nil
}
