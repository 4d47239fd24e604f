package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"
)

// A Store lists new damage in the background, shortly after the read that has met it.
const (
	damagePollInterval = 10 * time.Millisecond
	maxDamagePollCount = 1000
)

// ListIntactRanges returns the parts of keyRange without damage, in ascending order.
func (l DamageList) ListIntactRanges(keyRange KeyRange) (intact []KeyRange) {
	parts := DamageList{{KeyRange: keyRange}}
	for _, damaged := range l {
		parts = parts.SubtractRanges(damaged.KeyRange)
	}
	for _, part := range parts {
		intact = append(intact, part.KeyRange)
	}
	return intact
}

// NewSalvageIterator returns the readable pairs of keyRange in a store that does not change. It continues after damaged
// keys, and reports them at its end. It may wait for the store, so no node's loop may use it. It only ascends.
func NewSalvageIterator(store Store, keyRange KeyRange) Iterator {
	return &salvageIterator{store: store, whole: keyRange, start: bytes.Clone(keyRange.Lower)}
}

type salvageIterator struct {
	store Store
	whole KeyRange
	// start is the lowest key that Next may return.
	start []byte
	// cursor is nil, or reads an intact range that ends at cursorEnd.
	cursor    Iterator
	cursorEnd []byte
	// failureCount counts the failed reads since the last pair.
	failureCount int
	err          error
}

func (i *salvageIterator) Next() (key, value []byte, ok bool) {
	for i.err == nil && bytes.Compare(i.start, i.whole.Upper) < 0 {
		if i.cursor == nil {
			i.openCursor()
		} else if key, value, ok = i.cursor.Next(); ok {
			i.start, i.failureCount = append(append(i.start[:0], key...), 0), 0
			return key, value, true
		} else if err := i.closeCursor(); err != nil {
			i.handleFailure(err)
		} else {
			i.start = append(i.start[:0], i.cursorEnd...)
		}
	}
	return nil, nil, false
}

func (i *salvageIterator) openCursor() {
	intact := i.store.GetIntegrity().Damage.ListIntactRanges(KeyRange{Lower: bytes.Clone(i.start), Upper: i.whole.Upper})
	if len(intact) == 0 {
		i.start = append(i.start[:0], i.whole.Upper...)
	} else if cursor, err := i.store.NewIterator(intact[0]); err != nil {
		i.handleFailure(err)
	} else {
		i.cursor, i.cursorEnd = cursor, intact[0].Upper
	}
}

func (i *salvageIterator) handleFailure(err error) {
	if i.failureCount++; IsFatal(err) || i.failureCount > maxDamagePollCount {
		i.err = err
	} else if i.failureCount > 1 {
		time.Sleep(damagePollInterval)
	}
}

func (i *salvageIterator) closeCursor() error {
	cursor := i.cursor
	if i.cursor = nil; cursor == nil {
		return nil
	}
	return cursor.Close()
}

func (i *salvageIterator) Seek(key []byte) {
	i.err = cmp.Or(i.err, i.closeCursor())
	if bytes.Compare(key, i.whole.Lower) < 0 {
		key = i.whole.Lower
	}
	i.start = append(i.start[:0], key...)
}

func (i *salvageIterator) SeekBefore([]byte) {
	i.err = cmp.Or(i.err, fmt.Errorf("salvage in descending order: %w", errors.ErrUnsupported))
}

func (i *salvageIterator) GetError() error {
	return cmp.Or(i.err, i.store.GetIntegrity().Damage.CheckRange(i.whole))
}

func (i *salvageIterator) Close() error { return cmp.Or(i.closeCursor(), i.GetError()) }
