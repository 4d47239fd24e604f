package server

import (
	"errors"
	"fmt"
	"time"

	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
)

const (
	// burstIterationCount is the capacity of the loop's token bucket. It covers one transaction that
	// calls 30 sites, so an otherwise idle node adds no tick to its latency.
	burstIterationCount = 128
	// slowIterationThreshold is half the default election timeout. A node sends no heartbeat during an iteration.
	slowIterationThreshold = 150 * time.Millisecond
)

// runLoop drives one engine after another, until Shutdown or a failure.
func (s *Server) runLoop() error {
	for {
		if err := s.driveEngine(s.run.Load()); !errors.Is(err, engine.ErrRestartRequired) {
			return err
		}
		// The replay of a long log must not fail the liveness check.
		s.loopStall.endStep()
		if err := s.restartEngine(); err != nil {
			return err
		}
	}
}

// driveEngine runs iterations until Shutdown or an engine error.
func (s *Server) driveEngine(run *engineRun) error {
	l := &loop{Server: s, engineRun: run, origin: time.Now(), handler: s.newPeerHandler()}
	limiter := newRateLimiter(s.config.Tuning.TickInterval.Duration, burstIterationCount)
	s.batches.Start(s.transport.Wake)
	defer s.batches.Stop()
	for !s.isStopping.Load() {
		if s.peerConflict != nil {
			return s.peerConflict
		}
		timeout, err := l.runIteration(l.executors.runExecutors)
		if join := l.executors.join; join.isExpecting && err == nil {
			// The second iteration sends the executors' output, and halves the waits of Raft's messages and syncs.
			join.waitForSteps()
			timeout, err = l.runIteration(postponeExecutors)
		}
		if err != nil {
			return err
		}
		if delay := limiter.takeToken(l.previousEnd); delay > 0 {
			delay = roundUpSleep(delay)
			l.executors.runTimedWait(time.Sleep, delay)
			timeout -= delay
		}
		// Under load, input has arrived during the sleep and Wait returns at once. Otherwise it blocks
		// and the bucket refills.
		if timeout > 0 {
			l.executors.runTimedWait(s.transport.Wait, timeout)
		}
	}
	return nil
}

// postponeExecutors leaves their input for the next iteration.
func postponeExecutors(time.Duration) (timeout time.Duration) { return time.Millisecond }

type loop struct {
	*Server
	*engineRun
	handler *peerHandler
	origin  time.Time
	// previousEnd is the end of the last iteration, relative to origin.
	previousEnd time.Duration
}

// runIteration returns the time until the next iteration is due.
func (l *loop) runIteration(runExecutors func(now time.Duration) (timeout time.Duration)) (time.Duration, error) {
	l.iterationCount.Add(1)
	start := time.Since(l.origin)
	l.loopStall.startStep(l.origin.Add(start))
	l.transport.Poll(l.handler)
	l.engine.Distribute()
	pollEnd := time.Since(l.origin)
	executorTimeout := runExecutors(pollEnd)
	executorsEnd := time.Since(l.origin)
	timeout, err := l.engine.Flush()
	if errors.Is(err, instance.ErrSuperseded) || errors.Is(err, consensus.ErrReplaced) {
		return 0, fmt.Errorf("%s: %w", l.config.DataDirectory, err)
	}
	if err != nil {
		return 0, fmt.Errorf("unrecoverable error; check the disk of %s: %w", l.config.DataDirectory, err)
	}
	if err := l.transport.GetFailure(); err != nil {
		return 0, err
	}
	timeout = min(timeout, executorTimeout, l.transport.Flush())
	end := time.Since(l.origin)
	if end-l.previousEnd > slowIterationThreshold {
		l.logger.Warn("loop iteration was slow", "wait", start-l.previousEnd, "input", pollEnd-start, "executors", executorsEnd-pollEnd, "output", end-executorsEnd)
	}
	l.previousEnd = end
	l.executors.loop.busyTime.Add(int64(pollEnd - start + end - executorsEnd))
	return min(timeout, l.batches.SignalDue(end)), nil
}

// roundUpSleep returns a duration just above the next whole millisecond. The Go runtime truncates its
// poller's timeout to milliseconds, so any other duration wakes the thread twice.
func roundUpSleep(duration time.Duration) time.Duration {
	const margin = 30 * time.Microsecond
	return (duration + time.Millisecond - 1).Truncate(time.Millisecond) + margin
}

// rateLimiter is a token bucket that gains one token in each interval.
type rateLimiter struct {
	interval, capacity time.Duration
	// emptyTime is the time at which the bucket had, or will have, no token.
	emptyTime time.Duration
}

// newRateLimiter returns a bucket that holds tokenCount tokens at time 0, and never more.
func newRateLimiter(interval time.Duration, tokenCount int) rateLimiter {
	capacity := interval * time.Duration(tokenCount)
	return rateLimiter{interval: interval, capacity: capacity, emptyTime: -capacity}
}

// takeToken takes one token and returns the delay after now at which it is available.
func (r *rateLimiter) takeToken(now time.Duration) time.Duration {
	r.emptyTime = max(r.emptyTime, now-r.capacity) + r.interval
	return max(r.emptyTime-now, 0)
}
