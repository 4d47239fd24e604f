package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/builtin/continuous"
)

const (
	backupPollInterval = 200 * time.Millisecond
	// backupFailureTimeout is how long --continuous waits for a job that reports only errors.
	backupFailureTimeout = time.Minute
)

// backupJobFlags has the flags of the backup command that control the continuous backup.
type backupJobFlags struct {
	isStart, isStatus, isStop bool
	retention, interval       time.Duration
}

func addBackupJobFlags(command *cobra.Command) *backupJobFlags {
	f, flags := &backupJobFlags{}, command.Flags()
	flags.BoolVar(&f.isStart, "continuous", false, "start a job in which the cluster keeps writing its changes to DESTINATION")
	flags.BoolVar(&f.isStatus, "status", false, "show the continuous backup")
	flags.BoolVar(&f.isStop, "stop", false, "end the continuous backup, and leave its files")
	flags.DurationVar(&f.retention, "retain", continuous.DefaultRetention,
		"with --continuous, the period whose moments can be restored; without it, a destination keeps its period")
	flags.DurationVar(&f.interval, "interval", continuous.DefaultInterval, "with --continuous, the time between two points; without it, a running job keeps its interval")
	command.Args = f.checkArguments
	return f
}

func (f *backupJobFlags) checkArguments(command *cobra.Command, arguments []string) error {
	mode, allowedFlags, argumentCount := "a single backup", "", 1
	switch {
	case f.isStart:
		mode, allowedFlags = "--continuous", "continuous retain interval recipient"
	case f.isStatus:
		mode, allowedFlags, argumentCount = "--status", "status", 0
	case f.isStop:
		mode, allowedFlags, argumentCount = "--stop", "stop", 0
	default:
		allowedFlags = "incremental recipient identity-file continuous status stop"
	}
	for _, name := range []string{"continuous", "status", "stop", "retain", "interval", "incremental", "recipient", "identity-file"} {
		if command.Flags().Changed(name) && !slices.Contains(strings.Fields(allowedFlags), name) {
			return WithExitCode(fmt.Errorf("--%s does not apply to %s", name, mode), ExitUsage)
		}
	}
	return cobra.ExactArgs(argumentCount)(command, arguments)
}

func (f *backupJobFlags) isSelected() bool { return f.isStart || f.isStatus || f.isStop }

func (f *backupJobFlags) runCommand(command *cobra.Command, remote *Remote, arguments, recipients []string) error {
	ctx, cancel := remote.NewContext(command)
	defer cancel()
	client := remote.newAdminClient()
	if f.isStart {
		// A secret key or a password that is given by mistake must not reach the cluster.
		if _, _, err := openBackupStorage(arguments[0], recipients, ""); err != nil {
			return err
		}
		job := &adminv1.BackupJob{Destination: arguments[0], Recipients: recipients}
		if command.Flags().Changed("retain") {
			job.Retention = durationpb.New(f.retention)
		}
		if command.Flags().Changed("interval") {
			job.Interval = durationpb.New(f.interval)
		}
		if err := client.StartBackup(ctx, job); err != nil {
			return err
		}
	}
	job, err := client.GetBackupJob(ctx)
	if err != nil {
		return err
	} else if job == nil {
		return errors.New("the cluster has no continuous backup")
	}
	var status *adminv1.BackupStatus
	switch {
	case f.isStart:
		status, err = waitForFirstPoint(ctx, client, job)
	case f.isStop:
		return stopBackup(ctx, command, client, job)
	default:
		statusContext, cancel := context.WithTimeout(ctx, adminTimeout)
		defer cancel()
		status, err = waitForBackupStatus(statusContext, client, job, func(status *adminv1.BackupStatus) bool {
			return status.RestorableTime != nil || status.Error != "" || status.Age.AsDuration() < adminTimeout
		})
		if status != nil {
			err = nil
		}
	}
	if err != nil {
		return err
	}
	return PrintResult(command, status, "continuous backup "+describeBackup(status))
}

// waitForBackupStatus returns the last status of job, or nil, also with an error.
func waitForBackupStatus(ctx context.Context, client *admin.Client, job *adminv1.BackupJob, isAccepted func(*adminv1.BackupStatus) bool) (last *adminv1.BackupStatus, _ error) {
	for {
		cluster, err := client.GetClusterStatus(ctx)
		if status := admin.FindBackupStatus(cluster.GetNodes()); proto.Equal(status.GetJob(), job) {
			if last = status; isAccepted(status) {
				return status, nil
			}
		}
		if err != nil {
			return last, err
		}
		select {
		case <-ctx.Done():
			return last, WithExitCode(fmt.Errorf("wait for the continuous backup to %s: %w", job.Destination, ctx.Err()), ExitUnreachable)
		case <-time.After(backupPollInterval):
		}
	}
}

func waitForFirstPoint(ctx context.Context, client *admin.Client, job *adminv1.BackupJob) (*adminv1.BackupStatus, error) {
	lastSuccessAt := time.Now()
	status, err := waitForBackupStatus(ctx, client, job, func(status *adminv1.BackupStatus) bool {
		if status.Error == "" {
			lastSuccessAt = time.Now()
		}
		return status.RestorableTime != nil || time.Since(lastSuccessAt) > backupFailureTimeout
	})
	if status.GetRestorableTime() == nil && status.GetError() != "" {
		err = errors.New(status.Error)
	}
	if err != nil {
		return nil, fmt.Errorf("the job has no point yet, and continues until backup --stop: %w", err)
	}
	return status, nil
}

// stopBackup first gives the job time to store the commits that precede the command.
func stopBackup(ctx context.Context, command *cobra.Command, client *admin.Client, job *adminv1.BackupJob) error {
	flushContext, cancel := context.WithTimeout(ctx, continuous.MaxPointAge)
	defer cancel()
	// The first report gives a cluster time that follows the start of the command.
	var requiredTime time.Time
	status, flushErr := waitForBackupStatus(flushContext, client, job, func(status *adminv1.BackupStatus) bool {
		if status.RestorableTime != nil && requiredTime.IsZero() {
			requiredTime = status.RestorableTime.AsTime().Add(status.Age.AsDuration())
		}
		return status.RestorableTime != nil && status.RestorableTime.AsTime().After(requiredTime)
	})
	if err := client.StopBackup(ctx); err != nil {
		return err
	}
	if flushErr != nil {
		command.PrintErrln("warning: the backup may lack the last commits before this command")
	}
	if status == nil {
		status = &adminv1.BackupStatus{Job: job}
	}
	return PrintResult(command, status, "stopped the continuous backup "+describeBackup(status))
}

func describeBackup(status *adminv1.BackupStatus) string {
	progress := "no point is known"
	if status.RestorableTime != nil {
		progress = fmt.Sprintf("restorable up to %s, %s ago", status.RestorableTime.AsTime().Format(backupTimeFormat), formatDuration(status.Age))
	}
	if status.Error != "" {
		progress += "; cannot " + status.Error
	}
	return fmt.Sprintf("to %s, retained for %s: %s", status.Job.GetDestination(), formatDuration(status.Job.GetRetention()), progress)
}
