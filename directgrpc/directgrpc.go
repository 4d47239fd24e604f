// Package directgrpc lets a generated Connect service answer ordinary unary gRPC calls without Connect's protocol layer.
//
// A call is direct if it has one small uncompressed protobuf message, and no header other than Content-Type, User-Agent
// and Authorization. On a node's gRPC port that is every small call without metadata. Connect serves all other calls,
// and encodes every error and every response that is large or has metadata.
//
// A direct call has only its context and its message: its connect.Request has no headers, peer or specification, and its
// context no connect.CallInfo. A service that needs those for every call uses the generated constructor itself.
package directgrpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"reflect"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/strictjson"
)

const (
	// A gRPC message follows a prefix: one byte of flags, and four of length.
	prefixBytes = 5
	// bufferBytes bounds a direct request or response with its prefix.
	bufferBytes = 8 << 10
)

var (
	buffers       = sync.Pool{New: func() any { return new([bufferBytes]byte) }}
	successStatus = []string{"0"}
)

// Interceptor surrounds every unary method, in every protocol. It either returns an error, or calls invoke once and
// returns nil only if invoke does.
type Interceptor func(ctx context.Context, request proto.Message, invoke func(context.Context) error) error

// Options apply to direct calls and to those that Connect serves. Every field is optional.
type Options struct {
	// MaxRequestBytes is the argument of connect.WithReadMaxBytes.
	MaxRequestBytes int
	// MinCompressedBytes is the argument of connect.WithCompressMinBytes.
	MinCompressedBytes int
	// MaxValueCount and JSONChecks are the arguments of strictjson.WithBoundedCodec, which every service gets.
	MaxValueCount int
	JSONChecks    []strictjson.Check
	Interceptor   Interceptor
}

// NewHandler returns the path and the handler of service. newConnectHandler is its generated constructor, and Service
// the generated interface, in which NewHandler finds the unary methods.
func NewHandler[Service any](newConnectHandler func(Service, ...connect.HandlerOption) (string, http.Handler),
	service Service, options Options) (string, http.Handler) {
	path, fallback := newConnectHandler(service, connect.WithReadMaxBytes(options.MaxRequestBytes),
		connect.WithCompressMinBytes(options.MinCompressedBytes), strictjson.WithBoundedCodec(options.MaxValueCount, options.JSONChecks...),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(options.Interceptor.wrapConnectMethod)))
	h := &handler{fallback: fallback, options: options, methods: map[string]*method{}}
	for description, function := range reflect.ValueOf(&service).Elem().Methods() {
		if unary := newMethod(function); unary != nil {
			h.methods[path+description.Name] = unary
		}
	}
	return path, h
}

type handler struct {
	fallback http.Handler
	options  Options
	methods  map[string]*method
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	unary := h.methods[request.URL.Path]
	if unary == nil || !hasDirectHeaders(request) {
		if unary != nil {
			request = wrapGRPCBody(request)
		}
		h.fallback.ServeHTTP(writer, request)
		return
	}
	ctx := request.Context()
	call, body := h.readCall(unary, request.Body)
	if call != nil {
		response, err := h.options.Interceptor.invokeMethod(ctx, call, unary.invoke)
		isWritten := err == nil && writeResponse(writer, request, response)
		if isWritten {
			return
		}
		// Connect decodes an empty message, and encodes this result without a second invocation.
		ctx, body = context.WithValue(ctx, resultKey{}, &result{response, err}), bytes.NewReader(make([]byte, prefixBytes))
	}
	request = request.WithContext(ctx)
	request.Body = &messageReader{ReadCloser: io.NopCloser(body)}
	h.fallback.ServeHTTP(writer, request)
}

func hasDirectHeaders(request *http.Request) bool {
	isProtobuf := false
	for name, values := range request.Header {
		switch name {
		case "Content-Type":
			isProtobuf = len(values) == 1 && (values[0] == "application/grpc" || values[0] == "application/grpc+proto")
		case "User-Agent", "Authorization":
		default:
			return false
		}
	}
	return isProtobuf && request.Method == http.MethodPost && request.ProtoMajor == 2
}

// readCall returns either a direct call, or a reader that replays body for Connect.
func (h *handler) readCall(unary *method, body io.Reader) (connect.AnyRequest, io.Reader) {
	buffer := buffers.Get().(*[bufferBytes]byte)
	defer buffers.Put(buffer)
	var err error
	data := buffer[:0]
	for err == nil && len(data) < bufferBytes {
		var count int
		count, err = body.Read(buffer[len(data):])
		data = buffer[:len(data)+count]
	}
	if errors.Is(err, io.EOF) && h.isOneMessage(data) {
		call, message := unary.newRequest()
		decodeErr := proto.Unmarshal(data[prefixBytes:], message)
		if decodeErr == nil {
			return call, nil
		}
	}
	if err != nil {
		body = failedReader{err}
	}
	return nil, io.MultiReader(bytes.NewReader(bytes.Clone(data)), body)
}

func (h *handler) isOneMessage(data []byte) bool {
	length, maxLength := len(data)-prefixBytes, h.options.MaxRequestBytes
	return length >= 0 && data[0] == 0 && binary.BigEndian.Uint32(data[1:]) == uint32(length) && (maxLength <= 0 || length <= maxLength)
}

type failedReader struct{ err error }

func (r failedReader) Read([]byte) (int, error) { return 0, r.err }

// writeResponse writes nothing, and returns false, if response needs Connect.
func writeResponse(writer http.ResponseWriter, request *http.Request, response connect.AnyResponse) bool {
	if len(response.Header()) > 0 || len(response.Trailer()) > 0 {
		return false
	}
	message := response.Any().(proto.Message)
	length := proto.Size(message)
	if prefixBytes+length > bufferBytes {
		return false
	}
	buffer := buffers.Get().(*[bufferBytes]byte)
	defer buffers.Put(buffer)
	prefix := binary.BigEndian.AppendUint32(append(buffer[:0], 0), uint32(length))
	data, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(prefix, message)
	if err != nil {
		return false
	}
	header := writer.Header()
	header["Content-Type"] = request.Header["Content-Type"]
	_, _ = writer.Write(data) // A failure has reset the stream.
	header[http.TrailerPrefix+"Grpc-Status"] = successStatus
	return true
}
