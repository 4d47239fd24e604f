package protocol

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// ReleaseQuery asks whether a shard has logged the release of an aborted transaction (rule N2).
type ReleaseQuery struct {
	Transaction ident.TransactionID
	Shard       ident.GroupID
	// Age precedes each lock of the transaction.
	Age clock.Timestamp
}

// MessageReleaseQuery is the kind of ReleaseQuery.
const MessageReleaseQuery MessageKind = 13

var _ = registerMessage[ReleaseQuery]()

// GetKind implements Message.
func (*ReleaseQuery) GetKind() MessageKind { return MessageReleaseQuery }

// GetRouting implements Message.
func (m *ReleaseQuery) GetRouting() Routing {
	return Routing{Address: newOptionalGroupAddress(m.Shard)}
}

// IsValid implements Message.
func (m *ReleaseQuery) IsValid(known KnownIDs) bool { return m.getPair().isKnown(known) }

// getPair returns the coordinator and the shard between which the message travels.
func (m *ReleaseQuery) getPair() Pair {
	return Pair{Coordinator: m.Transaction.Coordinator, Shard: m.Shard}
}

// Encode implements Message.
func (m *ReleaseQuery) Encode(w *wire.Writer) {
	PutTransactionID(w, m.Transaction)
	PutGroup(w, m.Shard)
	PutTimestamp(w, m.Age)
}

// Decode implements Message.
func (m *ReleaseQuery) Decode(r *wire.Reader) {
	*m = ReleaseQuery{Transaction: GetTransactionID(r), Shard: GetGroup(r), Age: GetTimestamp(r)}
}

// ReleaseAck answers a ReleaseQuery: the shard's log has no lock of the transaction.
type ReleaseAck struct {
	ReleaseQuery
	// SplitTargets has the shards to which such locks may have moved (rule S4).
	SplitTargets []ident.GroupID
}

// MessageReleaseAck is the kind of ReleaseAck.
const MessageReleaseAck MessageKind = 14

var _ = registerMessage[ReleaseAck]()

// GetKind implements Message.
func (*ReleaseAck) GetKind() MessageKind { return MessageReleaseAck }

// GetRouting implements Message.
func (m *ReleaseAck) GetRouting() Routing {
	return Routing{Address: newOptionalGroupAddress(m.Transaction.Coordinator)}
}

// IsValid implements Message.
func (m *ReleaseAck) IsValid(known KnownIDs) bool {
	return m.getPair().isKnown(known) && !slices.ContainsFunc(m.SplitTargets, func(id ident.GroupID) bool { return !known.HasShard(id) })
}

// Encode implements Message.
func (m *ReleaseAck) Encode(w *wire.Writer) {
	m.ReleaseQuery.Encode(w)
	wire.PutList(w, m.SplitTargets, PutGroup)
}

// Decode implements Message.
func (m *ReleaseAck) Decode(r *wire.Reader) {
	m.ReleaseQuery.Decode(r)
	m.SplitTargets = wire.GetList(r, GetGroup)
}
