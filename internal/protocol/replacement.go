package protocol

import (
	"bytes"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// MaxReplacementBytes is the maximum length of Replacement.Value.
const MaxReplacementBytes = 64 << 10

// Replacement is the part of a decision that sets the value of a record which the root has inserted (rule N5).
// The shard's vote for the insert covers every value, so a replacement needs no round trip.
type Replacement struct {
	// Shard is the one that the root has called. A shard that was split from it may have the record.
	Shard ident.GroupID
	Key   Key
	// Value is immutable.
	Value []byte
	// IsOnlyWrite discards every other write of the transaction.
	IsOnlyWrite bool
}

// PutReplacement encodes replacement.
func PutReplacement(w *wire.Writer, replacement *Replacement) {
	PutGroup(w, replacement.Shard)
	PutKey(w, replacement.Key)
	w.PutBytes(replacement.Value)
	w.PutBool(replacement.IsOnlyWrite)
}

// GetReplacement decodes the result of PutReplacement. The result does not alias the input.
func GetReplacement(r *wire.Reader) *Replacement {
	return &Replacement{Shard: GetGroup(r), Key: GetKey(r), Value: bytes.Clone(r.GetBytes()), IsOnlyWrite: r.GetBool()}
}

// IsRecordable reports whether err is an application's answer. A conflict, a timeout, a panic or a procedure
// that a node lacks says nothing about the request, so it is never recorded (rule N5).
func IsRecordable(err *txerror.Error) bool {
	switch err.Code {
	case txerror.Canceled, txerror.Internal, txerror.Unimplemented:
		return false
	default:
		return err.GetRetryClass() == txerror.RetryNever
	}
}
