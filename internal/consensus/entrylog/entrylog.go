// Package entrylog has the part of a Raft log that a replica keeps in memory, and the IDs of its entries.
package entrylog

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// maxOrdinal bounds decoded terms and indexes, so that arithmetic on them cannot overflow.
const maxOrdinal = math.MaxUint64 >> 2

// ReadOrdinal decodes a term or an index, or fails r.
func ReadOrdinal(r *wire.Reader) uint64 {
	value := r.GetUint()
	if value > maxOrdinal {
		r.Fail()
		return 0
	}
	return value
}

// entryOverheadBytes approximates the memory of an entry apart from its data.
const entryOverheadBytes = 160

// ID identifies an entry, and with it the whole log up to that entry.
type ID struct{ Term, Index uint64 }

// IsAtLeast reports that a log that ends at id is at least as recent as one that ends at other.
func (id ID) IsAtLeast(other ID) bool {
	return id.Term > other.Term || id.Term == other.Term && id.Index >= other.Index
}

// PutID encodes id.
func PutID(w *wire.Writer, id ID) {
	w.PutUint(id.Term)
	w.PutUint(id.Index)
}

// ReadID decodes the output of PutID, or fails r.
func ReadID(r *wire.Reader) ID { return ID{Term: ReadOrdinal(r), Index: ReadOrdinal(r)} }

// GetEntryBytes approximates the memory of entry.
func GetEntryBytes(entry *raftpb.Entry) int { return len(entry.Data) + entryOverheadBytes }

// Log is the suffix of a group's log that is in memory. It includes entries that are not yet durable.
type Log struct {
	// Base is the entry that precedes Entries.
	Base    ID
	Entries []*raftpb.Entry
	// positions has the write-ahead log record of each entry.
	positions []storage.Position
	// ByteCount is the sum of GetEntryBytes over Entries.
	ByteCount int
}

// GetLastIndex returns the index of Base if the log has no entries.
func (l *Log) GetLastIndex() uint64 { return l.Base.Index + uint64(len(l.Entries)) }

// GetLastID returns Base if the log has no entries.
func (l *Log) GetLastID() ID { return l.GetID(l.GetLastIndex()) }

// GetID requires an index from Base to the last entry.
func (l *Log) GetID(index uint64) ID {
	if index == l.Base.Index {
		return l.Base
	}
	return ID{Term: l.GetEntry(index).GetTerm(), Index: index}
}

// GetEntry requires an index above Base, up to the last entry.
func (l *Log) GetEntry(index uint64) *raftpb.Entry { return l.Entries[index-l.Base.Index-1] }

// GetPositionAfter returns the record of the entry that follows index, or 0 if there is none.
func (l *Log) GetPositionAfter(index uint64) storage.Position {
	if index == l.GetLastIndex() {
		return 0
	}
	return l.positions[index-l.Base.Index]
}

// ContainsEntry reports that id is Base or one of Entries.
func (l *Log) ContainsEntry(id ID) bool {
	return id.Index >= l.Base.Index && id.Index <= l.GetLastIndex() && l.GetID(id.Index) == id
}

// AppendEntries replaces the log from the index of the first of entries. position is their write-ahead log record.
func (l *Log) AppendEntries(entries []*raftpb.Entry, position storage.Position) {
	if keptCount := int(entries[0].GetIndex() - l.Base.Index - 1); keptCount < len(l.Entries) {
		for _, entry := range l.Entries[keptCount:] {
			l.ByteCount -= GetEntryBytes(entry)
		}
		// Unsent messages may alias the replaced elements, so the append below must reallocate.
		l.Entries, l.positions = slices.Clip(l.Entries[:keptCount]), l.positions[:keptCount]
	}
	for _, entry := range entries {
		l.Entries, l.positions = append(l.Entries, entry), append(l.positions, position)
		l.ByteCount += GetEntryBytes(entry)
	}
}

// DropFirst moves Base forward by one entry. It requires that no unsent message aliases the entries.
func (l *Log) DropFirst() {
	l.Base = l.GetID(l.Base.Index + 1)
	l.ByteCount -= GetEntryBytes(l.Entries[0])
	l.Entries[0] = nil
	l.Entries, l.positions = l.Entries[1:], l.positions[1:]
}

// RaisePositions records that the write-ahead log record at position repeats the entries after index.
func (l *Log) RaisePositions(index uint64, position storage.Position) {
	for offset := int(max(index, l.Base.Index) - l.Base.Index); offset < len(l.positions); offset++ {
		l.positions[offset] = max(l.positions[offset], position)
	}
}
