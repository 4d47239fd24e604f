package fencetx

import (
	"context"

	"github.com/google/uuid"

	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/idfloor"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// ErrIDExpired means that the outcome of a request ID or an idempotency key is no longer known. It may have taken effect
// or been rejected earlier, and never takes effect from now on. An Insert or a Put that would create its record returns it.
var ErrIDExpired error = &Error{Code: CodeInvalidArgument, Reason: idfloor.ReasonExpired, Message: "ID expired"}

// NewID returns a UUIDv7. Only the record of such a request ID or idempotency key can be deleted without a tombstone.
func NewID() string { return uuid.Must(uuid.NewV7()).String() }

// NewIDExpiredError returns an error that matches ErrIDExpired and names id.
func NewIDExpiredError(id string) error { return idfloor.NewExpiredError(id) }

// FindExpiredIDs reports for each key whether its ID is below the floor of a RetentionRule. If such a key has no
// record, it may have had one, so answer ErrIDExpired instead of ErrNotFound. It takes one round trip if any name ends
// with a UUIDv7, and needs the Tx of a procedure.
func (tx *Tx) FindExpiredIDs(ctx context.Context, keys ...Key) (isExpired []bool, _ error) {
	if err := tx.checkInProcedure("FindExpiredIDs"); err != nil {
		return nil, err
	}
	localKeys := make([]protocol.Key, len(keys))
	for index, key := range keys {
		localKeys[index] = protocol.NewApplicationKey(key.Site, key.Affinity, key.Name)
	}
	return tx.findExpiredKeys(ctx, localKeys)
}

func (tx *Tx) findExpiredKeys(ctx context.Context, keys []protocol.Key) (isExpired []bool, _ error) {
	var calls []nodeapi.Call
	callIndexes := map[int]int{}
	for _, key := range keys {
		id, hasEpoch := idfloor.ParseKey(key)
		if _, hasCall := callIndexes[id.Partition]; hasEpoch && !hasCall {
			floorKey := idfloor.GetKey(id.Partition)
			var w wire.Writer
			protocol.PutOperation(&w, &protocol.Operation{Kind: protocol.OperationGet, Key: floorKey})
			callIndexes[id.Partition] = len(calls)
			calls = append(calls, nodeapi.Call{Shard: tx.layout.LocateKey("", floorKey.Name), IsOperation: true, Arguments: w.Data})
		}
	}
	isExpired = make([]bool, len(keys))
	if len(calls) == 0 {
		return isExpired, nil
	}
	outputs, err := tx.runCalls(ctx, calls)
	if err != nil {
		return nil, err
	}
	for index, key := range keys {
		if id, hasEpoch := idfloor.ParseKey(key); hasEpoch {
			isExpired[index] = idfloor.Floors(protocol.DecodeOperationResult(outputs[callIndexes[id.Partition]]).Bytes).Covers(id)
		}
	}
	return isExpired, nil
}

// runCalls runs calls in parallel, and returns their outputs or the first error.
func (tx *Tx) runCalls(ctx context.Context, calls []nodeapi.Call) ([][]byte, error) {
	results, outputs := make([]nodeapi.Result, len(calls)), make([][]byte, len(calls))
	tx.executor.RunCalls(ctx, calls, results)
	for index, result := range results {
		if result.Err != nil {
			return nil, result.Err
		}
		outputs[index] = result.Output
	}
	return outputs, nil
}
