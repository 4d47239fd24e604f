package directgrpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"connectrpc.com/connect"
)

// ReportTruncation returns path and a handler that answers a gRPC request which ends inside a message with an invalid
// argument. The Connect handler next would report an internal error. The unary methods of NewHandler do not need it.
func ReportTruncation(path string, next http.Handler) (string, http.Handler) {
	return path, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		next.ServeHTTP(writer, wrapGRPCBody(request))
	})
}

func wrapGRPCBody(request *http.Request) *http.Request {
	if strings.HasPrefix(request.Header.Get("Content-Type"), "application/grpc") {
		request = request.WithContext(request.Context())
		request.Body = &messageReader{ReadCloser: request.Body}
	}
	return request
}

// messageReader reports a body that ends inside a message as an invalid argument.
type messageReader struct {
	io.ReadCloser
	// prefix and byteCount belong to the unfinished message.
	prefix    [prefixBytes]byte
	byteCount int64
}

func (r *messageReader) getMessageEnd() int64 {
	if r.byteCount < prefixBytes {
		return prefixBytes
	}
	return prefixBytes + int64(binary.BigEndian.Uint32(r.prefix[1:]))
}

func (r *messageReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer)
	for data := buffer[:count]; len(data) > 0; {
		length := min(int64(len(data)), r.getMessageEnd()-r.byteCount)
		copy(r.prefix[min(r.byteCount, prefixBytes):], data)
		data, r.byteCount = data[length:], r.byteCount+length
		if r.byteCount == r.getMessageEnd() {
			r.byteCount = 0
		}
	}
	if errors.Is(err, io.EOF) && r.byteCount > 0 {
		err = connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the request's message is truncated after %d bytes", r.byteCount))
	}
	return count, err
}
