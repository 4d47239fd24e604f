package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/objectstore"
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

func addIdentityFlag(command *cobra.Command) *string {
	return command.Flags().String("identity-file", "", "the `file` with the age secret key that decrypts the backups")
}

func openBackupStorage(location string, recipients []string, identityPath string) (storage backupStorage, path string, err error) {
	if storage.bucket, path, err = objectstore.ParseLocation(location); err == nil {
		storage.keys, err = loadBackupKeys(recipients, identityPath)
	}
	return storage, path, WithExitCode(err, ExitUsage)
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup [--incremental | --continuous] DESTINATION",
		Short: "Write every record of the cluster, at one timestamp, to a file or an object",
		Long: "Write every record of the cluster, at one timestamp, to DESTINATION: a path, a file:// URL or an s3:// URL.\n" +
			"Transactions go on meanwhile. An existing DESTINATION must be a backup, and is replaced only by a complete and later one of the same cluster or its\n" +
			"restored successor. If a shard's leader changes, the backup starts again.\n\n" +
			"With --incremental, DESTINATION is a directory, and gets one more file: a full backup at first, and then the differences from the last one.\n\n" +
			"With --continuous, the cluster keeps writing to DESTINATION, an s3:// URL or a file:// URL that all nodes share, so that any moment\n" +
			"can be restored. The command returns once the first can. --status and --stop take no DESTINATION.",
	}
	remote := AddRemoteFlags(command, 0)
	isIncremental := command.Flags().Bool("incremental", false, "add the differences from its last backup to the directory DESTINATION")
	recipients := command.Flags().StringArray("recipient", nil, "encrypt the backup for this age public `key`; may be repeated")
	identityPath := addIdentityFlag(command)
	job := addBackupJobFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if job.isSelected() {
			return job.runCommand(command, remote, arguments, *recipients)
		}
		if arguments[0] == "-" {
			return WithExitCode(errors.New("DESTINATION cannot be standard output, because a backup may have to start again"), ExitUsage)
		}
		storage, path, err := openBackupStorage(arguments[0], *recipients, *identityPath)
		if err != nil {
			return err
		}
		planBackup := storage.planReplacement
		if *isIncremental {
			planBackup = storage.planIncrement
		}
		ctx, cancel := remote.NewContext(command)
		plan, err := planBackup(ctx, path)
		if cancel(); err != nil {
			return err
		}
		if plan.predecessor != nil {
			command.PrintErrln("writing a full backup, because " + plan.fullBackupCause)
		}
		var summary fencetx.BackupSummary
		err = remote.runWithClient(command, func(ctx context.Context, client *fencetx.Client) error {
			if err := checkNoLoss(ctx, remote); err != nil {
				return err
			}
			return RetryLostSnapshot(command, func() (err error) {
				summary, err = storage.writeBackup(ctx, command, client, plan)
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
		Use:   "restore [--at POINT] SOURCE",
		Short: "Restore a backup into a new, empty cluster",
		Long: "Restore a backup into an empty cluster that has the same site names, with any number of nodes and shards.\n" +
			"A damaged file or a cluster with records changes nothing. Repeat the command after an interruption.\n" +
			"The cluster refuses applications until it has succeeded.\n\nSOURCE is the DESTINATION of the backup command. In that of --incremental, each backup is a point that can be restored.\n" +
			"That of --continuous has a point for each second.",
		Args: cobra.ExactArgs(1),
	}
	remote := AddRemoteFlags(command, 0)
	isCheck := command.Flags().Bool("check", false, "only check that the backup is complete and intact; needs no cluster")
	isListing := command.Flags().Bool("list", false, "only list the points of SOURCE; needs no cluster")
	at := command.Flags().String("at", "", "a backup's ID, or an RFC 3339 time for the last backup or point up to it; the default is the last of all")
	identityPath := addIdentityFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		storage, path, err := openBackupStorage(arguments[0], nil, *identityPath)
		if err != nil {
			return err
		}
		ctx, cancel := remote.NewContext(command)
		defer cancel()
		action, progress := actionRestored, NewProgress(command)
		if *isCheck {
			action = "checked"
		}
		apply := func(chain []io.ReadSeeker) (summary fencetx.BackupSummary, err error) {
			if *isCheck {
				summary, err = fencetx.CheckBackupChain(ctx, container.ConvertSlice(chain, func(r io.ReadSeeker) io.Reader { return r }), progress.ReportRecords)
			} else {
				err = remote.runWithClient(command, func(ctx context.Context, client *fencetx.Client) (err error) {
					summary, err = client.RestoreChain(ctx, chain, progress.ReportRecords)
					return err
				})
			}
			if progress.Clear(); err != nil {
				err = fmt.Errorf("%s: %w", storage.describePath(path), err)
			}
			return summary, err
		}
		if err := storage.checkUnambiguous(ctx, path); err != nil {
			return err
		}
		switch destination, err := storage.openContinuous(ctx, path); {
		case err != nil:
			return err
		case destination != nil && *isListing:
			return printPeriod(ctx, command, destination)
		case destination != nil:
			return restorePoint(ctx, command, destination, *at, action, apply)
		case *isListing:
			return storage.printPoints(ctx, command, path)
		}
		paths, err := storage.resolveChain(ctx, path, *at)
		if err != nil {
			return err
		}
		var summary fencetx.BackupSummary
		err = readBackups(ctx, storage, paths, func(chain []io.ReadSeeker) (err error) {
			summary, err = apply(chain)
			return err
		})
		if err != nil {
			return err
		}
		return printSummary(command, action, summary)
	}
	return command
}
