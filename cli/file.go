package cli

import (
	"fmt"
	"io"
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
