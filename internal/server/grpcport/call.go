package grpcport

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"os"
	"runtime/debug"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/galloway-freight/fencetx/internal/server/limit"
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
	// isTruncated means that fields lacks the headers above MaxHeaderBytes.
	isTruncated bool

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
	c := &call{connection: connection, streamID: frame.StreamID, fields: frame.Fields, isTruncated: frame.Truncated}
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
	case c.isTruncated:
		c.refuseRequest(request, "the request's headers are above the limit", http.StatusRequestHeaderFieldsTooLarge)
	case c.ctx.Err() != nil:
		c.refuseCall(request, connect.NewError(connect.CodeDeadlineExceeded, c.ctx.Err()))
	case request.Method != http.MethodPost:
		c.refuseRequest(request, "the gRPC port accepts only the method POST", http.StatusMethodNotAllowed)
	case !hasGRPCContentType(request.Header):
		c.refuseRequest(request, "the gRPC port accepts only the content type "+grpcContentType, http.StatusUnsupportedMediaType)
	case request.URL == nil:
		c.refuseRequest(request, "the request's :path is malformed", http.StatusBadRequest)
	case c.hasInvalidTimeout:
		c.refuseCall(request, connect.NewError(connect.CodeInvalidArgument, errors.New("the request's grpc-timeout is malformed")))
	default:
		c.connection.server.handler.ServeHTTP(&c.response, request)
	}
	c.response.finishResponse()
}

func (c *call) refuseRequest(request *http.Request, text string, statusCode int) {
	limit.RefuseAnonymous(&c.response, request, func() { http.Error(&c.response, text, statusCode) })
}

func (c *call) refuseCall(request *http.Request, err *connect.Error) {
	limit.RefuseAnonymous(&c.response, request, func() {
		_ = connect.NewErrorWriter().Write(&c.response, request, err) // finishResponse sends it.
	})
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

// awaitClient unlocks connection.mutex until a signal. It sets a zero deadline to the call's timeout from now, and returns
// os.ErrDeadlineExceeded after it.
func (c *call) awaitClient(signals <-chan struct{}, deadline *time.Time) error {
	if deadline.IsZero() {
		timeout := c.connection.server.config.IOTimeout
		if !c.body.isAdmitted {
			timeout = min(timeout, limit.AnonymousTimeout)
		}
		*deadline = time.Now().Add(timeout)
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
