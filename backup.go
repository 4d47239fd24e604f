package fencetx

import (
	"context"
	"io"

	"github.com/galloway-freight/fencetx/internal/builtin/backup"
)

// The errors of Client.Restore.
var (
	// ErrBackupDamaged means that the input is not a complete, intact backup in a known format.
	ErrBackupDamaged error = backup.ErrDamaged
	// ErrTargetNotEmpty means that the cluster has records other than those of an unfinished restore of the same backup.
	ErrTargetNotEmpty error = backup.ErrTargetNotEmpty
)

// BackupSummary has the ID, Timestamp, CreatedAt, RecordCount and ByteCount of a backup.
type BackupSummary = backup.Summary

// ProgressFunc receives the number of records that a phase of a backup or restore has passed, one call
// at a time. totalCount is -1 if it is unknown.
type ProgressFunc func(phase string, recordCount, totalCount int64)

func (f ProgressFunc) reportProgress(phase backup.Phase, recordCount, totalCount int64) {
	if f != nil {
		f(string(phase), recordCount, totalCount)
	}
}

func (c *Client) getBackupCluster(onProgress ProgressFunc) backup.Cluster {
	return backup.Cluster{Layout: c.getLayout(), Run: c.runOperatorProcedure, OnProgress: onProgress.reportProgress}
}

// WriteBackup writes every record of the cluster, idempotency keys included, from one Snapshot. It needs
// operator rights. After an error, such as ErrSnapshotLost, the output is incomplete and Restore refuses
// it. onProgress may be nil.
func (c *Client) WriteBackup(ctx context.Context, output io.Writer, onProgress ProgressFunc) (BackupSummary, error) {
	return c.getBackupCluster(onProgress).Write(ctx, output)
}

// CheckBackup reads a whole backup, and fails with ErrBackupDamaged unless it is complete and intact.
func CheckBackup(ctx context.Context, input io.Reader, onProgress ProgressFunc) (BackupSummary, error) {
	return backup.Check(ctx, input, onProgress.reportProgress)
}

// Restore writes a backup into an empty cluster that has its sites, with any number of shards. It needs
// operator rights. It checks the input and the cluster before it changes anything, and reads the records
// back afterwards. Repeat it after an interruption. The cluster refuses applications until it succeeds.
func (c *Client) Restore(ctx context.Context, input io.ReadSeeker, onProgress ProgressFunc) (BackupSummary, error) {
	return c.getBackupCluster(onProgress).Restore(ctx, input)
}
