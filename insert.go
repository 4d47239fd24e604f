package fencetx

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/txerror"
)

// MaxRecordedBytes is the maximum length of the value of Insertion.RecordError.
const MaxRecordedBytes = protocol.MaxReplacementBytes

// Insertion is the result of an insert.
type Insertion struct {
	// Exists reports that the key already had a record, which is unchanged and has the value Existing.
	Exists   bool
	Existing []byte

	tx  *Tx
	key Key
}

// Insert creates the record at key with a copy of value, unless there is one. It takes an exclusive lock if
// it creates the record, and a shared lock otherwise.
func (tx *Tx) Insert(ctx context.Context, key Key, value []byte, options ...LockOption) (Insertion, error) {
	existing, err := tx.accessRecord(ctx, key, newInsertOperation(bytes.Clone(value)), options)
	if err != nil {
		return Insertion{}, err
	}
	return tx.newInsertion(key, existing)
}

// queuedInsert is the key of the step at index.
type queuedInsert struct {
	index int
	key   Key
}

// QueueInsert adds a Tx.Insert.
func (b *Batch) QueueInsert(key Key, value []byte, options ...LockOption) {
	b.inserts = append(b.inserts, queuedInsert{index: len(b.steps), key: key})
	operation := newInsertOperation(value)
	b.queueOperation(key, &operation, options)
}

// GetInsertion returns the result of the QueueInsert at index. It panics if that step is not an insert.
func (b *Batch) GetInsertion(index int) (Insertion, error) {
	position, isInsert := slices.BinarySearchFunc(b.inserts, index, func(insert queuedInsert, index int) int { return insert.index - index })
	if !isInsert {
		panic("fencetx: Batch.GetInsertion was called with the index of a step that QueueInsert did not add")
	}
	if err := b.GetError(index); err != nil {
		return Insertion{}, err
	}
	return b.tx.newInsertion(b.inserts[position].key, protocol.DecodeOperationResult(b.results[index].Output))
}

func newInsertOperation(value []byte) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationInsert, Value: protocol.Value{Kind: protocol.ValueBytes, Bytes: value}}
}

func (tx *Tx) newInsertion(key Key, existing protocol.Value) (Insertion, error) {
	if existing.Kind == protocol.ValueCounter {
		return Insertion{}, newKindError(key, existing.Kind)
	}
	return Insertion{Exists: existing.Kind != protocol.ValueAbsent, Existing: bytes.Clone(existing.Bytes), tx: tx, key: key}, nil
}

// RecordError makes err a final answer. It returns an error that wraps err, for the top-level procedure that
// made the insert to return. Its transaction then commits value in the inserted record and no other write,
// with no further round trip to a shard, and only then does Procedure.Run return err. A record that existed
// before the transaction keeps its value, even after a Delete.
// So a request that inserts its ID can reject that ID for every delayed copy of itself.
//
// Nothing is recorded for a conflict, a timeout or another error that says nothing about the request, nor in a
// subtransaction, whose parent decides the answer.
func (i Insertion) RecordError(value []byte, err error) error {
	if err == nil {
		return nil
	}
	return &recordedError{error: err, insertion: i, value: bytes.Clone(value)}
}

// recordedError is the result of Insertion.RecordError.
type recordedError struct {
	error
	insertion Insertion
	value     []byte
}

func (e *recordedError) Unwrap() error { return e.error }

// applyRecordedError returns the error with which the procedure of tx ends after its body has returned err.
func (tx *Tx) applyRecordedError(err error) error {
	recorded, isRecorded := errors.AsType[*recordedError](err)
	if !isRecorded || recorded.insertion.tx != tx || !protocol.IsRecordable(txerror.Convert(err)) {
		return err
	}
	var replacement *protocol.Replacement
	if insertion := &recorded.insertion; !insertion.Exists {
		shard, key, err := keyspace.LocateRecord(tx.layout, insertion.key.Site, insertion.key.Affinity, insertion.key.Name)
		if err != nil {
			return err
		}
		replacement = &protocol.Replacement{Shard: shard, Key: key, Value: recorded.value}
	}
	return tx.executor.(nodeapi.ProcedureExecutor).RecordError(replacement, txerror.Convert(err))
}
