package protocol

import (
	"encoding/base64"
	"encoding/binary"
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// EncodeHandle returns handle as URL-safe text.
func EncodeHandle(handle Handle) string {
	var w wire.Writer
	putHandle(&w, handle)
	return base64.RawURLEncoding.EncodeToString(w.Data)
}

// ParseHandle parses the result of EncodeHandle.
func ParseHandle(text string) (Handle, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	r := wire.Reader{Data: data}
	handle := getHandle(&r)
	if err != nil || r.Err != nil || r.HasMore() {
		return Handle{}, txerror.New(txerror.InvalidArgument, "handle %.64q is malformed", text)
	}
	return handle, nil
}

// generationBytes follow the token in the encoding of a handle that has a generation.
const generationBytes = 8

func putHandle(w *wire.Writer, handle Handle) {
	PutTransactionID(w, handle.Transaction)
	token := append(make([]byte, 0, len(handle.Token)+generationBytes), handle.Token[:]...)
	if handle.Generation != 0 {
		token = binary.LittleEndian.AppendUint64(token, handle.Generation)
	}
	w.PutBytes(token)
}

func getHandle(r *wire.Reader) Handle {
	handle := Handle{Transaction: GetTransactionID(r)}
	token := r.GetBytes()
	copy(handle.Token[:], token)
	if len(token) == len(handle.Token)+generationBytes {
		handle.Generation = binary.LittleEndian.Uint64(token[len(handle.Token):])
	} else if len(token) != len(handle.Token) {
		r.Fail()
	}
	return handle
}

// PutTransactionID encodes id.
func PutTransactionID(w *wire.Writer, id ident.TransactionID) {
	w.PutUint32(uint32(id.Coordinator))
	w.PutUint32(id.Term)
	w.PutUint(id.Sequence)
}

// GetTransactionID decodes the result of PutTransactionID.
func GetTransactionID(r *wire.Reader) ident.TransactionID {
	return ident.TransactionID{Coordinator: ident.GroupID(r.GetUint32()), Term: r.GetUint32(), Sequence: r.GetUint()}
}

// RenewHandles passes the well-formed handles among texts to renew. It returns those that renew reports and the malformed
// ones, in order and with their indexes in texts.
func RenewHandles[Text ~string](texts []Text, renew func([]Handle) ([]Ended, error)) ([]Ended, error) {
	var failures []Ended
	var causes causeLimiter
	handles, indexes := make([]Handle, 0, len(texts)), make([]int, 0, len(texts))
	for index, text := range texts {
		handle, err := ParseHandle(string(text))
		if err != nil {
			failures = append(failures, Ended{Index: index, Outcome: OutcomeUnknown, Cause: causes.limitCause(txerror.Convert(err))})
			continue
		}
		handles, indexes = append(handles, handle), append(indexes, index)
	}
	ended, err := renew(handles)
	for _, entry := range ended {
		entry.Index, entry.Cause = indexes[entry.Index], causes.limitCause(entry.Cause)
		failures = append(failures, entry)
	}
	slices.SortFunc(failures, func(left, right Ended) int { return left.Index - right.Index })
	return failures, err
}

// ReasonUnknownHandle tells a refused handle from an absent record.
const ReasonUnknownHandle = "unknown_handle"

// NewUnknownHandleError returns an error with code and ReasonUnknownHandle.
func NewUnknownHandleError(code txerror.Code, format string, arguments ...any) *txerror.Error {
	err := txerror.New(code, format, arguments...)
	err.Reason = ReasonUnknownHandle
	return err
}

// ReasonAlreadyCommitted accompanies the refusal of an operation whose handle has committed.
const ReasonAlreadyCommitted = "already_committed"

// ConvertCommitFailure returns the error of an operation on a handle whose commit has failed with cause. The code and
// the reason of cause may describe a record, so that they would pass for the operation's own result.
func ConvertCommitFailure(cause *txerror.Error) *txerror.Error {
	if cause.Code == txerror.Aborted || cause.Code == txerror.Expired {
		return cause
	}
	return txerror.New(txerror.Aborted, "the transaction has aborted, because its commit failed with %s: %s", cause.Code, cause.Message)
}
