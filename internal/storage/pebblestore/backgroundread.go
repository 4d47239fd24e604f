package pebblestore

import (
	"bytes"
	"runtime"
	"slices"

	"github.com/galloway-freight/fencetx/internal/storage"
)

// readsPerNotification bounds how long a finished read waits for later ones, to about half a millisecond.
const readsPerNotification = 16

// BeginGet implements storage.Store.
func (s *Store) BeginGet(key []byte) *storage.Read {
	if !s.filter.Load().mayContain(key) {
		return nil
	}
	read := &storage.Read{Key: bytes.Clone(key)}
	s.mutex.Lock()
	s.reads = append(s.reads, read)
	s.mutex.Unlock()
	select {
	case s.readRequest <- struct{}{}:
	default:
	}
	return read
}

// RunInBackground implements storage.Store. task has its own goroutine, so that no BeginGet waits for it.
func (s *Store) RunInBackground(task func()) { go task() }

func (s *Store) runReader() {
	for {
		select {
		case <-s.readRequest:
		case <-s.closing:
			return
		}
		s.mutex.Lock()
		reads := s.reads
		s.reads = nil
		s.mutex.Unlock()
		for chunk := range slices.Chunk(reads, readsPerNotification) {
			for _, read := range chunk {
				read.Finish(s.Get(read.Key))
			}
			s.options.OnDurable()
			// On one processor the node's loop would otherwise wait for a preemption.
			runtime.Gosched()
		}
	}
}
