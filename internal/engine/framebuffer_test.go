package engine

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

func TestRetainedMessagesSurviveTheReuseOfTheirBuffer(t *testing.T) {
	var retainer wire.Retainer
	activity := protocol.ActivityID{Path: "\x00"}
	for _, byteCount := range []int{1, 1000, 5000, wire.MaxBorrowedBytes} {
		payload := bytes.Repeat([]byte{'p'}, byteCount)
		value := protocol.Value{Kind: protocol.ValueBytes, Bytes: bytes.Repeat([]byte{'v'}, byteCount)}
		operation := protocol.Operation{Kind: protocol.OperationPut, Key: protocol.Key{Name: "key"}, Value: value}
		for _, sent := range []protocol.Message{
			&protocol.Reply{Activity: activity, Result: payload},
			&protocol.Forward{Request: &protocol.Request{Kind: protocol.RequestCall, Arguments: payload, Operation: operation}},
			&protocol.ForwardResult{Response: protocol.Response{Result: payload, Value: value}},
		} {
			var expected, actual wire.Writer
			sent.Encode(&expected)
			buffer, received := bytes.Clone(expected.Data), reflect.New(reflect.TypeOf(sent).Elem()).Interface().(protocol.Message)
			received.Decode(&wire.Reader{Data: buffer})
			received.(protocol.Borrower).RetainFields(&retainer)
			clear(buffer)
			received.Encode(&actual)
			if !bytes.Equal(actual.Data, expected.Data) {
				t.Errorf("a %T with fields of %d bytes changed when its buffer was cleared", sent, byteCount)
			}
		}
	}
}
