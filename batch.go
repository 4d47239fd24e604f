package fencetx

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/container/prefetch"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// A Batch's buffer doubles from minBatchBufferBytes to maxBatchBufferBytes, whenever fewer than
	// minFreeBytes are unused. Arguments that do not fit get an allocation of their own.
	minBatchBufferBytes, maxBatchBufferBytes = 512, 64 << 10
	minFreeBytes                             = 256
)

// Batch runs calls of procedures and operations on single records in parallel, each as a subtransaction
// that succeeds or fails by itself. An operation costs its shard much less than a procedure does, because it
// runs no user code.
//
// Queue the steps, call Run once, and read each step's result by its index, counted from 0 in the order of
// queueing. A step that has failed and whose result is never read fails the transaction.
// A Batch belongs to one goroutine at a time.
type Batch struct {
	tx    *Tx
	calls []nodeapi.Call
	steps []batchStep
	// results is indexed by step.
	results []nodeapi.Result
	inserts []queuedInsert
	// failures is nil if no step has failed. Otherwise it has a child for each error that has not been read.
	failures []nodeapi.Child
	// buffer has the arguments of the latest steps.
	buffer []byte
	// err is the error of the first invalid step.
	err error
	// continuesSequence applies to the next step.
	continuesSequence bool
	// needsLocks reports an operation that a snapshot refuses.
	needsLocks bool
}

// batchStep locates a step in the arguments of its call. Only a sequence has several steps.
type batchStep struct {
	callIndex, offset int32
	isRequired        bool
}

// NewBatch returns an empty Batch of tx.
func (tx *Tx) NewBatch() *Batch { return &Batch{tx: tx} }

// Reset makes b, which may be a zero Batch, an empty Batch of tx. It reuses the memory of b. tx may be
// nil while b is in a pool.
func (b *Batch) Reset(tx *Tx) {
	// A step that failed may not have stopped, and may still read its arguments.
	if slices.ContainsFunc(b.results, func(result nodeapi.Result) bool { return result.Err != nil }) {
		b.buffer = nil
	}
	clear(b.calls)
	clear(b.results)
	*b = Batch{tx: tx, calls: b.calls[:0], steps: b.steps[:0], results: b.results[:0], inserts: b.inserts[:0], buffer: b.buffer[:0]}
}

// QueueGet adds a read of the record at key, as in Tx.Get or Tx.GetCounter.
func (b *Batch) QueueGet(key Key, options ...LockOption) {
	b.queueOperation(key, &protocol.Operation{Kind: protocol.OperationGet}, options)
}

// QueueAdd adds a Tx.Add.
func (b *Batch) QueueAdd(key Key, delta, floor, ceiling int64, options ...LockOption) {
	b.queueOperation(key, &protocol.Operation{Kind: protocol.OperationAdd, Delta: delta, Floor: floor, Ceiling: ceiling}, options)
}

// Queue adds a Procedure.Call to batch. It encodes *input before it returns.
func (p *Procedure[In, Out]) Queue(batch *Batch, at Key, input *In, options ...CallOption) {
	call, err := p.encodeCall(batch.tx, at, input, applyOptions(options), batch.allocateArguments())
	call.Decoder = &outputTarget[Out]{procedure: p}
	batch.queueCall(call, err)
}

func (b *Batch) queueOperation(key Key, operation *protocol.Operation, options []LockOption) {
	shard, err := b.tx.completeOperation(key, operation, options)
	b.needsLocks = b.needsLocks || operation.Kind != protocol.OperationGet
	if b.continuesSequence && len(b.calls) > 0 {
		w := wire.Writer{Data: b.calls[len(b.calls)-1].Arguments}
		protocol.PutOperation(&w, operation)
		b.extendSequence(shard, w.Data, err)
	} else {
		w := wire.Writer{Data: b.allocateArguments()}
		protocol.PutOperation(&w, operation)
		b.queueCall(nodeapi.Call{Shard: shard, IsOperation: true, Arguments: w.Data}, err)
	}
	b.steps[len(b.steps)-1].isRequired = operation.IsRequired
}

// allocateArguments returns the empty buffer of the next call. Until then the last call's arguments may grow.
func (b *Batch) allocateArguments() []byte {
	// Arguments that would fit a larger buffer fill this one, so that it grows.
	if last := len(b.calls) - 1; last >= 0 {
		b.buffer = b.buffer[:min(len(b.buffer)+len(b.calls[last].Arguments), cap(b.buffer))]
	}
	if cap(b.buffer)-len(b.buffer) < minFreeBytes {
		b.buffer = make([]byte, 0, min(max(2*cap(b.buffer), minBatchBufferBytes), maxBatchBufferBytes))
	}
	return b.buffer[len(b.buffer):]
}

// queueCall adds a call whose arguments were appended to the result of allocateArguments.
func (b *Batch) queueCall(call nodeapi.Call, err error) {
	if err == nil && b.continuesSequence {
		err = b.newSequenceError("is not an operation that follows another")
	}
	if err != nil {
		b.err = cmp.Or(b.err, err)
	}
	b.steps = append(b.steps, batchStep{callIndex: int32(len(b.calls))})
	b.calls = append(b.calls, call)
}

