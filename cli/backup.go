package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/builtin/backup"
)

// maxSnapshotAttempts allows for a failover, the return of the leadership, and a second pair of them.
const maxSnapshotAttempts = 5

// RetryLostSnapshot calls read, which opens a snapshot, and calls it again if a shard loses that
// snapshot, up to 5 times in all.
func RetryLostSnapshot(command *cobra.Command, read func() error) error {
	for attempt := 1; ; attempt++ {
		err := read()
		if !errors.Is(err, fencetx.ErrSnapshotLost) {
			return err
		}
		if attempt == maxSnapshotAttempts {
			return WithExitCode(fmt.Errorf("attempt %d of %d failed: %w", attempt, maxSnapshotAttempts, err), ExitUnreachable)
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
		action, summary.ID, summary.CreatedAt.Format(time.RFC3339), summary.RecordCount, summary.ByteCount, summary.Timestamp))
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
		Use:   "backup FILE",
		Short: "Write every record of the cluster, at one timestamp, to a file",
		Long: "Write every record of the cluster, at one timestamp, to FILE. Transactions go on meanwhile.\n" +
			"An existing FILE must be a backup, and is replaced only by a complete one. If a shard's leader changes,\n" +
			"the backup starts again.",
		Args: cobra.ExactArgs(1),
	}
	remote := AddRemoteFlags(command, 0)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if arguments[0] == "-" {
			return WithExitCode(errors.New("FILE cannot be standard output, because a backup may have to start again"), ExitUsage)
		}
		if err := CheckFileKind(arguments[0], "a backup", backup.Magic); err != nil {
			return err
		}
		var summary fencetx.BackupSummary
		err := remote.runWithClient(command, func(ctx context.Context, client *fencetx.Client) error {
			if err := checkNoLoss(ctx, remote); err != nil {
				return err
			}
			return RetryLostSnapshot(command, func() error {
				progress := NewProgress(command)
				defer progress.Clear()
				return WriteFile(arguments[0], func(output io.Writer) (err error) {
					summary, err = client.WriteBackup(ctx, output, progress.ReportRecords)
					return err
				})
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
		Use:   "restore FILE",
		Short: "Restore a backup into a new, empty cluster",
		Long: "Restore a backup into an empty cluster that has the same site names, with any number of nodes and shards.\n" +
			"A damaged file or a cluster with records changes nothing. Repeat the command after an interruption.\n" +
			"The cluster refuses applications until it has succeeded.",
		Args: cobra.ExactArgs(1),
	}
	remote := AddRemoteFlags(command, 0)
	isCheck := command.Flags().Bool("check", false, "only check that FILE is complete and intact; needs no cluster")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		input, err := os.Open(arguments[0])
		if err != nil {
			return WithExitCode(err, ExitUsage)
		}
		var summary fencetx.BackupSummary
		action, progress := "restored", NewProgress(command)
		if *isCheck {
			action = "checked"
			summary, err = fencetx.CheckBackup(command.Context(), input, progress.ReportRecords)
		} else {
			err = remote.runWithClient(command, func(ctx context.Context, client *fencetx.Client) (err error) {
				summary, err = client.Restore(ctx, input, progress.ReportRecords)
				return err
			})
		}
		progress.Clear()
		if err = errors.Join(err, input.Close()); err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		return printSummary(command, action, summary)
	}
	return command
}
