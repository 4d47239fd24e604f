package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/builtin/backup"
	"github.com/galloway-freight/fencetx/internal/durablefile"
)

// writeBackupFile is WriteFile for a backup, which replaces only one that it succeeds.
func writeBackupFile(ctx context.Context, command *cobra.Command, client *fencetx.Client, path string, baseChain []string) (summary fencetx.BackupSummary, _ error) {
	if err := durablefile.CheckOutputPath(path); err != nil {
		return summary, WithExitCode(err, ExitUsage)
	}
	write := func(output io.Writer) error {
		progress := NewProgress(command)
		defer progress.Clear()
		return readFiles(baseChain, func(chain []io.Reader) (err error) {
			summary, err = client.WriteIncrementalBackup(ctx, output, chain, progress.ReportRecords)
			return err
		})
	}
	err := durablefile.ReplaceChecked(ctx, path, outputFileMode, write, func() error {
		return prepareReplacement(command, durablefile.ResolveLinks(path), summary.Header)
	})
	return summary, err
}

// prepareReplacement returns an error unless next succeeds the backup at path. If that has commits which next may lack, it
// gets a second name.
func prepareReplacement(command *cobra.Command, path string, next backup.Header) error {
	previous, err := readBackupHeader(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, backup.ErrDamaged) {
		return nil
	} else if err != nil {
		return err
	}
	if err := readFiles([]string{path}, func(inputs []io.Reader) error {
		if backup.IsEmpty(inputs[0]) {
			next = next.AssumeRestoredFrom(previous)
		}
		return nil
	}); err != nil {
		return err
	}
	if err := next.CheckSuccessor(previous); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if next.IncludesCommits(previous) {
		return nil
	}
	keptPath := path + "." + previous.ID
	if err := durablefile.CreateLink(path, keptPath); err != nil {
		return fmt.Errorf("move %s away, because it may have commits that this cluster lacks: %w", path, err)
	}
	command.PrintErrf("warning: %s stays as %s, because it may be of another cluster, and this one was not restored from it\n", path, keptPath)
	return nil
}
