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

	"golang.org/x/time/rate"

	"github.com/galloway-freight/fencetx/internal/builtin/scan"
	"github.com/galloway-freight/fencetx/internal/builtin/timers"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/walltime"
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
	Dispatcher nodeapi.Dispatcher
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
	// pacer admits first attempts and retryPacer the others, so that timers which keep failing delay no new one.
	pacer, retryPacer *pacer
	conflicts         conflictSet
	failures          failureSet
	quotas            quotaSet
	// ctx is that of Run.
	ctx        context.Context
	goroutines sync.WaitGroup
	// runningNames has the record name of each timer whose transaction is running.
	runningNames sync.Map

	firedCount, failureCount atomic.Uint64
	lagMilliseconds          atomic.Int64

	// The other fields belong to the goroutine of Run. A queue outlives its leadership, because no bound is given twice.
	queues map[ident.GroupID]shardQueues
	// now is the last ClusterTime.Earliest, and readAt the local time of its arrival.
	now          protocol.DueTime
	readAt       time.Time
	clockWarning rate.Sometimes
}

// shardQueues separates the timers of a shard that have yet to be tried from those whose attempt has failed.
type shardQueues struct {
	untried, retries *queue
	// These two are for the passes of startExtraPasses. retries covers their timers too.
	shortAttempts, firstLongAttempts *queue
}

// New returns a Service that has not started.
func New(config Config) *Service {
	return &Service{config: config, pacer: newPacer(maxOverflowCount), retryPacer: newPacer(maxOverflowCount),
		queues: map[ident.GroupID]shardQueues{}, clockWarning: rate.Sometimes{Interval: time.Minute}}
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
			q.untried.cancelPass()
			q.retries.cancelPass()
			q.shortAttempts.cancelPass()
			q.firstLongAttempts.cancelPass()
		}
	}
	earliest := protocol.NeverDue
	for shard, bound := range bounds {
		q, exists := s.queues[shard]
		if !exists {
			q = shardQueues{untried: newQueue(), retries: newQueue(), shortAttempts: newQueue(), firstLongAttempts: newQueue()}
			s.queues[shard] = q
		}
		earliest = min(earliest, q.untried.addBound(bound), q.retries.addBound(protocol.NeverDue))
	}
	if earliest != protocol.NeverDue {
		if err := s.updateClock(ctx, earliest); err != nil {
			s.reportClockFailure(earliest, err)
			return
		}
	}
	s.lagMilliseconds.Store(int64(max(s.now-earliest, 0)))
	if earliest > s.now {
		s.adjustRates(0)
		return
	}
	s.adjustRates(s.config.GetQueueingDelay())
	areRetriesBlocked := !s.retryPacer.hasFreeLongSlot()
	for shard := range bounds {
		q := s.queues[shard]
		s.startPass(ctx, pass{shard: shard, queue: q.untried, retries: q.retries, pacer: s.pacer, end: s.now})
		s.startPass(ctx, pass{shard: shard, queue: q.retries, retries: q.retries, pacer: s.retryPacer.withLongSlot(), end: s.now})
		if areRetriesBlocked {
			s.startExtraPasses(ctx, shard)
		}
	}
}

// startExtraPasses lets failed timers overtake the pass of the retries, which waits for a long slot. Each gets an attempt
// with overflowTimeout, and one that has had only such attempts gets a long slot of the first attempts.
func (s *Service) startExtraPasses(ctx context.Context, shard ident.GroupID) {
	q := s.queues[shard]
	earliest := q.retries.addBound(protocol.NeverDue)
	if earliest == protocol.NeverDue {
		return
	}
	for _, p := range []pass{
		{queue: q.shortAttempts, pacer: s.retryPacer, isSelected: failure.allowsShortAttempt, usesQuotas: true},
		{queue: q.firstLongAttempts, pacer: s.pacer.withLongSlot(), isSelected: failure.needsFirstLongAttempt},
	} {
		p.shard, p.retries, p.end = shard, q.retries, s.now
		p.queue.recordFailure(earliest)
		s.startPass(ctx, p)
	}
}

