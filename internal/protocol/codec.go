// Package protocol defines what nodes and clients exchange: records, requests, messages between
// nodes, their binary encodings, and the settings and limits that all nodes share.
//
// Decoded byte slices alias their input, which must stay immutable.
package protocol

import (
	"math"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// PutTimestamp encodes timestamp.
func PutTimestamp(w *wire.Writer, timestamp clock.Timestamp) { w.PutFixed(uint64(timestamp)) }

// GetTimestamp decodes the result of PutTimestamp.
func GetTimestamp(r *wire.Reader) clock.Timestamp { return clock.Timestamp(r.GetFixed()) }

// PutGroup encodes group.
func PutGroup(w *wire.Writer, group ident.GroupID) { w.PutUint32(uint32(group)) }

// GetGroup decodes the result of PutGroup.
func GetGroup(r *wire.Reader) ident.GroupID { return ident.GroupID(r.GetUint32()) }

func putNode(w *wire.Writer, node ident.NodeID) { w.PutUint32(uint32(node)) }

func getNode(r *wire.Reader) ident.NodeID { return ident.NodeID(r.GetUint32()) }

// PutPath encodes path.
func PutPath(w *wire.Writer, path ident.Path) { w.PutString(string(path)) }

// GetPath decodes the result of PutPath.
func GetPath(r *wire.Reader) ident.Path { return ident.CopyPath(r.GetBytes()) }

// PutKey encodes key.
func PutKey(w *wire.Writer, key Key) {
	w.PutByte(byte(key.Space))
	w.PutString(key.Name)
}

// GetKey decodes the result of PutKey.
func GetKey(r *wire.Reader) Key {
	key := getSharedKey(r)
	return Key{Space: key.Space, Name: strings.Clone(key.Name)}
}

// PutKeyRange encodes keyRange.
func PutKeyRange(w *wire.Writer, keyRange KeyRange) {
	PutKey(w, keyRange.Start)
	PutKey(w, keyRange.End)
}

// GetKeyRange decodes the result of PutKeyRange. The end may be in the space after the last.
func GetKeyRange(r *wire.Reader) KeyRange {
	keyRange := KeyRange{Start: GetKey(r), End: Key{Space: Space(r.GetByte()), Name: r.GetString()}}
	if keyRange.End.Space > SpaceCount {
		r.Fail()
	}
	return keyRange
}

func getSharedKey(r *wire.Reader) Key {
	key := Key{Space: Space(r.GetByte()), Name: r.GetSharedString()}
	if key.Space >= SpaceCount {
		r.Fail()
		return Key{}
	}
	return key
}

// PutValue encodes value.
func PutValue(w *wire.Writer, value Value) {
	w.PutByte(byte(value.Kind))
	switch value.Kind {
	case ValueBytes:
		w.PutBytes(value.Bytes)
	case ValueCounter:
		w.PutInt(value.Counter)
	}
}

// GetValue decodes the result of PutValue.
func GetValue(r *wire.Reader) Value {
	value := Value{Kind: ValueKind(r.GetByte())}
	switch value.Kind {
	case ValueAbsent:
	case ValueBytes:
		value.Bytes = r.GetBytes()
	case ValueCounter:
		value.Counter = r.GetInt()
	default:
		r.Fail()
		return Value{}
	}
	return value
}

// The flags of an encoded operation.
const (
	operationNoWait = 1 << iota
	// operationNoCeiling stands for the ceiling math.MaxInt64, whose varint has 10 bytes.
	operationNoCeiling
	operationSkipsLocked
	operationRequired
)

// PutOperation encodes operation.
func PutOperation(w *wire.Writer, operation *Operation) {
	var flags byte
	if operation.NoWait {
		flags |= operationNoWait
	}
	if operation.SkipsLocked {
		flags |= operationSkipsLocked
	}
	if operation.IsRequired {
		flags |= operationRequired
	}
	if operation.Ceiling == math.MaxInt64 {
		flags |= operationNoCeiling
	}
	w.PutByte(byte(operation.Kind))
	w.PutByte(flags)
	PutKey(w, operation.Key)
	switch operation.Kind {
	case OperationPut, OperationInsert:
		PutValue(w, operation.Value)
	case OperationAdd:
		w.PutInt(operation.Delta)
		w.PutInt(operation.Floor)
		if flags&operationNoCeiling == 0 {
			w.PutInt(operation.Ceiling)
		}
	}
}

// GetOperation decodes the result of PutOperation. The name of the key aliases the input too.
func GetOperation(r *wire.Reader) Operation {
	kind, flags := OperationKind(r.GetByte()), r.GetByte()
	operation := Operation{Kind: kind, NoWait: flags&operationNoWait != 0, Key: getSharedKey(r)}
	operation.SkipsLocked, operation.IsRequired = flags&operationSkipsLocked != 0, flags&operationRequired != 0
	switch operation.Kind {
	case OperationPut, OperationInsert:
		operation.Value = GetValue(r)
	case OperationAdd:
		operation.Delta, operation.Floor, operation.Ceiling = r.GetInt(), r.GetInt(), math.MaxInt64
		if flags&operationNoCeiling == 0 {
			operation.Ceiling = r.GetInt()
		}
	}
	return operation
}

// GetOperationKey is GetOperation for the key alone.
func GetOperationKey(encoded []byte) Key {
	const keyOffset = 2
	return getSharedKey(&wire.Reader{Data: encoded[min(keyOffset, len(encoded)):]})
}

// AppendOperationResult appends the result of a call of an operation. It is empty for an absent value.
func AppendOperationResult(data []byte, value Value) []byte {
	w := wire.Writer{Data: data}
	if value.Kind != ValueAbsent {
		PutValue(&w, value)
	}
	return w.Data
}

// DecodeOperationResult decodes the result of AppendOperationResult.
func DecodeOperationResult(result []byte) Value {
	if len(result) == 0 {
		return Value{}
	}
	return GetValue(&wire.Reader{Data: result})
}

// maxErrorTextBytes bounds the reason and the message of an encoded error.
const maxErrorTextBytes = 16 << 10

// TruncateText returns valid UTF-8 of at most maxBytes.
func TruncateText(text string, maxBytes int) string {
	const ellipsis = "..."
	text = strings.ToValidUTF8(text, "\uFFFD")
	if len(text) <= maxBytes {
		return text
	}
	return strings.ToValidUTF8(text[:maxBytes-len(ellipsis)], "") + ellipsis
}

// PutError encodes err, which may be nil.
func PutError(w *wire.Writer, err *txerror.Error) {
	w.PutBool(err != nil)
	if err == nil {
		return
	}
	w.PutByte(byte(err.Code))
	w.PutString(TruncateText(err.Reason, maxErrorTextBytes))
	w.PutString(TruncateText(err.Message, maxErrorTextBytes))
	w.PutInt(int64(err.RetryAfter))
}

// GetError decodes the result of PutError.
func GetError(r *wire.Reader) *txerror.Error {
	if !r.GetBool() {
		return nil
	}
	return &txerror.Error{Code: txerror.Code(r.GetByte()), Reason: r.GetString(), Message: r.GetString(), RetryAfter: time.Duration(r.GetInt())}
}
