package continuous

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/backupcipher"
	"github.com/galloway-freight/fencetx/internal/builtin/backup"
	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/objectstore"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// JobShard has the record that decides whether a job exists. The other shards have copies.
const JobShard = topologyrecord.Shard

// MinInterval and MaxInterval bound Job.Interval.
const MinInterval, MaxInterval = 100 * time.Millisecond, 5 * time.Second

// DefaultRetention and DefaultInterval are described at JobRequest.
const DefaultRetention, DefaultInterval = 30 * 24 * time.Hour, time.Second

// Job is the value of the record protocol.BackupJobKey.
type Job struct {
	// ID is random. It stays when only Retention or Interval changes.
	ID          string        `json:"id"`
	Destination string        `json:"destination"`
	Recipients  []string      `json:"recipients,omitempty"`
	Retention   time.Duration `json:"retentionNs"`
	Interval    time.Duration `json:"intervalNs"`
	StartedAt   time.Time     `json:"startedAt"`
	// Source has the fields of each file's header that identify the cluster.
	Source backup.Header `json:"source"`
}

func (j *Job) encodeRecord() []byte {
	if j == nil {
		return nil
	}
	data, _ := json.Marshal(j) // Every field has an encoding.
	return data
}

func newArgumentError(format string, arguments ...any) error {
	return txerror.New(txerror.InvalidArgument, format, arguments...)
}

// openDestination contacts no server.
func (j *Job) openDestination() (*Destination, error) {
	if !strings.Contains(j.Destination, "://") {
		return nil, newArgumentError("the nodes write a continuous backup, so its destination must be an s3:// URL, or a file:// URL that all nodes share")
	}
	bucket, root, err := objectstore.ParseLocation(j.Destination)
	if err != nil {
		return nil, newArgumentError("%v", err)
	}
	recipients, err := backupcipher.ParseRecipients(j.Recipients)
	if err != nil {
		return nil, newArgumentError("%v", err)
	}
	return &Destination{Tree: objectstore.NewTree(bucket, root), recipients: recipients}, nil
}

// ReadJob returns nil unless the cluster has a job.
func (c Cluster) ReadJob(ctx context.Context) (job *Job, _ error) {
	data, _, err := c.runWithRetries(ctx, protocol.RequestRunSnapshot, ProcedureName, request{Action: actionReadJob}.encodeArguments())
	if err != nil || len(data) == 0 {
		return nil, err
	}
	return job, json.Unmarshal(data, &job)
}

// replaceJob fails unless the job is expected or next. Either may be nil.
func (c Cluster) replaceJob(ctx context.Context, expected, next *Job) error {
	arguments := request{Action: actionReplaceJob, Job: expected.encodeRecord(), NextJob: next.encodeRecord()}.encodeArguments()
	// A commit is acknowledged before the shards learn of it, so the second transaction waits for the locks of the first.
	for range 2 {
		if _, _, err := c.runWithRetries(ctx, protocol.RequestRun, ProcedureName, arguments); err != nil {
			return err
		}
	}
	return nil
}

// JobRequest describes a job. A nil Retention or Interval keeps that of the running job. A new job then gets
// DefaultInterval, and the retention of its destination's last point or else DefaultRetention.
type JobRequest struct {
	Destination         string
	Recipients          []string
	Retention, Interval *time.Duration
}

// StartJob creates a job, or changes the Retention and Interval of the running one.
func (c Cluster) StartJob(ctx context.Context, q JobRequest) error {
	if q.Interval != nil && (*q.Interval < MinInterval || *q.Interval > MaxInterval) {
		return newArgumentError("interval %s is outside the range %s to %s", *q.Interval, MinInterval, MaxInterval)
	}
	if q.Retention != nil && *q.Retention <= 0 {
		return newArgumentError("retention %s must be positive", *q.Retention)
	}
	job := Job{Destination: q.Destination, Recipients: q.Recipients}
	destination, err := job.openDestination()
	if err != nil {
		return err
	}
	current, err := c.ReadJob(ctx)
	switch {
	case err != nil:
		return err
	case current == nil:
		err = c.initializeJob(ctx, &job, destination)
	case current.Destination != job.Destination || !slices.Equal(current.Recipients, job.Recipients):
		return newArgumentError("a continuous backup to %s is running; stop it before one with another destination or other recipients", current.Destination)
	default:
		job = *current
		err = destination.claim(ctx, &job)
	}
	if err != nil {
		return err
	}
	job.Retention, job.Interval = *cmp.Or(q.Retention, &job.Retention), *cmp.Or(q.Interval, &job.Interval)
	return c.replaceJob(ctx, current, &job)
}

// initializeJob sets the other fields than Destination and Recipients, and fails unless job may write to destination.
func (c Cluster) initializeJob(ctx context.Context, job *Job, destination *Destination) (err error) {
	job.ID, job.StartedAt, job.Retention, job.Interval = rand.Text(), time.Now().UTC(), DefaultRetention, DefaultInterval
	job.Source, err = backup.Cluster{GetLayout: c.GetLayout, Run: c.runWithRetries, GetInstance: c.GetInstance}.DescribeCluster(ctx)
	if err == nil {
		err = destination.claim(ctx, job)
	}
	if err != nil {
		return err
	}
	s, err := (&Collector{Cluster: c}).openSession(ctx, job)
	if err == nil && s.previous != nil {
		job.Retention = cmp.Or(s.previous.Retention, job.Retention)
	}
	return err
}

// StopJob ends the job, and fails if there is none. Its files stay.
func (c Cluster) StopJob(ctx context.Context) error {
	current, err := c.ReadJob(ctx)
	if err == nil && current == nil {
		err = newArgumentError("the cluster has no continuous backup")
	}
	if err != nil {
		return err
	}
	return c.replaceJob(ctx, current, nil)
}

var errJobChanged = &txerror.Error{Code: txerror.InvalidArgument, Reason: "backup_job_changed", Message: "another command has changed the continuous backup"}

// isRefusal reports whether err is from newArgumentError.
func isRefusal(err error) bool {
	failure, isTransactionError := errors.AsType[*txerror.Error](err)
	return isTransactionError && failure.Code == txerror.InvalidArgument
}

func isRetryable(err error) bool {
	failure, isTransactionError := errors.AsType[*txerror.Error](err)
	return isTransactionError && failure.GetRetryClass() != txerror.RetryNever
}