func (s *Service) adjustRates(queueingDelay time.Duration) {
	s.pacer.adjustRate(queueingDelay)
	s.retryPacer.adjustRate(queueingDelay)
}

// updateClock uses the local clock only to decide when it asks.
func (s *Service) updateClock(ctx context.Context, earliest protocol.DueTime) error {
	if age := time.Since(s.readAt); age < maxClockAge && s.now+protocol.DueTime(age.Milliseconds()) < earliest {
		return nil
	}
	result, _, err := s.runProcedure(ctx, protocol.RequestRun, timers.ClusterTimeProcedure, nil)
	if err == nil {
		s.now, s.readAt = protocol.DueTime(walltime.DecodeInterval(result).Earliest.Milliseconds()), time.Now()
	}
	return err
}

// reportClockFailure estimates the lag of the timer at earliest from the local wall clock.
func (s *Service) reportClockFailure(earliest protocol.DueTime, err error) {
	if s.ctx.Err() != nil {
		return
	}
	s.failureCount.Add(1)
	s.lagMilliseconds.Store(max(time.Now().UnixMilli()-int64(earliest), 0))
	s.clockWarning.Do(func() { s.config.Logger.Warn("no timer fires, because the cluster time was not read", "error", err) })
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
	shard ident.GroupID
	// retries gets the failures. It is queue in a pass that repeats them.
	queue, retries *queue
	pacer          *pacer
	start, end     protocol.DueTime
	// isSelected is nil except in the passes of startExtraPasses.
	isSelected func(failure) bool
	// usesQuotas also selects each failed timer whose procedure is within its quota.
	usesQuotas bool
}

func (p *pass) isRetry() bool { return p.queue == p.retries || p.isSelected != nil }

// startPass does nothing if the queue of p has a running pass, or no timer to try.
func (s *Service) startPass(ctx context.Context, p pass) {
	ctx, p.start = p.queue.beginPass(ctx, p.end)
	if ctx != nil {
		s.goroutines.Go(func() { s.runPass(ctx, p) })
	}
}

func (s *Service) runPass(ctx context.Context, p pass) {
	err := s.startDueTimers(ctx, p)
	if err != nil {
		s.config.Logger.Debug("the timers of a shard were not scanned", "shard", p.shard, "error", err)
	}
	p.queue.finishPass(err != nil)
}

func (s *Service) startDueTimers(ctx context.Context, p pass) error {
	keyRange := scan.Range{Shards: []protocol.Owner{{Shard: p.shard, Epoch: protocol.AnyEpoch}},
		Prefix: protocol.NewPrefix(protocol.SpaceTimer, protocol.TimerNamePrefix),
		After:  protocol.NewTimerKey(p.start, ""), PageBytes: pageBytes}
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
		if p.isRetry() && due > p.retries.getLastFailure() {
			break
		}
		p.queue.advancePass(due)
		if due > p.end {
			return nil
		}
		if err := s.startTimer(ctx, p, record.Key.Name, timers.GetProcedure(record.Value.Bytes)); err != nil {
			return err
		}
	}
	p.queue.advancePass(protocol.NeverDue)
	return nil
}

// startTimer waits for the pacer of p, unless the timer belongs to another pass.
func (s *Service) startTimer(ctx context.Context, p pass, recordName, procedure string) error {
	due, last := protocol.ParseDueTime(recordName), s.failures.getFailure(recordName)
	if !p.isRetry() && last.age != 0 {
		p.retries.recordFailure(due)
		return nil
	}
	if p.isSelected != nil {
		_, isRunning := s.runningNames.Load(recordName)
		usesQuota := p.usesQuotas && last.needsLongTimeout && s.quotas.hasQuota(procedure)
		if isRunning || !usesQuota && !p.isSelected(last) {
			return nil
		}
	}
	if err := p.pacer.acquireSlot(ctx); err != nil {
		return err
	}
	s.goroutines.Go(func() {
		if isGone := s.fireTimer(recordName, procedure, p.pacer); !isGone {
			p.retries.recordFailure(due)
		}
	})
	return nil
}
