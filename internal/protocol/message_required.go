package protocol

import (
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// RequiredFailure tells the caller of a running call that a required operation has failed. It needs cluster version 6.
type RequiredFailure struct{ Activity ActivityID }

// GetKind implements Message.
func (*RequiredFailure) GetKind() MessageKind { return MessageRequiredFailure }

// Encode implements Message.
func (m *RequiredFailure) Encode(w *wire.Writer) { putActivityID(w, m.Activity) }

// Decode implements Message.
func (m *RequiredFailure) Decode(r *wire.Reader) { m.Activity = getActivityID(r) }

// RequiredFailureAck answers a RequiredFailure once the root, or the alternative that contains the call, has recorded it.
type RequiredFailureAck struct {
	// Shard is that of the call. It is only in the message's address.
	Shard    ident.GroupID
	Activity ActivityID
}

// GetKind implements Message.
func (*RequiredFailureAck) GetKind() MessageKind { return MessageRequiredFailureAck }

// Encode implements Message.
func (m *RequiredFailureAck) Encode(w *wire.Writer) { putActivityID(w, m.Activity) }

// Decode implements Message.
func (m *RequiredFailureAck) Decode(r *wire.Reader) { m.Activity = getActivityID(r) }
