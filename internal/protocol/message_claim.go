package protocol

import (
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// ClaimQuery asks the node that leads Coordinator whether it runs a retry of the refused transaction with Age.
type ClaimQuery struct {
	Pair
	Age clock.Timestamp
}

// MessageClaimQuery is the kind of ClaimQuery.
const MessageClaimQuery MessageKind = 48

var _ = registerMessage[ClaimQuery]()

// GetKind implements Message.
func (*ClaimQuery) GetKind() MessageKind { return MessageClaimQuery }

// GetRouting implements Message.
func (m *ClaimQuery) GetRouting() Routing {
	return Routing{Address: newOptionalGroupAddress(m.Coordinator)}
}

// IsValid implements Message.
func (m *ClaimQuery) IsValid(known KnownIDs) bool { return m.isKnown(known) }

// Encode implements Message.
func (m *ClaimQuery) Encode(w *wire.Writer) {
	PutGroup(w, m.Coordinator)
	PutGroup(w, m.Shard)
	PutTimestamp(w, m.Age)
}

// Decode implements Message.
func (m *ClaimQuery) Decode(r *wire.Reader) {
	*m = ClaimQuery{Pair: Pair{Coordinator: GetGroup(r), Shard: GetGroup(r)}, Age: GetTimestamp(r)}
}

// ClaimRenewal answers a ClaimQuery if such a retry runs.
type ClaimRenewal struct {
	ClaimQuery
	// Release is the release time that a lock of the retry could have.
	Release clock.Timestamp
}

// MessageClaimRenewal is the kind of ClaimRenewal.
const MessageClaimRenewal MessageKind = 49

var _ = registerMessage[ClaimRenewal]()

// GetKind implements Message.
func (*ClaimRenewal) GetKind() MessageKind { return MessageClaimRenewal }

// GetRouting implements Message.
func (m *ClaimRenewal) GetRouting() Routing {
	return Routing{Address: newOptionalGroupAddress(m.Shard)}
}

// IsValid implements Message.
func (m *ClaimRenewal) IsValid(known KnownIDs) bool { return m.isKnown(known) }

// Encode implements Message.
func (m *ClaimRenewal) Encode(w *wire.Writer) {
	m.ClaimQuery.Encode(w)
	PutTimestamp(w, m.Release)
}

// Decode implements Message.
func (m *ClaimRenewal) Decode(r *wire.Reader) {
	m.ClaimQuery.Decode(r)
	m.Release = GetTimestamp(r)
}
