package shard

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// One page examines at most maxScannedKeys of the checkpoint, or maxScannedBlocks of the write sets.
const maxScannedKeys, maxScannedBlocks = 32 << 10, 8

// storeScan turns some of a replica's records into pages of recordWrites: first the checkpoint, and then the write
// sets over it. It is no snapshot. Its last write of a record is right unless that record has changed since its start.
type storeScan struct {
	// selects runs without the executor's mutex.
	selects lock.KeyFilter
	// isErasure makes each write a deletion.
	isErasure bool
	// erasedBytes is the size of the records of those deletions.
	erasedBytes atomic.Int64
	// blocks has the unread blocks of the write sets, older set first. No block is reused while the leader has a scan.
	blocks [][]byte
	// A background task is reading the checkpoint while isReading, and then sets readPage and err.
	isReading bool
	readPage  []byte
	err       error

	// mutex protects checkpoint, which is nil once it is closed.
	mutex      sync.Mutex
	checkpoint storage.Iterator
	// hasCheckpoint is false once all its pages are read.
	hasCheckpoint bool
}

// beginScan starts a scan of the applied records.
func (l *Leader) beginScan(selects lock.KeyFilter, isErasure bool) *storeScan {
	store := &l.replica.store
	s := &storeScan{selects: selects, isErasure: isErasure, blocks: slices.Concat(store.flushing.blocks, store.dirty.blocks)}
	s.checkpoint, s.err = store.checkpointed.NewIterator(getPrefixRange(""))
	s.hasCheckpoint = s.err == nil
	return s
}

// isFinished is false after an error.
func (s *storeScan) isFinished() bool {
	return !s.hasCheckpoint && s.readPage == nil && len(s.blocks) == 0 && s.err == nil
}

// canAdvance reports whether takePage has work that needs no wait.
func (s *storeScan) canAdvance() bool { return !s.isReading && !s.isFinished() && s.err == nil }

// takePage does a bounded amount of work, and returns the next page if it is ready and not empty. It requires canAdvance.
func (s *storeScan) takePage(l *Leader) (data []byte) {
	data, s.readPage = s.readPage, nil
	if s.hasCheckpoint {
		s.startRead(l)
	}
	if data != nil || s.isReading {
		return data
	}
	var w wire.Writer
	for count := 0; count < maxScannedBlocks && len(s.blocks) > 0 && len(w.Data) <= pageBytes; count++ {
		for c := range iterateCells(s.blocks[0]) {
			s.putSelected(&w, c.getKey(), c.getValue())
		}
		s.blocks = s.blocks[1:]
	}
	return w.Data
}

func (s *storeScan) putSelected(w *wire.Writer, key, value []byte) {
	if !s.selects(decodeStoredKey(key)) {
		return
	}
	if s.isErasure {
		s.erasedBytes.Add(int64(len(key) + len(value)))
		value = nil
	}
	putStoredWrite(w, key, value)
}

func (s *storeScan) startRead(l *Leader) {
	var w wire.Writer
	var hasMore bool
	var err error
	s.isReading = true
	l.env.RunInBackground(func() { hasMore, err = s.readCheckpoint(&w) }, func() {
		s.isReading, s.readPage, s.hasCheckpoint, s.err = false, w.Data, hasMore, err
	})
}

// readCheckpoint closes the checkpoint at its end.
func (s *storeScan) readCheckpoint(w *wire.Writer) (hasMore bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for count := 0; s.checkpoint != nil && count < maxScannedKeys && len(w.Data) <= pageBytes; count++ {
		key, value, exists := s.checkpoint.Next()
		if exists {
			s.putSelected(w, key, value)
		} else {
			s.checkpoint, err = nil, s.checkpoint.Close()
		}
	}
	return s.checkpoint != nil, err
}

// close ends a scan, which may be nil. It waits for at most one page.
func (s *storeScan) close() {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.checkpoint != nil {
		// Nothing uses the pages of an unfinished scan, so its error does not matter.
		_ = s.checkpoint.Close()
		s.checkpoint = nil
	}
}
