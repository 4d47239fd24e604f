package pebblestore

import (
	"context"
	"errors"
	"maps"

	"github.com/galloway-freight/fencetx/internal/storage"
)

// Pebble compacts level 0 only after compactionSublevels batches, so without further writes it would keep deleted values.

const (
	// A key range is compacted once its garbage is 1/garbageDivisor of its tables, which bounds the write amplification.
	garbageDivisor  = 2
	minGarbageBytes = 1 << 20
	// fullDiskGarbageDivisor replaces garbageDivisor while new data waits for the space.
	fullDiskGarbageDivisor = 64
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

// measureDeletions returns the function that reports the contents of keyRanges as garbage, once they are deleted. Pebble
// itself drops only the tables of lower levels than the deletion's.
func (s *Store) measureDeletions(keyRanges []storage.KeyRange) (report func()) {
	sizes := map[garbageRange]int{}
	for _, keyRange := range keyRanges {
		if byteCount, err := s.EstimateBytes(keyRange); err == nil && byteCount >= minGarbageBytes {
			sizes[garbageRange{string(keyRange.Lower), string(keyRange.Upper)}] = byteCount
		}
	}
	return func() {
		for deleted, byteCount := range sizes {
			s.ReportGarbage(storage.KeyRange{Lower: []byte(deleted.lower), Upper: []byte(deleted.upper)}, byteCount)
		}
	}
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
	due, garbageBytes := s.takeDueRange()
	if garbageBytes == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	db, finished := s.db, make(chan struct{})
	s.compaction = &garbageCompaction{cancel: cancel, finished: finished}
	go func() {
		defer s.wakeWriter()
		defer close(finished)
		// The event listener receives a compaction's error.
		keyRange := storage.KeyRange{Lower: []byte(due.lower), Upper: []byte(due.upper)}
		if err := db.Compact(ctx, keyRange.Lower, keyRange.Upper, true); errors.Is(err, storage.ErrNoSpace) {
			s.ReportGarbage(keyRange, garbageBytes)
		}
	}()
	return nil
}

// takeDueRange resets the count of a range that has enough garbage, and returns it. That is 0 if no range is due.
func (s *Store) takeDueRange() (_ garbageRange, garbageBytes int) {
	divisor := garbageDivisor
	if s.options.IsDiskFull() {
		divisor = fullDiskGarbageDivisor
	}
	s.mutex.Lock()
	candidates := maps.Clone(s.garbageBytes)
	s.mutex.Unlock()
	for candidate, garbageBytes := range candidates {
		tableBytes, err := s.EstimateBytes(storage.KeyRange{Lower: []byte(candidate.lower), Upper: []byte(candidate.upper)})
		if err == nil && garbageBytes >= max(tableBytes/divisor, minGarbageBytes) {
			s.mutex.Lock()
			delete(s.garbageBytes, candidate)
			s.mutex.Unlock()
			return candidate, garbageBytes
		}
	}
	return garbageRange{}, 0
}

// stopGarbageCompaction precedes each close of the database.
func (s *Store) stopGarbageCompaction() {
	if s.compaction != nil {
		s.compaction.cancel()
		<-s.compaction.finished
		s.compaction = nil
	}
}
