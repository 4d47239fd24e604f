package protocol

import (
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// SkipQuery asks a coordinator's leader whether an operation may skip the exclusive lock of Owner (rule N2).
type SkipQuery struct {
	Owner ActivityID
	Shard ident.GroupID
	// ShardTerm and Number identify the operation, which began before the query was sent.
	ShardTerm, Number uint64
}

// MessageSkipQuery is the kind of SkipQuery.
const MessageSkipQuery MessageKind = 24

var _ = registerMessage[SkipQuery]()

// GetKind implements Message.
func (*SkipQuery) GetKind() MessageKind { return MessageSkipQuery }

// GetRouting implements Message.
func (m *SkipQuery) GetRouting() Routing {
	return Routing{Address: newOptionalGroupAddress(m.Owner.Transaction.Coordinator)}
}

// IsValid implements Message.
func (m *SkipQuery) IsValid(known KnownIDs) bool { return m.getPair().isKnown(known) }

// getPair returns the coordinator and the shard between which the message travels.
func (m *SkipQuery) getPair() Pair {
	return Pair{Coordinator: m.Owner.Transaction.Coordinator, Shard: m.Shard}
}

// Encode implements Message.
func (m *SkipQuery) Encode(w *wire.Writer) {
	putActivityID(w, m.Owner)
	PutGroup(w, m.Shard)
	w.PutUint(m.ShardTerm)
	w.PutUint(m.Number)
}

// Decode implements Message.
func (m *SkipQuery) Decode(r *wire.Reader) {
	*m = SkipQuery{Owner: getActivityID(r), Shard: GetGroup(r), ShardTerm: r.GetUint(), Number: r.GetUint()}
}

// SkipAnswer answers a SkipQuery.
type SkipAnswer struct {
	SkipQuery
	// IsHeld reports that, when the query arrived, the transaction was open and the request that took the lock had succeeded.
	IsHeld bool
}

// MessageSkipAnswer is the kind of SkipAnswer.
const MessageSkipAnswer MessageKind = 25

var _ = registerMessage[SkipAnswer]()

// GetKind implements Message.
func (*SkipAnswer) GetKind() MessageKind { return MessageSkipAnswer }

// GetRouting implements Message.
func (m *SkipAnswer) GetRouting() Routing { return Routing{Address: newOptionalGroupAddress(m.Shard)} }

// IsValid implements Message.
func (m *SkipAnswer) IsValid(known KnownIDs) bool { return m.getPair().isKnown(known) }

// Encode implements Message.
func (m *SkipAnswer) Encode(w *wire.Writer) {
	m.SkipQuery.Encode(w)
	w.PutBool(m.IsHeld)
}

// Decode implements Message.
func (m *SkipAnswer) Decode(r *wire.Reader) {
	m.SkipQuery.Decode(r)
	m.IsHeld = r.GetBool()
}
