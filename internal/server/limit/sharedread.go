package limit

import (
	"sync"
	"sync/atomic"
	"time"
)

// After a read, the next waits for idleFactor times its duration, and at most maxIdleTime.
const (
	idleFactor  = 19
	maxIdleTime = 100 * time.Millisecond
)

// ReadPacer bounds the time for which observers hold, or wait for, the mutexes of the engine. The zero value is ready.
type ReadPacer struct{ last atomic.Pointer[pacedRead] }

type pacedRead struct {
	done       chan struct{}
	nextReadAt time.Time
}

// RunRead calls read after the reads of all earlier callers, and after the idle time of the last one.
func (p *ReadPacer) RunRead(read func()) {
	current := &pacedRead{done: make(chan struct{})}
	defer close(current.done)
	if previous := p.last.Swap(current); previous != nil {
		<-previous.done
		time.Sleep(time.Until(previous.nextReadAt))
	}
	start := time.Now()
	read()
	current.nextReadAt = time.Now().Add(min(idleFactor*time.Since(start), maxIdleTime))
}

// SharedRead is a ReadPacer for one read without parameters, which all waiting callers share. The zero value is ready.
type SharedRead[T any] struct {
	pacer ReadPacer
	mutex sync.Mutex
	// pending has not started, or is nil.
	pending *readRound[T]
}

type readRound[T any] struct {
	done   chan struct{}
	result T
}

// Read returns the result of a call of read that started after its own, so it is never outdated.
func (s *SharedRead[T]) Read(read func() T) T {
	s.mutex.Lock()
	round := s.pending
	if round != nil {
		s.mutex.Unlock()
		<-round.done
		return round.result
	}
	round = &readRound[T]{done: make(chan struct{})}
	s.pending = round
	s.mutex.Unlock()
	defer close(round.done)

	s.pacer.RunRead(func() {
		s.mutex.Lock()
		s.pending = nil
		s.mutex.Unlock()
		round.result = read()
	})
	return round.result
}
