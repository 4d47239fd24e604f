package grpcport

import (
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
	// fullBatchBytes is the size of a batch that does not wait.
	fullBatchBytes = 16 << 10
)

// pacer makes one direction of a loaded port's connection wait for iterations of the node's loop, so that one wake-up
// and one system call serve many calls.
type pacer struct {
	pendingCallCount *atomic.Int64
	alarm            *batching.Alarm
	signals          chan struct{}
}

func (s *Server) newPacer() *pacer {
	p := &pacer{pendingCallCount: &s.pendingCallCount, signals: make(chan struct{}, 1)}
	p.alarm = s.config.Batches.NewAlarm(func() { sendSignal(p.signals) })
	return p
}

// sendSignal has no effect if signals is full or nil.
func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

func (p *pacer) isLoaded() bool { return p.pendingCallCount.Load() >= minPacedCalls }

func (p *pacer) scheduleBatch() {
	p.alarm.Set(min(time.Duration(p.pendingCallCount.Load())*intervalPerCall, maxBatchInterval))
}

// awaitBatch serves one goroutine at a time.
func (p *pacer) awaitBatch() {
	p.scheduleBatch()
	<-p.signals
}

// pacedSocket is a connection below TLS. It reads one batch at a time, and waits after one that has emptied the socket.
type pacedSocket struct {
	*limit.Connection
	pacer *pacer
	// finishBatch precedes each read of the socket.
	finishBatch func()
	isDrained   bool
	unread      []byte
	buffer      []byte
}

func (s *pacedSocket) Read(buffer []byte) (int, error) {
	if len(s.unread) == 0 {
		s.finishBatch()
		if s.isDrained && s.pacer.isLoaded() {
			s.SuppressWakeups()
			s.pacer.awaitBatch()
		}
		count, err := s.Connection.Read(s.buffer)
		if count == 0 {
			return 0, err
		}
		s.unread, s.isDrained = s.buffer[:count], count < len(s.buffer)
	}
	count := copy(buffer, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}
