package grpcport

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"

	"github.com/galloway-freight/fencetx/internal/server/limit"
)

const (
	headerStatus  = "Grpc-Status"
	headerMessage = "Grpc-Message"
	// maxErrorTextBytes bounds the part of an HTTP error's body that becomes the status message.
	maxErrorTextBytes = 512
)

// httpStatusCodes is how gRPC clients interpret an HTTP error. Any other is connect.CodeUnknown.
var httpStatusCodes = map[int]connect.Code{
	http.StatusBadRequest:         connect.CodeInternal,
	http.StatusUnauthorized:       connect.CodeUnauthenticated,
	http.StatusForbidden:          connect.CodePermissionDenied,
	http.StatusNotFound:           connect.CodeUnimplemented,
	http.StatusTooManyRequests:    connect.CodeUnavailable,
	http.StatusBadGateway:         connect.CodeUnavailable,
	http.StatusServiceUnavailable: connect.CodeUnavailable,
	http.StatusGatewayTimeout:     connect.CodeUnavailable,
}

// responseWriter encodes a handler's response as frames.
type responseWriter struct {
	call   *call
	header http.Header
	// statusCode is 0 until the handler has written or flushed.
	statusCode int
	// hasOnlyTrailers marks a failure before any header, which is the only kind that a gRPC retry policy repeats.
	hasOnlyTrailers bool
	errorText       []byte
}

func (w *responseWriter) Header() http.Header { return w.header }

// SetWriteDeadline serves http.ResponseController. It has no effect, because IOTimeout bounds every write.
func (w *responseWriter) SetWriteDeadline(time.Time) error { return nil }

// Flush implements http.Flusher. Every write leaves with the connection's next batch, so it waits only for
// headers that precede both the message and the status.
func (w *responseWriter) Flush() {
	if w.statusCode != 0 {
		return
	}
	w.WriteHeader(http.StatusOK)
	if !w.hasOnlyTrailers && len(w.header[http.TrailerPrefix+headerStatus]) == 0 {
		w.call.connection.awaitOutput(w.call.ctx)
	}
}

func (w *responseWriter) WriteHeader(statusCode int) {
	if w.statusCode != 0 {
		return
	}
	w.statusCode = statusCode
	w.hasOnlyTrailers = statusCode != http.StatusOK || len(w.header[headerStatus]) > 0 || !hasGRPCContentType(w.header)
	if w.hasOnlyTrailers {
		return
	}
	connection := w.call.connection
	connection.mutex.Lock()
	defer connection.unlockAndFlush()
	if _, err := w.awaitCapacity(0, &writeTimeout{}); err == nil {
		connection.encodeField(":status", "200")
		w.encodeFields("")
		connection.writeHeaderBlock(w.call.streamID, false)
	}
}

func (w *responseWriter) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	if w.hasOnlyTrailers {
		w.errorText = append(w.errorText, data[:min(len(data), maxErrorTextBytes-len(w.errorText))]...)
		return len(data), nil
	}
	connection := w.call.connection
	connection.mutex.Lock()
	defer connection.unlockAndFlush()
	var timeout writeTimeout
	for offset := 0; offset < len(data); {
		count, err := w.awaitCapacity(min(len(data)-offset, maxFrameBytes), &timeout)
		if err != nil {
			return offset, err
		}
		_ = connection.frameWriter.WriteData(w.call.streamID, false, data[offset:offset+count])
		connection.sendWindow -= int64(count)
		w.call.sendWindowOffset -= int64(count)
		offset += count
	}
	connection.completedWriteCount++
	return len(data), nil
}

// writeTimeout is zero until a write first waits.
type writeTimeout struct {
	deadline            time.Time
	completedWriteCount uint64
}

// awaitCapacity waits until the stream may send a frame, and returns how much of dataBytes the windows allow.
// After an error the stream is closed. It requires connection.mutex.
func (w *responseWriter) awaitCapacity(dataBytes int, timeout *writeTimeout) (int, error) {
	c, connection := w.call, w.call.connection
	for !c.isClosed {
		var signals chan struct{}
		switch {
		case dataBytes > 0 && c.getSendWindow() <= 0:
			if c.windowSignals == nil {
				c.windowSignals = make(chan struct{}, 1)
			}
			signals = c.windowSignals
		case dataBytes > 0 && connection.sendWindow <= 0, len(connection.output) > maxResponseOutputBytes:
			signals = connection.watchCapacity()
		default:
			return int(min(int64(dataBytes), c.getSendWindow(), connection.sendWindow)), nil
		}
		if timeout.deadline.IsZero() {
			timeout.completedWriteCount = connection.completedWriteCount
		}
		if err := c.awaitClient(signals, &timeout.deadline); err != nil && !c.isClosed {
			connection.resetStream(c.streamID, http2.ErrCodeCancel)
			// An anonymous call must not end the authenticated calls of a proxy's connection.
			isOwner := c.body.isAdmitted || !connection.account.IsAuthenticated()
			if isOwner && errors.Is(err, os.ErrDeadlineExceeded) && connection.completedWriteCount == timeout.completedWriteCount {
				connection.closeSocket() // The client has accepted no other response either.
			}
			return 0, err
		}
	}
	return 0, context.Canceled
}

