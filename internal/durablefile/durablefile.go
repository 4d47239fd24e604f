// Package durablefile replaces, creates and removes files so that the change survives a power failure.
//
// Invariant: a reader, also after a crash, finds the old content or the new. Once a function has
// returned nil, it finds the new. On a file system that cannot sync a directory, a crash may restore the old.
package durablefile

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

const bufferBytes = 64 << 10

// syncFile is a variable so that a test can record the order of the syncs.
var syncFile = (*os.File).Sync

// Replace creates or replaces the file at path with what write writes. If write fails, path is unchanged.
// A symbolic link at path stays, and its target is replaced. The file never has permissions beyond mode.
func Replace(path string, mode fs.FileMode, write func(output io.Writer) error) error {
	return replaceFiles([]string{path}, mode, func(outputs []io.Writer) error { return write(outputs[0]) }, func(rename func() error) error { return rename() })
}

// ReplaceChecked is Replace, but leaves path unchanged if check fails. check runs after write, and no other ReplaceChecked
// changes path between it and the replacement, unless the file system has no locks.
func ReplaceChecked(ctx context.Context, path string, mode fs.FileMode, write func(output io.Writer) error, check func() error) error {
	return ReplaceAllChecked(ctx, []string{path}, mode, func(outputs []io.Writer) error { return write(outputs[0]) }, check)
}

// ReplaceAllChecked is ReplaceChecked for several files, with all their locks from before check until after the last
// replacement. A crash or a failed rename can leave only some replaced.
func ReplaceAllChecked(ctx context.Context, paths []string, mode fs.FileMode, write func(outputs []io.Writer) error, check func() error) error {
	lockPaths, err := sortLockPaths(paths)
	if err != nil {
		return err
	}
	return replaceFiles(paths, mode, write, func(rename func() error) error {
		for index, path := range lockPaths {
			if slices.ContainsFunc(lockPaths[:index], func(lockedPath string) bool { return hasSameLock(lockedPath, path) }) {
				return fmt.Errorf("the output paths %q name one file", paths)
			}
			unlock, err := lockReplacement(ctx, path)
			if err != nil {
				return err
			}
			defer unlock()
		}
		if err := check(); err != nil {
			return err
		}
		return rename()
	})
}

// ResolveLinks returns the path of the file that Replace replaces.
func ResolveLinks(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	}
	return path
}

// replaceFiles calls commit once every temporary file is durable.
func replaceFiles(paths []string, mode fs.FileMode, write func(outputs []io.Writer) error, commit func(rename func() error) error) (err error) {
	var files []*os.File
	var targets []string
	var outputs []io.Writer
	renamedCount := 0
	// A file stays open, and so locked, for as long as it has its temporary name.
	defer func() {
		for index, file := range files {
			if index < renamedCount {
				err = errors.Join(err, file.Close(), syncParent(targets[index]))
			} else {
				err = errors.Join(err, os.Remove(file.Name()), file.Close())
			}
		}
	}()
	for _, path := range paths {
		target := ResolveLinks(path)
		file, err := createPartial(target)
		if err != nil {
			return err
		}
		files, targets, outputs = append(files, file), append(targets, target), append(outputs, bufio.NewWriterSize(file, bufferBytes))
	}
	if err := write(slices.Clone(outputs)); err != nil {
		return err
	}
	for index, file := range files {
		if err := errors.Join(outputs[index].(*bufio.Writer).Flush(), file.Chmod(mode), syncFile(file)); err != nil {
			return err
		}
	}
	return commit(func() error {
		for ; renamedCount < len(files); renamedCount++ {
			if err := os.Rename(files[renamedCount].Name(), targets[renamedCount]); err != nil {
				return err
			}
		}
		return nil
	})
}

// ReplaceContent is Replace for content that is in memory.
func ReplaceContent(path string, mode fs.FileMode, content []byte) error {
	return Replace(path, mode, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
}

// CreateDirectory creates the directory at path and its missing ancestors.
func CreateDirectory(path string, mode fs.FileMode) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || filepath.Dir(path) == path {
		return os.MkdirAll(path, mode)
	}
	if err := CreateDirectory(filepath.Dir(path), mode); err != nil {
		return err
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return syncParent(path)
}

// CreateLink gives the file at path the second name linkPath, unless it has that name already.
func CreateLink(path, linkPath string) error {
	if err := os.Link(path, linkPath); err != nil {
		if info, statErr := os.Stat(path); statErr != nil || !hasPath(info, linkPath) {
			return err
		}
	}
	return syncParent(linkPath)
}

// ReplaceWithLink makes linkPath a second name of the file at path, in place of any file that it names. It writes a
// copy instead if the file system refuses the link.
func ReplaceWithLink(path, linkPath string) error {
	info, err := os.Stat(path)
	if err != nil || hasPath(info, linkPath) {
		return err
	}
	target := ResolveLinks(linkPath)
	temporaryPath := target + ".link"
	if err := Remove(temporaryPath); err != nil {
		return err
	}
	if os.Link(ResolveLinks(path), temporaryPath) == nil {
		return errors.Join(os.Rename(temporaryPath, target), syncParent(target))
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return ReplaceContent(linkPath, info.Mode().Perm(), content)
}

// Remove removes the file at path, if there is one.
func Remove(path string) error {
	err := os.Remove(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	return syncParent(path)
}

// syncParent makes the directory entry of path durable, unless the file system has no such operation.
func syncParent(path string) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	err = syncFile(directory)
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		// fsync(2) reports EINVAL for a file that does not support synchronization.
		err = nil
	}
	return errors.Join(err, directory.Close())
}
