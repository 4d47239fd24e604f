package grpcport

import (
	"context"
	"net/http"
	"net/url"
	"os"
	"runtime/debug"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// call is one stream: a request and its response.
type call struct {
	connection *connection
	streamID   uint32
	fields     []hpack.HeaderField
	// ctx ends at the deadline of grpc-timeout, or when the stream closes.
	ctx               context.Context
	cancel            context.CancelFunc
	hasInvalidTimeout bool

	// connection.mutex protects these fields.
	isClosed bool
	// sendWindowOffset is the sum of the stream's window updates less its sent bytes.
	sendWindowOffset int64
	windowSignals    chan struct{}
	body             requestBody

	url      url.URL
	response responseWriter
}

func newCall(connection *connection, frame *http2.MetaHeadersFrame) *call {
	c := &call{connection: connection, streamID: frame.StreamID, fields: frame.Fields}
	c.body.call, c.body.isComplete, c.response.call = c, frame.StreamEnded(), c
	for _, field := range frame.Fields {
		if field.Name == timeoutField {
			timeout, isValid := parseTimeout(field.Value)
			c.hasInvalidTimeout = !isValid
			if isValid {
				c.ctx, c.cancel = context.WithTimeout(connection.baseContext, timeout)
				return c
			}
		}
	}
	c.ctx, c.cancel = context.WithCancel(connection.baseContext)
	return c
}

func (c *call) runHandler() {
	defer c.finishCall()
	c.response.header = http.Header{}
	switch request := c.newRequest(); {
	case c.ctx.Err() != nil:
		return
	case request.Method != http.MethodPost:
		http.Error(&c.response, "the gRPC port accepts only the method POST", http.StatusMethodNotAllowed)
	case !hasGRPCContentType(request.Header):
		http.Error(&c.response, "the gRPC port accepts only the content type "+grpcContentType, http.StatusUnsupportedMediaType)
	case request.URL == nil || c.hasInvalidTimeout:
		http.Error(&c.response, "the request's :path or grpc-timeout is malformed", http.StatusBadRequest)
	default:
		c.connection.server.handler.ServeHTTP(&c.response, request)
	}
	c.response.finishResponse()
}

// finishCall is deferred. As in net/http, a handler's panic ends only its request.
func (c *call) finishCall() {
	connection, code := c.connection, http2.ErrCodeCancel
	if cause := recover(); cause != nil {
		code = http2.ErrCodeInternal
		if cause != any(http.ErrAbortHandler) {
			connection.server.config.Logger.Warn("a gRPC handler panicked", "method", c.url.Path, "cause", cause, "stack", string(debug.Stack()))
		}
	}
	connection.server.pendingCallCount.Add(-1)
	connection.mutex.Lock()
	defer connection.unlockAndFlush()
	connection.handlerCount--
	if !c.isClosed {
		connection.resetStream(c.streamID, code)
	}
}

// closeStream and the methods below require connection.mutex.
func (c *call) closeStream() {
	c.isClosed = true
	c.body.discardData(context.Canceled)
	c.cancel()
	delete(c.connection.calls, c.streamID)
	if len(c.connection.calls) == 0 {
		c.connection.idleSince = time.Now()
	}
}

func (c *call) getSendWindow() int64 { return c.connection.initialStreamWindow + c.sendWindowOffset }

// awaitClient unlocks connection.mutex until a signal. It sets a zero deadline to IOTimeout from now, and returns
// os.ErrDeadlineExceeded after it.
func (c *call) awaitClient(signals <-chan struct{}, deadline *time.Time) error {
	if deadline.IsZero() {
		*deadline = time.Now().Add(c.connection.server.config.IOTimeout)
	}
	timer := time.NewTimer(time.Until(*deadline))
	defer timer.Stop()
	c.connection.unlockAndFlush()
	defer c.connection.mutex.Lock()
	select {
	case <-signals:
		return nil
	case <-c.ctx.Done():
		return c.ctx.Err()
	case <-timer.C:
		return os.ErrDeadlineExceeded
	}
}
