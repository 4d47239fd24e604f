package service_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

const retryPolicy = `{"methodConfig": [{"name": [{}], "retryPolicy": {"maxAttempts": 3, "initialBackoff": "0.01s",
	"maxBackoff": "0.01s", "backoffMultiplier": 1, "retryableStatusCodes": ["UNAVAILABLE"]}}]}`

// grpcFixture is a grpc-go client with a retry policy, behind a proxy that can lose a response.
type grpcFixture struct {
	*testing.T
	connection        *grpc.ClientConn
	dropsNextResponse atomic.Bool
}

func startGRPCFixture(t *testing.T, getURL func(*fencetxtest.Cluster, int) string) *grpcFixture {
	registry := fencetx.NewRegistry()
	fencetx.NewProcedure[int, []byte]("increment").RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, outputBytes int) ([]byte, error) {
		return make([]byte, outputBytes), tx.Add(ctx, fencetx.Key{Name: "counter"}, 1, 0, 100)
	})
	fencetx.NewProcedure[int, int]("reject").RegisterPublic(registry, func(_ context.Context, _ *fencetx.Tx, length int) (int, error) {
		return 0, fencetx.NewError(strings.Repeat("r", length), "%s", strings.Repeat("é", length))
	})
	cluster := fencetxtest.Start(t, fencetx.Application{Registry: registry}, fencetxtest.Options{StableLeaders: true})
	f, protocols := &grpcFixture{T: t}, &http.Protocols{}
	protocols.SetUnencryptedHTTP2(true)
	transport := &http.Transport{Protocols: protocols}
	t.Cleanup(transport.CloseIdleConnections)
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(getURL(cluster, 0), "http://")})
	forwarder.Transport = transport
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		isDropped := f.dropsNextResponse.Swap(false)
		if isDropped {
			forwarder.ServeHTTP(httptest.NewRecorder(), request)
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		forwarder.ServeHTTP(writer, request)
	}))
	proxy.Config.Protocols = protocols
	proxy.Start()
	t.Cleanup(proxy.Close)
	var err error
	// 8 KiB is the default header limit of gRPC's other implementations.
	f.connection, err = grpc.NewClient(proxy.Listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithNoProxy(), grpc.WithDefaultServiceConfig(retryPolicy), grpc.WithMaxHeaderListSize(8<<10))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = f.connection.Close() })
	return f
}

func (f *grpcFixture) expectCode(expected codes.Code, method string, request, response proto.Message) {
	f.Helper()
	err := f.connection.Invoke(f.Context(), "/fencetx.v1.TransactionService/"+method, request, response)
	if status.Code(err) != expected {
		f.Fatalf("%s returned %.300v, expected %s", method, err, expected)
	}
}

func (f *grpcFixture) beginTransaction() string {
	var response rpc.BeginResponse
	f.expectCode(codes.OK, "Begin", &rpc.BeginRequest{}, &response)
	return response.Handle
}

func TestTransportRetryRunsTwice(t *testing.T) {
	t.Run("client port", func(t *testing.T) { checkTransportRetries(t, startGRPCFixture(t, (*fencetxtest.Cluster).GetURL)) })
	t.Run("gRPC port", func(t *testing.T) { checkTransportRetries(t, startGRPCFixture(t, (*fencetxtest.Cluster).GetGRPCURL)) })
}

func checkTransportRetries(t *testing.T, f *grpcFixture) {
	key, ignored := &rpc.Key{Name: "counter"}, &emptypb.Empty{}
	expectAfterLoss := func(expected codes.Code, method string, request proto.Message) {
		t.Helper()
		f.dropsNextResponse.Store(true)
		f.expectCode(expected, method, request, ignored)
	}
	expectCounter := func(expected int64) {
		t.Helper()
		handle, response := f.beginTransaction(), &rpc.GetResponse{}
		f.expectCode(codes.OK, "Get", &rpc.GetRequest{Handle: handle, Key: key}, response)
		f.expectCode(codes.OK, "Commit", &rpc.CommitRequest{Handle: handle}, ignored)
		if counter := response.Value.GetCounter(); counter != expected {
			t.Fatalf("counter is %d, expected %d", counter, expected)
		}
	}
	newRun := func(procedure string, input int) *rpc.RunRequest {
		return &rpc.RunRequest{Procedure: procedure, Arguments: fmt.Append(nil, input)}
	}
	handle := f.beginTransaction()
	f.expectCode(codes.OK, "Put", &rpc.PutRequest{Handle: handle, Key: key, Value: &rpc.Value{Kind: &rpc.Value_Counter{}}}, ignored)
	expectAfterLoss(codes.OK, "Commit", &rpc.CommitRequest{Handle: handle})
	expectAfterLoss(codes.Unknown, "Run", newRun("increment", 0))
	expectAfterLoss(codes.OK, "Run", &rpc.RunRequest{Procedure: "increment", Arguments: []byte("0"), IdempotencyKey: "key"})
	expectCounter(2)

	handle = f.beginTransaction()
	expectAfterLoss(codes.Aborted, "Add", &rpc.AddRequest{Handle: handle, Key: key, Delta: 1})
	expectAfterLoss(codes.Aborted, "Commit", &rpc.CommitRequest{Handle: handle})
	handle = f.beginTransaction()
	var child rpc.BeginChildResponse
	f.expectCode(codes.OK, "BeginChild", &rpc.BeginChildRequest{Handle: handle}, &child)
	expectAfterLoss(codes.Aborted, "Call", &rpc.CallRequest{Handle: child.Handle, Procedure: "increment", Arguments: []byte("0")})
	f.expectCode(codes.OK, "BeginChild", &rpc.BeginChildRequest{Handle: handle}, &child)
	alternatives := []*rpc.Alternative{{Procedure: "increment", Arguments: []byte("0")}}
	expectAfterLoss(codes.Aborted, "CallFirst", &rpc.CallFirstRequest{Handle: child.Handle, Alternatives: alternatives})
	f.expectCode(codes.OK, "Commit", &rpc.CommitRequest{Handle: handle}, ignored)

	f.expectCode(codes.OK, "Run", newRun("increment", fencetx.MaxPayloadBytes), ignored)
	f.expectCode(codes.InvalidArgument, "Run", newRun("increment", fencetx.MaxPayloadBytes+1), ignored)
	expectCounter(3)
	for _, length := range []int{1, 1300, 100_000} {
		f.expectCode(codes.FailedPrecondition, "Run", newRun("reject", length), ignored)
	}
}
