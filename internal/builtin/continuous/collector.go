package continuous

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"
)

// leadershipPollInterval separates the calls of Collector.IsLeader.
const leadershipPollInterval = 250 * time.Millisecond

// Collector runs the job while its node leads JobShard. It keeps nothing that its successor needs: that one continues
// after the last stored segment.
type Collector struct {
	Cluster Cluster
	// IsLeader reports whether the node leads JobShard, and that shard has a job.
	IsLeader func() bool
	// MaxQueuedBytes bounds the changes that wait for the destination, and those of one point.
	MaxQueuedBytes int64
	Logger         *slog.Logger

	mutex sync.Mutex
	// status is nil unless the node runs the job.
	status *Status
	// clockOffset is cluster time minus the node's wall clock.
	clockOffset time.Duration
}

// Status describes a running job.
type Status struct {
	Job Job
	// RestorableTime is Point.Time of the last point that can be restored. It is zero if the collector knows of none.
	RestorableTime time.Time
	// Age is the time since RestorableTime, or else since the start of the job.
	Age time.Duration
	// Errors has the cause for each task whose last attempt has failed.
	Errors [taskCount]error
}

type task int

const (
	taskPoint task = iota
	taskSegment
	taskBase
	taskRetention
	taskCount
)

var taskNames = [taskCount]string{"take a point", "store a segment", "store a base", "delete expired files"}

// DescribeErrors returns "" unless a task is failing.
func (s *Status) DescribeErrors() (description string) {
	for index, err := range s.Errors {
		if err != nil {
			description += "; " + taskNames[index] + ": " + err.Error()
		}
	}
	return description[min(len("; "), len(description)):]
}

// GetStatus returns nil unless the node runs the job.
func (c *Collector) GetStatus() *Status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.status == nil {
		return nil
	}
	status := *c.status
	since := status.RestorableTime
	if since.IsZero() {
		since = status.Job.StartedAt
	}
	status.Age = max(time.Now().Add(c.clockOffset).Sub(since), 0)
	return &status
}

func (c *Collector) updateStatus(update func(*Status)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.status != nil {
		update(c.status)
	}
}

// setJob keeps the status of the same job. job may be nil.
func (c *Collector) setJob(job *Job) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case job == nil:
		c.status = nil
	case c.status == nil || c.status.Job.ID != job.ID:
		c.status = &Status{Job: *job}
	default:
		c.status.Job = *job
	}
}

// reportResult logs only the first of consecutive failures of a task, and none that the end of ctx has caused.
func (c *Collector) reportResult(ctx context.Context, t task, err error) {
	if ctx.Err() != nil {
		return
	}
	c.updateStatus(func(status *Status) {
		if err != nil && status.Errors[t] == nil {
			c.Logger.Warn("the continuous backup cannot "+taskNames[t], "error", err)
		}
		status.Errors[t] = err
	})
}

// Run returns when ctx ends.
func (c *Collector) Run(ctx context.Context) {
	for waitForDelay(ctx, leadershipPollInterval) {
		if c.IsLeader() {
			c.runAsLeader(ctx)
		}
	}
}

func (c *Collector) runAsLeader(ctx context.Context) {
	defer c.setJob(nil)
	var sessions sync.WaitGroup
	defer sessions.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sessions.Go(func() {
		for retries := (backoff{}); ctx.Err() == nil; retries.waitForRetry(ctx) {
			if err := c.runSession(ctx); !errors.Is(err, errJobChanged) {
				c.reportResult(ctx, taskPoint, err)
			}
		}
	})
	for isLeader := true; isLeader; {
		isLeader = waitForDelay(ctx, leadershipPollInterval) && c.IsLeader()
	}
}
