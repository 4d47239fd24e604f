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

// BackupSummary has the ID, Timestamp, CreatedAt, RecordCount and ByteCount of a backup, and the BaseID and
// RemovalCount of an incremental one.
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
	return backup.Cluster{GetLayout: c.getLayout, Run: c.runOperatorProcedure, GetInstance: c.getInstance, OnProgress: onProgress.reportProgress}
}

// WriteBackup writes every record of the cluster, idempotency keys included, from one Snapshot. It needs
// operator rights. After an error, such as ErrSnapshotLost, the output is incomplete and Restore refuses
// it. onProgress may be nil.
func (c *Client) WriteBackup(ctx context.Context, output io.Writer, onProgress ProgressFunc) (BackupSummary, error) {
	return c.WriteIncrementalBackup(ctx, output, nil, onProgress)
}

// WriteIncrementalBackup is WriteBackup, but writes only the differences from the last backup of chain. A chain is a
// full backup and incremental ones, each based on the one before. It still reads every record of the cluster and of chain.
// It refuses the chain of another cluster, unless chain restores no records, or this one is newer, has finished a restore
// and is not known to be unrelated.
func (c *Client) WriteIncrementalBackup(ctx context.Context, output io.Writer, chain []io.Reader, onProgress ProgressFunc) (BackupSummary, error) {
	return c.getBackupCluster(onProgress).Write(ctx, output, chain)
}

// CheckBackup reads a whole backup, and fails with ErrBackupDamaged unless it is complete and intact.
func CheckBackup(ctx context.Context, input io.Reader, onProgress ProgressFunc) (BackupSummary, error) {
	return CheckBackupChain(ctx, []io.Reader{input}, onProgress)
}

// CheckBackupChain is CheckBackup for a chain. The summary counts the records at its end, and the bytes of all its backups.
func CheckBackupChain(ctx context.Context, chain []io.Reader, onProgress ProgressFunc) (BackupSummary, error) {
	return backup.Check(ctx, chain, onProgress.reportProgress)
}

// Restore writes a backup into an empty cluster that has its sites, with any number of shards. It needs
// operator rights. It checks the input and the cluster before it changes anything, and reads the records
// back afterwards. Repeat it after an interruption. The cluster refuses applications until it succeeds.
func (c *Client) Restore(ctx context.Context, input io.ReadSeeker, onProgress ProgressFunc) (BackupSummary, error) {
	return c.RestoreChain(ctx, []io.ReadSeeker{input}, onProgress)
}

// RestoreChain is Restore for the state at the last backup of chain. A prefix of a chain restores an earlier state.
func (c *Client) RestoreChain(ctx context.Context, chain []io.ReadSeeker, onProgress ProgressFunc) (BackupSummary, error) {
	return c.getBackupCluster(onProgress).Restore(ctx, chain)
}
