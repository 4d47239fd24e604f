package service

import (
	"context"
	"net/http"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/internal/rpc"
)

// headerSenderKey is the context key of a function that sends the headers of a gRPC response.
type headerSenderKey struct{}

// withHeaderSender enables announceStart for the gRPC requests of next. The other protocols have their status in the headers.
func withHeaderSender(path string, next http.Handler) (string, http.Handler) {
	return path, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		contentType := request.Header.Get("Content-Type")
		if protocol, _, _ := strings.Cut(contentType, "+"); protocol == "application/grpc" {
			request = request.WithContext(context.WithValue(request.Context(), headerSenderKey{}, func() {
				writer.Header().Set("Content-Type", contentType)
				_ = http.NewResponseController(writer).Flush() // A failure ends the request's context.
			}))
		}
		next.ServeHTTP(writer, request)
	})
}

// announceStart sends the response's headers before a request runs whose repeat a node could not recognize. A proxy that
// loses a node before any response may report a refused stream, which gRPC repeats without a mark. After headers, neither does.
func announceStart(ctx context.Context, message proto.Message) {
	run, isRun := message.(*rpc.RunRequest)
	operation, isOperation := message.(interface{ GetOperationId() uint64 })
	if sendHeaders, isGRPC := ctx.Value(headerSenderKey{}).(func()); isGRPC && (isRun && !isRepeatable(run) || isOperation && operation.GetOperationId() == 0) {
		sendHeaders()
	}
}
