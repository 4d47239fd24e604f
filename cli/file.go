package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/galloway-freight/fencetx/internal/archivefile"
	"github.com/galloway-freight/fencetx/internal/durablefile"
)

const outputFileMode = 0o600

// WriteFile creates or replaces the file at path with what write writes, atomically and durably. If
// write fails, path is unchanged. Only its owner can read the file. Call CheckFileKind first.
func WriteFile(path string, write func(output io.Writer) error) error {
	if err := durablefile.CheckOutputPath(path); err != nil {
		return WithExitCode(err, ExitUsage)
	}
	return durablefile.Replace(path, outputFileMode, write)
}

// ErrFileReplaced means that another writer has replaced the file during WriteSnapshotFile.
var ErrFileReplaced = errors.New("another command has replaced the file, possibly with a later snapshot")

// WriteSnapshotFile is WriteFile for a write that opens a snapshot. It fails with ErrFileReplaced unless path is still the
// file from before that call, so an earlier snapshot never replaces a later one.
func WriteSnapshotFile(ctx context.Context, path string, write func(output io.Writer) error) error {
	if err := durablefile.CheckOutputPath(path); err != nil {
		return WithExitCode(err, ExitUsage)
	}
	previous, err := os.Stat(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durablefile.ReplaceChecked(ctx, path, outputFileMode, write, func() error {
		current, err := os.Stat(path)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return nil
		// A second replacement may reuse the inode.
		case err == nil && (!os.SameFile(previous, current) || !previous.ModTime().Equal(current.ModTime())):
			return fmt.Errorf("output path %q: %w", path, ErrFileReplaced)
		default:
			return err
		}
	})
}

// CheckFileKind keeps a command from overwriting an unrelated file. It returns a usage error if the file at
// path is not empty and starts with none of prefixes. kind describes a file that starts with one, such as "a backup".
// It also refuses a file of an archive or of a chain of backups, whose content no other file has.
func CheckFileKind(path, kind string, prefixes ...string) error {
	if name := filepath.Base(durablefile.ResolveLinks(path)); archivefile.IsFileName(name) || generatedNamePattern.MatchString(name) {
		return WithExitCode(fmt.Errorf("output path %q names a file of an archive or of backup --incremental; choose another path", path), ExitUsage)
	}
	if err := durablefile.CheckKind(path, kind, prefixes...); err != nil {
		return WithExitCode(err, ExitUsage)
	}
	return nil
}
