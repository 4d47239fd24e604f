package protocol

import (
	"encoding/binary"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// Alternative is one of several calls of which only the first success is kept. Its fields are those of a RequestCall.
type Alternative struct {
	Shard         ident.GroupID
	IsLongRunning bool
	Timeout       time.Duration
	Procedure     string
	Arguments     []byte
}

// EncodeAlternatives returns the Arguments of a RequestCallFirst.
func EncodeAlternatives(alternatives []Alternative) ([]byte, *txerror.Error) {
	var w wire.Writer
	w.PutCount(len(alternatives))
	for index, next := range alternatives {
		PutGroup(&w, next.Shard)
		w.PutBool(next.IsLongRunning)
		w.PutInt(int64(next.Timeout))
		w.PutString(next.Procedure)
		w.PutBytes(next.Arguments)
		if len(w.Data) > MaxPayloadBytes {
			return nil, txerror.New(txerror.InvalidArgument, "alternatives 0 to %d have %d bytes, above the limit %d for all",
				index, len(w.Data), MaxPayloadBytes)
		}
	}
	return w.Data, nil
}

// ParseAlternatives decodes and validates the result of EncodeAlternatives. The arguments alias data.
func ParseAlternatives(data []byte) ([]Alternative, *txerror.Error) {
	r := &wire.Reader{Data: data}
	count := r.GetCount()
	if count == 0 || count > MaxRunningChildren {
		return nil, txerror.New(txerror.InvalidArgument, "alternative count %d is outside [1, %d]", count, MaxRunningChildren)
	}
	alternatives := make([]Alternative, count)
	for index := range alternatives {
		alternatives[index] = Alternative{Shard: GetGroup(r), IsLongRunning: r.GetBool(), Timeout: time.Duration(r.GetInt()),
			Procedure: r.GetString(), Arguments: r.GetBytes()}
		if length := len(alternatives[index].Procedure); length > MaxKeyBytes {
			return nil, txerror.New(txerror.InvalidArgument, "procedure name of alternative %d has %d bytes, above the limit %d",
				index, length, MaxKeyBytes)
		}
	}
	if r.Err != nil || r.HasMore() {
		return nil, txerror.New(txerror.InvalidArgument, "the %d bytes of %d alternatives are malformed", len(data), count)
	}
	return alternatives, nil
}

// EncodeSelection returns the Result of a RequestCallFirst whose alternative at index has returned output.
func EncodeSelection(index uint32, output []byte) []byte {
	w := wire.Writer{Data: make([]byte, 0, binary.MaxVarintLen32+len(output))}
	w.PutUint32(index)
	return append(w.Data, output...)
}

// DecodeSelection reverses EncodeSelection. output aliases result.
func DecodeSelection(result []byte) (index uint32, output []byte) {
	r := wire.Reader{Data: result}
	index = r.GetUint32()
	return index, r.Data
}
