package protocol

import (
	"bytes"
	"strings"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// A sequence is a call of several operations at one shard. Its arguments are the encoded operations and, if it names a
// procedure, FallbackMarker and that procedure's input. Its result has one entry for each step that ran.

// MaxSequenceLength bounds the steps of a sequence, which its shard runs without a pause.
const MaxSequenceLength = 64

// FallbackMarker is not the first byte of any operation.
const FallbackMarker byte = 0xff

// AppendStepResult appends the entry of a step that gave output or err.
func AppendStepResult(data, output []byte, err *txerror.Error) []byte {
	w := wire.Writer{Data: data}
	if err != nil {
		w.PutCount(0)
		PutError(&w, err)
		return w.Data
	}
	w.PutCount(len(output) + 1)
	return append(w.Data, output...)
}

// ReadStepResult decodes the result of AppendStepResult. output is nil for a step that failed or did not run.
func ReadStepResult(r *wire.Reader) (output []byte, err *txerror.Error) {
	if !r.HasMore() {
		return nil, nil
	}
	switch size := r.GetUint(); {
	case size == 0:
		return nil, GetError(r)
	case size-1 > uint64(len(r.Data)):
		return nil, txerror.New(txerror.Internal, "the result of a sequence is malformed")
	default:
		output, r.Data = r.Data[:size-1], r.Data[size-1:]
		return output, nil
	}
}

// The errors of an Add that undo a sequence have no reason, so these ends of their messages identify them.
const notCounterSuffix, overflowSuffix = " is not a counter", " overflow 64 bits"

// NewNotCounterError returns the error of add on a record that has bytes.
func NewNotCounterError(add *Operation) *txerror.Error {
	return txerror.New(txerror.InvalidArgument, "record %q%s", add.Key.Name, notCounterSuffix)
}

// NewOverflowError returns the error of add if the sum of the pending deltas exceeds 64 bits.
func NewOverflowError(add *Operation) *txerror.Error {
	return txerror.New(txerror.InvalidArgument, "delta %d makes the pending changes of counter %q%s", add.Delta, add.Key.Name, overflowSuffix)
}

// IsErrorOfOtherAdd reports whether err is the NewNotCounterError or NewOverflowError of another operation than encoded.
func IsErrorOfOtherAdd(encoded []byte, err *txerror.Error) bool {
	if err.Code != txerror.InvalidArgument || !strings.HasSuffix(err.Message, notCounterSuffix) && !strings.HasSuffix(err.Message, overflowSuffix) {
		return false
	}
	operation := GetOperation(&wire.Reader{Data: encoded})
	return operation.Kind != OperationAdd || *err != *NewNotCounterError(&operation) && *err != *NewOverflowError(&operation)
}

// IsStepResult reports whether err, which may be nil, is an answer to operation, after which its sequence continues.
func IsStepResult(operation *Operation, err *txerror.Error) bool {
	return err == nil || err.Code == txerror.NotFound || err.Code == txerror.OutOfBounds || err.Reason == ReasonSkipped ||
		err.Code == txerror.Conflict && (operation.NoWait || operation.IsRequired)
}

// NeedsFallback reports whether insert has skipped its record or found another value than its own.
func NeedsFallback(insert *Operation, existing Value, err *txerror.Error) bool {
	if err != nil {
		return err.Reason == ReasonSkipped
	}
	return existing.Kind == ValueBytes && !bytes.Equal(existing.Bytes, insert.Value.Bytes)
}

// HasRequiredOperation reports whether the arguments of an operation or a sequence contain a required operation.
func HasRequiredOperation(arguments []byte) bool {
	for r := (wire.Reader{Data: arguments}); r.HasMore() && r.Data[0] != FallbackMarker; {
		if GetOperation(&r).IsRequired {
			return true
		}
	}
	return false
}
