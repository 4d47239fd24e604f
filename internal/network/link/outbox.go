package link

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// PeerState is what an Outbox knows of one link.
type PeerState struct {
	// Incarnation is 0 while the link is not connected.
	Incarnation Incarnation
	// LastHeard is the local time of the last frame.
	LastHeard time.Duration
	// BacklogBytes is the size of the full frames and the bulk messages that wait for the link.
	BacklogBytes int
	// IsCongested reports that a further bulk message would probably expire before it arrives.
	IsCongested bool
	// IsRelayed reports that the frames for the peer pass a relay.
	IsRelayed bool
}

// envelope addresses the bytes of Output.data up to end. With no bytes it attaches a group, or asks for a connection.
type envelope struct {
	peer  ident.NodeID
	hints protocol.PacingHints
	// hasPayload reports that the message ends with the next element of Output.payloads.
	hasPayload  bool
	batching    protocol.Batching
	incarnation Incarnation
	end         int
	stream      protocol.StreamID
	expiry      clock.Timestamp
	// attachedGroup is the argument of Outbox.AttachMarks, or 0.
	attachedGroup ident.GroupID
}

// Output is a sequence of messages on their way from an Outbox to a Set.
type Output struct {
	envelopes []envelope
	data      wire.Writer
	payloads  [][]byte
}

// IsEmpty reports whether Set.SendOutput would have nothing to do.
func (o *Output) IsEmpty() bool { return len(o.envelopes) == 0 }

// MoveFrom appends the messages of source and empties it.
func (o *Output) MoveFrom(source *Output) {
	if o.IsEmpty() {
		*o, *source = *source, *o
		return
	}
	for _, moved := range source.envelopes {
		moved.end += len(o.data.Data)
		o.envelopes = append(o.envelopes, moved)
	}
	o.data.Data = append(o.data.Data, source.data.Data...)
	o.payloads = append(o.payloads, source.payloads...)
	source.removeAll()
}

func (o *Output) removeAll() {
	clear(o.payloads)
	o.envelopes, o.data.Data, o.payloads = o.envelopes[:0], o.data.Data[:0], o.payloads[:0]
	if cap(o.data.Data) > maxBodyBytes {
		*o = Output{}
	}
}

// Outbox is an executor's view of the node's Set, which runs on another thread. The view may be stale.
// Each message therefore names the incarnation that the Outbox knew, and the Set sends it to no other.
type Outbox struct {
	Output
	self  ident.NodeID
	clock *clock.Clock
	peers []PeerState
	// lastHeard is the result of Set.GetLastHeard.
	lastHeard time.Duration
}

// NewOutbox returns the Outbox of a process that knows no peer.
func NewOutbox(self ident.NodeID, incarnation Incarnation, fenceClock *clock.Clock) *Outbox {
	o := &Outbox{self: self, clock: fenceClock}
	o.Restart(incarnation)
	return o
}

// GetSelf returns the ID of the sending node.
func (o *Outbox) GetSelf() ident.NodeID { return o.self }

// Restart follows Set.Restart.
func (o *Outbox) Restart(incarnation Incarnation) {
	o.Output, o.peers = Output{}, nil
	o.SetPeerState(o.self, PeerState{Incarnation: incarnation})
}

// SetPeerState applies a result of Set.GetPeerState.
func (o *Outbox) SetPeerState(peer ident.NodeID, state PeerState) {
	o.peers = container.Extend(o.peers, int(peer)+1)
	o.peers[peer] = state
}

// SetLastHeard applies a result of Set.GetLastHeard.
func (o *Outbox) SetLastHeard(lastHeard time.Duration) { o.lastHeard = lastHeard }

func (o *Outbox) getPeerState(peer ident.NodeID) PeerState {
	if int(peer) >= len(o.peers) {
		return PeerState{}
	}
	return o.peers[peer]
}

