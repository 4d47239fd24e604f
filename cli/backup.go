package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/builtin/backup"
)

// maxSnapshotAttempts allows for a failover, the return of the leadership, and a second pair of them.
const maxSnapshotAttempts = 5

// backupTimeFormat is RFC 3339 with milliseconds.
const backupTimeFormat = "2006-01-02T15:04:05.000Z07:00"

// RetryLostSnapshot calls read, which opens a snapshot, and calls it again if a shard loses that
// snapshot or another WriteSnapshotFiles finishes first, up to 5 times in all.
func RetryLostSnapshot(command *cobra.Command, read func() error) error {
	for attempt := 1; ; attempt++ {
		err := read()
		exitCode := ExitUnreachable
		if errors.Is(err, errFileReplaced) {
			exitCode = ExitFailure
		} else if !errors.Is(err, fencetx.ErrSnapshotLost) {
			return err
		}
		if attempt == maxSnapshotAttempts {
			return WithExitCode(fmt.Errorf("attempt %d of %d failed: %w", attempt, maxSnapshotAttempts, err), exitCode)
		}
		if !IsJSON(command) {
			command.PrintErrf("%v; starting again\n", err)
		}
	}
}

// runWithClient calls run with a client of the cluster, within the command's timeout.
func (r *Remote) runWithClient(command *cobra.Command, run func(ctx context.Context, client *fencetx.Client) error) error {
	ctx, cancel := r.NewContext(command)
	defer cancel()
	client, err := r.Dial(ctx)
	if err != nil {
		return err
	}
	return errors.Join(run(ctx, client), client.Close())
}

func printSummary(command *cobra.Command, action string, summary fencetx.BackupSummary) error {
	return PrintResult(command, summary, fmt.Sprintf("%s backup %s of %s: %d records, %d bytes, timestamp %d",
		action, summary.ID, summary.CreatedAt.Format(backupTimeFormat), summary.RecordCount, summary.ByteCount, summary.Timestamp))
}

// checkNoLoss names the cause for which a backup would time out. It ignores a failure to get the status.
func checkNoLoss(ctx context.Context, remote *Remote) error {
	status, _ := remote.newAdminClient().GetClusterStatus(ctx)
	for _, node := range status.GetNodes() {
		for _, replica := range node.Replicas {
			if replica.Loss != nil && replica.Leader == node.Name {
				return fmt.Errorf("group %s has lost commits and refuses service; see the status and recover commands", replica.Group)
			}
		}
	}
	return nil
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE | --incremental DIRECTORY",
		Short: "Write every record of the cluster, at one timestamp, to a file",
		Long: "Write every record of the cluster, at one timestamp, to FILE. Transactions go on meanwhile.\n" +
			"An existing FILE must be a backup, and is replaced only by a complete and later one of the same cluster or its\n" +
			"restored successor. If a shard's leader changes, the backup starts again.\n\n" +
			"With --incremental, add a file to DIRECTORY: a full backup at first, and then the differences from the last one.",
		Args: cobra.ExactArgs(1),
	}
	remote := AddRemoteFlags(command, 0)
	isIncremental := command.Flags().Bool("incremental", false, "add the differences from its last backup to DIRECTORY")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		path := arguments[0]
		if path == "-" {
			return WithExitCode(errors.New("FILE cannot be standard output, because a backup may have to start again"), ExitUsage)
		}
		var baseChain []string
		if *isIncremental {
			path, baseChain, err = planIncrement(path)
		} else {
			err = CheckFileKind(path, "a backup", backup.Magic)
		}
		if err != nil {
			return err
		}
		var summary fencetx.BackupSummary
		err = remote.runWithClient(command, func(ctx context.Context, client *fencetx.Client) error {
			if err := checkNoLoss(ctx, remote); err != nil {
				return err
			}
			return RetryLostSnapshot(command, func() (err error) {
				summary, err = writeBackupFile(ctx, command, client, path, baseChain)
				return err
			})
		})
		if err != nil {
			return err
		}
		return printSummary(command, "wrote", summary)
	}
	return command
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE | [--at POINT] DIRECTORY",
		Short: "Restore a backup into a new, empty cluster",
		Long: "Restore a backup into an empty cluster that has the same site names, with any number of nodes and shards.\n" +
			"A damaged file or a cluster with records changes nothing. Repeat the command after an interruption.\n" +
			"The cluster refuses applications until it has succeeded.\n\nDIRECTORY is that of backup --incremental. Each of its backups is a point that can be restored.",
		Args: cobra.ExactArgs(1),
	}
	remote := AddRemoteFlags(command, 0)
	isCheck := command.Flags().Bool("check", false, "only check that the backup is complete and intact; needs no cluster")
	isListing := command.Flags().Bool("list", false, "only list the points of DIRECTORY; needs no cluster")
	at := command.Flags().String("at", "", "a backup's ID, or an RFC 3339 time for the last backup up to it; the default is the last of all")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *isListing {
			return printBackupPoints(command, arguments[0])
		}
		paths, err := resolveChain(arguments[0], *at)
		if err != nil {
			return err
		}
		var summary fencetx.BackupSummary
		action, progress := "restored", NewProgress(command)
		if *isCheck {
			action = "checked"
			err = readFiles(paths, func(chain []io.Reader) (err error) {
				summary, err = fencetx.CheckBackupChain(command.Context(), chain, progress.ReportRecords)
				return err
			})
		} else {
			err = readFiles(paths, func(chain []io.ReadSeeker) error {
				return remote.runWithClient(command, func(ctx context.Context, client *fencetx.Client) (err error) {
					summary, err = client.RestoreChain(ctx, chain, progress.ReportRecords)
					return err
				})
			})
		}
		progress.Clear()
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		return printSummary(command, action, summary)
	}
	return command
}
