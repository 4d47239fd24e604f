package pebblestore

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/galloway-freight/fencetx/internal/storage"
)

// Get implements storage.Store.
func (s *Store) Get(key []byte) ([]byte, error) {
	if !s.filter.Load().mayContain(key) {
		return nil, nil
	}
	s.readerMutex.Lock()
	defer s.readerMutex.Unlock()
	// One cursor serves all reads until the next batch, because opening it costs as much as the seek.
	if durable := s.durable.Load(); s.reader == nil || s.readerTicket != durable {
		err := s.closeReader()
		if err == nil {
			// pebble.DB.Get skips the bloom filters of the last level, which holds most of the data.
			s.reader, err = s.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
		}
		if s.readerTicket = durable; err != nil {
			return nil, fmt.Errorf("get key %q: %w", key, err)
		}
	}
	var value []byte
	var err error
	if s.reader.SeekPrefixGE(key) {
		value, err = s.reader.ValueAndErr()
		value = append([]byte{}, value...)
	}
	if err := cmp.Or(err, s.reader.Error()); err != nil {
		return nil, fmt.Errorf("get key %q: %w", key, errors.Join(err, s.closeReader()))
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

// EstimateBytes implements storage.Store.
func (s *Store) EstimateBytes(keyRange storage.KeyRange) (int, error) {
	byteCount, err := s.db.EstimateDiskUsage(keyRange.Lower, keyRange.Upper)
	if err != nil {
		return 0, fmt.Errorf("estimate the size of [%q, %q): %w", keyRange.Lower, keyRange.Upper, err)
	}
	return int(byteCount), nil
}

// NewIterator implements storage.Store.
func (s *Store) NewIterator(keyRange storage.KeyRange) (storage.Iterator, error) {
	cursor, err := s.db.NewIter(&pebble.IterOptions{LowerBound: keyRange.Lower, UpperBound: keyRange.Upper})
	if err != nil {
		return nil, fmt.Errorf("iterate over [%q, %q): %w", keyRange.Lower, keyRange.Upper, err)
	}
	// To Pebble, a nil upper bound means no bound.
	return &iterator{cursor: cursor, isEmpty: isRangeEmpty(keyRange)}, nil
}

type iterator struct {
	cursor *pebble.Iterator
	// start is the key at which the next call of Next starts, unless isStarted.
	start                          []byte
	isEmpty, isStarted, isFinished bool
}

func (i *iterator) Seek(key []byte) {
	// A seek would clear the cursor's error.
	if i.cursor.Error() == nil {
		i.start, i.isStarted, i.isFinished = append(i.start[:0], key...), false, false
	}
}

func (i *iterator) GetError() error { return i.cursor.Error() }

func (i *iterator) Next() (key, value []byte, ok bool) {
	switch {
	case i.isEmpty || i.isFinished:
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
			if value == nil {
				value = []byte{} // nil would mean a deletion if the caller wrote the pair back
			}
			return i.cursor.Key(), value, true
		}
	}
	i.isFinished = true
	return nil, nil, false
}

func (i *iterator) Close() error { return i.cursor.Close() }
