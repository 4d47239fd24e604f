package cli

import (
	"io"

	"github.com/galloway-freight/fencetx/internal/durablefile"
)

// WriteFile creates or replaces the file at path with what write writes, atomically and durably. If
// write fails, path is unchanged. Only its owner can read the file. Call CheckFileKind first.
func WriteFile(path string, write func(output io.Writer) error) error {
	if err := durablefile.CheckOutputPath(path); err != nil {
		return WithExitCode(err, ExitUsage)
	}
	return durablefile.Replace(path, 0o600, write)
}

// CheckFileKind keeps a command from overwriting an unrelated file. It returns a usage error if the file at
// path is not empty and starts with none of prefixes. kind describes a file that starts with one, such as "a backup".
func CheckFileKind(path, kind string, prefixes ...string) error {
	if err := durablefile.CheckKind(path, kind, prefixes...); err != nil {
		return WithExitCode(err, ExitUsage)
	}
	return nil
}