// Run runs the steps and waits for all of them. If one has an invalid key or input, or if there are more than
// MaxRunningChildren, none runs and every step has that error. Run panics if b has already run.
func (b *Batch) Run(ctx context.Context) {
	if len(b.results) > 0 {
		panic("fencetx: Batch.Run was called twice without a Reset")
	}
	if len(b.calls) > MaxRunningChildren {
		b.err = txerror.New(CodeInvalidArgument, "count %d of parallel calls is above the limit %d", len(b.calls), MaxRunningChildren)
	}
	if executor, isInProcedure := b.tx.executor.(nodeapi.ProcedureExecutor); b.needsLocks && isInProcedure && executor.GetSnapshotActivity() != nil {
		b.err = txerror.New(CodeInvalidArgument, "a snapshot transaction cannot write or lock a record, as a step of the batch would")
	}
	b.results = slices.Grow(b.results, len(b.steps))[:len(b.steps)]
	if b.err == nil {
		calls, steps := b.calls, b.steps
		b.tx.executor.RunCalls(ctx, calls, b.results[:len(calls)])
		// They have left the cache during the round trip.
		prefetch.Value(b)
		prefetch.Slice(steps)
		prefetch.Slice(calls)
		b.splitResults()
	}
	unknownErr := b.recordRequiredError(ctx)
	for index := range b.results {
		if err := cmp.Or(b.err, b.results[index].Err); err != nil {
			err = cmp.Or(unknownErr, err)
			b.results[index].Err = err
			b.addFailure(ctx, index, err)
		}
	}
}

// recordRequiredError returns the result of FailRequirement if the error of a required step needs that.
func (b *Batch) recordRequiredError(ctx context.Context) error {
	for index := range b.results {
		if b.steps[index].isRequired && needsFailRequirement(cmp.Or(b.err, b.results[index].Err)) {
			return b.tx.executor.FailRequirement(ctx)
		}
	}
	return nil
}

func (b *Batch) addFailure(ctx context.Context, index int, err error) {
	if b.failures == nil {
		b.failures = make([]nodeapi.Child, len(b.results))
	}
	if b.err != nil && index > 0 {
		// Any step's result tells the caller that none has run.
		b.failures[index] = b.failures[0]
	} else {
		b.failures[index] = b.tx.executor.AddFailedChild(ctx, err)
	}
}

// GetError returns the error of the QueueAdd or Procedure.Queue at index.
func (b *Batch) GetError(index int) error {
	if b.failures != nil && b.failures[index] != nil {
		b.failures[index].Cancel()
		b.failures[index] = nil
	}
	return b.results[index].Err
}

// HasRecord reports whether the QueueGet at index found a record of any kind. Unlike GetValue, it allocates
// neither a copy nor an ErrNotFound.
func (b *Batch) HasRecord(index int) (bool, error) {
	if err := b.GetError(index); err != nil {
		return false, err
	}
	return protocol.DecodeOperationResult(b.results[index].Output).Kind != protocol.ValueAbsent, nil
}

// GetValue returns the result of the QueueGet at index, as Tx.Get would.
func (b *Batch) GetValue(index int) ([]byte, error) {
	value, err := b.decodeValue(index, protocol.ValueBytes)
	return bytes.Clone(value.Bytes), err
}

// AppendValue is GetValue into buffer.
func (b *Batch) AppendValue(buffer []byte, index int) ([]byte, error) {
	value, err := b.decodeValue(index, protocol.ValueBytes)
	return append(buffer, value.Bytes...), err
}

// GetCounter returns the result of the QueueGet at index, as Tx.GetCounter would.
func (b *Batch) GetCounter(index int) (int64, error) {
	value, err := b.decodeValue(index, protocol.ValueCounter)
	return value.Counter, err
}

// GetOutput returns the result of the Procedure.Queue or QueueFallback at index, as Procedure.Call would. It panics
// for another kind of step.
func (p *Procedure[In, Out]) GetOutput(batch *Batch, index int) (Out, error) {
	call := &batch.calls[batch.steps[index].callIndex]
	isLastOfCall := index+1 == len(batch.steps) || batch.steps[index+1].offset == 0
	if call.Decoder == nil && call.Procedure == p.name && isLastOfCall || batch.err != nil {
		return p.getFallbackOutput(batch, index)
	}
	target, isCall := call.Decoder.(*outputTarget[Out])
	if !isCall {
		panic(fmt.Sprintf("fencetx: step %d of the batch is not a call with the output type of procedure %q", index, p.name))
	}
	return target.getResult(batch.GetError(index))
}

func (b *Batch) decodeValue(index int, kind protocol.ValueKind) (protocol.Value, error) {
	if err := b.GetError(index); err != nil {
		return protocol.Value{}, err
	}
	value := protocol.DecodeOperationResult(b.results[index].Output)
	if value.Kind == kind {
		return value, nil
	}
	call := &b.calls[b.steps[index].callIndex]
	key := protocol.GetOperationKey(call.Arguments[b.steps[index].offset:])
	return protocol.Value{}, newKindError(Key{Site: keyspace.GetSite(b.tx.layout, call.Shard, key), Name: key.Name}, value.Kind)
}
