package freight

import (
	"context"
	"errors"
	"math"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/txerror"
)

// addOptions is indexed by the kind of an Add.
var addOptions = [...][]fencetx.LockOption{
	operationAddRequired:       {fencetx.Required()},
	operationAddNoWait:         {fencetx.NoWait()},
	operationAddRequiredNoWait: {fencetx.Required(), fencetx.NoWait()},
}

// executeAtShard runs the operations that executeOperations cannot send as steps of their own.
func executeAtShard(ctx context.Context, tx *fencetx.Tx, input operationList) (rawString, error) {
	output := make([]byte, 0, 64)
	var op operation
	for d := (decoder{data: input.encoded}); d.data != ""; {
		index := d.readOperation(&op)
		if d.isFailed {
			return "", d.finishDecoding("operation list")
		}
		result, err := executeOperation(ctx, tx, &op)
		if err != nil {
			return "", err
		}
		if result != (outcome{}) {
			result.index = index
			output = appendOutcome(output, result)
		}
		if err := checkReadBytes(len(output)); err != nil {
			return "", err
		}
	}
	return rawString(output), nil
}

// checkReadBytes stops a request whose records can no longer fit its output.
func checkReadBytes(byteCount int) error {
	if byteCount > fencetx.MaxPayloadBytes {
		return txerror.New(txerror.InvalidArgument, "the requested records have over %d bytes; request fewer at a time", fencetx.MaxPayloadBytes)
	}
	return nil
}

func executeOperation(ctx context.Context, tx *fencetx.Tx, op *operation) (outcome, error) {
	switch op.kind {
	case operationRead:
		value, err := tx.Get(ctx, op.key)
		return classifyError(outcome{data: string(value)}, err)
	case operationCheck:
		_, err := tx.Get(ctx, op.key)
		return classifyError(outcome{}, err)
	case operationCheckBerth:
		record, err := tx.Get(ctx, op.key)
		return classifyError(outcome{number: decodeFirstOpenWindow(record)}, err)
	case operationReadCounter:
		quantity, err := tx.GetCounter(ctx, op.key)
		return classifyError(outcome{number: quantity}, err)
	case operationAdd:
		return classifyError(outcome{}, tx.Add(ctx, op.key, op.number, 0, math.MaxInt64))
	case operationAddRequired, operationAddNoWait, operationAddRequiredNoWait:
		return classifyCounterError(tx.Add(ctx, op.key, op.number, 0, math.MaxInt64, addOptions[op.kind]...))
	case operationRelease:
		choiceIndex, err := releaseWindow(ctx, tx, op)
		return outcome{number: int64(choiceIndex)}, err
	case operationDelete:
		if _, err := tx.Get(ctx, op.key); err != nil {
			return classifyError(outcome{}, err)
		}
		return outcome{}, tx.Delete(ctx, op.key)
	case operationCreate:
		return createRecord(ctx, tx, op)
	case operationAdjust:
		return adjustCounter(ctx, tx, op)
	default:
		return outcome{}, newInvalidError("operation kind %d is unknown", op.kind)
	}
}

// queueOperation adds op, whose kind is at most operationCheckBerth, to batch as a step that needs no procedure.
func queueOperation(batch *fencetx.Batch, op *operation) {
	switch op.kind {
	case operationAdd, operationAddRequired, operationAddNoWait, operationAddRequiredNoWait:
		batch.QueueAdd(op.key, op.number, 0, math.MaxInt64, addOptions[op.kind]...)
	default:
		batch.QueueGet(op.key)
	}
}

// getStepOutcome is executeOperation for the step that queueOperation added for an operation of kind.
func getStepOutcome(batch *fencetx.Batch, stepIndex int, kind operationKind) (outcome, error) {
	switch kind {
	case operationRead, operationCheck:
		exists, err := batch.HasRecord(stepIndex)
		if err == nil && !exists {
			return outcome{status: outcomeAbsent}, nil
		}
		if err != nil || kind == operationCheck {
			return classifyError(outcome{}, err)
		}
		value, err := batch.GetValue(stepIndex)
		return classifyError(outcome{data: string(value)}, err)
	case operationCheckBerth:
		record, err := batch.AppendValue(make([]byte, 0, 16), stepIndex)
		return classifyError(outcome{number: decodeFirstOpenWindow(record)}, err)
	case operationReadCounter:
		quantity, err := batch.GetCounter(stepIndex)
		return classifyError(outcome{number: quantity}, err)
	case operationAddRequired, operationAddNoWait, operationAddRequiredNoWait:
		return classifyCounterError(batch.GetError(stepIndex))
	default:
		return classifyError(outcome{}, batch.GetError(stepIndex))
	}
}

// classifyCounterError is classifyError for an Add whose conflict is the result of its step alone.
func classifyCounterError(err error) (outcome, error) {
	if !errors.Is(err, fencetx.ErrConflict) || errors.Is(err, fencetx.ErrWithdrawn) {
		return classifyError(outcome{}, err)
	}
	conflict, _ := errors.AsType[*fencetx.Error](err)
	result := outcome{status: outcomeConflict, number: int64(conflict.RetryAfter), data: conflict.Message}
	if errors.Is(err, fencetx.ErrOversubscribed) {
		result.status = outcomeOversubscribed
	}
	return result, nil
}

// classifyError returns success if err is nil, and turns the errors that are observations into outcomes.
func classifyError(success outcome, err error) (outcome, error) {
	switch {
	case err == nil:
		return success, nil
	case errors.Is(err, fencetx.ErrNotFound):
		return outcome{status: outcomeAbsent}, nil
	case errors.Is(err, fencetx.ErrOutOfBounds):
		return outcome{status: outcomeRefused}, nil
	case errors.Is(err, fencetx.ErrWithdrawn):
		return outcome{status: outcomeWithdrawn}, nil
	default:
		return outcome{}, err
	}
}

// createRecord tests for the record with the weakest lock that bookings are compatible with, so that
// loading again does not stall them. For a counter that is an Add of 0: a read would exclude every Add.
func createRecord(ctx context.Context, tx *fencetx.Tx, op *operation) (outcome, error) {
	if kind, _ := splitName(op.key.Name); kind == KindBerth {
		_, err := tx.Get(ctx, op.key)
		if errors.Is(err, fencetx.ErrNotFound) {
			return outcome{}, tx.Put(ctx, op.key, []byte{recordVersion})
		}
		return outcome{status: outcomeExists}, err
	}
	err := tx.Add(ctx, op.key, 0, 0, math.MaxInt64)
	if errors.Is(err, fencetx.ErrNotFound) {
		return outcome{}, tx.PutCounter(ctx, op.key, op.number)
	}
	return outcome{status: outcomeExists}, err
}

func adjustCounter(ctx context.Context, tx *fencetx.Tx, op *operation) (outcome, error) {
	err := tx.Add(ctx, op.key, op.number, 0, math.MaxInt64)
	if errors.Is(err, fencetx.ErrNotFound) && op.number >= 0 {
		return outcome{}, tx.PutCounter(ctx, op.key, op.number)
	}
	return classifyError(outcome{}, err)
}
