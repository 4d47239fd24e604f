package dispatch

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

const (
	// minUploadBytes is the size from which requests may delay later ones noticeably.
	minUploadBytes = 64 << 10
	// bypassDelay is how long a renewal waits behind such requests.
	bypassDelay = 250 * time.Millisecond
)

// progressReader sets hasReceived for any input, so that a large frame on a slow link does not look like a silent node.
type progressReader struct {
	io.Reader
	hasReceived *atomic.Bool
}

func (r progressReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if count > 0 {
		r.hasReceived.Store(true)
	}
	return count, err
}

// hasBacklog reports whether minUploadBytes of the stream's first offset bytes may not have reached the node.
func (s *stream) hasBacklog(offset int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return offset-s.answeredOffset >= minUploadBytes
}

// bypassBacklog repeats renewal, which is at offset in the stream, on a connection of its own if it is delayed. Its
// transactions would otherwise expire while their requests arrive. It returns when ctx ends, or earlier.
func (s *stream) bypassBacklog(ctx context.Context, renewal protocol.Request, offset int64) {
	select {
	case <-ctx.Done():
		return
	case <-time.After(bypassDelay):
	}
	if !s.hasBacklog(offset) {
		return
	}
	bypass, err := openStream(ctx, s.endpoint)
	if err != nil {
		return
	}
	defer bypass.cancel(nil)
	if s.endpoint.pool.startGoroutine(bypass.runUntilClosed) {
		// The caller gets the response on s.
		bypass.dispatchRequest(ctx, &renewal, s.endpoint.pool.getElapsed())
	}
}
