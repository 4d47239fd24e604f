package fencetx

import (
	"sync/atomic"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

// latestTimestamp is the highest commit or snapshot timestamp that a Client has returned, in the newest generation that
// has answered it. A forced recovery may set the clock back, so those of earlier generations bound no snapshot.
type latestTimestamp struct {
	current atomic.Pointer[generationTimestamp]
}

type generationTimestamp struct {
	generation uint64
	timestamp  atomic.Int64
}

// getTimestamp also returns the counter of the timestamp's generation.
func (l *latestTimestamp) getTimestamp() (timestamp clock.Timestamp, generation uint64) {
	if current := l.current.Load(); current != nil {
		return clock.Timestamp(current.timestamp.Load()), current.generation
	}
	return 0, 0
}

// observeGeneration returns the state of the newest generation, which is at least generation.
func (l *latestTimestamp) observeGeneration(generation uint64) *generationTimestamp {
	for {
		current := l.current.Load()
		if current != nil && current.generation >= generation {
			return current
		}
		l.current.CompareAndSwap(current, &generationTimestamp{generation: generation})
	}
}

// observeResponse makes later snapshots include the timestamp of response, whichever node serves them.
func (l *latestTimestamp) observeResponse(response *protocol.Response) {
	current := l.observeGeneration(response.Generation)
	for current.generation == response.Generation {
		latest := current.timestamp.Load()
		if int64(response.Timestamp) <= latest || current.timestamp.CompareAndSwap(latest, int64(response.Timestamp)) {
			return
		}
	}
}
