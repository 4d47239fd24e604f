package protocol

import (
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// MessageKind is the first byte of a message. A frame is a concatenation of messages.
type MessageKind uint8

// The message kinds. Their values are part of the wire format.
const (
	MessageRaft MessageKind = iota + 1
	MessageCall
	MessageReply
	MessageQuiesce
	MessageAncestorQuery
	MessageFacts
	MessageOutcomes
	MessageOutcomeAck
	MessageInquiry
	MessageExtend
	MessageRaiseQuiesce
	MessageExtendAck
	MessageReleaseQuery
	MessageReleaseAck
	MessageCreditProbe
	MessageRouteQuery
	MessageRouteInfo
	MessageForward
	MessageForwardResult
	MessageWithdraw
	MessageCounterWait
	MessageLastCommitQuery
	MessageLastCommit
	MessageSkipQuery
	MessageSkipAnswer
	MessageWallClockQuery
	MessageWallClock
	MessageRequiredFailure
	MessageRequiredFailureAck
	MessageCallStatus
	MessageSilentShards
)

// Message is one message between nodes.
type Message interface {
	GetKind() MessageKind
	Encode(w *wire.Writer)
	// Decode replaces every field.
	Decode(r *wire.Reader)
}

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

// GetKind implements Message.
func (*Raft) GetKind() MessageKind { return MessageRaft }

// Encode implements Message.
func (m *Raft) Encode(w *wire.Writer) { w.Data = append(w.Data, m.Payload...) }

// Decode implements Message. The payload is all that remains in r.
func (m *Raft) Decode(r *wire.Reader) { *m, r.Data = Raft{Payload: r.Data}, nil }

// RouteQuery asks a replica for its group's leader.
type RouteQuery struct{ Group ident.GroupID }

// GetKind implements Message.
func (*RouteQuery) GetKind() MessageKind { return MessageRouteQuery }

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

// GetKind implements Message.
func (*RouteInfo) GetKind() MessageKind { return MessageRouteInfo }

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

// GetKind implements Message.
func (*Forward) GetKind() MessageKind { return MessageForward }

// Encode implements Message.
func (m *Forward) Encode(w *wire.Writer) {
	w.PutFixed(m.ID)
	PutGroup(w, m.Coordinator)
	w.PutBool(m.Request != nil)
	if m.Request != nil {
		AppendRequest(w, m.Request)
		w.PutString(m.Request.Principal)
	}
}

// Decode implements Message.
func (m *Forward) Decode(r *wire.Reader) {
	*m = Forward{ID: r.GetFixed(), Coordinator: GetGroup(r)}
	if r.GetBool() {
		m.Request = ReadRequest(r)
		m.Request.Principal = r.GetString()
	}
}

// ForwardResult answers a Forward.
type ForwardResult struct {
	ID uint64
	// IsRefused reports that the request did not start, because the sender does not lead.
	IsRefused bool
	Response  Response
}

// GetKind implements Message.
func (*ForwardResult) GetKind() MessageKind { return MessageForwardResult }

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
