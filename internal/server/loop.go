package server

import (
	"errors"
	"fmt"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/instance"
)

const (
	// burstIterationCount is the capacity of the loop's token bucket. It covers one transaction that
	// calls 30 sites, so an otherwise idle node adds no tick to its latency.
	burstIterationCount = 128
	// slowIterationThreshold is half the default election timeout. A node sends no heartbeat during an iteration.
	slowIterationThreshold = 150 * time.Millisecond
)

// runLoop drives the engine until Shutdown or an engine error.
func (s *Server) runLoop() error {
	origin := time.Now()
	limiter := newRateLimiter(s.config.Tuning.TickInterval.Duration, burstIterationCount)
	handler := s.newPeerHandler()
	for previousEnd := time.Duration(0); !s.isStopping.Load(); {
		s.iterationCount.Add(1)
		start := time.Since(origin)
		s.loopStall.startStep(origin.Add(start))
		s.transport.Poll(handler)
		s.engine.Distribute()
		pollEnd := time.Since(origin)
		executorTimeout := s.executors.runExecutors(pollEnd)
		executorsEnd := time.Since(origin)
		timeout, err := s.engine.Flush()
		if errors.Is(err, instance.ErrSuperseded) {
			return fmt.Errorf("%s: %w", s.config.DataDirectory, err)
		}
		if err != nil {
			return fmt.Errorf("unrecoverable error; check the disk of %s: %w", s.config.DataDirectory, err)
		}
		if err := s.transport.GetFailure(); err != nil {
			return err
		}
		timeout = min(timeout, executorTimeout, s.transport.Flush())
		end := time.Since(origin)
		if end-previousEnd > slowIterationThreshold {
			s.logger.Warn("loop iteration was slow", "wait", start-previousEnd, "input", pollEnd-start, "executors", executorsEnd-pollEnd, "output", end-executorsEnd)
		}
		previousEnd = end
		s.executors.loop.busyTime.Add(int64(pollEnd - start + end - executorsEnd))
		if delay := limiter.takeToken(end); delay > 0 {
			delay = roundUpSleep(delay)
			time.Sleep(delay)
			timeout -= delay
		}
		// Under load, input has arrived during the sleep and Wait returns at once. Otherwise it blocks
		// and the bucket refills.
		if timeout > 0 {
			s.transport.Wait(timeout)
		}
	}
	return nil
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
