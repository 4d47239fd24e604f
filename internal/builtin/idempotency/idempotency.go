// Package idempotency encodes the requests and records of idempotency keys.
//
// Package keyedrun implements RunProcedure and DeleteProcedure.
package idempotency

import (
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// The names of the built-in procedures.
const (
	// RunProcedure takes the arguments that WrapRequest encodes.
	RunProcedure = protocol.KeyedRunProcedure
	// DeleteProcedure takes a key as its arguments and replaces the key's record with Tombstone.
	DeleteProcedure = "fencetx.delete_idempotency_key"
)

// ReasonKeyReused is the reason of the error for a key that was used with another procedure or input.
const ReasonKeyReused = "idempotency_key_reused"

// ReasonInputUnknown is the reason of the error for a key whose stored digest cannot show whether the input is the same.
const ReasonInputUnknown = "idempotency_input_unknown"

// Invocation is the decoded arguments of RunProcedure.
type Invocation struct {
	Key, Procedure string
	Arguments      []byte
	// Attributes has the encoded attributes of the caller. Only a caller with the same ones receives the recorded answer.
	Attributes string
	// Canonicalize is that of Procedure. It may be nil.
	Canonicalize nodeapi.Canonicalizer
}

// WrapRequest changes a RequestRun so that it takes effect at most once for key.
func WrapRequest(request *protocol.Request, key string) error {
	if request.Kind != protocol.RequestRun {
		return NewMisuseError(key)
	}
	if err := CheckKey(key); err != nil {
		return err
	}
	var w wire.Writer
	w.PutString(key)
	w.PutString(request.Procedure)
	w.PutBytes(request.Arguments)
	request.Procedure, request.Arguments = RunProcedure, w.Data
	return nil
}

// NewMisuseError returns the error for a key on anything but a one-shot read-write transaction.
func NewMisuseError(key string) error {
	return txerror.New(txerror.InvalidArgument, "idempotency key %.64q applies only to a procedure that runs as a read-write transaction", key)
}

// CheckKey returns an error if key is empty or too long.
func CheckKey(key string) error { return keyspace.CheckName("idempotency key", key) }

// ParseInvocation decodes the arguments that WrapRequest encoded.
func ParseInvocation(arguments []byte) (Invocation, error) {
	r := wire.Reader{Data: arguments}
	invocation := Invocation{Key: r.GetString()}
	invocation.Procedure, invocation.Arguments = r.GetString(), r.GetBytes()
	if r.Err != nil || r.HasMore() {
		return Invocation{}, txerror.New(txerror.InvalidArgument, "arguments of procedure %q are malformed", RunProcedure)
	}
	return invocation, CheckKey(invocation.Key)
}
