// Package pebblestore implements storage.Store on Pebble. journal/checkpoint-store.md has the
// measurements behind it.
//
// One background goroutine sorts each batch, writes it as one table and ingests that table. An
// ingestion is atomic and durable when it returns, so the store uses neither Pebble's write-ahead
// log nor its memtables. This suits a few large batches; each batch costs several syncs.
//
// Invariant: after any failure, including one in a compaction, no further batch is started and
// GetDurable reports the failure.
//
// The caller bounds the batches in flight, and closes every iterator before Close.
package pebblestore

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/galloway-freight/fencetx/internal/storage"
)

// Store is a storage.Store on Pebble.
type Store struct {
	directory     string
	options       Options
	pebbleOptions *pebble.Options
	db            *pebble.DB

	// committed is owned by the caller's goroutine.
	committed storage.Ticket

	// readerMutex protects reader, which has the batches up to readerTicket.
	readerMutex  sync.Mutex
	reader       *pebble.Iterator
	readerTicket uint64

	mutex sync.Mutex
	queue []storage.Batch

	// These are owned by the background goroutine.
	scan        filterScan
	writeBuffer []storage.Write
	sorter      writeSorter
	slice       timeSlice

	// filter has every visible key. It is nil until the first scan has finished.
	filter  atomic.Pointer[keyFilter]
	durable atomic.Uint64
	failure atomic.Pointer[error]
	// compactionRate is in bytes a second.
	compactionRate atomic.Int64

	wake chan struct{} // holds one request; Close closes it
	done chan struct{}
}

var _ storage.Store = (*Store)(nil)

// Create makes an empty store in directory.
func Create(directory string, options Options) error {
	s := newStore(directory, options)
	s.pebbleOptions.ErrorIfExists = true
	db, err := pebble.Open(directory, s.pebbleOptions)
	if err != nil {
		return fmt.Errorf("create store %s: %w", directory, err)
	}
	return db.Close()
}

// Open opens the store that Create made in directory and starts its background goroutine. It fails
// if the store or one of its tables is missing.
func Open(directory string, options Options) (*Store, error) {
	s := newStore(directory, options)
	s.pebbleOptions.ErrorIfNotExists = true
	var err error
	if s.db, err = pebble.Open(directory, s.pebbleOptions); err != nil {
		return nil, fmt.Errorf("open store %s: %w", directory, err)
	}
	s.startFilterScan(int(s.db.Metrics().Total().TablesSize / tableBytesPerWord))
	s.updateCompactionRate()
	go s.runWriter()
	return s, nil
}

func newStore(directory string, options Options) *Store {
	s := &Store{
		directory: directory,
		options:   options.applyDefaults(),
		wake:      make(chan struct{}, 1),
		done:      make(chan struct{}),
	}
	s.pebbleOptions = s.newPebbleOptions()
	s.sorter.pace = s.paceBatch
	// pebble.Open may wait for a compaction.
	s.compactionRate.Store(maxCompactionRate)
	return s
}

// Commit implements storage.Store.
func (s *Store) Commit(batch storage.Batch) storage.Ticket {
	s.mutex.Lock()
	s.queue = append(s.queue, batch)
	s.mutex.Unlock()
	select {
	case s.wake <- struct{}{}:
	default:
	}
	s.committed++
	return s.committed
}

// GetDurable implements storage.Store.
func (s *Store) GetDurable() (storage.Ticket, error) {
	durable := s.durable.Load()
	// The cursor would keep replaced tables on the disk until the next Get. One that is in use waits for a later call.
	if s.readerMutex.TryLock() {
		defer s.readerMutex.Unlock()
		if s.readerTicket != durable {
			if err := s.closeReader(); err != nil {
				s.recordFailure(err)
			}
		}
	}
	return storage.Ticket(durable), s.getFailure()
}

// Close makes every committed batch durable and releases the files. It returns the error that
// stopped the store, if any. It must be called once, and no other method may follow.
func (s *Store) Close() error {
	close(s.wake)
	<-s.done
	// Pebble waits for the running compaction.
	s.compactionRate.Store(maxCompactionRate)
	return errors.Join(s.getFailure(), s.closeReader(), s.db.Close())
}

func (s *Store) runWriter() {
	defer close(s.done)
	for isOpen := true; ; {
		hasScanned, err := false, s.ingestQueue()
		if err == nil && isOpen {
			hasScanned, err = s.advanceFilterScan()
		}
		if err != nil {
			s.recordFailure(err)
		}
		if !isOpen || s.getFailure() != nil {
			return
		}
		if !hasScanned {
			_, isOpen = <-s.wake
			continue
		}
		select {
		case _, isOpen = <-s.wake:
		default:
		}
	}
}

func (s *Store) ingestQueue() error {
	for batch, ok := s.dequeueBatch(); ok && s.getFailure() == nil; batch, ok = s.dequeueBatch() {
		s.options.BeforeWrite()
		if err := s.ingestBatch(batch); err != nil {
			return err
		}
		s.durable.Add(1)
		s.options.OnDurable()
	}
	return nil
}

func (s *Store) dequeueBatch() (batch storage.Batch, ok bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue) == 0 {
		return storage.Batch{}, false
	}
	batch, s.queue[0] = s.queue[0], storage.Batch{}
	s.queue = s.queue[1:]
	return batch, true
}

// recordFailure keeps the first failure. Any goroutine may call it.
func (s *Store) recordFailure(err error) {
	err = fmt.Errorf("store %s failed: %w", s.directory, err)
	if s.failure.CompareAndSwap(nil, &err) {
		s.options.OnDurable()
	}
}

func (s *Store) getFailure() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}
