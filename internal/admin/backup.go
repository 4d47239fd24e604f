package admin

import (
	"context"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// StartBackup starts the continuous backup.
func (c *Client) StartBackup(ctx context.Context, job *adminv1.BackupJob) error {
	_, err := callMethod(ctx, c, c.backup.StartBackup, &adminv1.StartBackupRequest{Job: job})
	return err
}

// StopBackup ends the continuous backup.
func (c *Client) StopBackup(ctx context.Context) error {
	_, err := callMethod(ctx, c, c.backup.StopBackup, &adminv1.StopBackupRequest{})
	return err
}

// GetBackupJob returns nil unless the cluster has a continuous backup.
func (c *Client) GetBackupJob(ctx context.Context) (*adminv1.BackupJob, error) {
	response, err := callMethod(ctx, c, c.backup.GetBackup, &adminv1.GetBackupRequest{})
	return response.GetJob(), err
}

// FindBackupStatus returns nil unless one of nodes runs a continuous backup. During a change of leader it selects the newer report.
func FindBackupStatus(nodes []*adminv1.NodeStatus) (newest *adminv1.BackupStatus) {
	for _, node := range nodes {
		if node.Backup != nil && (newest == nil || node.Backup.Age.AsDuration() < newest.Age.AsDuration()) {
			newest = node.Backup
		}
	}
	return newest
}
