// Package timerservice fires the durable timers of the shards that a node serves (rule N11).
//
// It keeps no timer in memory, only a lower bound on the due times of each shard. When that is reached, a pass
// scans the shard's timer records from there on. Two nodes may fire the same timer, and its record's lock lets one commit.
package timerservice

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/scan"
	"github.com/galloway-freight/fencetx/internal/builtin/timers"
	"github.com/galloway-freight/fencetx/internal/hosting"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	pollInterval = 100 * time.Millisecond
	// maxClockAge is how often a node with timers reads the cluster time while none seems due.
	maxClockAge    = time.Second
	requestTimeout = 30 * time.Second
	pageBytes      = 64 << 10
)

// Config is the input of New.
type Config struct {
	Dispatcher hosting.Dispatcher
	// TakeBounds is engine.Engine.TakeTimerBounds.
	TakeBounds func() map[ident.GroupID]protocol.DueTime
	// GetQueueingDelay returns the mean queueing delay of the node's transactions.
	GetQueueingDelay func() time.Duration
	Logger           *slog.Logger
}

// Statistics describe the timers of one node.
type Statistics struct {
	FiredCount, FailureCount uint64
	// Lag is how long the oldest timer that may not have fired has been due.
	Lag time.Duration
}

// Service fires timers while Run runs.
type Service struct {
	config Config
	pacer  *pacer
	// ctx is that of Run.
	ctx        context.Context
	goroutines sync.WaitGroup
	// runningNames has the record name of each timer whose transaction is running.
	runningNames sync.Map

	firedCount, failureCount atomic.Uint64
	lagMilliseconds          atomic.Int64

	// The other fields belong to the goroutine of Run. A queue outlives its leadership, because no bound is given twice.
	queues map[ident.GroupID]*queue
	// now is the last ClusterTime.Earliest, and readAt the local time of its arrival.
	now    protocol.DueTime
	readAt time.Time
}

// New returns a Service that has not started.
func New(config Config) *Service {
	return &Service{config: config, pacer: newPacer(), queues: map[ident.GroupID]*queue{}}
}

// GetStatistics is safe for concurrent use.
func (s *Service) GetStatistics() Statistics {
	lag := time.Duration(s.lagMilliseconds.Load()) * time.Millisecond
	return Statistics{FiredCount: s.firedCount.Load(), FailureCount: s.failureCount.Load(), Lag: lag}
}

// Run returns once ctx has ended and its transactions have finished.
func (s *Service) Run(ctx context.Context) {
	s.ctx = ctx
	defer s.goroutines.Wait()
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			s.pollShards(ctx)
		}
	}
}

func (s *Service) pollShards(ctx context.Context) {
	bounds := s.config.TakeBounds()
	for shard, q := range s.queues {
		if _, isServed := bounds[shard]; !isServed {
			q.cancelPass()
		}
	}
	earliest := protocol.NeverDue
	for shard, bound := range bounds {
		if s.queues[shard] == nil {
			s.queues[shard] = newQueue()
		}
		earliest = min(earliest, s.queues[shard].addBound(bound))
	}
	if earliest != protocol.NeverDue {
		s.updateClock(ctx, earliest)
	}
	s.lagMilliseconds.Store(int64(max(s.now-earliest, 0)))
	if earliest > s.now {
		s.pacer.adjustRate(0)
		return
	}
	s.pacer.adjustRate(s.config.GetQueueingDelay())
	for shard := range bounds {
		p := pass{shard: shard, queue: s.queues[shard], end: s.now}
		var passContext context.Context
		passContext, p.start = p.queue.beginPass(ctx, s.now)
		if passContext != nil {
			s.goroutines.Go(func() { s.runPass(passContext, p) })
		}
	}
}

// updateClock uses the local clock only to decide when it asks.
func (s *Service) updateClock(ctx context.Context, earliest protocol.DueTime) {
	if age := time.Since(s.readAt); age < maxClockAge && s.now+protocol.DueTime(age.Milliseconds()) < earliest {
		return
	}
	result, _, err := s.runProcedure(ctx, protocol.RequestRun, timers.ClusterTimeProcedure, nil)
	if err != nil {
		s.config.Logger.Debug("the cluster time was not read", "error", err)
		return
	}
	now, _ := timers.DecodeClusterTime(result)
	s.now, s.readAt = protocol.DueTime(now.UnixMilli()), time.Now()
}

// runProcedure implements scan.Runner with one attempt, because a later pass repeats what has failed.
func (s *Service) runProcedure(ctx context.Context, kind protocol.RequestKind, procedure string, arguments []byte) ([]byte, clock.Timestamp, error) {
	request := protocol.Request{Kind: kind, Procedure: procedure, Arguments: arguments, Timeout: requestTimeout}
	response := s.config.Dispatcher.Dispatch(ctx, request)
	if response.Err != nil {
		return nil, 0, response.Err
	}
	return response.Result, response.Timestamp, nil
}

// pass tries the timers of one snapshot of a shard that are due from start to end.
type pass struct {
	shard      ident.GroupID
	queue      *queue
	start, end protocol.DueTime
}

func (s *Service) runPass(ctx context.Context, p pass) {
	err := s.startDueTimers(ctx, p)
	if err != nil {
		s.config.Logger.Debug("the timers of a shard were not scanned", "shard", p.shard, "error", err)
	}
	p.queue.finishPass(err != nil)
}

func (s *Service) startDueTimers(ctx context.Context, p pass) error {
	keyRange := scan.Range{Shards: []ident.GroupID{p.shard}, Prefix: protocol.NewPrefix(protocol.SpaceTimer, protocol.TimerNamePrefix),
		After: protocol.NewTimerKey(p.start, ""), PageBytes: pageBytes}
	snapshot, err := scan.Open(ctx, s.runProcedure, keyRange)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	for record, err := range snapshot.Iterate(ctx, keyRange) {
		if err != nil {
			return err
		}
		due := protocol.ParseDueTime(record.Key.Name)
		p.queue.advancePass(due)
		if due > p.end {
			return nil
		}
		if err := s.pacer.acquireSlot(ctx); err != nil {
			return err
		}
		s.goroutines.Go(func() {
			err := s.fireTimer(record.Key.Name)
			s.pacer.releaseSlot(err != nil && err.Code == txerror.Overloaded)
			if err != nil {
				p.queue.recordFailure(due)
			}
		})
	}
	p.queue.advancePass(protocol.NeverDue)
	return nil
}

// fireTimer outlives its pass, so that a slow procedure delays no other timer.
func (s *Service) fireTimer(recordName string) *txerror.Error {
	_, isRunning := s.runningNames.LoadOrStore(recordName, nil)
	if isRunning {
		return nil
	}
	defer s.runningNames.Delete(recordName)
	result, _, err := s.runProcedure(s.ctx, protocol.RequestRun, timers.FireProcedure, []byte(recordName))
	if len(result) > 0 {
		s.firedCount.Add(1)
	}
	failure := txerror.Convert(err)
	if failure == nil || s.ctx.Err() != nil {
		return failure
	}
	s.failureCount.Add(1)
	if failure.GetRetryClass() == txerror.RetryNever {
		s.config.Logger.Warn("a timer has failed and will run again", "timer", recordName[protocol.TimerHeaderBytes:], "error", failure)
	}
	return failure
}
