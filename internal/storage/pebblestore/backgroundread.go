package pebblestore

import (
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
	read := storage.NewRead(key, s.Get)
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

func (s *Store) takeReads() []*storage.Read {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	reads := s.reads
	s.reads = nil
	return reads
}

func (s *Store) runReader() {
	for {
		select {
		case <-s.readRequest:
		case <-s.closing:
			return
		}
		for chunk := range slices.Chunk(s.takeReads(), readsPerNotification) {
			for _, read := range chunk {
				read.Run()
			}
			s.options.OnDurable()
			// On one processor the node's loop would otherwise wait for a preemption.
			runtime.Gosched()
		}
	}
}
