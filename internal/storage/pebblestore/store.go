// Package pebblestore implements storage.Store on Pebble. journal/checkpoint-store.md has the
// measurements behind it.
//
// One background goroutine sorts each batch, writes it as one or two tables and ingests them. An
// ingestion is atomic and durable when it returns, so the store uses neither Pebble's write-ahead
// log nor its memtables. This suits a few large batches; each batch costs several syncs.
//
// Invariant: after any failure, including one in a compaction other than storage.ErrNoSpace, no further batch
// is started and GetDurable reports the failure. A damaged table is no failure: reads of its key range return
// storage.ErrDamaged, never another value than the last one written, and all other keys stay usable.
//
// The caller bounds the batches in flight, and closes every iterator before Close.
package pebblestore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/diskspace"
)

// Store is a storage.Store on Pebble.
type Store struct {
	directory     string
	options       Options
	pebbleOptions *pebble.Options

	// The background goroutine replaces db under both dbMutex and readerMutex. db is nil if that has failed.
	dbMutex     sync.RWMutex
	db          *pebble.DB
	isReopening atomic.Bool

	// committed is owned by the caller's goroutine.
	committed storage.Ticket

	// readerMutex protects reader, which has the batches up to readerTicket.
	readerMutex  sync.Mutex
	reader       *pebble.Iterator
	readerTicket uint64

	mutex     sync.Mutex
	queue     []storage.Batch
	reads     []*storage.Read
	iterators map[*iterator]struct{}
	// tableSizes has the name of each complete table file. pebble.DB.SSTables races with compactions.
	tableSizes map[string]int64
	// reportedTables has the reason for each table name that confineDamage has yet to handle.
	reportedTables map[string]string
	// garbageBytes sums the arguments of ReportGarbage since the last compaction of each range.
	garbageBytes map[garbageRange]int

	// These are owned by the background goroutine.
	scan        filterScan
	writeBuffer []storage.Write
	sorter      writeSorter
	slice       timeSlice
	compaction  *garbageCompaction

	// filter has every visible key. It is nil until the first scan has finished.
	filter  atomic.Pointer[keyFilter]
	durable atomic.Uint64
	failure atomic.Pointer[error]
	// compactionRate is in bytes a second.
	compactionRate atomic.Int64
	// compactionRetryAt is nil unless a compaction has run out of space.
	compactionRetryAt atomic.Pointer[time.Time]
	// mayPauseCompactions is false while the database opens or closes, which waits for compactions.
	mayPauseCompactions atomic.Bool

	// linkTarget is nil unless LinkRanges runs.
	linkTarget atomic.Pointer[linkTarget]

	damage           atomic.Pointer[storage.DamageList]
	damagedFileCount atomic.Int64
	scrub            scrubCounters

	wake, readRequest chan struct{} // each holds one request
	closing           chan struct{}
	goroutines        sync.WaitGroup
	// abandonDatabase closes abandoned. Calls of Pebble may then block for ever.
	abandoned       chan struct{}
	abandonDatabase func()
}

var _ storage.Store = (*Store)(nil)

// Create makes an empty store in directory.
func Create(directory string, options Options) error {
	s := newStore(directory, options)
	if err := s.runUntilAbandoned(s.createDatabase); err != nil {
		return fmt.Errorf("create store %s: %w", directory, err)
	}
	return nil
}

// IsUnused reports whether directory has no trace of a table or of damage.
func IsUnused(fs vfs.FS, directory string) (bool, error) {
	names, err := fs.List(directory)
	return err == nil && !slices.ContainsFunc(names, func(name string) bool { return name == damageName || strings.Contains(name, tableSuffix) }), err
}

func (s *Store) createDatabase() error {
	options := s.pebbleOptions.Clone()
	options.ErrorIfExists, options.ErrorIfNotExists = true, false
	db, err := pebble.Open(s.directory, options)
	if err == nil {
		err = db.Close()
	}
	return cmp.Or(s.getFailure(), err)
}

// Open opens the store that Create made in directory and starts its background goroutines. An empty directory
// becomes a store in which every key is damaged. The error matches storage.ErrDamaged if the list of tables is lost.
func Open(directory string, options Options) (*Store, error) {
	s := newStore(directory, options)
	s.pebbleOptions.ErrorIfNotExists = true
	if err := s.runUntilAbandoned(s.openFiles); err != nil {
		return nil, fmt.Errorf("open store %s: %w", directory, classifyError(err))
	}
	s.goroutines.Go(s.runWriter)
	s.goroutines.Go(s.runReader)
	s.goroutines.Go(s.runScrub)
	return s, nil
}

func (s *Store) openFiles() error {
	names, err := s.options.FS.List(s.directory)
	if err != nil {
		return err
	}
	// A store on its own file system has that one's reserves.
	names = slices.DeleteFunc(names, diskspace.IsReserveName)
	if len(names) > 1 || len(names) == 1 && names[0] != damageName {
		err = s.loadDamage(names)
	} else {
		err = s.replaceLostStore()
	}
	if err != nil {
		return err
	}
	return s.openDatabase(nil)
}

func (s *Store) replaceLostStore() error {
	if err := s.saveDamage(storage.DamageList{{KeyRange: allKeys, Reason: "the store's directory was empty"}}); err != nil {
		return err
	}
	return s.createDatabase()
}

