package consensus

import (
	"fmt"

	"github.com/galloway-freight/fencetx/internal/consensus/incarnation"
	"github.com/galloway-freight/fencetx/internal/consensus/suspension"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// incarnationRecordTag starts a record of the write-ahead log with some or all elements of an incarnation.Table and,
// from cluster version 9, of a suspension.Table.
const incarnationRecordTag = 0xFD

// incarnationLog keeps the node's vectors and suspensions in the write-ahead log, where a change costs a restart only one sync.
type incarnationLog struct {
	table       incarnation.Table
	suspensions suspension.Table
	// changePosition is the last record with a change.
	changePosition storage.Position
	// firstPosition is the oldest record that a restart needs, or 0.
	firstPosition storage.Position
	// copyPosition is a record with the whole table that replaces firstPosition once it is durable, or 0.
	copyPosition storage.Position
}

func (l *incarnationLog) appendTable(wal *sharedLog, table incarnation.Table, suspensions suspension.Table) storage.Position {
	w := wire.Writer{Data: []byte{incarnationRecordTag}}
	incarnation.PutTable(&w, table)
	suspension.PutTable(&w, suspensions)
	wal.lastPosition = wal.log.Append(w.Data)
	if l.firstPosition == 0 {
		l.firstPosition = wal.lastPosition
	}
	return wal.lastPosition
}

// appendVector logs the vector and the suspension state of group.
func (l *incarnationLog) appendVector(wal *sharedLog, group ident.GroupID) storage.Position {
	wal.isUrgent = true
	suspensions := suspension.Table{}
	if state, exists := l.suspensions[group]; exists {
		suspensions[group] = state
	}
	l.changePosition = l.appendTable(wal, incarnation.Table{group: l.table[group]}, suspensions)
	return l.changePosition
}

func (l *incarnationLog) replayRecord(position storage.Position, record []byte) error {
	r := wire.Reader{Data: record[1:]}
	l.table.MergeEncoded(&r)
	if r.HasMore() {
		l.suspensions.ReplaceEncoded(&r)
	}
	if r.Err != nil {
		return fmt.Errorf("record %d: %w", position, r.Err)
	}
	if l.firstPosition == 0 {
		l.firstPosition = position
	}
	return nil
}

// limitTruncation returns the position, at most limit, before which the table needs no record. If that is below
// limit, it copies the table for a later call.
func (l *incarnationLog) limitTruncation(wal *sharedLog, limit storage.Position) storage.Position {
	if l.hasDurableCopy(wal) {
		l.firstPosition, l.copyPosition = l.copyPosition, 0
	}
	if l.firstPosition == 0 || l.firstPosition >= limit {
		return limit
	}
	if l.copyPosition == 0 {
		l.copyPosition = l.appendTable(wal, l.table, l.suspensions)
	}
	return l.firstPosition
}

// hasDurableCopy reports that limitTruncation would now release more records.
func (l *incarnationLog) hasDurableCopy(wal *sharedLog) bool {
	return l.copyPosition != 0 && l.copyPosition <= wal.durablePosition
}
