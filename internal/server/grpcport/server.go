// Package grpcport is an HTTP/2 server for the gRPC requests of an http.Handler. It reads and writes batches of calls,
// and costs much less processor time than net/http or grpc-go. x/net/http2 parses and validates its frames and headers.
//
// Invariant: the package decodes no message and knows no service. Every call reaches the handler as an http.Request,
// so authorization, limits and middleware exist once for both ports. The memory that waits for a client, in either
// direction, has a fixed bound for each stream and connection, or counts in the listener's limit.Budget. A call counts
// there only once a limit.Handler has admitted it, and is anonymous until then.
package grpcport

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/server/batching"
	"github.com/galloway-freight/fencetx/internal/server/limit"
)

// acceptRetryDelay follows a failed accept, for example for lack of descriptors.
const acceptRetryDelay = 100 * time.Millisecond

// Config describes a Server. Only TLS and IdleTimeout are optional.
type Config struct {
	Listener *limit.Listener
	TLS      *tls.Config
	Logger   *slog.Logger
	Batches  *batching.Schedule
	// IOTimeout is how long a client may take to send one request or limit.ProgressBytes of it, or to accept one write.
	HandshakeTimeout, IOTimeout, IdleTimeout time.Duration
	MaxConcurrentStreams, MaxHeaderBytes     uint32
}

// Server is one gRPC port.
type Server struct {
	config           Config
	handler          http.Handler
	workers          workerPool
	pendingCallCount atomic.Int64
	// Every connection starts to drain when drainContext ends, and closes when closeContext does.
	drainContext, closeContext context.Context
	startDrain, closeSockets   context.CancelFunc
	// mutex orders the additions to connections with startDrain.
	mutex       sync.Mutex
	connections sync.WaitGroup
}

// NewServer returns a Server that owns config.Listener. The caller must call Shutdown.
func NewServer(config Config) *Server {
	if config.TLS != nil {
		config.TLS = config.TLS.Clone()
		config.TLS.NextProtos = []string{"h2"}
	}
	s := &Server{config: config}
	s.drainContext, s.startDrain = context.WithCancel(context.Background())
	s.closeContext, s.closeSockets = context.WithCancel(context.Background())
	return s
}

// GetPort returns the listener's port.
func (s *Server) GetPort() int { return s.config.Listener.Addr().(*net.TCPAddr).Port }

// Serve passes calls to handler until Shutdown, after which it returns nil. It is called at most once.
func (s *Server) Serve(handler http.Handler) error {
	s.handler = handler
	for {
		socket, err := s.config.Listener.Accept()
		switch {
		case err == nil:
			s.startConnection(socket.(*limit.Connection))
		case s.drainContext.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (s *Server) startConnection(socket *limit.Connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.drainContext.Err() != nil {
		_ = socket.Close() // It has carried nothing.
		return
	}
	s.connections.Go(newConnection(s, socket).serveClient)
}

// Shutdown refuses new calls, lets the others finish until ctx ends, and closes every connection.
func (s *Server) Shutdown(ctx context.Context) {
	s.mutex.Lock()
	s.startDrain()
	s.mutex.Unlock()
	_ = s.config.Listener.Close() // It fails only if it is already closed.
	cancelClose := context.AfterFunc(ctx, s.closeSockets)
	defer cancelClose()
	s.connections.Wait()
	s.workers.stopWorkers()
}
