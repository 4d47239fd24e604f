package consensus

import (
	"iter"

	"github.com/galloway-freight/fencetx/internal/storage"
)

// Machine is the replicated state machine of one group on one node. The Host calls its methods
// synchronously, from NewHost, Step and Advance.
type Machine interface {
	// Restore replaces all state with a checkpoint or a received snapshot. state is nil for a new
	// group. It precedes every other call, and is never called between BecomeLeader and StepDown.
	Restore(state []byte, records Records) error
	// Apply executes a committed, non-empty proposal. The machine may keep data. An error stops the node.
	Apply(term uint64, data []byte) error
	// BecomeLeader reports that this replica leads in term and has applied every entry of earlier
	// terms and the empty entry of term. Until StepDown, Apply receives exactly the proposals accepted
	// since this call, in order and without gaps.
	BecomeLeader(term uint64)
	// StepDown ends the leadership that BecomeLeader reported. It precedes any Apply of a later term.
	StepDown()
	// PrepareHandover tells a leader to finish its work, because the Host intends to transfer the
	// leadership. The Host repeats the call in each Advance until it returns true, and then transfers.
	PrepareHandover() (isReady bool)
	// CancelHandover reports that the transfer was abandoned and this replica still leads.
	CancelHandover()
	// BeginCheckpoint returns the state as of the last Apply, apart from the records, and the records
	// that changed since the previous checkpoint. The state is the concatenation of its parts, which
	// must not change any more. changes may be nil, and is used on another goroutine until EndCheckpoint.
	// At most one checkpoint is in progress.
	BeginCheckpoint() (state [][]byte, changes iter.Seq[storage.Write])
	// EndCheckpoint reports that Records now returns the changes of the last BeginCheckpoint. A Restore
	// in between cancels this call.
	EndCheckpoint()
}

// Records reads one group's checkpointed records. It is valid until the next Restore.
type Records interface {
	// Get returns a copy of the value of key, or nil if key is absent.
	Get(key []byte) ([]byte, error)
	// BeginGet is storage.Store.BeginGet. After a failed read, the caller calls Get.
	BeginGet(key []byte) *storage.Read
	// ReportGarbage is storage.Store.ReportGarbage for the group's records.
	ReportGarbage(byteCount int)
	// NewIterator returns the group's records in keyRange. A nil Upper has no bound.
	NewIterator(keyRange storage.KeyRange) (storage.Iterator, error)
}
