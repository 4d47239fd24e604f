package grpcport_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/server/batching"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/galloway-freight/fencetx/internal/server/grpcport"
	"github.com/galloway-freight/fencetx/internal/server/limit"
)

const (
	budgetBytes     = 16 << 20
	maxMessageBytes = 4 << 20
	maxStreamCount  = 1000
	// blockingMethod reads nothing, and returns when its context ends.
	blockingMethod = "/test.Service/Block"
	// probeMethod needs no credentials. undecidedMethod is refused once port.authenticationGate is unlocked.
	probeMethod, undecidedMethod = "/test.Service/Probe", "/test.Service/Undecided"
)

// port is a Server with the echo service and no node.
type port struct {
	*grpcport.Server
	url    string
	budget *limit.Budget
	// blockedCount is the number of running handlers of blockingMethod, and of all handlers of undecidedMethod.
	blockedCount       atomic.Int64
	authenticationGate sync.RWMutex
}

func startPort(t testing.TB, ioTimeout time.Duration, options ...func(*grpcport.Config)) *port {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	p := &port{url: "http://" + listener.Addr().String(), budget: limit.NewBudget(budgetBytes)}
	config := grpcport.Config{
		Listener: &limit.Listener{Listener: listener, Budget: p.budget, MaxConnections: 1,
			OnRefusal: func(bool) {}, OnEviction: func(net.Addr, int64) {}},
		Logger: slog.Default(), Batches: &batching.Schedule{}, HandshakeTimeout: time.Hour, IOTimeout: ioTimeout,
		MaxConcurrentStreams: maxStreamCount, MaxHeaderBytes: 64 << 10,
	}
	for _, applyOption := range options {
		applyOption(&config)
	}
	p.Server = grpcport.NewServer(config)
	mux := http.NewServeMux()
	mountEcho(mux, nil)
	mux.HandleFunc(blockingMethod, func(_ http.ResponseWriter, request *http.Request) {
		p.blockedCount.Add(1)
		defer p.blockedCount.Add(-1)
		<-request.Context().Done()
	})
	routes := http.NewServeMux()
	routes.Handle("/", limit.Handler{Next: mux, Budget: p.budget, MaxBodyBytes: maxMessageBytes})
	routes.HandleFunc(probeMethod, func(writer http.ResponseWriter, request *http.Request) {
		limit.ServeAnonymous(writer, request, http.NotFoundHandler())
	})
	routes.HandleFunc(undecidedMethod, func(writer http.ResponseWriter, request *http.Request) {
		p.blockedCount.Add(1)
		p.authenticationGate.RLock()
		defer p.authenticationGate.RUnlock()
		limit.RefuseAnonymous(writer, request, func() { writer.WriteHeader(http.StatusUnauthorized) })
	})
	var server sync.WaitGroup
	server.Go(func() {
		if err := p.Serve(routes); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(func() {
		p.Shutdown(t.Context())
		server.Wait()
		waitUntil(t, "the budget is free", func() bool { return p.budget.AcquireBytes(budgetBytes) == nil })
		p.budget.ReleaseBytes(budgetBytes)
	})
	return p
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out before %s", description)
		}
	}
}

// newHTTP2Client returns a client that accepts only the first 64 KiB of a response until its body is read.
func newHTTP2Client(t *testing.T) *http.Client {
	transport := &http.Transport{Protocols: &http.Protocols{}, MaxConnsPerHost: 1, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func encodeRequest(byteCount int) []byte {
	message, _ := proto.Marshal(wrapperspb.String(strings.Repeat("x", byteCount)))
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

// sendIncompleteRequest omits the last byte of a request, and sends its status to results.
func (p *port) sendIncompleteRequest(ctx context.Context, client *http.Client, results chan<- codes.Code) {
	request := encodeRequest(3 << 20)
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { _ = reader.Close() })
	go func() { _, _ = writer.Write(request[:len(request)-1]) }()
	if response, err := client.Post(p.url+echoMethod, "application/grpc", reader); err == nil {
		_, _ = io.Copy(io.Discard, response.Body)
		_ = response.Body.Close()
		code, _ := strconv.Atoi(response.Trailer.Get("Grpc-Status"))
		results <- codes.Code(code)
	}
}

func TestIncompleteRequestsFail(t *testing.T) {
	for name, testCase := range map[string]struct {
		ioTimeout    time.Duration
		requestCount int
		expected     codes.Code
	}{
		"time":   {200 * time.Millisecond, 1, codes.DeadlineExceeded},
		"memory": {time.Hour, 6, codes.ResourceExhausted},
	} {
		t.Run(name, func(t *testing.T) {
			p, client, results := startPort(t, testCase.ioTimeout), newHTTP2Client(t), make(chan codes.Code, testCase.requestCount)
			for range testCase.requestCount {
				go p.sendIncompleteRequest(t.Context(), client, results)
			}
			waitUntil(t, "a request failed", func() bool { return len(results) > 0 })
			if code := <-results; code != testCase.expected {
				t.Errorf("status is %s, expected %s", code, testCase.expected)
			}
		})
	}
}

func (p *port) leaveResponsesUnread(t *testing.T, responseCount int) *http.Client {
	client := newHTTP2Client(t)
	for range responseCount {
		response, err := client.Post(p.url+echoMethod, "application/grpc", bytes.NewReader(encodeRequest(3<<20)))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = response.Body.Close() })
	}
	return client
}

func TestUnreadResponsesRefuseFurtherRequests(t *testing.T) {
	p := startPort(t, time.Hour)
	response, err := p.leaveResponsesUnread(t, 3).Post(p.url+echoMethod, "application/grpc", bytes.NewReader(encodeRequest(1)))
	if err != nil {
		t.Fatal(err)
	}
	_, _ = io.Copy(io.Discard, response.Body)
	_ = response.Body.Close()
	if !strings.Contains(response.Trailer.Get("Grpc-Message"), "unread responses") {
		t.Errorf("trailers are %v, expected a refusal", response.Trailer)
	}
}

func TestUnreadResponseClosesItsConnection(t *testing.T) {
	p := startPort(t, time.Second)
	p.leaveResponsesUnread(t, 1)
	// The listener accepts one connection at a time.
	connection := dialPort(t, p.url)
	waitUntil(t, "another client connected", func() bool {
		connection.ResetConnectBackoff()
		return connection.Invoke(t.Context(), echoMethod, &text{}, &text{}) == nil
	})
}

func TestShutdownFinishesStartedCalls(t *testing.T) {
	p := startPort(t, time.Hour)
	connection := dialPort(t, p.url)
	stream, err := connection.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, streamMethod)
	if err != nil {
		t.Fatal(err)
	}
	exchangeMessage := func() {
		if err := errors.Join(stream.SendMsg(&text{}), stream.RecvMsg(&text{})); err != nil {
			t.Fatal(err)
		}
	}
	exchangeMessage()
	var shutdown sync.WaitGroup
	shutdown.Go(func() { p.Shutdown(t.Context()) })
	connection.WaitForStateChange(t.Context(), connectivity.Ready)
	exchangeMessage()
	if err := errors.Join(stream.CloseSend(), stream.RecvMsg(&text{})); !errors.Is(err, io.EOF) {
		t.Errorf("the call ended with %v, expected io.EOF", err)
	}
	shutdown.Wait()
}
