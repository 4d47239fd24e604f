package transport

import (
	"sync/atomic"
	"time"
)

// egress counts the bytes of the frames to all peers. Under an injected limit it delays them as one network
// interface would: in the order of their due times, and with the backlog in the links' queues.
type egress struct {
	byteCount, byteRate atomic.Uint64
	// idleTime is when the frames so far have left at byteRate. Only the loop uses it.
	idleTime time.Duration
}

// getStartTime returns when a chunk with the given due time may be written.
func (e *egress) getStartTime(dueTime time.Duration) time.Duration {
	if e.byteRate.Load() == 0 {
		return dueTime
	}
	return max(dueTime, e.idleTime)
}

func (e *egress) recordChunk(startTime time.Duration, byteCount int) {
	e.byteCount.Add(uint64(byteCount))
	e.idleTime = startTime
	if byteRate := e.byteRate.Load(); byteRate > 0 {
		e.idleTime += time.Duration(uint64(byteCount) * uint64(time.Second) / byteRate)
	}
}

// SetByteRate injects a limit on the bytes a second to all peers together. 0 ends it. Any goroutine may call it.
func (t *Transport) SetByteRate(byteRate uint64) { t.egress.byteRate.Store(byteRate) }

// GetSentByteCount returns the bytes of all frames that were written. Any goroutine may call it.
func (t *Transport) GetSentByteCount() uint64 { return t.egress.byteCount.Load() }
