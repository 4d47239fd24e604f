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

// MessageRequiredFailure is the kind of RequiredFailure.
const MessageRequiredFailure MessageKind = 28

var _ = registerMessage[RequiredFailure]()

// GetKind implements Message.
func (*RequiredFailure) GetKind() MessageKind { return MessageRequiredFailure }

// GetRouting implements Message.
func (m *RequiredFailure) GetRouting() Routing {
	return Routing{Address: Address{Receivers: AllReceivers}, Stream: getTransactionStream(m.Activity.Transaction), Hints: HintNested}
}

// IsValid implements Message.
func (*RequiredFailure) IsValid(KnownIDs) bool { return true }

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

// MessageRequiredFailureAck is the kind of RequiredFailureAck.
const MessageRequiredFailureAck MessageKind = 29

var _ = registerMessage[RequiredFailureAck]()

// GetKind implements Message.
func (*RequiredFailureAck) GetKind() MessageKind { return MessageRequiredFailureAck }

// GetRouting implements Message.
func (m *RequiredFailureAck) GetRouting() Routing {
	return Routing{Address: newOptionalGroupAddress(m.Shard), Stream: getTransactionStream(m.Activity.Transaction), Hints: HintNested}
}

// IsValid implements Message.
func (*RequiredFailureAck) IsValid(KnownIDs) bool { return true }

// Encode implements Message.
func (m *RequiredFailureAck) Encode(w *wire.Writer) { putActivityID(w, m.Activity) }

// Decode implements Message.
func (m *RequiredFailureAck) Decode(r *wire.Reader) { m.Activity = getActivityID(r) }

// RequiredHeld tells the caller of a running procedure whether its subtree has a required operation that no code has discarded.
type RequiredHeld struct {
	Activity ActivityID
	IsHeld   bool
}

// MessageRequiredHeld is the kind of RequiredHeld.
const MessageRequiredHeld MessageKind = 47

var _ = registerMessage[RequiredHeld]()

// GetKind implements Message.
func (*RequiredHeld) GetKind() MessageKind { return MessageRequiredHeld }

// GetRouting implements Message.
func (m *RequiredHeld) GetRouting() Routing {
	return Routing{Address: Address{Receivers: AllReceivers}, Stream: getTransactionStream(m.Activity.Transaction)}
}

// IsValid implements Message.
func (*RequiredHeld) IsValid(KnownIDs) bool { return true }

// Encode implements Message.
func (m *RequiredHeld) Encode(w *wire.Writer) {
	putActivityID(w, m.Activity)
	w.PutBool(m.IsHeld)
}

// Decode implements Message.
func (m *RequiredHeld) Decode(r *wire.Reader) { m.Activity, m.IsHeld = getActivityID(r), r.GetBool() }
