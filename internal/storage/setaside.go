package storage

import "github.com/galloway-freight/fencetx/internal/protocol/ident"

// SetAsideReplica describes the copy of a replica that has left its group, and may have entries that no other has.
type SetAsideReplica struct {
	// Number is unique among the copies of one Archive.
	Number int
	Group  ident.GroupID
	// Term and Index are those of the replica's last entry.
	Term, Index uint64
}

// Archive keeps each set-aside replica of a node in a store of its own, which only an operator deletes.
type Archive interface {
	// AddReplica assigns replica.Number, and stores finalWrites and the pairs of keyRanges in the node's Store. The copy is
	// complete and durable at the return, or else absent. After ErrNoSpace or ErrDamaged, a later call may succeed.
	// Any goroutine may call it.
	AddReplica(replica SetAsideReplica, keyRanges []KeyRange, finalWrites []Write) error
}

// ReadOnlyStore ignores every change of Store.
type ReadOnlyStore struct{ Store }

// Commit implements Store.
func (ReadOnlyStore) Commit(Batch) Ticket { return 0 }

// ReportGarbage implements Store.
func (ReadOnlyStore) ReportGarbage(KeyRange, int) {}

// ReadOnlyLog ignores every change of Log.
type ReadOnlyLog struct{ Log }

// Append implements Log.
func (ReadOnlyLog) Append(...[]byte) Position { return 0 }

// Sync implements Log.
func (ReadOnlyLog) Sync() {}

// Truncate implements Log.
func (ReadOnlyLog) Truncate(Position) {}
