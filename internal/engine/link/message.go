package link

import (
	"encoding/binary"
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// Receivers is a set of the executors of a node. A message with none is for its Raft host.
type Receivers byte

// A message is its Receivers and its kind in one byte, the length of its fields, and the fields.
const (
	ReceiverShards       Receivers = 1 << 7
	ReceiverCoordinators Receivers = 1 << 6
	allReceivers                   = ReceiverShards | ReceiverCoordinators
)

// getReceivers returns both executors if the sender cannot tell which has the state. The other one ignores the message.
func getReceivers(message protocol.Message, kind protocol.MessageKind) Receivers {
	switch kind {
	case protocol.MessageRaft:
		return 0
	case protocol.MessageFacts:
		if message.(*protocol.Facts).Shard == 0 {
			return ReceiverCoordinators
		}
		return ReceiverShards
	case protocol.MessageCreditProbe:
		if probe := message.(*protocol.CreditProbe); probe.IsAnswer && !probe.IsFromShards {
			return ReceiverCoordinators
		}
		return ReceiverShards
	case protocol.MessageCall, protocol.MessageQuiesce, protocol.MessageRaiseQuiesce, protocol.MessageOutcomes, protocol.MessageExtend,
		protocol.MessageReleaseQuery, protocol.MessageWithdraw:
		return ReceiverShards
	case protocol.MessageOutcomeAck, protocol.MessageExtendAck, protocol.MessageInquiry, protocol.MessageForward, protocol.MessageForwardResult,
		protocol.MessageReleaseAck, protocol.MessageScarcity,
		protocol.MessageLastCommitQuery, protocol.MessageLastCommit:
		return ReceiverCoordinators
	}
	if reply, isReply := message.(*protocol.Reply); isReply && reply.Activity.Path.GetDepth() == 1 {
		return ReceiverCoordinators
	}
	return allReceivers
}

// PutMessage appends message to a frame's body.
func PutMessage(w *wire.Writer, message protocol.Message) { putMessagePrefix(w, message, nil) }

// findLargePayload returns the last field of message if that is longer than MaxCopiedBytes, and otherwise nil.
func findLargePayload(message protocol.Message) (field *[]byte) {
	switch m := message.(type) {
	case *protocol.Call:
		field = &m.Arguments
	case *protocol.Reply:
		field = &m.Result
	}
	if field == nil || len(*field) <= MaxCopiedBytes {
		return nil
	}
	return field
}

// putMessagePrefix is PutMessage without the content of field, a result of findLargePayload, which it returns.
func putMessagePrefix(w *wire.Writer, message protocol.Message, field *[]byte) (payload []byte) {
	kind := message.GetKind()
	w.Data = append(w.Data, byte(getReceivers(message, kind))|byte(kind), 0)
	start := len(w.Data)
	if field == nil {
		message.Encode(w)
	} else {
		payload, *field = *field, nil
		message.Encode(w)
		// The last byte is the length of the empty field.
		w.Data, *field = w.Data[:len(w.Data)-1], payload
		w.PutCount(len(payload))
	}
	if length := len(w.Data) - start + len(payload); length < 0x80 {
		w.Data[start-1] = byte(length)
	} else {
		var buffer [binary.MaxVarintLen64]byte
		w.Data = slices.Replace(w.Data, start-1, start, binary.AppendUvarint(buffer[:0], uint64(length))...)
	}
	return payload
}

// GetMessage reads the next message of a frame's body, without decoding its fields.
func GetMessage(r *wire.Reader) (receivers Receivers, kind protocol.MessageKind, fields []byte) {
	header := r.GetByte()
	return Receivers(header) & allReceivers, getKind(header), r.GetBytes()
}

func getKind(header byte) protocol.MessageKind {
	return protocol.MessageKind(header &^ byte(allReceivers))
}
