package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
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

var errFileReplaced = errors.New("another command has replaced the file, possibly with a later snapshot")

// WriteSnapshotFiles is WriteFile for the files of one snapshot, which write must open. If another call replaces one of
// them meanwhile, it replaces none and returns an error after which RetryLostSnapshot starts again.
func WriteSnapshotFiles(ctx context.Context, paths []string, write func(outputs []io.Writer) error) error {
	previous := make([]os.FileInfo, len(paths))
	for index, path := range paths {
		if err := durablefile.CheckOutputPath(path); err != nil {
			return WithExitCode(err, ExitUsage)
		}
		// nil equals no file.
		previous[index], _ = os.Stat(path)
	}
	return durablefile.ReplaceAllChecked(ctx, paths, outputFileMode, write, func() error {
		for index, path := range paths {
			switch current, err := os.Stat(path); {
			case errors.Is(err, os.ErrNotExist):
			case err != nil:
				return err
			// A second replacement may reuse the inode.
			case !os.SameFile(previous[index], current) || !previous[index].ModTime().Equal(current.ModTime()):
				return fmt.Errorf("output path %q: %w", path, errFileReplaced)
			}
		}
		return nil
	})
}

// CheckFileKind keeps a command from overwriting an unrelated file. It returns a usage error if the file at
// path is not empty and starts with none of prefixes. kind describes a file that starts with one, such as "a backup".
// It also refuses a file of an archive or of a chain of backups, whose content no other file has.
func CheckFileKind(path, kind string, prefixes ...string) error {
	if err := checkReservedName(durablefile.ResolveLinks(path)); err != nil {
		return err
	}
	if err := durablefile.CheckKind(path, kind, prefixes...); err != nil {
		return WithExitCode(err, ExitUsage)
	}
	return nil
}

func checkReservedName(path string) error {
	if name := filepath.Base(path); archivefile.IsFileName(name) || generatedNamePattern.MatchString(name) {
		return WithExitCode(fmt.Errorf("output path %q names a file of an archive or of backup --incremental; choose another path", path), ExitUsage)
	}
	return nil
}
