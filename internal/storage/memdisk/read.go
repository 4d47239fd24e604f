package memdisk

import (
	"github.com/galloway-freight/fencetx/internal/storage"
)

// BeginGet implements storage.Store. It reads at once, which gives the oldest result that the interface allows.
func (s *Store) BeginGet(key []byte) *storage.Read {
	value, err := s.Get(key)
	if value == nil && err == nil {
		return nil
	}
	read := storage.NewRead(key, func([]byte) ([]byte, error) { return value, err })
	s.reads = append(s.reads, read)
	return read
}

// RunInBackground implements storage.Store. It runs task at once, which is deterministic.
func (s *Store) RunInBackground(task func()) { task() }

// HasPendingReads reports whether CompleteReads would make progress.
func (d *Disk) HasPendingReads() bool { return len(d.store.reads) > 0 }

// CompleteReads finishes every result of BeginGet.
func (d *Disk) CompleteReads() {
	for _, read := range d.store.reads {
		read.Run()
	}
	d.store.reads = nil
}
