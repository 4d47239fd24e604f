package link

import (
	"encoding/binary"
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// PutMessage appends message to a frame's body: its Receivers and its kind in one byte, the target of its Address unless it has
// Receivers or is for the Raft host, the length of its fields, and the fields.
func PutMessage(w *wire.Writer, message protocol.Message) {
	putMessagePrefix(w, message, message.GetRouting().Address, nil)
}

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
func putMessagePrefix(w *wire.Writer, message protocol.Message, address protocol.Address, field *[]byte) (payload []byte) {
	putHeader(w, message.GetKind(), address)
	w.PutByte(0)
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
func GetMessage(r *wire.Reader) (address protocol.Address, kind protocol.MessageKind, fields []byte) {
	header := r.GetByte()
	address.Receivers, kind = protocol.Receivers(header)&protocol.AllReceivers, getKind(header)
	if address.Receivers == 0 && kind != protocol.MessageRaft {
		address.Target = r.GetUint32()
	}
	return address, kind, r.GetBytes()
}

func putHeader(w *wire.Writer, kind protocol.MessageKind, address protocol.Address) {
	if kind == protocol.MessageRaft {
		w.PutByte(byte(kind))
		return
	}
	w.PutByte(byte(address.Receivers) | byte(kind))
	if address.Receivers == 0 {
		w.PutUint32(address.Target)
	}
}

func getKind(header byte) protocol.MessageKind {
	return protocol.MessageKind(header &^ byte(protocol.AllReceivers))
}