// openDatabase quarantines the tables whose names are in reasons.
func (s *Store) openDatabase(reasons map[string]string) error {
	for {
		names, _ := s.options.FS.List(s.directory) // The attempt reports such an error.
		err := s.tryOpenDatabase(reasons)
		// The next attempt confines a table that has vanished after the search for missing ones.
		if err == nil || s.getFailure() != nil || !slices.ContainsFunc(names, s.isMissingTable) {
			return err
		}
	}
}

func (s *Store) isMissingTable(name string) bool {
	_, err := s.options.FS.Stat(s.getPath(name))
	return strings.HasSuffix(name, tableSuffix) && errors.Is(err, fs.ErrNotExist)
}

func (s *Store) tryOpenDatabase(reasons map[string]string) error {
	// pebble.Open may wait for a compaction.
	s.compactionRate.Store(maxCompactionRate)
	if err := s.inspectFiles(reasons); err != nil {
		return err
	}
	db, err := pebble.Open(s.directory, s.pebbleOptions)
	if err != nil {
		return cmp.Or(s.getFailure(), err)
	}
	if err := s.getFailure(); err != nil {
		return errors.Join(err, db.Close())
	}
	s.db = db
	s.mayPauseCompactions.Store(true)
	// The loss of a table with deletions makes keys visible that the filter lacks.
	s.filter.Store(nil)
	s.startFilterScan(int(db.Metrics().Total().TablesSize / tableBytesPerWord))
	s.updateCompactionRate()
	return nil
}

// runUntilAbandoned returns the result of operation, or the store's failure once operation may never return.
func (s *Store) runUntilAbandoned(operation func() error) error {
	result := make(chan error, 1)
	go func() { result <- operation() }()
	select {
	case err := <-result:
		return err
	case <-s.abandoned:
		return s.getFailure()
	}
}

func (s *Store) getPath(name string) string { return s.options.FS.PathJoin(s.directory, name) }

func newStore(directory string, options Options) *Store {
	s := &Store{
		directory:      directory,
		options:        options.applyDefaults(),
		wake:           make(chan struct{}, 1),
		readRequest:    make(chan struct{}, 1),
		closing:        make(chan struct{}),
		abandoned:      make(chan struct{}),
		iterators:      map[*iterator]struct{}{},
		tableSizes:     map[string]int64{},
		reportedTables: map[string]string{},
		garbageBytes:   map[garbageRange]int{},
	}
	s.abandonDatabase = sync.OnceFunc(func() { close(s.abandoned) })
	s.pebbleOptions = s.newPebbleOptions()
	s.sorter.pace = s.paceBatch
	return s
}

// Commit implements storage.Store.
func (s *Store) Commit(batch storage.Batch) storage.Ticket {
	s.mutex.Lock()
	s.queue = append(s.queue, batch)
	s.mutex.Unlock()
	s.wakeWriter()
	s.committed++
	return s.committed
}

func (s *Store) wakeWriter() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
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
// stopped the store, if any. It must be called once, and later reads fail.
func (s *Store) Close() error {
	close(s.closing)
	s.mayPauseCompactions.Store(false)
	return s.runUntilAbandoned(func() error {
		s.goroutines.Wait()
		// A task may still run one of them.
		for _, read := range s.takeReads() {
			read.Cancel()
		}
		if s.db == nil {
			return s.getFailure()
		}
		// Pebble waits for the running compaction.
		s.compactionRate.Store(maxCompactionRate)
		return s.closeDatabase()
	})
}

// closeDatabase fails the reads of tasks that outlive their engine, which would otherwise reach a closed database.
func (s *Store) closeDatabase() error {
	s.dbMutex.Lock()
	defer s.dbMutex.Unlock()
	s.readerMutex.Lock()
	defer s.readerMutex.Unlock()
	s.interruptIterators()
	err := errors.Join(s.closeReader(), s.db.Close(), s.getFailure())
	s.failure.CompareAndSwap(nil, new(errors.New("the store is closed")))
	return err
}

func (s *Store) runWriter() {
	defer s.stopGarbageCompaction()
	for isOpen := true; isOpen && s.getFailure() == nil; {
		hasScanned, err := s.advanceFilterScan()
		if err != nil {
			s.handleBackgroundError(err)
		}
		if hasScanned || err != nil {
			s.wakeWriter()
		}
		select {
		case <-s.wake:
		case <-s.closing:
			isOpen = false
		}
		if err := s.ingestQueue(); err != nil {
			s.recordFailure(err)
		}
	}
}

func (s *Store) ingestQueue() error {
	for s.getFailure() == nil {
		if err := s.confineDamage(); err != nil {
			return err
		}
		batch, ok := s.dequeueBatch()
		if !ok {
			return s.advanceGarbageCompaction()
		}
		s.options.BeforeWrite()
		reportDeletions := s.measureDeletions(batch.DeleteRanges)
		// manifestFS reports a failed write of the manifest only as the store's failure.
		if err := cmp.Or(s.ingestBatch(&batch), s.getFailure()); err != nil {
			return err
		}
		if damage := s.getDamage(); len(damage) > 0 && len(batch.DeleteRanges)+len(batch.SalvageRanges) > 0 {
			if err := s.saveDamage(damage.ApplyBatch(batch)); err != nil {
				return err
			}
		}
		reportDeletions()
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
