package grpcport

import (
	"bufio"
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/server/batching"
	"github.com/galloway-freight/fencetx/internal/server/limit"
)

const (
	// With fewer than minPacedCalls pending, nothing waits. Above that, the interval between batches grows by
	// intervalPerCall for each pending call, so that it stays a small part of their latency.
	minPacedCalls    = 32
	intervalPerCall  = 16 * time.Microsecond
	maxBatchInterval = 4 * time.Millisecond
	// fullBatchBytes is the size of a read or a write after which the next one does not wait.
	fullBatchBytes = 16 << 10
)

// pacer makes one direction of a loaded port's connection wait for iterations of the node's loop, so that one wake-up
// and one system call serve many calls. It queues nothing: unread bytes stay in the socket, and unwritten ones in grpc-go.
type pacer struct {
	pendingCallCount *atomic.Int64
	alarm            *batching.Alarm
	signals          chan struct{}
}

func (s *Server) newPacer() *pacer {
	p := &pacer{pendingCallCount: &s.pendingCallCount, signals: make(chan struct{}, 1)}
	p.alarm = s.config.Batches.NewAlarm(func() { p.signals <- struct{}{} })
	return p
}

func (p *pacer) isLoaded() bool { return p.pendingCallCount.Load() >= minPacedCalls }

// awaitBatch serves one goroutine at a time.
func (p *pacer) awaitBatch() {
	p.alarm.Set(min(time.Duration(p.pendingCallCount.Load())*intervalPerCall, maxBatchInterval))
	<-p.signals
}

type pacedListener struct {
	net.Listener
	server *Server
}

// Accept returns a *pacedSocket.
func (l pacedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &pacedSocket{
		Conn:        socket,
		reader:      bufio.NewReaderSize(&pacedReader{socket: socket.(*limit.Connection), pacer: l.server.newPacer()}, fullBatchBytes),
		cancelClose: context.AfterFunc(l.server.closeContext, func() { _ = socket.Close() }),
	}, nil
}

// pacedSocket is a connection below TLS, with a read buffer that holds one batch.
type pacedSocket struct {
	net.Conn
	reader      *bufio.Reader
	cancelClose func() bool
}

func (s *pacedSocket) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }

func (s *pacedSocket) Close() error {
	s.cancelClose()
	return s.Conn.Close()
}

// pacedReader waits for the next batch after a read that has emptied the socket.
type pacedReader struct {
	socket    *limit.Connection
	pacer     *pacer
	isDrained bool
}

func (r *pacedReader) Read(buffer []byte) (int, error) {
	if r.isDrained && r.pacer.isLoaded() {
		r.socket.SuppressWakeups()
		r.pacer.awaitBatch()
	}
	count, err := r.socket.Read(buffer)
	r.isDrained = count < len(buffer)
	return count, err
}