// finishResponse sends the trailers, and closes the stream.
func (w *responseWriter) finishResponse() {
	w.WriteHeader(http.StatusOK)
	w.completeTrailers()
	c, connection := w.call, w.call.connection
	connection.mutex.Lock()
	defer connection.unlockAndFlush()
	c.body.discardData(http.ErrBodyReadAfterClose)
	if !c.body.isAdmitted {
		if !connection.account.AcquireAnonymousBytes(limit.AnonymousRequestBytes) {
			return
		}
		defer connection.account.ReleaseAnonymousBytes(limit.AnonymousRequestBytes)
	}
	if _, err := w.awaitCapacity(0, &writeTimeout{}); err != nil {
		return
	}
	if w.hasOnlyTrailers {
		switch w.statusCode {
		case http.StatusMethodNotAllowed, http.StatusUnsupportedMediaType, http.StatusRequestHeaderFieldsTooLarge:
			// Only a request that is not known to use gRPC gets an HTTP error.
		default:
			w.statusCode = http.StatusOK
		}
		if !hasGRPCContentType(w.header) {
			w.header.Set("Content-Type", grpcContentType)
		}
		connection.encodeField(":status", strconv.Itoa(w.statusCode))
		w.encodeFields("")
	}
	w.encodeFields(http.TrailerPrefix)
	connection.writeHeaderBlock(c.streamID, true)
	if c.body.isComplete {
		c.closeStream()
	} else {
		connection.resetStream(c.streamID, http2.ErrCodeNo)
	}
}

// completeTrailers gives the declared trailers http.TrailerPrefix, and converts an HTTP error to a gRPC status.
func (w *responseWriter) completeTrailers() {
	for _, names := range w.header["Trailer"] {
		for name := range strings.SplitSeq(names, ",") {
			name = http.CanonicalHeaderKey(strings.TrimSpace(name))
			if values := w.header[name]; len(values) > 0 {
				w.header[http.TrailerPrefix+name] = values
				delete(w.header, name)
			}
		}
	}
	if len(w.header[http.TrailerPrefix+headerStatus]) == 0 && (!w.hasOnlyTrailers || len(w.header[headerStatus]) == 0) {
		code := cmp.Or(httpStatusCodes[w.statusCode], connect.CodeUnknown)
		message := fmt.Sprintf("HTTP status %d: %s", w.statusCode, bytes.TrimSpace(w.errorText))
		w.header[http.TrailerPrefix+headerStatus] = []string{strconv.Itoa(int(code))}
		w.header[http.TrailerPrefix+headerMessage] = []string{url.PathEscape(message)}
	}
}

// encodeFields encodes the valid fields whose names start with prefix. It requires connection.mutex.
func (w *responseWriter) encodeFields(prefix string) {
	for prefixedName, values := range w.header {
		name, hasPrefix := strings.CutPrefix(prefixedName, prefix)
		// Connect refuses an unknown compression with an empty Grpc-Encoding, which gRPC's C core cannot parse.
		if !hasPrefix || name == "Grpc-Encoding" && getFirstValue(w.header, name) == "" {
			continue
		}
		name = getWireName(name)
		for _, value := range values {
			if name != "" && httpguts.ValidHeaderFieldValue(value) {
				w.call.connection.encodeField(name, value)
			}
		}
	}
}

// getWireName returns "" for a name that a response must not have.
func getWireName(canonicalName string) string {
	switch canonicalName {
	case "Content-Type":
		return "content-type"
	case headerStatus:
		return "grpc-status"
	case "Content-Length", "Connection", "Keep-Alive", "Proxy-Connection", "Transfer-Encoding", "Upgrade", "Trailer":
		return ""
	}
	if !httpguts.ValidHeaderFieldName(canonicalName) {
		return ""
	}
	return strings.ToLower(canonicalName)
}
