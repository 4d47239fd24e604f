package grpcport

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/binary"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const (
	headerStatus  = "Grpc-Status"
	headerMessage = "Grpc-Message"
	// maxErrorTextBytes bounds the part of an HTTP error's body that becomes the status message.
	maxErrorTextBytes = 512
)

// httpStatusCodes is how gRPC clients interpret an HTTP error. Any other is codes.Unknown.
var httpStatusCodes = map[int]codes.Code{
	http.StatusBadRequest:         codes.Internal,
	http.StatusUnauthorized:       codes.Unauthenticated,
	http.StatusForbidden:          codes.PermissionDenied,
	http.StatusNotFound:           codes.Unimplemented,
	http.StatusTooManyRequests:    codes.Unavailable,
	http.StatusBadGateway:         codes.Unavailable,
	http.StatusServiceUnavailable: codes.Unavailable,
	http.StatusGatewayTimeout:     codes.Unavailable,
}

// responseWriter converts a handler's gRPC response to grpc-go's headers, messages and status.
type responseWriter struct {
	call   *call
	header http.Header
	// statusCode is 0 until the handler has written or flushed.
	statusCode int
	// hasOnlyTrailers marks a failure before any header, which is the only kind that a gRPC retry policy repeats.
	hasOnlyTrailers bool
	isHeaderSent    bool
	errorText       []byte

	prefix          [prefixBytes]byte
	prefixByteCount int
	// message is nil until prefix is complete. unwritten is the part of it that the handler has yet to write.
	message   *responseBuffer
	unwritten []byte
}

func (w *responseWriter) Header() http.Header { return w.header }

// SetWriteDeadline serves http.ResponseController. It has no effect, because the connection times every response.
func (w *responseWriter) SetWriteDeadline(time.Time) error { return nil }

func (w *responseWriter) WriteHeader(statusCode int) {
	if w.statusCode != 0 {
		return
	}
	w.statusCode = statusCode
	w.hasOnlyTrailers = statusCode != http.StatusOK || len(w.header[headerStatus]) > 0
	if !w.hasOnlyTrailers {
		_ = w.call.stream.SetHeader(convertHeader(w.header, "")) // It fails only after the end of the call.
	}
}

func (w *responseWriter) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	for remaining := data; len(remaining) > 0; {
		if w.statusCode != http.StatusOK || !strings.HasPrefix(w.getHeader("Content-Type"), "application/grpc") {
			w.errorText = append(w.errorText, data[:min(len(data), maxErrorTextBytes-len(w.errorText))]...)
			break
		}
		count := copy(w.prefix[w.prefixByteCount:], remaining)
		w.prefixByteCount += count
		remaining = remaining[count:]
		if w.prefixByteCount < prefixBytes {
			break
		}
		if w.message == nil {
			w.message = newResponseBuffer(w.call.connection, int(binary.BigEndian.Uint32(w.prefix[1:])))
			w.unwritten = w.message.data
		}
		count = copy(w.unwritten, remaining)
		w.unwritten, remaining = w.unwritten[count:], remaining[count:]
		if len(w.unwritten) > 0 {
			break
		}
		if err := w.sendMessage(); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (w *responseWriter) sendMessage() error {
	if w.prefix[0]&flagCompressed != 0 {
		if err := w.decompressMessage(); err != nil {
			return err
		}
	}
	message := w.message
	buffer := mem.NewBuffer(&message.data, message)
	defer buffer.Free()
	w.message, w.unwritten, w.prefixByteCount, w.isHeaderSent = nil, nil, 0, true
	err := w.call.stream.SendMsg(buffer)
	if w.call.Err() != nil {
		// grpc-go never frees a message that it queued after the reset of its stream.
		message.releaseCharge()
	}
	return err
}

// decompressMessage undoes the compression with which a handler answers a compressed request, because grpc-go
// cannot send a message that is already compressed.
func (w *responseWriter) decompressMessage() error {
	reader, err := gzip.NewReader(bytes.NewReader(w.message.data))
	if err != nil {
		return err
	}
	data, err := io.ReadAll(reader)
	w.discardMessage()
	w.message = newResponseBuffer(w.call.connection, len(data))
	copy(w.message.data, data)
	return err
}

func (w *responseWriter) discardMessage() {
	if w.message != nil {
		w.message.Put(nil)
		w.message, w.unwritten = nil, nil
	}
}

// Flush implements http.Flusher. A message needs no flush, so it only sends the headers.
func (w *responseWriter) Flush() {
	w.WriteHeader(http.StatusOK)
	if !w.isHeaderSent && !w.hasOnlyTrailers {
		w.isHeaderSent = true
		_ = w.call.stream.SendHeader(nil) // The next Write reports a failure.
	}
}

func (w *responseWriter) getHeader(canonicalName string) string {
	if values := w.header[canonicalName]; len(values) > 0 {
		return values[0]
	}
	return ""
}

// finishResponse sets the trailers, which include an error's details, and returns the status.
func (w *responseWriter) finishResponse() error {
	w.Flush()
	if w.hasOnlyTrailers {
		w.call.stream.SetTrailer(convertHeader(w.header, ""))
	}
	for _, names := range w.header["Trailer"] {
		for name := range strings.SplitSeq(names, ",") {
			name = http.CanonicalHeaderKey(strings.TrimSpace(name))
			if values := w.header[name]; len(values) > 0 && w.isHeaderSent {
				w.header[http.TrailerPrefix+name] = values
			}
		}
	}
	w.call.stream.SetTrailer(convertHeader(w.header, http.TrailerPrefix))
	code, err := strconv.ParseUint(cmp.Or(w.getHeader(http.TrailerPrefix+headerStatus), w.getHeader(headerStatus)), 10, 32)
	if err != nil {
		return status.Errorf(cmp.Or(httpStatusCodes[w.statusCode], codes.Unknown), "HTTP status %d: %s", w.statusCode, bytes.TrimSpace(w.errorText))
	}
	if codes.Code(code) == codes.OK {
		return nil
	}
	message := cmp.Or(w.getHeader(http.TrailerPrefix+headerMessage), w.getHeader(headerMessage))
	if decoded, err := url.PathUnescape(message); err == nil {
		message = decoded
	}
	return status.Error(codes.Code(code), message)
}

// convertHeader returns the fields whose names start with prefix, except those that grpc-go writes itself.
func convertHeader(header http.Header, prefix string) (converted metadata.MD) {
	for prefixedName, values := range header {
		name, hasPrefix := strings.CutPrefix(prefixedName, prefix)
		if !hasPrefix || strings.HasPrefix(name, http.TrailerPrefix) || isTransportHeader(name) {
			continue
		}
		if converted == nil {
			converted = metadata.MD{}
		}
		name = strings.ToLower(name)
		for _, value := range values {
			if strings.HasSuffix(name, binarySuffix) {
				decoded, _ := connect.DecodeBinaryHeader(value) // A client could not decode the rest either.
				value = string(decoded)
			}
			converted[name] = append(converted[name], value)
		}
	}
	return converted
}

func isTransportHeader(name string) bool {
	switch name {
	case headerStatus, headerMessage, "Content-Type", "Content-Length", "Connection", "Trailer", "Grpc-Encoding", "Grpc-Accept-Encoding":
		return true
	default:
		return false
	}
}
