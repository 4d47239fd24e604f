package protocol

import "github.com/galloway-freight/fencetx/txerror"

// BackupJobKey names the record, in each shard, that exists while the cluster runs a continuous backup.
var BackupJobKey = Key{Space: SpaceMetadata, Name: "backup-job"}

var (
	// ErrBackupJobAbsent means that a shard lacks the record BackupJobKey, and so logs no changes.
	ErrBackupJobAbsent = &txerror.Error{Code: txerror.Unavailable, Reason: "backup_job_absent", Message: "a shard has not learned of the continuous backup"}
	// ErrChangesLost means that a shard's leader lacks some changes after the requested timestamp.
	ErrChangesLost = &txerror.Error{Code: txerror.Unavailable, Reason: "changes_lost", Message: "the change log of a shard starts after the previous point"}
)
