package protocol

import (
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// LastCommitQuery asks a coordinator's leader for a LastCommit (rule N1).
type LastCommitQuery struct {
	Coordinator ident.GroupID
	// Round identifies the sender's snapshots that began before the query.
	Round uint64
	// IsRequired reports that a snapshot waits for the answer. An idle coordinator ignores any other query.
	IsRequired bool
	// Origin, unless 0, is the node whose query the sender forwards.
	Origin ident.NodeID
}

// MessageLastCommitQuery is the kind of LastCommitQuery.
const MessageLastCommitQuery MessageKind = 22

var _ = registerMessage[LastCommitQuery]()

// GetKind implements Message.
func (*LastCommitQuery) GetKind() MessageKind { return MessageLastCommitQuery }

// GetRouting implements Message. A required query may repair a loss, so it takes the link that repeats lost frames.
func (m *LastCommitQuery) GetRouting() Routing {
	return Routing{Address: newOptionalGroupAddress(m.Coordinator), Batching: preferBatchingIf(!m.IsRequired)}
}

// IsValid implements Message.
func (m *LastCommitQuery) IsValid(known KnownIDs) bool {
	return known.HasCoordinator(m.Coordinator) && (m.Origin == 0 || known.HasNode(m.Origin))
}

// Encode implements Message.
func (m *LastCommitQuery) Encode(w *wire.Writer) {
	PutGroup(w, m.Coordinator)
	w.PutFixed(m.Round)
	w.PutBool(m.IsRequired)
	putNode(w, m.Origin)
}

// Decode implements Message.
func (m *LastCommitQuery) Decode(r *wire.Reader) {
	*m = LastCommitQuery{Coordinator: GetGroup(r), Round: r.GetFixed(), IsRequired: r.GetBool(), Origin: getNode(r)}
}

// LastCommit states that the coordinator had acknowledged no commit above Timestamp when the query of Round arrived.
type LastCommit struct {
	Coordinator ident.GroupID
	Round       uint64
	Timestamp   clock.Timestamp
	// Origin, unless 0, is the node to which the receiver forwards the answer.
	Origin ident.NodeID
	// Batching is that of the query. It is not encoded.
	Batching Batching
}

// MessageLastCommit is the kind of LastCommit.
const MessageLastCommit MessageKind = 23

var _ = registerMessage[LastCommit]()

// GetKind implements Message.
func (*LastCommit) GetKind() MessageKind { return MessageLastCommit }

// GetRouting implements Message.
func (m *LastCommit) GetRouting() Routing {
	if m.Origin != 0 {
		return Routing{Address: newGroupAddress(m.Coordinator)}
	}
	return Routing{Address: Address{Receivers: ReceiverRoots}, Batching: m.Batching}
}

// IsValid implements Message.
func (m *LastCommit) IsValid(known KnownIDs) bool {
	return known.HasCoordinator(m.Coordinator) && (m.Origin == 0 || known.HasNode(m.Origin))
}

// Encode implements Message.
func (m *LastCommit) Encode(w *wire.Writer) {
	PutGroup(w, m.Coordinator)
	w.PutFixed(m.Round)
	PutTimestamp(w, m.Timestamp)
	putNode(w, m.Origin)
}

// Decode implements Message.
func (m *LastCommit) Decode(r *wire.Reader) {
	*m = LastCommit{Coordinator: GetGroup(r), Round: r.GetFixed(), Timestamp: GetTimestamp(r), Origin: getNode(r)}
}

// putGroupSet encodes each nonzero word after its index plus 1, and then 0.
func putGroupSet(w *wire.Writer, set ident.GroupSet) {
	for index, word := range set {
		if word != 0 {
			w.PutCount(index + 1)
			w.PutFixed(word)
		}
	}
	w.PutByte(0)
}

// readGroupSet adds the groups that putGroupSet encoded to set.
func readGroupSet(r *wire.Reader, set *ident.GroupSet) {
	for position := r.GetUint(); position != 0; position = r.GetUint() {
		if position-1 > ident.MaxGroupID/64 {
			r.Fail()
			return
		}
		set.AddWord(int(position-1), r.GetFixed())
	}
}
