// Package grpcport serves the gRPC requests of an http.Handler on grpc-go's transport, which costs much less
// processor time than the HTTP/2 server of net/http.
//
// Invariant: the package decodes no message and knows no service. Every call reaches the handler as the http.Request
// that net/http would have passed, so authorization, limits, middleware and interceptors exist once for both ports.
// The memory that grpc-go holds for a client, in either direction, counts in the listener's limit.Budget.
package grpcport

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/server/batching"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/galloway-freight/fencetx/internal/server/limit"
)

const (
	// workerCount goroutines keep their stacks between calls. A call occupies one until its transaction ends,
	// so 3,000 calls a second need up to 900.
	workerCount = 1024
	// Static windows spare the pings that estimate the bandwidth. grpc-go extends a stream's window to fit a message.
	streamWindowBytes     = 64 << 10
	connectionWindowBytes = 4 << 20
)

// Config describes a Server. Only TLS is optional.
type Config struct {
	Listener *limit.Listener
	TLS      *tls.Config
	Logger   *slog.Logger
	Batches  *batching.Schedule
	// IOTimeout is how long a client may take to send one request, or to accept one response.
	HandshakeTimeout, IOTimeout, IdleTimeout time.Duration
	MaxConcurrentStreams, MaxHeaderBytes     uint32
	MaxMessageBytes                          int
}

// Server is one gRPC port.
type Server struct {
	config           Config
	handler          http.Handler
	transport        *grpc.Server
	pendingCallCount atomic.Int64
	// closeSockets cancels closeContext, which closes every socket, including those that grpc-go has not yet registered.
	closeContext context.Context
	closeSockets context.CancelFunc
}

// NewServer returns a Server that owns config.Listener. The caller must call Shutdown.
func NewServer(config Config) *Server {
	if config.TLS != nil {
		config.TLS = config.TLS.Clone()
		config.TLS.NextProtos = []string{"h2"}
	}
	s := &Server{config: config}
	s.closeContext, s.closeSockets = context.WithCancel(context.Background())
	s.transport = grpc.NewServer(
		grpc.UnknownServiceHandler(s.serveCall),
		grpc.InTapHandle(registerRequest),
		grpc.Creds(handshaker{TransportCredentials: insecure.NewCredentials(), server: s}),
		grpc.ForceServerCodecV2(rawCodec{}),
		grpc.RPCDecompressor(rawDecompressor{}), //nolint:staticcheck // Its replacement would affect the whole process.
		grpc.NumStreamWorkers(workerCount),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.ReadBufferSize(0), // pacedSocket has the buffer.
		grpc.MaxConcurrentStreams(config.MaxConcurrentStreams),
		grpc.MaxHeaderListSize(config.MaxHeaderBytes),
		grpc.MaxRecvMsgSize(config.MaxMessageBytes),
		grpc.ConnectionTimeout(config.HandshakeTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: config.IdleTimeout}),
		// As in net/http, a client may send pings at any interval.
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Nanosecond, PermitWithoutStream: true}),
	)
	return s
}

// GetPort returns the listener's port.
func (s *Server) GetPort() int { return s.config.Listener.Addr().(*net.TCPAddr).Port }

// Serve passes calls to handler until Shutdown, after which it returns nil. It is called at most once.
func (s *Server) Serve(handler http.Handler) error {
	s.handler = handler
	err := s.transport.Serve(pacedListener{Listener: s.config.Listener, server: s})
	if errors.Is(err, grpc.ErrServerStopped) {
		return nil
	}
	return err
}

// Shutdown refuses new calls, lets the others finish until ctx ends, and closes every connection.
func (s *Server) Shutdown(ctx context.Context) {
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		s.transport.GracefulStop()
	}()
	select {
	case <-finished:
	case <-ctx.Done():
	}
	s.closeSockets()
	s.transport.Stop()
	_ = s.config.Listener.Close() // It is already closed if Serve was called.
}
