package protocol

import (
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// RequiredStatus says whether a required operation has failed in a running call.
type RequiredStatus uint8

// The values of RequiredStatus.
const (
	// RequiredMet also covers a failure in an alternative whose selector has a winner.
	RequiredMet RequiredStatus = iota
	// RequiredUndecided is a failure in an alternative whose selector may still get a winner.
	RequiredUndecided
	RequiredFailed
)

// RequiredFailure tells the caller of a running call that its RequiredStatus has changed.
type RequiredFailure struct {
	Activity ActivityID
	Status   RequiredStatus
}

// GetKind implements Message.
func (*RequiredFailure) GetKind() MessageKind { return MessageRequiredFailure }

// Encode implements Message.
func (m *RequiredFailure) Encode(w *wire.Writer) {
	putActivityID(w, m.Activity)
	w.PutByte(byte(m.Status))
}

// Decode implements Message.
func (m *RequiredFailure) Decode(r *wire.Reader) {
	*m = RequiredFailure{Activity: getActivityID(r), Status: RequiredStatus(r.GetByte())}
	if m.Status > RequiredFailed {
		r.Fail()
	}
}

// RequiredFailureAck answers a RequiredFailure once each caller up to the root has recorded it.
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
