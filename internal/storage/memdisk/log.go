package memdisk

import (
	"bytes"
	"slices"

	"github.com/galloway-freight/fencetx/internal/storage"
)

// Log is the storage.Log of a Disk.
type Log struct {
	records       [][]byte         // immutable, and nil if lost; records[0] has firstPosition
	firstPosition storage.Position // of the next record, if records is empty
	requested     storage.Position // last record covered by a Sync
	durable       storage.Position
	truncated     storage.Position // highest argument of Truncate
	err           error
}

var _ storage.Log = (*Log)(nil)

// Replay implements storage.Log.
func (l *Log) Replay(visit func(position storage.Position, record []byte) error) error {
	for index, record := range l.records {
		if record == nil {
			continue
		}
		if err := visit(l.firstPosition+storage.Position(index), bytes.Clone(record)); err != nil {
			return err
		}
	}
	return nil
}

// Append implements storage.Log.
func (l *Log) Append(parts ...[]byte) storage.Position {
	l.records = append(l.records, append([]byte{}, bytes.Join(parts, nil)...))
	return l.getLastPosition()
}

// Sync implements storage.Log.
func (l *Log) Sync() { l.requested = l.getLastPosition() }

// GetDurable implements storage.Log.
func (l *Log) GetDurable() (storage.Position, error) { return l.durable, l.err }

// Truncate implements storage.Log. It applies the previous truncation only, so that Crash can
// choose how much of the latest one took effect.
func (l *Log) Truncate(position storage.Position) {
	if position <= l.truncated {
		return
	}
	limit := l.getDiscardLimit()
	l.records = slices.Delete(l.records, 0, int(limit-l.firstPosition))
	l.firstPosition = limit
	l.truncated = min(position, l.getLastPosition()+1)
}

// GetRecordCount returns the number of retained records, including truncated ones.
func (l *Log) GetRecordCount() int { return len(l.records) }

func (l *Log) getLastPosition() storage.Position {
	return l.firstPosition + storage.Position(len(l.records)) - 1
}

// getDiscardLimit returns the position below which records are both truncated and durable.
func (l *Log) getDiscardLimit() storage.Position {
	return max(l.firstPosition, min(l.truncated, l.durable+1))
}

// reopenRange returns a new log that holds the records from first to last inclusive, all durable.
func (l *Log) reopenRange(first, last storage.Position) *Log {
	return &Log{
		records:       slices.Clone(l.records[first-l.firstPosition : last+1-l.firstPosition]),
		firstPosition: first,
		requested:     last,
		durable:       last,
	}
}
