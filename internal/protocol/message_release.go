package protocol

import (
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// ReleaseQuery asks whether a shard has logged the release of an aborted transaction (rule N2).
type ReleaseQuery struct {
	Transaction ident.TransactionID
	Shard       ident.GroupID
}

// GetKind implements Message.
func (*ReleaseQuery) GetKind() MessageKind { return MessageReleaseQuery }

// GetPair returns the coordinator and the shard between which the message travels.
func (m *ReleaseQuery) GetPair() Pair {
	return Pair{Coordinator: m.Transaction.Coordinator, Shard: m.Shard}
}

// Encode implements Message.
func (m *ReleaseQuery) Encode(w *wire.Writer) {
	PutTransactionID(w, m.Transaction)
	PutGroup(w, m.Shard)
}

// Decode implements Message.
func (m *ReleaseQuery) Decode(r *wire.Reader) {
	*m = ReleaseQuery{Transaction: GetTransactionID(r), Shard: GetGroup(r)}
}

// ReleaseAck answers a ReleaseQuery: the shard's log has no lock of the transaction.
type ReleaseAck struct{ ReleaseQuery }

// GetKind implements Message.
func (*ReleaseAck) GetKind() MessageKind { return MessageReleaseAck }
