package continuous

import (
	"context"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/timers"
	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/walltime"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

const (
	// transactionTimeout bounds one attempt of a transaction, and retryTimeout all attempts.
	transactionTimeout, retryTimeout = 10 * time.Second, 30 * time.Second
	minRetryDelay, maxRetryDelay     = 100 * time.Millisecond, 2 * time.Second
)

// Cluster is the cluster as one of its nodes sees it.
type Cluster struct {
	Dispatcher    nodeapi.Dispatcher
	GetLayout     func() *topology.Topology
	GetInstance   func() *rpc.Instance
	GetGeneration func() generation.ID
}

func (c Cluster) runOnce(ctx context.Context, kind protocol.RequestKind, procedure string, arguments []byte) ([]byte, clock.Timestamp, error) {
	response := c.Dispatcher.Dispatch(ctx, protocol.Request{Kind: kind, Procedure: procedure, Arguments: arguments, Timeout: transactionTimeout})
	if response.Err != nil {
		return nil, 0, response.Err
	}
	return response.Result, response.Timestamp, nil
}

// runWithRetries is a scan.Runner.
func (c Cluster) runWithRetries(ctx context.Context, kind protocol.RequestKind, procedure string, arguments []byte) ([]byte, clock.Timestamp, error) {
	var retries backoff
	for startedAt := time.Now(); ; {
		result, timestamp, err := c.runOnce(ctx, kind, procedure, arguments)
		if !isRetryable(err) || time.Since(startedAt) > retryTimeout || !retries.waitForRetry(ctx) {
			return result, timestamp, err
		}
	}
}

// readClusterTime does not use the node's wall clock, because a wrong one would mislabel points and delete them early.
func (c Cluster) readClusterTime(ctx context.Context) (walltime.Interval, error) {
	result, _, err := c.runOnce(ctx, protocol.RequestRun, timers.ClusterTimeProcedure, nil)
	return walltime.DecodeInterval(result), err
}

// backoff is the delay before the next retry.
type backoff struct{ delay time.Duration }

// waitForRetry reports false if ctx ends first.
func (b *backoff) waitForRetry(ctx context.Context) bool {
	b.delay = min(max(b.delay*3/2, minRetryDelay), maxRetryDelay)
	return waitForDelay(ctx, b.delay)
}

// waitForDelay reports false if ctx ends first.
func waitForDelay(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(delay):
	}
	return ctx.Err() == nil
}
