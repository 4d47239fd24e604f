package limit

import (
	"sync"
	"time"
)

// After a read, the next waits for idleFactor times its duration, and at most maxIdleTime.
const (
	idleFactor  = 19
	maxIdleTime = 100 * time.Millisecond
)

// SharedRead bounds the time for which observers hold, or wait for, the mutexes of the engine. However many there are,
// one read runs at a time, and they share it. The zero value is ready.
type SharedRead[T any] struct {
	mutex sync.Mutex
	// pending has not started, and latest may still run. Each may be nil.
	pending, latest *readRound[T]
}

type readRound[T any] struct {
	done       chan struct{}
	result     T
	nextReadAt time.Time
}

// Read returns the result of a call of read that started after its own, so it is never outdated.
func (s *SharedRead[T]) Read(read func() T) T {
	s.mutex.Lock()
	round, previous := s.pending, s.latest
	if round != nil {
		s.mutex.Unlock()
		<-round.done
		return round.result
	}
	round = &readRound[T]{done: make(chan struct{})}
	s.pending = round
	s.mutex.Unlock()
	defer close(round.done)

	if previous != nil {
		<-previous.done
		time.Sleep(time.Until(previous.nextReadAt))
	}
	s.mutex.Lock()
	s.pending, s.latest = nil, round
	s.mutex.Unlock()
	start := time.Now()
	round.result = read()
	round.nextReadAt = time.Now().Add(min(idleFactor*time.Since(start), maxIdleTime))
	return round.result
}
