package pebblestore

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/galloway-freight/fencetx/internal/storage"
)

// Get implements storage.Store.
func (s *Store) Get(key []byte) ([]byte, error) {
	value, err := s.readValue(key)
	// A range becomes damaged before its table is replaced, so this check follows the read.
	if damage := s.getDamage(); len(damage) > 0 && err == nil {
		err = damage.CheckRange(storage.GetPointRange(bytes.Clone(key)))
	}
	if err != nil {
		return nil, fmt.Errorf("get key %q: %w", key, classifyError(err))
	}
	return value, nil
}

func (s *Store) readValue(key []byte) ([]byte, error) {
	if !s.filter.Load().mayContain(key) {
		return nil, nil
	}
	s.readerMutex.Lock()
	defer s.readerMutex.Unlock()
	if err := s.getFailure(); err != nil {
		return nil, err
	}
	// One cursor serves all reads until the next batch, because opening it costs as much as the seek.
	if durable := s.durable.Load(); s.reader == nil || s.readerTicket != durable {
		err := s.closeReader()
		if err == nil {
			// pebble.DB.Get skips the bloom filters of the last level, which holds most of the data.
			s.reader, err = s.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
		}
		if s.readerTicket = durable; err != nil {
			return nil, err
		}
	}
	var value []byte
	var err error
	if s.reader.SeekPrefixGE(key) {
		value, err = s.reader.ValueAndErr()
		value = append([]byte{}, value...)
	}
	if err := cmp.Or(err, s.reader.Error()); err != nil {
		return nil, cmp.Or(err, s.closeReader())
	}
	return value, nil
}

func (s *Store) closeReader() error {
	reader := s.reader
	if s.reader = nil; reader == nil {
		return nil
	}
	return reader.Close()
}

// readDatabase keeps the database open during read.
func readDatabase[T any](s *Store, read func(*pebble.DB) (T, error)) (result T, err error) {
	s.dbMutex.RLock()
	defer s.dbMutex.RUnlock()
	if err := s.getFailure(); err != nil {
		return result, err
	}
	return read(s.db)
}

// EstimateBytes implements storage.Store.
func (s *Store) EstimateBytes(keyRange storage.KeyRange) (int, error) {
	byteCount, err := readDatabase(s, func(db *pebble.DB) (uint64, error) {
		return db.EstimateDiskUsage(keyRange.Lower, keyRange.Upper)
	})
	if err != nil {
		return 0, fmt.Errorf("estimate the size of [%q, %q): %w", keyRange.Lower, keyRange.Upper, classifyError(err))
	}
	return int(byteCount), nil
}

// NewIterator implements storage.Store.
func (s *Store) NewIterator(keyRange storage.KeyRange) (storage.Iterator, error) {
	return readDatabase(s, func(db *pebble.DB) (storage.Iterator, error) {
		if err := s.getDamage().CheckRange(keyRange); err != nil {
			return nil, err
		}
		cursor, err := db.NewIter(&pebble.IterOptions{LowerBound: keyRange.Lower, UpperBound: keyRange.Upper})
		if err != nil {
			return nil, fmt.Errorf("iterate over [%q, %q): %w", keyRange.Lower, keyRange.Upper, err)
		}
		// To Pebble, a nil upper bound means no bound.
		result := &iterator{store: s, cursor: cursor, isEmpty: isRangeEmpty(keyRange)}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.iterators[result] = struct{}{}
		return result, nil
	})
}

// interruptIterators requires dbMutex.
func (s *Store) interruptIterators() {
	for i := range s.iterators {
		i.closeCursor()
		i.err = cmp.Or(i.err, storage.ErrInterrupted)
	}
}

type iterator struct {
	store *Store
	// cursor is nil once it is closed, with the result err.
	cursor *pebble.Iterator
	err    error
	// pair holds the results of Next.
	pair []byte
	// start is the key at which the next call of Next starts, unless isStarted.
	start                          []byte
	isEmpty, isStarted, isFinished bool
	// isDescending makes start an exclusive upper bound.
	isDescending bool
}

func (i *iterator) Seek(key []byte) { i.setStart(key, false) }

func (i *iterator) SeekBefore(key []byte) { i.setStart(key, true) }

func (i *iterator) setStart(key []byte, isDescending bool) {
	// A seek would clear the cursor's error.
	if i.GetError() == nil {
		i.start, i.isStarted, i.isFinished, i.isDescending = append(i.start[:0], key...), false, false, isDescending
	}
}

func (i *iterator) GetError() error {
	i.store.dbMutex.RLock()
	defer i.store.dbMutex.RUnlock()
	if i.cursor == nil {
		return i.err
	}
	return classifyError(i.cursor.Error())
}

// Next copies the pair, because the cursor's memory is freed when the store is reopened.
func (i *iterator) Next() (key, value []byte, ok bool) {
	i.store.dbMutex.RLock()
	defer i.store.dbMutex.RUnlock()
	switch {
	case i.isEmpty || i.isFinished || i.cursor == nil:
	case i.isDescending && i.isStarted:
		ok = i.cursor.Prev()
	case i.isDescending:
		i.isStarted, ok = true, i.cursor.SeekLT(i.start)
	case i.isStarted:
		ok = i.cursor.Next()
	case len(i.start) > 0:
		i.isStarted, ok = true, i.cursor.SeekGE(i.start)
	default:
		i.isStarted, ok = true, i.cursor.First()
	}
	if ok {
		// The cursor keeps an error of ValueAndErr for Close.
		if value, err := i.cursor.ValueAndErr(); err == nil {
			key = i.cursor.Key()
			// The value is not nil, which would mean a deletion if the caller wrote the pair back.
			i.pair = append(append(append(i.pair[:0], key...), value...), 0)
			return i.pair[:len(key):len(key)], i.pair[len(key) : len(i.pair)-1], true
		}
	}
	i.isFinished = true
	return nil, nil, false
}

func (i *iterator) Close() error {
	i.store.dbMutex.RLock()
	defer i.store.dbMutex.RUnlock()
	if i.cursor != nil {
		i.closeCursor()
	}
	return i.err
}

func (i *iterator) closeCursor() {
	select {
	case <-i.store.abandoned:
		i.err = i.store.getFailure()
	default:
		i.err = classifyError(i.cursor.Close())
	}
	i.cursor = nil
	i.store.mutex.Lock()
	defer i.store.mutex.Unlock()
	delete(i.store.iterators, i)
}
