package grpcport

import (
	"context"
	"net/http"
	"net/url"
	"runtime/debug"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/galloway-freight/fencetx/internal/server/limit"
)

// binarySuffix ends the name of a header that is base64 in HTTP and decoded in grpc-go.
const binarySuffix = "-bin"

// call is one request and its response. It is also the context by which it passes through grpc-go.
type call struct {
	context.Context
	connection *connection
	streamID   uint32
	method     string
	metadata   metadata.MD
	// isReceived is set once the whole request has arrived.
	isReceived atomic.Bool
	// connection.mutex protects bufferedBytes, the charge for an incomplete message, and refusals.
	bufferedBytes int64
	refusals      chan error

	stream   grpc.ServerStream
	url      url.URL
	body     requestBody
	response responseWriter
}

type callKey struct{}

func (c *call) Value(key any) any {
	if key == (callKey{}) {
		return c
	}
	return c.Context.Value(key)
}

// getOrCreateRefusals returns the channel of the budget's one refusal. It requires connection.mutex.
func (c *call) getOrCreateRefusals() chan error {
	if c.refusals == nil {
		c.refusals = make(chan error, 1)
	}
	return c.refusals
}

// releaseBufferedBytes ends the charge of the frames that have arrived. With isFinal, later ones get none.
func (c *call) releaseBufferedBytes(isFinal bool) {
	c.connection.mutex.Lock()
	defer c.connection.mutex.Unlock()
	c.connection.account.ReleaseReceivingBytes(c.bufferedBytes)
	c.bufferedBytes = 0
	if isFinal {
		delete(c.connection.calls, c.streamID)
	}
}

func (s *Server) serveCall(_ any, stream grpc.ServerStream) (err error) {
	c := stream.Context().Value(callKey{}).(*call)
	c.stream, c.body.call, c.response.call = stream, c, c
	c.response.header = http.Header{}
	s.pendingCallCount.Add(1)
	defer func() {
		s.pendingCallCount.Add(-1)
		c.releaseBufferedBytes(true)
		c.response.discardMessage()
		// As in net/http, a handler's panic ends only its request.
		if cause := recover(); cause != nil {
			err = status.Error(codes.Internal, "the handler panicked")
			if cause != any(http.ErrAbortHandler) {
				s.config.Logger.Warn("a gRPC handler panicked", "method", c.method, "cause", cause, "stack", string(debug.Stack()))
			}
		}
	}()
	s.handler.ServeHTTP(&c.response, c.newRequest())
	return c.response.finishResponse()
}

func (c *call) newRequest() *http.Request {
	ctx, header := c.stream.Context(), convertMetadata(c.metadata)
	if grpc.ServerTransportStreamFromContext(ctx).(interface{ RecvCompress() string }).RecvCompress() == gzipEncoding {
		c.body.mayBeCompressed = true
		header.Set("Grpc-Encoding", gzipEncoding)
		// A copy that grpc-go compressed would not count as unsent. Every client accepts the identity.
		_ = grpc.SetSendCompressor(ctx, encoding.Identity)
	}
	c.url.Path = c.method
	request := http.Request{Method: http.MethodPost, URL: &c.url, RequestURI: c.method, Proto: "HTTP/2.0", ProtoMajor: 2,
		Header: header, Body: &c.body, ContentLength: -1, RemoteAddr: c.connection.remoteAddress, TLS: c.connection.tlsState}
	if authority := c.metadata[":authority"]; len(authority) > 0 {
		request.Host = authority[0]
	}
	return request.WithContext(limit.WithConnection(ctx, c.connection.account))
}

func convertMetadata(source metadata.MD) http.Header {
	header := make(http.Header, len(source))
	for name, values := range source {
		switch {
		case name == ":authority", name == "grpc-accept-encoding":
		case strings.HasSuffix(name, binarySuffix):
			for _, value := range values {
				header.Add(name, connect.EncodeBinaryHeader([]byte(value)))
			}
		default:
			header[getCanonicalName(name)] = values
		}
	}
	return header
}

// getCanonicalName spares the names that every call has a copy and a lookup.
func getCanonicalName(name string) string {
	switch name {
	case "content-type":
		return "Content-Type"
	case "user-agent":
		return "User-Agent"
	case "authorization":
		return "Authorization"
	default:
		return http.CanonicalHeaderKey(name)
	}
}