// Send encodes message before it returns, except a payload above MaxCopiedBytes. The messages to one executor of one
// process are delivered at most once and, but for a bulk message or an element, in order. They may be lost.
func (o *Outbox) Send(to ident.NodeID, message protocol.Message) {
	state := o.getPeerState(to)
	routing := message.GetRouting()
	payload := putMessagePrefix(&o.data, message, routing.Address, findLargePayload(message))
	o.envelopes = append(o.envelopes, envelope{peer: to, stream: routing.Stream, expiry: routing.Expiry,
		hints: routing.Hints, batching: routing.Batching, hasPayload: payload != nil, incarnation: state.Incarnation, end: len(o.data.Data)})
	if payload != nil {
		o.payloads = append(o.payloads, payload)
		state.BacklogBytes += len(payload)
		o.SetPeerState(to, state)
	}
}

// SendToRecentPeers sends message to this node, and to each connected one that was heard within maxSilence.
func (o *Outbox) SendToRecentPeers(maxSilence time.Duration, message protocol.Message) {
	for index, state := range o.peers {
		if peer := ident.NodeID(index); state.Incarnation != 0 && o.clock.GetElapsed()-o.GetLastHeard(peer) <= maxSilence {
			o.Send(peer, message)
		}
	}
}

// CanSend reports whether the backlog of the link to peer admits a call's arguments or a reply's result.
func (o *Outbox) CanSend(peer ident.NodeID, payload []byte, maxBacklogBytes int) bool {
	if len(payload) <= MaxUnlimitedBytes {
		return true
	}
	state := o.getPeerState(peer)
	return state.BacklogBytes <= maxBacklogBytes && !state.IsCongested
}

// Connect returns the incarnation to which Send addresses messages for peer. If the link is not
// connected it returns 0 and starts to connect.
func (o *Outbox) Connect(peer ident.NodeID) Incarnation {
	incarnation := o.getPeerState(peer).Incarnation
	if incarnation == 0 {
		o.envelopes = append(o.envelopes, envelope{peer: peer, end: len(o.data.Data)})
	}
	return incarnation
}

// GetLastHeard returns the local time of the last frame from peer.
func (o *Outbox) GetLastHeard(peer ident.NodeID) time.Duration {
	if peer == o.self {
		return o.clock.GetElapsed()
	}
	return o.getPeerState(peer).LastHeard
}

// IsRelayed reports that the frames for peer pass a relay. It is false until the link has connected or failed.
func (o *Outbox) IsRelayed(peer ident.NodeID) bool { return o.getPeerState(peer).IsRelayed }

// IsIsolated reports that no other site has been heard for timeout, although the node has Raft peers.
func (o *Outbox) IsIsolated(timeout time.Duration) bool {
	return o.clock.GetElapsed()-o.lastHeard > timeout
}

// SendOutput sends the messages of output and empties it. The caller has merged the clock and the revocations of their sender.
func (s *Set) SendOutput(output *Output) {
	start, payloads := 0, output.payloads
	for _, e := range output.envelopes {
		var payload []byte
		if e.hasPayload {
			payload, payloads = payloads[0], payloads[1:]
		}
		s.sendEnvelope(&e, output.data.Data[start:e.end], payload)
		start = e.end
	}
	output.removeAll()
}

func (s *Set) sendEnvelope(e *envelope, message, payload []byte) {
	switch {
	case e.attachedGroup != 0:
		s.AttachMarks(e.peer, e.attachedGroup)
	case e.peer == s.config.Self:
		s.loopback.pushMessage(message, payload)
	case len(message) == 0:
		s.Connect(e.peer)
	case e.batching == protocol.BatchingNever:
		s.queueMessage(s.getLink(e.peer), e, message, payload)
	default:
		isQueued := s.tryQueueElement(e.peer, message)
		if !isQueued && e.batching != protocol.BatchingOnly {
			s.queueMessage(s.getLink(e.peer), e, message, nil)
		}
	}
}

func (s *Set) queueMessage(l *link, e *envelope, message, payload []byte) {
	isAccepted := s.beginMessage(l, e.incarnation)
	if !isAccepted {
		return
	}
	s.countMessage(message, payload)
	if index, isBulk := s.selectLane(l, e.stream, len(message)+len(payload), laneExecutors); isBulk {
		s.pushBulk(l, index, bulkMessage{data: message, payload: payload, stream: e.stream, expiry: e.expiry})
		return
	}
	l.unsent.pushMessage(message, payload)
	s.applyPacingHints(l, e.hints)
}
