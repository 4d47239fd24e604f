package dispatch

import (
	"sync/atomic"
	"time"
)

const (
	// slowCheckInterval separates the empty batches that ask a slow node for its control word.
	slowCheckInterval = 250 * time.Millisecond
	// substituteCount is the number of nodes over which the requests of a slow one are spread.
	substituteCount = 4
)

// slowness has exchange.ControlSlow of a stream's last frame.
type slowness struct {
	isSlow atomic.Bool
	// nextCheckTime is a result of Pool.getElapsed.
	nextCheckTime atomic.Int64
}

// refreshSlowness makes a node that gets no requests report its recovery.
func (s *stream) refreshSlowness(now time.Duration) {
	if int64(now) >= s.nextCheckTime.Load() {
		s.nextCheckTime.Store(int64(now + slowCheckInterval))
		s.queue.RequestBatch()
	}
}
