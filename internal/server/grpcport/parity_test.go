package grpcport_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"go.uber.org/goleak"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	echoMethod   = "/test.Service/Echo"
	streamMethod = "/test.Service/Stream"
	healthMethod = "/grpc.health.v1.Health/Check"
)

type text = wrapperspb.StringValue

func echoRequest(ctx context.Context, request *connect.Request[text]) (*connect.Response[text], error) {
	switch request.Msg.Value {
	case "panic":
		panic("requested by the test")
	case "fail":
		return nil, connecterror.Encode(fencetx.NewError("sold_out", "100%% + é"))
	case "deadline":
		_, hasDeadline := ctx.Deadline()
		request.Msg.Value = fmt.Sprint("has_deadline=", hasDeadline)
	}
	response := connect.NewResponse(request.Msg)
	response.Header()["Echo"] = request.Header().Values("Note")
	response.Trailer()["Echo-Bin"] = request.Header().Values("Note-Bin")
	return response, nil
}

func echoStream(_ context.Context, stream *connect.BidiStream[text, text]) error {
	for {
		message, err := stream.Receive()
		if err == nil {
			err = stream.Send(message)
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func mountEcho(mux *http.ServeMux, _ *fencetx.Client) {
	echo := connect.NewUnaryHandler(echoMethod, echoRequest, connect.WithReadMaxBytes(4<<20))
	mux.HandleFunc(echoMethod, func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Tenant") == "blocked" {
			http.Error(writer, "refused by middleware", http.StatusForbidden)
			return
		}
		echo.ServeHTTP(writer, request)
	})
	mux.Handle(streamMethod, connect.NewBidiStreamHandler(streamMethod, echoStream))
}

func dialPort(t testing.TB, url string, options ...grpc.DialOption) *grpc.ClientConn {
	t.Helper()
	options = append(options, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	connection, err := grpc.NewClient("passthrough:///"+strings.TrimPrefix(url, "http://"), options...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

type callCase struct {
	method    string
	requests  []proto.Message
	header    []string
	options   []grpc.CallOption
	expected  codes.Code
	substring string
}

// describeCall returns all that a client sees of a call, except what describes the transport.
func describeCall(t *testing.T, connection *grpc.ClientConn, c callCase) (codes.Code, string) {
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), c.header...), time.Minute)
	defer cancel()
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, c.method, c.options...)
	if err != nil {
		t.Fatal(err)
	}
	for _, request := range c.requests {
		_ = stream.SendMsg(request) // RecvMsg returns the status.
	}
	var description []byte
	for err = stream.CloseSend(); err == nil; {
		var response emptypb.Empty
		err = stream.RecvMsg(&response)
		description = append(description, response.ProtoReflect().GetUnknown()...)
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	result := status.Convert(err)
	if details := result.Details(); err == nil || len(details) > 0 {
		header, _ := stream.Header()
		for _, name := range []string{"date", "grpc-accept-encoding", "trailer", "content-length"} {
			header.Delete(name)
		}
		description = fmt.Append(description, http.Header(header), http.Header(stream.Trailer()), result.Message(), details)
	}
	return result.Code(), string(description)
}

func listTexts(values ...string) (messages []proto.Message) {
	for _, value := range values {
		messages = append(messages, wrapperspb.String(value))
	}
	return messages
}

func TestBothPortsAnswerAlike(t *testing.T) {
	cluster := fencetxtest.Start(t, fencetx.Application{Mount: mountEcho}, fencetxtest.Options{StableLeaders: true})
	clientPort, grpcPort := dialPort(t, cluster.GetURL(0)), dialPort(t, cluster.GetGRPCURL(0))
	compression := []grpc.CallOption{grpc.UseCompressor(gzip.Name)}
	listServices := &grpc_reflection_v1.ServerReflectionRequest{MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{}}
	for name, c := range map[string]callCase{
		"empty message": {method: echoMethod, requests: listTexts("")},
		"large message": {method: echoMethod, requests: listTexts(strings.Repeat("x", 3<<20))},
		"headers and trailers": {method: echoMethod, requests: listTexts("a"), header: []string{"note", "1", "note", "2", "note-bin", "\x00\xff"},
			substring: "echo:[1 2]] map[echo-bin:[\x00\xff]]"},
		"deadline":          {method: echoMethod, requests: listTexts("deadline"), substring: "has_deadline=true"},
		"compression":       {method: echoMethod, requests: listTexts(strings.Repeat("x", 100_000)), options: compression, substring: "xxx"},
		"stream":            {method: streamMethod, requests: listTexts("first", "", "last"), substring: "last"},
		"compressed stream": {method: streamMethod, requests: listTexts("first", "", "last"), options: compression, substring: "last"},
		"error":             {method: echoMethod, requests: listTexts("fail"), expected: codes.FailedPrecondition, substring: "fencetx-retry-class"},
		"panic":             {method: echoMethod, requests: listTexts("panic"), expected: codes.Internal},
		"no message":        {method: echoMethod, expected: codes.Unimplemented},
		"two messages":      {method: echoMethod, requests: listTexts("a", "b"), expected: codes.Unimplemented},
		"invalid message":   {method: echoMethod, requests: []proto.Message{wrapperspb.Bytes([]byte{0xff})}, expected: codes.InvalidArgument},
		"oversized message": {method: echoMethod, requests: listTexts(strings.Repeat("x", 9<<20)), expected: codes.ResourceExhausted},
		"oversized after decompression": {method: echoMethod, requests: listTexts(strings.Repeat("x", 9<<20)), options: compression,
			expected: codes.ResourceExhausted},
		"unknown method": {method: "/test.Service/Absent", requests: listTexts(""), expected: codes.Unimplemented},
		"middleware":     {method: echoMethod, requests: listTexts(""), header: []string{"tenant", "blocked"}, expected: codes.PermissionDenied},
		"foreign host": {method: echoMethod, requests: listTexts(""), options: []grpc.CallOption{grpc.CallAuthority("other.example")},
			expected: codes.PermissionDenied},
		"foreign origin": {method: echoMethod, requests: listTexts(""), header: []string{"sec-fetch-site", "cross-site"},
			expected: codes.PermissionDenied, substring: "fencetx-code:[permission_denied]"},
		"unknown procedure": {method: rpc.TransactionServiceRunProcedure, requests: []proto.Message{&rpc.RunRequest{Procedure: "absent"}},
			expected: codes.Unimplemented, substring: "fencetx-code:[unimplemented]"},
		"health":                      {method: healthMethod, requests: listTexts(""), substring: "\x08\x01"},
		"health of an absent service": {method: healthMethod, requests: listTexts("absent.Service"), expected: codes.NotFound},
		"reflection": {method: grpc_reflection_v1.ServerReflection_ServerReflectionInfo_FullMethodName, requests: []proto.Message{listServices},
			substring: rpc.TransactionServiceName},
	} {
		t.Run(name, func(t *testing.T) {
			clientPortCode, expected := describeCall(t, clientPort, c)
			code, actual := describeCall(t, grpcPort, c)
			if clientPortCode != c.expected || code != c.expected {
				t.Errorf("the client port returned %s and the gRPC port %s, expected %s", clientPortCode, code, c.expected)
			}
			if actual != expected || !strings.Contains(actual, c.substring) {
				t.Errorf("the client port returned\n%.600q\nand the gRPC port\n%.600q\nexpected one text with %q", expected, actual, c.substring)
			}
		})
	}
}

func TestConcurrentCallsGetTheirOwnResponses(t *testing.T) {
	connection := dialPort(t, startPort(t, time.Minute).url)
	var callers sync.WaitGroup
	for callerIndex := range 200 {
		callers.Go(func() {
			for callIndex := range 10 {
				request, response := wrapperspb.String(strings.Repeat(fmt.Sprint(callerIndex, " "), callIndex*callIndex*10)), &text{}
				if err := connection.Invoke(t.Context(), echoMethod, request, response); err != nil || response.Value != request.Value {
					t.Errorf("caller %d received %.40q with error %v", callerIndex, response.Value, err)
				}
			}
		})
	}
	callers.Wait()
}
