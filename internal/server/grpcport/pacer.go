package grpcport

import (
	"bufio"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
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

// pacer makes all connections of a loaded port read and write at the same instants, so that one wake-up and one
// system call serve many calls. It queues nothing: unread bytes stay in the socket, and unwritten ones in grpc-go.
type pacer struct {
	pendingCallCount atomic.Int64

	mutex sync.Mutex
	// nextBatch is closed at the next instant. It is nil while nothing waits.
	nextBatch chan struct{}
}

func getBatchInterval(pendingCallCount int64) time.Duration {
	if pendingCallCount < minPacedCalls {
		return 0
	}
	return min(time.Duration(pendingCallCount)*intervalPerCall, maxBatchInterval)
}

func (p *pacer) awaitBatch() {
	interval := getBatchInterval(p.pendingCallCount.Load())
	if interval == 0 {
		return
	}
	p.mutex.Lock()
	if p.nextBatch == nil {
		p.nextBatch = make(chan struct{})
		time.AfterFunc(interval, p.startBatch)
	}
	nextBatch := p.nextBatch
	p.mutex.Unlock()
	<-nextBatch
}

func (p *pacer) startBatch() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	close(p.nextBatch)
	p.nextBatch = nil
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
		reader:      bufio.NewReaderSize(&pacedReader{socket: socket, pacer: &l.server.pacer}, fullBatchBytes),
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
	socket    net.Conn
	pacer     *pacer
	isDrained bool
}

func (r *pacedReader) Read(buffer []byte) (int, error) {
	if r.isDrained {
		r.pacer.awaitBatch()
	}
	count, err := r.socket.Read(buffer)
	r.isDrained = count < len(buffer)
	return count, err
}
