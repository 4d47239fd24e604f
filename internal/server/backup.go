package server

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/builtin/continuous"
	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/dispatch"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/resource"
	"github.com/galloway-freight/fencetx/txerror"
)

// The queue of the continuous backup gets a sixteenth of the node's memory, within these limits.
const backupQueueDivisor, minBackupQueueBytes, maxBackupQueueBytes = 16, 64 << 20, 512 << 20

func (s *Server) runBackupProcedure(a *activity.Activity, arguments []byte) ([]byte, error) {
	return continuous.RunProcedure(a, s.GetTopology(), arguments)
}

func (s *Server) startBackupCollector() {
	s.backupCollector = &continuous.Collector{
		Cluster: continuous.Cluster{Dispatcher: dispatch.Local[engine.Ticket]{Submitter: s}, GetLayout: s.GetTopology, GetInstance: s.GetInstance,
			GetGeneration: func() generation.ID { return s.lifecycle.GetState().Generation }},
		IsLeader:       func() bool { return s.getEngine().LeadsBackupJob(continuous.JobShard) },
		MaxQueuedBytes: int64(min(max(resource.GetMemoryLimit()/backupQueueDivisor, minBackupQueueBytes), maxBackupQueueBytes)),
		Logger:         s.logger,
	}
	s.startTask(s.backupCollector.Run)
}

// getBackupStatus returns nil unless the node runs the continuous backup.
func (s *Server) getBackupStatus() *adminv1.BackupStatus {
	status := s.backupCollector.GetStatus()
	if status == nil {
		return nil
	}
	result := &adminv1.BackupStatus{Job: encodeBackupJob(&status.Job), Age: durationpb.New(status.Age), Error: status.DescribeErrors()}
	if !status.RestorableTime.IsZero() {
		result.RestorableTime = timestamppb.New(status.RestorableTime)
	}
	return result
}

func encodeBackupJob(job *continuous.Job) *adminv1.BackupJob {
	if job == nil {
		return nil
	}
	return &adminv1.BackupJob{Id: job.ID, Destination: job.Destination, Recipients: job.Recipients,
		Retention: durationpb.New(job.Retention), Interval: durationpb.New(job.Interval)}
}

// backupService implements adminv1.BackupServiceHandler.
type backupService struct{ cluster continuous.Cluster }

func convertBackupError(err error) error {
	if failure, ok := errors.AsType[*txerror.Error](err); ok && failure.Code == txerror.InvalidArgument {
		return newArgumentError("%v", err)
	} else if err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return nil
}

func decodeOptionalDuration(duration *durationpb.Duration) *time.Duration {
	if duration == nil {
		return nil
	}
	return new(duration.AsDuration())
}

func (b backupService) StartBackup(ctx context.Context, request *connect.Request[adminv1.StartBackupRequest]) (*connect.Response[adminv1.StartBackupResponse], error) {
	job := request.Msg.Job
	err := b.cluster.StartJob(ctx, continuous.JobRequest{Destination: job.GetDestination(), Recipients: job.GetRecipients(),
		Retention: decodeOptionalDuration(job.GetRetention()), Interval: decodeOptionalDuration(job.GetInterval())})
	return connect.NewResponse(&adminv1.StartBackupResponse{}), convertBackupError(err)
}

func (b backupService) StopBackup(ctx context.Context, _ *connect.Request[adminv1.StopBackupRequest]) (*connect.Response[adminv1.StopBackupResponse], error) {
	return connect.NewResponse(&adminv1.StopBackupResponse{}), convertBackupError(b.cluster.StopJob(ctx))
}

func (b backupService) GetBackup(ctx context.Context, _ *connect.Request[adminv1.GetBackupRequest]) (*connect.Response[adminv1.GetBackupResponse], error) {
	job, err := b.cluster.ReadJob(ctx)
	return connect.NewResponse(&adminv1.GetBackupResponse{Job: encodeBackupJob(job)}), convertBackupError(err)
}
