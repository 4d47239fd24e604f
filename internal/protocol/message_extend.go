package protocol

import (
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// MemberFailures has the failed activities of one cohort member.
type MemberFailures struct {
	Sequence uint64
	Failures []nesting.Fact
}

// RaiseQuiesce is phase 2 of an extension, which a caller sends to the process that runs its call.
type RaiseQuiesce struct {
	// Shard is that of the call. It is only in the message's address.
	Shard    ident.GroupID
	Activity ActivityID
	Quiesce  clock.Timestamp
	// Grant, unless 0, is a release time that the root allows for the activity's later calls.
	Grant clock.Timestamp
}

// MessageRaiseQuiesce is the kind of RaiseQuiesce.
const MessageRaiseQuiesce MessageKind = 11

var _ = registerMessage[RaiseQuiesce]()

// GetKind implements Message.
func (*RaiseQuiesce) GetKind() MessageKind { return MessageRaiseQuiesce }

// GetRouting implements Message.
func (m *RaiseQuiesce) GetRouting() Routing {
	return Routing{Address: newOptionalGroupAddress(m.Shard), Stream: getTransactionStream(m.Activity.Transaction)}
}

// IsValid implements Message.
func (*RaiseQuiesce) IsValid(KnownIDs) bool { return true }

// Encode implements Message.
func (m *RaiseQuiesce) Encode(w *wire.Writer) {
	putActivityID(w, m.Activity)
	PutTimestamp(w, m.Quiesce)
	PutTimestamp(w, m.Grant)
}

// Decode implements Message.
func (m *RaiseQuiesce) Decode(r *wire.Reader) {
	*m = RaiseQuiesce{Activity: getActivityID(r), Quiesce: GetTimestamp(r), Grant: GetTimestamp(r)}
}

// Extend is one numbered round of a cohort (rule F8). It raises the release time of every member.
type Extend struct {
	Pair
	Term    uint32
	Round   uint64
	Release clock.Timestamp
	// IsFull makes Joins the whole membership. Otherwise the round applies only after round Round-1.
	IsFull        bool
	Joins, Leaves []uint64
	Failures      []MemberFailures
}

// MessageExtend is the kind of Extend.
const MessageExtend MessageKind = 10

var _ = registerMessage[Extend]()

// GetKind implements Message.
func (*Extend) GetKind() MessageKind { return MessageExtend }

// GetRouting implements Message. A full round repairs a loss, so it takes the link that repeats lost frames.
func (m *Extend) GetRouting() Routing {
	return Routing{Address: newOptionalGroupAddress(m.Shard), Batching: preferBatchingIf(!m.IsFull)}
}

// IsValid implements Message.
func (m *Extend) IsValid(known KnownIDs) bool { return m.isKnown(known) }

// Encode implements Message.
func (m *Extend) Encode(w *wire.Writer) {
	putPair(w, m.Pair)
	w.PutUint32(m.Term)
	w.PutUint(m.Round)
	PutTimestamp(w, m.Release)
	w.PutBool(m.IsFull)
	putSequences(w, m.Joins)
	putSequences(w, m.Leaves)
	wire.PutList(w, m.Failures, func(w *wire.Writer, member MemberFailures) {
		w.PutUint(member.Sequence)
		wire.PutList(w, member.Failures, nesting.PutFact)
	})
}

// Decode implements Message.
func (m *Extend) Decode(r *wire.Reader) {
	*m = Extend{Pair: getPair(r), Term: r.GetUint32(), Round: r.GetUint(), Release: GetTimestamp(r), IsFull: r.GetBool(),
		Joins: getSequences(r), Leaves: getSequences(r)}
	m.Failures = wire.GetList(r, func(r *wire.Reader) MemberFailures {
		return MemberFailures{Sequence: r.GetUint(), Failures: wire.GetList(r, nesting.GetFact)}
	})
}

// MemberCallees has every shard that one member's tracked activities have called from the acknowledging shard.
type MemberCallees struct {
	Sequence uint64
	Shards   []ident.GroupID
	// SplitTargets has the shards to which locks of the member have moved from the acknowledging one (rule S4).
	SplitTargets []ident.GroupID
}

// ExtendAck states that a round is in the shard's log, or with HasGap that the shard needs a full round.
type ExtendAck struct {
	Pair
	Term    uint32
	Round   uint64
	Release clock.Timestamp
	HasGap  bool
	Callees []MemberCallees
	// IsFull is that of the round. It is not encoded.
	IsFull bool
}

// MessageExtendAck is the kind of ExtendAck.
const MessageExtendAck MessageKind = 12

var _ = registerMessage[ExtendAck]()

// GetKind implements Message.
func (*ExtendAck) GetKind() MessageKind { return MessageExtendAck }

// GetRouting implements Message.
func (m *ExtendAck) GetRouting() Routing {
	return Routing{Address: newOptionalGroupAddress(m.Coordinator), Batching: preferBatchingIf(!m.IsFull && !m.HasGap)}
}

// IsValid implements Message.
func (m *ExtendAck) IsValid(known KnownIDs) bool { return m.isKnown(known) }

// Encode implements Message.
func (m *ExtendAck) Encode(w *wire.Writer) {
	putPair(w, m.Pair)
	w.PutUint32(m.Term)
	w.PutUint(m.Round)
	PutTimestamp(w, m.Release)
	w.PutBool(m.HasGap)
	wire.PutList(w, m.Callees, func(w *wire.Writer, member MemberCallees) {
		w.PutUint(member.Sequence)
		wire.PutList(w, member.Shards, PutGroup)
		wire.PutList(w, member.SplitTargets, PutGroup)
	})
}

// Decode implements Message.
func (m *ExtendAck) Decode(r *wire.Reader) {
	*m = ExtendAck{Pair: getPair(r), Term: r.GetUint32(), Round: r.GetUint(), Release: GetTimestamp(r), HasGap: r.GetBool()}
	m.Callees = wire.GetList(r, func(r *wire.Reader) MemberCallees {
		return MemberCallees{Sequence: r.GetUint(), Shards: wire.GetList(r, GetGroup), SplitTargets: wire.GetList(r, GetGroup)}
	})
}
