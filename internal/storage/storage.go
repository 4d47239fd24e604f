// Package storage defines the two durable structures of a node: one write-ahead log that all of its
// Raft replicas share, and one ordered key-value store for checkpoints and cold records.
//
// Both are asynchronous and polled, so that their caller needs no goroutine and a simulator can
// replace them. One goroutine at a time calls the methods, except for Store.Get, Store.BeginGet and Store.NewIterator.
// No method waits for a disk write.
package storage

import (
	"errors"
	"iter"
)

// ErrNoSpace matches the error of a large write that was given up to leave space for the others. It may be repeated later.
var ErrNoSpace = errors.New("the disk has no space for a large write")

// Position numbers the records of a Log, from 1, without gaps and across restarts.
type Position uint64

// Log is an append-only sequence of checksummed records.
type Log interface {
	// Replay calls visit for each retained record, in order. It is called once, before Append. visit
	// may keep record. It omits a torn tail, and the records that GetDamage reports as lost.
	Replay(visit func(position Position, record []byte) error) error
	// GetDamage describes the log as it was opened.
	GetDamage() LogDamage
	// Append buffers the concatenation of parts as one record. It does not retain parts.
	Append(parts ...[]byte) Position
	// Sync starts to make every appended record durable. Concurrent requests share an fsync.
	Sync()
	// GetDurable returns the highest position up to which all records are durable. An error is
	// permanent, and the node must stop.
	GetDurable() (Position, error)
	// Truncate allows the log to discard the records below position. It may keep some of them, but
	// the retained records always form a suffix.
	Truncate(position Position)
}

// Write is one change of a key. A nil Value deletes the key; an empty, non-nil Value is stored.
type Write struct{ Key, Value []byte }

// DerivedKeyTag starts the keys, among a replica's records, that the replica derives from the others. They differ between
// replicas, so no digest covers them.
const DerivedKeyTag = 0xFF

// KeyRange is the half-open interval [Lower, Upper).
type KeyRange struct{ Lower, Upper []byte }

// Batch is an atomic change of a Store: DeleteRanges first, then Writes and DeferredWrites, whose keys
// are all distinct. The store owns a batch after Commit.
type Batch struct {
	DeleteRanges []KeyRange
	// SalvageRanges become readable again if they are damaged. Their keys may then be absent or have earlier values.
	SalvageRanges []KeyRange
	Writes        []Write
	// DeferredWrites may be nil. The store iterates it once, on any goroutine, and keeps what it yields until the batch is durable.
	DeferredWrites iter.Seq[Write]
}

// IterateWrites yields Writes and DeferredWrites.
func (b Batch) IterateWrites() iter.Seq[Write] {
	return func(yield func(Write) bool) {
		for _, write := range b.Writes {
			if !yield(write) {
				return
			}
		}
		if b.DeferredWrites != nil {
			b.DeferredWrites(yield)
		}
	}
}

// Ticket numbers the batches given to one open Store, from 1.
type Ticket uint64

// Store is an ordered key-value store. Batches become visible and durable in the order of Commit. A
// batch is visible at some time between Commit and the moment GetDurable reports it.
type Store interface {
	// Get returns a copy of the value of key, or nil if key is absent.
	Get(key []byte) ([]byte, error)
	// BeginGet starts a Get that finishes after every earlier one, unless the caller runs it. It does not retain key.
	// It returns nil if Get needs no access to a table.
	BeginGet(key []byte) *Read
	// RunInBackground starts task, which reads from iterators, without blocking the caller on the disk.
	RunInBackground(task func())
	// NewIterator returns the keys in keyRange as of this call, in ascending order.
	NewIterator(keyRange KeyRange) (Iterator, error)
	// EstimateBytes returns the approximate size of the visible pairs in keyRange.
	EstimateBytes(keyRange KeyRange) (int, error)
	// ReportGarbage says that durable batches have deleted or replaced about byteCount bytes in keyRange, for good.
	ReportGarbage(keyRange KeyRange, byteCount int)
	// Commit starts to write batch.
	Commit(batch Batch) Ticket
	// GetDurable returns the highest ticket up to which all batches are durable. An error is
	// permanent, and the node must stop.
	GetDurable() (Ticket, error)
	// GetIntegrity reflects at least the batches that GetDurable has reported. Damage persists across restarts.
	GetIntegrity() Integrity
}

// Iterator is a point-in-time cursor over a Store. Its methods other than Close may run concurrently
// with those of the Store.
type Iterator interface {
	// Next returns the next pair, valid until the following call. ok is false at the end or after an error.
	Next() (key, value []byte, ok bool)
	// Seek makes Next continue at the first key of the range that is not below key.
	Seek(key []byte)
	// SeekBefore makes Next continue at the last key of the range that is below key, and descend until the next Seek.
	SeekBefore(key []byte)
	// GetError returns the error that ended the iteration, if any.
	GetError() error
	// Close releases the cursor and returns any error that ended the iteration.
	Close() error
}
