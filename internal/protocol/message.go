package protocol

import (
	"strings"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// Raft carries a payload of the consensus layer.
type Raft struct {
	Payload []byte
	// IsUrgent exempts the frame from pacing. It is not encoded.
	IsUrgent bool
	// Group is 0 unless Payload has log data of that group. It is not encoded either.
	Group ident.GroupID
	// IsCatchUp reports that the data is committed, and IsForSuccessor that the receiver will lead. Neither is encoded.
	IsCatchUp, IsForSuccessor bool
}

// MessageRaft is the kind of Raft.
const MessageRaft MessageKind = 1

var _ = registerMessage[Raft]()

// GetKind implements Message.
func (*Raft) GetKind() MessageKind { return MessageRaft }

// GetRouting implements Message. The Raft host takes the message, and Group selects its stream.
func (*Raft) GetRouting() Routing { return Routing{} }

// IsValid implements Message.
func (*Raft) IsValid(KnownIDs) bool { return true }

// Encode implements Message.
func (m *Raft) Encode(w *wire.Writer) { w.Data = append(w.Data, m.Payload...) }

// Decode implements Message. The payload is all that remains in r.
func (m *Raft) Decode(r *wire.Reader) { *m, r.Data = Raft{Payload: r.Data}, nil }

// RouteQuery asks a replica for its group's leader.
type RouteQuery struct{ Group ident.GroupID }

// MessageRouteQuery is the kind of RouteQuery.
const MessageRouteQuery MessageKind = 16

var _ = registerMessage[RouteQuery]()

// GetKind implements Message.
func (*RouteQuery) GetKind() MessageKind { return MessageRouteQuery }

// GetRouting implements Message.
func (m *RouteQuery) GetRouting() Routing { return Routing{Address: newOptionalGroupAddress(m.Group)} }

// IsValid implements Message.
func (m *RouteQuery) IsValid(known KnownIDs) bool { return known.HasGroup(m.Group) }

// Encode implements Message.
func (m *RouteQuery) Encode(w *wire.Writer) { PutGroup(w, m.Group) }

// Decode implements Message.
func (m *RouteQuery) Decode(r *wire.Reader) { m.Group = GetGroup(r) }

// RouteInfo answers a RouteQuery, and precedes the refusal of a misrouted message.
type RouteInfo struct {
	Group ident.GroupID
	// Leader is 0 if the sender knows none.
	Leader ident.NodeID
	Term   uint64
	// IsAccepting reports that the sender is the leader and accepts new work.
	IsAccepting bool
	// Predecessor, unless 0, is the leader of Term. It hands over to Leader, and still answers the calls that it has (rule N7).
	Predecessor ident.NodeID
}

// MessageRouteInfo is the kind of RouteInfo.
const MessageRouteInfo MessageKind = 17

var _ = registerMessage[RouteInfo]()

// GetKind implements Message.
func (*RouteInfo) GetKind() MessageKind { return MessageRouteInfo }

// GetRouting implements Message.
func (*RouteInfo) GetRouting() Routing { return Routing{Address: Address{Receivers: AllReceivers}} }

// IsValid implements Message.
func (m *RouteInfo) IsValid(known KnownIDs) bool {
	return known.HasGroup(m.Group) && (m.Leader == 0 || known.HasNode(m.Leader))
}

// Encode implements Message.
func (m *RouteInfo) Encode(w *wire.Writer) {
	PutGroup(w, m.Group)
	putNode(w, m.Leader)
	w.PutUint(m.Term)
	w.PutBool(m.IsAccepting)
	putNode(w, m.Predecessor)
}

// Decode implements Message.
func (m *RouteInfo) Decode(r *wire.Reader) {
	*m = RouteInfo{Group: GetGroup(r), Leader: getNode(r), Term: r.GetUint(), IsAccepting: r.GetBool(), Predecessor: getNode(r)}
}

// Forward carries a client's request to a coordinator's leader. A nil Request cancels the request ID.
type Forward struct {
	// Transaction is that of the handle of the request that a message without Request cancels. It is not encoded.
	Transaction ident.TransactionID
	ID          uint64
	Coordinator ident.GroupID
	Request     *Request
}

// MessageForward is the kind of Forward.
const MessageForward MessageKind = 18

var _ = registerMessage[Forward]()

// GetKind implements Message.
func (*Forward) GetKind() MessageKind { return MessageForward }

// GetRouting implements Message.
func (m *Forward) GetRouting() Routing {
	id := m.Transaction
	if m.Request != nil {
		id = m.Request.Handle.Transaction
	}
	if id.Coordinator == 0 {
		id.Sequence = m.ID
	}
	return Routing{Address: newOptionalGroupAddress(m.Coordinator), Stream: getTransactionStream(id), Hints: HintForwarded}
}

// IsValid implements Message.
func (m *Forward) IsValid(known KnownIDs) bool { return known.HasCoordinator(m.Coordinator) }

// RetainFields implements Borrower.
func (m *Forward) RetainFields(retainer *wire.Retainer) {
	if m.Request != nil {
		operation := &m.Request.Operation
		operation.Key.Name = strings.Clone(operation.Key.Name)
		operation.Value.Bytes = retainer.Retain(operation.Value.Bytes)
		m.Request.Arguments = retainer.Retain(m.Request.Arguments)
	}
}

// Encode implements Message.
func (m *Forward) Encode(w *wire.Writer) {
	w.PutFixed(m.ID)
	PutGroup(w, m.Coordinator)
	w.PutBool(m.Request != nil)
	if m.Request != nil {
		AppendRequest(w, m.Request)
		if w.PutString(m.Request.Principal); m.Request.Principal != "" {
			w.PutString(m.Request.ClientAddress)
		}
	}
}

// Decode implements Message.
func (m *Forward) Decode(r *wire.Reader) {
	*m = Forward{ID: r.GetFixed(), Coordinator: GetGroup(r)}
	if r.GetBool() {
		m.Request = ReadRequest(r)
		if m.Request.Principal = r.GetString(); m.Request.Principal != "" {
			m.Request.ClientAddress = r.GetString()
		}
	}
}

// ForwardResult answers a Forward.
type ForwardResult struct {
	ID uint64
	// IsRefused reports that the request did not start, because the sender does not lead.
	IsRefused bool
	Response  Response
}

// MessageForwardResult is the kind of ForwardResult.
const MessageForwardResult MessageKind = 19

var _ = registerMessage[ForwardResult]()

// GetKind implements Message.
func (*ForwardResult) GetKind() MessageKind { return MessageForwardResult }

// GetRouting implements Message.
func (m *ForwardResult) GetRouting() Routing {
	stream := getTransactionStream(ident.TransactionID{Sequence: m.ID})
	return Routing{Address: Address{Receivers: ReceiverRoots}, Stream: stream, Hints: HintForwarded}
}

// IsValid implements Message.
func (*ForwardResult) IsValid(KnownIDs) bool { return true }

// RetainFields implements Borrower.
func (m *ForwardResult) RetainFields(retainer *wire.Retainer) {
	m.Response.Result = retainer.Retain(m.Response.Result)
	m.Response.Value.Bytes = retainer.Retain(m.Response.Value.Bytes)
}

// Encode implements Message.
func (m *ForwardResult) Encode(w *wire.Writer) {
	w.PutFixed(m.ID)
	w.PutBool(m.IsRefused)
	AppendResponse(w, &m.Response)
}

// Decode implements Message.
func (m *ForwardResult) Decode(r *wire.Reader) {
	*m = ForwardResult{ID: r.GetFixed(), IsRefused: r.GetBool(), Response: ReadResponse(r)}
}
