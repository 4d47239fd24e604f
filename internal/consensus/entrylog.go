package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// entryOverheadBytes approximates the memory of an entry apart from its data.
const entryOverheadBytes = 160

// entryID identifies an entry, and with it the whole log up to that entry.
type entryID struct{ term, index uint64 }

// isAtLeast reports that a log that ends at id is at least as recent as one that ends at other.
func (id entryID) isAtLeast(other entryID) bool {
	return id.term > other.term || id.term == other.term && id.index >= other.index
}

func putEntryID(w *wire.Writer, id entryID) {
	w.PutUint(id.term)
	w.PutUint(id.index)
}

func getEntryID(r *wire.Reader) entryID { return entryID{term: getOrdinal(r), index: getOrdinal(r)} }

func getEntryBytes(entry *raftpb.Entry) int { return len(entry.Data) + entryOverheadBytes }

// entryLog is the suffix of a group's log that is in memory. It includes entries that are not yet durable.
type entryLog struct {
	// base is the entry that precedes entries.
	base    entryID
	entries []*raftpb.Entry
	// positions has the write-ahead log record of each entry.
	positions []storage.Position
	byteCount int
}

func (l *entryLog) getLastIndex() uint64 { return l.base.index + uint64(len(l.entries)) }

func (l *entryLog) getLastID() entryID { return l.getID(l.getLastIndex()) }

// getID requires an index from base to the last entry.
func (l *entryLog) getID(index uint64) entryID {
	if index == l.base.index {
		return l.base
	}
	return entryID{term: l.getEntry(index).GetTerm(), index: index}
}

func (l *entryLog) getEntry(index uint64) *raftpb.Entry { return l.entries[index-l.base.index-1] }

// getPositionAfter returns the record of the entry that follows index, or 0 if there is none.
func (l *entryLog) getPositionAfter(index uint64) storage.Position {
	if index == l.getLastIndex() {
		return 0
	}
	return l.positions[index-l.base.index]
}

func (l *entryLog) containsEntry(id entryID) bool {
	return id.index >= l.base.index && id.index <= l.getLastIndex() && l.getID(id.index) == id
}

// appendEntries replaces the log from the index of the first of entries.
func (l *entryLog) appendEntries(entries []*raftpb.Entry, position storage.Position) {
	if keptCount := int(entries[0].GetIndex() - l.base.index - 1); keptCount < len(l.entries) {
		for _, entry := range l.entries[keptCount:] {
			l.byteCount -= getEntryBytes(entry)
		}
		// Unsent messages may alias the replaced elements, so the append below must reallocate.
		l.entries, l.positions = slices.Clip(l.entries[:keptCount]), l.positions[:keptCount]
	}
	for _, entry := range entries {
		l.entries, l.positions = append(l.entries, entry), append(l.positions, position)
		l.byteCount += getEntryBytes(entry)
	}
}

// dropFirst requires that no unsent message aliases the entries.
func (l *entryLog) dropFirst() {
	l.base = l.getID(l.base.index + 1)
	l.byteCount -= getEntryBytes(l.entries[0])
	l.entries[0] = nil
	l.entries, l.positions = l.entries[1:], l.positions[1:]
}

// raftStorage presents a group to the Raft library.
type raftStorage struct{ group *group }

// InitialState reports a vote for the replica itself. Votes are not stored, because a restarted
// replica cannot trust them; it grants no vote in the term in which it starts.
func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	g := s.group
	voters := container.ConvertSlice(g.descriptor.Voters, convertToRaftID)
	learners := container.ConvertSlice(g.descriptor.Learners, convertToRaftID)
	hardState := &raftpb.HardState{Term: new(g.term), Vote: new(g.getRaftID()), Commit: new(g.commitIndex)}
	return hardState, &raftpb.ConfState{Voters: voters, Learners: learners, AutoLeave: new(false)}, nil
}

// Entries returns at least one entry of [low, high), and no more than maxBytes beyond that.
func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	l := &s.group.log
	if low <= l.base.index {
		return nil, raft.ErrCompacted
	}
	entries := l.entries[low-l.base.index-1 : high-l.base.index-1]
	var byteCount uint64
	for count, entry := range entries {
		if byteCount += uint64(len(entry.Data)); byteCount > maxBytes && count > 0 {
			return entries[:count:count], nil
		}
	}
	return slices.Clip(entries), nil
}

// Term returns the term of the entry at index.
func (s raftStorage) Term(index uint64) (uint64, error) {
	switch l := &s.group.log; {
	case index < l.base.index:
		return 0, raft.ErrCompacted
	case index > l.getLastIndex():
		return 0, raft.ErrUnavailable
	default:
		return l.getID(index).term, nil
	}
}

// LastIndex returns the index of the last entry.
func (s raftStorage) LastIndex() (uint64, error) { return s.group.log.getLastIndex(), nil }

// FirstIndex returns the index of the first entry in memory.
func (s raftStorage) FirstIndex() (uint64, error) { return s.group.log.base.index + 1, nil }

// Snapshot is never available: the Host streams snapshots itself, and the library only sees the
// acknowledgement that follows.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}
