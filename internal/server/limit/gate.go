package limit

import (
	"errors"
	"io"
	"time"

	"golang.org/x/net/http2"
)

const (
	frameHeaderBytes = 9
	// An anonymous connection is read at most maxUnstartedStreams streams and maxUnstartedBytes bytes ahead of its handlers.
	maxUnstartedStreams, maxUnstartedBytes = 8, 256 << 10
)

var errUnstartedStreams = errors.New("an anonymous connection has too many HTTP/2 streams that reached no handler")

// StreamGate reads an HTTP/2 connection from its preface on, and keeps an anonymous one in step with its handlers. An
// HTTP/2 server allocates a stream before any handler can charge it, and net/http answers a malformed request itself,
// for as long as the client grants no window.
type StreamGate struct {
	reader     io.Reader
	connection *Connection
	beforeWait func()

	// The next frame header follows skippedBytes further bytes, and header has its first headerLength bytes.
	skippedBytes int
	header       [frameHeaderBytes]byte
	headerLength int

	streamCount int64
	// unstartedBytes were read since every stream last had a handler.
	unstartedBytes int
}

// NewStreamGate returns a gate for reader, which has the plaintext of connection. beforeWait must start the handlers of
// the streams that have been read.
func NewStreamGate(reader io.Reader, connection *Connection, beforeWait func()) *StreamGate {
	return &StreamGate{reader: reader, connection: connection, beforeWait: beforeWait, skippedBytes: len(http2.ClientPreface)}
}

func (g *StreamGate) Read(buffer []byte) (int, error) {
	if g.connection.IsAuthenticated() {
		return g.reader.Read(buffer)
	}
	if err := g.awaitHandlers(); err != nil {
		return 0, err
	}
	if g.skippedBytes > 0 {
		count, err := g.reader.Read(buffer[:min(len(buffer), g.skippedBytes)])
		g.skippedBytes -= count
		g.unstartedBytes += count
		return count, err
	}
	count, err := g.reader.Read(buffer[:min(len(buffer), frameHeaderBytes-g.headerLength)])
	if g.headerLength += copy(g.header[g.headerLength:], buffer[:count]); g.headerLength == frameHeaderBytes {
		g.headerLength, g.skippedBytes = 0, int(g.header[0])<<16|int(g.header[1])<<8|int(g.header[2])
		if http2.FrameType(g.header[3]) == http2.FrameHeaders {
			g.streamCount++
		}
	}
	return count, err
}

func (g *StreamGate) isAhead() bool {
	unstartedCount := g.streamCount - g.connection.startedHandlerCount.Load()
	if unstartedCount <= 0 {
		g.unstartedBytes = 0
	}
	return (unstartedCount > maxUnstartedStreams || g.unstartedBytes > maxUnstartedBytes) && !g.connection.IsAuthenticated()
}

func (g *StreamGate) awaitHandlers() error {
	for g.isAhead() {
		g.beforeWait()
		select {
		case <-g.connection.handlerSignals:
		case <-time.After(AnonymousTimeout):
			return errUnstartedStreams
		}
	}
	return nil
}

func (c *Connection) countStartedHandler() {
	if c == nil {
		return
	}
	c.startedHandlerCount.Add(1)
	select {
	case c.handlerSignals <- struct{}{}:
	default:
	}
}
