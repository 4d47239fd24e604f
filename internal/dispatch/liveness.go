package dispatch

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// A stream is checked probesPerTimeout times within Config.FailureTimeout, and at least every MaxProbeInterval.
	probesPerTimeout = 8
	MaxProbeInterval = 50 * time.Millisecond
	// SuspicionTimeout is the silence, beyond the duration of the connect, after which a node is suspected. Its
	// followers begin an election after as long.
	SuspicionTimeout = 300 * time.Millisecond
)

// liveness is what a stream knows of its node's silence.
type liveness struct {
	// hasReceived is set by any input and cleared by each liveness check.
	hasReceived atomic.Bool
	// isSuspected makes the stream the last choice for new requests.
	isSuspected atomic.Bool
	// lastFrameTime is a result of Pool.getElapsed.
	lastFrameTime atomic.Int64
	// connectDuration covers at least two round trips.
	connectDuration time.Duration
}

// checkLiveness suspects a node that stays silent while requests are pending, and later closes the stream. It counts
// ticks instead of time, so that a pause of this process does not look like a silent node.
func (s *stream) checkLiveness() {
	pool := s.endpoint.pool
	interval := min(pool.config.FailureTimeout/probesPerTimeout, MaxProbeInterval)
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	var suspectedAt time.Duration
	for silence := time.Duration(0); silence <= pool.config.FailureTimeout; {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
		}
		hasReceived := s.hasReceived.Swap(false)
		if hasReceived || s.isIdle() && !s.isSuspected.Load() {
			silence = 0
			s.isSuspected.Store(false)
			continue
		}
		silence += interval
		s.queue.RequestBatch()
		if silence < SuspicionTimeout+s.connectDuration {
			continue
		}
		if !s.isSuspected.Load() {
			suspectedAt = pool.getElapsed()
			s.isSuspected.Store(true)
		}
		hasSubstitute := pool.probeSubstitutes(s.endpoint, suspectedAt)
		if hasSubstitute {
			s.abandonRepeatableRequests(silence)
		}
	}
	s.cancel(newSilenceError(pool.config.FailureTimeout))
}

func (s *stream) isIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.pending) == 0
}

// probeSubstitutes connects to or probes the nodes that would get the requests of suspect, and reports whether one
// has answered after suspectedAt. Otherwise the client's own network may be at fault, and a repeat would not help.
func (p *Pool) probeSubstitutes(suspect *endpoint, suspectedAt time.Duration) (hasAnswer bool) {
	endpoints := p.view.Load().endpoints
	for _, e := range endpoints[:min(slices.Index(endpoints, suspect)+1+substituteCount, len(endpoints))] {
		switch s := e.stream.Load(); {
		case e == suspect:
		case s == nil:
			// A later check sees the result.
			_, _ = e.startConnecting(p.getElapsed())
		case s.lastFrameTime.Load() >= int64(suspectedAt) && !s.isSuspected.Load():
			hasAnswer = true
		default:
			s.queue.RequestBatch()
		}
	}
	return hasAnswer
}

// abandonRepeatableRequests fails the requests that their callers repeat, and cancels them in case the node resumes.
// Any other request would be left with an unknown outcome, so it waits for Config.FailureTimeout.
func (s *stream) abandonRepeatableRequests(silence time.Duration) {
	var abandoned []pendingRequest
	s.mutex.Lock()
	for id, request := range s.pending {
		if request.isRepeatable {
			abandoned = append(abandoned, request)
			delete(s.pending, id)
			s.queue.AddCancellation(id)
		}
	}
	s.mutex.Unlock()
	failRequests(slices.Values(abandoned), fmt.Sprintf("%s has been silent for %s, while another node answers", s.endpoint.url, silence))
}
