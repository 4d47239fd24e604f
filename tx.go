package fencetx

import (
	"bytes"
	"cmp"
	"context"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/txerror"
)

// Tx is a transaction or subtransaction, in a procedure or in a client. It is valid until the
// function that received it returns or, for a Session, until Commit or Abort.
//
// A Tx belongs to one goroutine at a time. StartChild, Procedure.Start, Procedure.CallAll and
// Batch run work in parallel.
type Tx struct {
	executor nodeapi.Executor[Tx]
	layout   *topology.Topology
	// hasAllSites reports that the committed topology was read, and had no site that layout lacks.
	hasAllSites bool
}

// Get returns a copy of the value at key, which Put stored. If there is no record, the error matches
// ErrNotFound and the lock still prevents other transactions from creating one.
func (tx *Tx) Get(ctx context.Context, key Key, options ...LockOption) ([]byte, error) {
	value, err := tx.getValue(ctx, key, protocol.ValueBytes, options)
	return bytes.Clone(value.Bytes), err
}

// GetCounter returns the counter at key, or an error that matches ErrNotFound. Outside a snapshot it
// conflicts with every Add of other transactions, so avoid it on a hot counter.
func (tx *Tx) GetCounter(ctx context.Context, key Key, options ...LockOption) (int64, error) {
	value, err := tx.getValue(ctx, key, protocol.ValueCounter, options)
	return value.Counter, err
}

// Put creates or replaces the record at key with a copy of value.
func (tx *Tx) Put(ctx context.Context, key Key, value []byte, options ...LockOption) error {
	if len(value) > MaxValueBytes {
		return txerror.New(CodeInvalidArgument, "value of record %s has %d bytes, above the limit %d", key, len(value), MaxValueBytes)
	}
	return tx.putValue(ctx, key, protocol.Value{Kind: protocol.ValueBytes, Bytes: bytes.Clone(value)}, options)
}

// PutCounter creates or replaces the record at key with a counter.
func (tx *Tx) PutCounter(ctx context.Context, key Key, value int64, options ...LockOption) error {
	return tx.putValue(ctx, key, protocol.Value{Kind: protocol.ValueCounter, Counter: value}, options)
}

// Delete removes the record at key, if there is one.
func (tx *Tx) Delete(ctx context.Context, key Key, options ...LockOption) error {
	return tx.putValue(ctx, key, protocol.Value{}, options)
}

// Add adds delta to the counter at key if the result is in [floor, ceiling]. Otherwise the error
// matches ErrOutOfBounds, or ErrNotFound if there is no record.
//
// Transactions add to one counter concurrently. Add waits only while its answer depends on which of
// them commit.
func (tx *Tx) Add(ctx context.Context, key Key, delta, floor, ceiling int64, options ...LockOption) error {
	_, err := tx.accessRecord(ctx, key, protocol.Operation{Kind: protocol.OperationAdd, Delta: delta, Floor: floor, Ceiling: ceiling}, options)
	return err
}

// RunChild runs body as a subtransaction on the calling goroutine. If body returns an error, its
// writes are undone, RunChild returns that error, and tx may continue.
func (tx *Tx) RunChild(ctx context.Context, body func(ctx context.Context, tx *Tx) error) error {
	return tx.executor.RunChild(ctx, tx.layout, body)
}

// StartChild is RunChild on a new goroutine. Concurrent children are serializable with each other.
func (tx *Tx) StartChild(ctx context.Context, body func(ctx context.Context, tx *Tx) error) *Future[struct{}] {
	return &Future[struct{}]{child: tx.executor.StartChild(ctx, tx.layout, body)}
}

// Locate returns the shard that owns key. It fails with CodeInvalidArgument for an unknown site, or with a
// retryable error if the cluster cannot confirm that the site is unknown.
func (tx *Tx) Locate(key Key) (ShardID, error) {
	shard, err := keyspace.LocateShard(tx.layout, key.Site, key.Affinity, key.Name)
	return ShardID(shard), tx.confirmKeyError(key.Site, err)
}

func (tx *Tx) getValue(ctx context.Context, key Key, kind protocol.ValueKind, options []LockOption) (protocol.Value, error) {
	value, err := tx.accessRecord(ctx, key, protocol.Operation{Kind: protocol.OperationGet}, options)
	if err == nil && value.Kind != kind {
		err = newKindError(key, value.Kind)
	}
	if err != nil {
		return protocol.Value{}, err
	}
	return value, nil
}

// newKindError returns the error of a read that found a record of another kind than it expected.
func newKindError(key Key, actual protocol.ValueKind) error {
	switch actual {
	case protocol.ValueAbsent:
		// A read of an absent record is on the hot path of an insert, so this avoids package fmt.
		message := key.appendText(append(make([]byte, 0, 128), "record "...))
		return &Error{Code: CodeNotFound, Message: string(append(message, " does not exist"...))}
	case protocol.ValueCounter:
		return txerror.New(CodeInvalidArgument, "record %s is a counter; read it with GetCounter", key)
	default:
		return txerror.New(CodeInvalidArgument, "record %s is not a counter; read it with Get", key)
	}
}

func (tx *Tx) putValue(ctx context.Context, key Key, value protocol.Value, options []LockOption) error {
	_, err := tx.accessRecord(ctx, key, protocol.Operation{Kind: protocol.OperationPut, Value: value}, options)
	return err
}

func (tx *Tx) accessRecord(ctx context.Context, key Key, operation protocol.Operation, options []LockOption) (protocol.Value, error) {
	shard, err := tx.completeOperation(key, &operation, options)
	var value protocol.Value
	if err == nil {
		value, err = tx.executor.AccessRecord(ctx, shard, operation)
	}
	if operation.IsRequired && needsFailRequirement(err) {
		err = cmp.Or(tx.executor.FailRequirement(ctx), err)
	}
	return value, err
}

// needsFailRequirement reports whether the caller must record err, which may be nil, of a required operation. A shard
// records its own answers.
func needsFailRequirement(err error) bool {
	return !protocol.IsStepResult(&protocol.Operation{IsRequired: true}, txerror.Convert(err))
}

// completeOperation validates operation, adds key and options to it, and returns its shard.
func (tx *Tx) completeOperation(key Key, operation *protocol.Operation, options []LockOption) (shard ident.GroupID, err error) {
	settings := applyOptions(options)
	operation.NoWait, operation.SkipsLocked, operation.IsRequired = settings.noWait, settings.skipsLocked, settings.isRequired
	if operation.Floor > operation.Ceiling {
		return 0, txerror.New(CodeInvalidArgument, "floor %d of record %s is above ceiling %d", operation.Floor, key, operation.Ceiling)
	}
	if settings.isExclusive && operation.Kind == protocol.OperationGet {
		operation.Kind = protocol.OperationGetForUpdate
	}
	shard, operation.Key, err = keyspace.LocateRecord(tx.layout, key.Site, key.Affinity, key.Name)
	if err != nil {
		return 0, tx.confirmKeyError(key.Site, err)
	}
	return shard, toError(operation.Validate())
}
