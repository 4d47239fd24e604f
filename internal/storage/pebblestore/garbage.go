package pebblestore

import (
	"context"
	"maps"

	"github.com/galloway-freight/fencetx/internal/storage"
)

// Pebble compacts level 0 only after compactionSublevels batches, so without further writes it would keep deleted values.

const (
	// A key range is compacted once its garbage is 1/garbageDivisor of its tables, which bounds the write amplification.
	garbageDivisor  = 2
	minGarbageBytes = 1 << 20
)

// garbageRange is a storage.KeyRange as a map key.
type garbageRange struct{ lower, upper string }

// ReportGarbage implements storage.Store. The counts are lost at Close.
func (s *Store) ReportGarbage(keyRange storage.KeyRange, byteCount int) {
	s.mutex.Lock()
	s.garbageBytes[garbageRange{string(keyRange.Lower), string(keyRange.Upper)}] += byteCount
	s.mutex.Unlock()
	s.wakeWriter()
}

// garbageCompaction is a running compaction of one garbageRange. The background goroutine owns it.
type garbageCompaction struct {
	cancel   context.CancelFunc
	finished chan struct{}
}

// advanceGarbageCompaction starts the next compaction unless one is running.
func (s *Store) advanceGarbageCompaction() error {
	if s.compaction != nil {
		select {
		case <-s.compaction.finished:
			s.stopGarbageCompaction()
		default:
			return nil
		}
		// The cursor would keep the replaced tables on the disk.
		s.readerMutex.Lock()
		err := s.closeReader()
		s.readerMutex.Unlock()
		if err != nil {
			return err
		}
	}
	due, isDue := s.takeDueRange()
	if !isDue {
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	db, finished := s.db, make(chan struct{})
	s.compaction = &garbageCompaction{cancel: cancel, finished: finished}
	go func() {
		defer s.wakeWriter()
		defer close(finished)
		_ = db.Compact(ctx, []byte(due.lower), []byte(due.upper), true) // The event listener receives a compaction's error.
	}()
	return nil
}

// takeDueRange resets the count of a range that has enough garbage.
func (s *Store) takeDueRange() (_ garbageRange, isDue bool) {
	s.mutex.Lock()
	candidates := maps.Clone(s.garbageBytes)
	s.mutex.Unlock()
	for candidate, garbageBytes := range candidates {
		tableBytes, err := s.EstimateBytes(storage.KeyRange{Lower: []byte(candidate.lower), Upper: []byte(candidate.upper)})
		if err == nil && garbageBytes >= max(tableBytes/garbageDivisor, minGarbageBytes) {
			s.mutex.Lock()
			delete(s.garbageBytes, candidate)
			s.mutex.Unlock()
			return candidate, true
		}
	}
	return garbageRange{}, false
}

// stopGarbageCompaction precedes each close of the database.
func (s *Store) stopGarbageCompaction() {
	if s.compaction != nil {
		s.compaction.cancel()
		<-s.compaction.finished
		s.compaction = nil
	}
}
