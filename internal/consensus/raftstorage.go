package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/galloway-freight/fencetx/internal/container"
)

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
	if low <= l.Base.Index {
		return nil, raft.ErrCompacted
	}
	entries := l.Entries[low-l.Base.Index-1 : high-l.Base.Index-1]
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
	case index < l.Base.Index:
		return 0, raft.ErrCompacted
	case index > l.GetLastIndex():
		return 0, raft.ErrUnavailable
	default:
		return l.GetID(index).Term, nil
	}
}

// LastIndex returns the index of the last entry.
func (s raftStorage) LastIndex() (uint64, error) { return s.group.log.GetLastIndex(), nil }

// FirstIndex returns the index of the first entry in memory.
func (s raftStorage) FirstIndex() (uint64, error) { return s.group.log.Base.Index + 1, nil }

// Snapshot is never available: the Host streams snapshots itself, and the library only sees the
// acknowledgement that follows.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}
