package dispatch

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

const (
	// slowCheckInterval separates the empty batches that ask a slow node for its control word.
	slowCheckInterval = 250 * time.Millisecond
	// substituteCount is the number of nodes over which the requests of a slow or failed one are spread.
	substituteCount = 7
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

// drawSkipCount selects one of the first substituteCount of endpointCount endpoints. All retries of a transaction get the
// same one, because only the node that ran an attempt remembers its deadlocks (rule F7).
func drawSkipCount(request *protocol.Request, endpointCount int) int {
	const goldenRatioFraction = 0x9e3779b97f4a7c15
	count := min(max(endpointCount, 1), substituteCount)
	if request.Age == 0 {
		return rand.IntN(count)
	}
	return int(uint64(request.Age) * goldenRatioFraction >> 33 % uint64(count))
}
