package engine

import (
	"bytes"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// HandleFrame handles a frame from a peer. The engine keeps frame only if it exceeds wire.MaxBorrowedBytes.
func (e *Engine) HandleFrame(from ident.NodeID, frame []byte) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch {
	case generation.IsAnnouncement(frame):
		e.handleAnnouncement(from, frame)
	case e.IsStandby():
		e.announcer.Announce(from)
	case e.isPeer(from):
		e.clock.Update()
		e.router.Receive(from, frame)
	}
}

func (e *Engine) deliverFrame(source ident.NodeID, frame []byte) {
	if !e.isPeer(source) {
		return
	}
	body := e.links.Receive(source, frame)
	if e.isDenylisted(source) {
		e.answerDenylistedNode(source, body)
	} else {
		e.distributeMessages(source, e.links.GetPeerState(source), body)
	}
}

// distributeMessages passes the Raft messages of body to the host, and queues the others for their executors. It keeps
// only a message that exceeds wire.MaxBorrowedBytes.
func (e *Engine) distributeMessages(from ident.NodeID, state link.PeerState, body []byte) {
	frame := event{kind: eventFrame, peer: from, peerState: state}
	for _, p := range e.ports {
		p.events = append(p.events, frame)
	}
	for r := (wire.Reader{Data: body}); r.HasMore(); {
		remainder := r.Data
		address, kind, fields := link.GetMessage(&r)
		switch kind {
		case protocol.MessageRaft:
			e.host.Step(from, fields)
		case protocol.MessageHopBatch:
			e.links.ReceiveBatch(fields, e.distributeElement)
		default:
			e.queueMessage(&frame, address, kind, remainder[:len(remainder)-len(r.Data)])
		}
	}
}

// distributeElement queues a message from a hop batch for its executors. It says nothing about the link to origin.
func (e *Engine) distributeElement(origin ident.NodeID, message []byte) {
	element := event{kind: eventFrame, peer: origin, peerState: e.links.GetPeerState(origin)}
	address, kind, _ := link.GetMessage(&wire.Reader{Data: message})
	e.queueMessage(&element, address, kind, message)
}

// queueMessage passes a message of frame to the executors of address. An extension round and its acknowledgement
// overtake their backlog, as they may in a hop batch, so that an overload lets no renewed transaction expire.
func (e *Engine) queueMessage(frame *event, address protocol.Address, kind protocol.MessageKind, message []byte) {
	for _, p := range e.resolveAddress(address) {
		if kind == protocol.MessageExtend || kind == protocol.MessageExtendAck {
			p.commits = append(p.commits, event{kind: eventRound, peer: frame.peer, data: bytes.Clone(message)})
		} else {
			p.appendMessage(frame, message)
		}
	}
}

// HandleLinkUp reports a new connection to peer.
func (e *Engine) HandleLinkUp(peer ident.NodeID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.announcer.Announce(peer)
	if e.isPeer(peer) {
		e.router.HandleLinkUp(peer)
		e.links.HandleLinkUp(peer)
	}
}

// HandleLinkDown reports that the connection to peer broke or could not be made.
func (e *Engine) HandleLinkDown(peer ident.NodeID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.isPeer(peer) {
		return
	}
	e.router.HandleLinkDown(peer)
	if e.router.UsesConnection(peer) {
		e.links.HandleLinkDown(peer)
		e.host.ReportUnreachable(peer)
	}
}

func (e *Engine) isPeer(node ident.NodeID) bool {
	return !e.isClosed && e.err == nil && node != e.self && e.topology.GetNode(node) != nil
}

// linkListener implements link.Listener.
type linkListener Engine

func (l *linkListener) HandleLoss(peer ident.NodeID) { l.queueEvent(eventLoss, peer) }

func (l *linkListener) HandleConnect(peer ident.NodeID) {
	l.progress.HandleConnect(peer)
	l.queueEvent(eventConnect, peer)
	l.host.ReportConnected(peer)
}

func (l *linkListener) queueEvent(kind eventKind, peer ident.NodeID) {
	for _, p := range l.ports {
		p.events = append(p.events, event{kind: kind, peer: peer, peerState: l.links.GetPeerState(peer)})
	}
}

func (e *Engine) sendRaft(to ident.NodeID, payload []byte, isUrgent bool) {
	(*raftDataSender)(e).SendData(to, consensus.Data{Payload: payload, IsUrgent: isUrgent})
}

// raftDataSender implements consensus.DataSender. A descriptor may be durable although the change that adds one of
// its members is not, so a node may be unknown.
type raftDataSender Engine

func (s *raftDataSender) SendData(to ident.NodeID, data consensus.Data) {
	if s.topology.GetNode(to) != nil {
		s.raft = protocol.Raft{Payload: data.Payload, IsUrgent: data.IsUrgent, Group: data.Group,
			IsCatchUp: data.IsCommitted, IsForSuccessor: data.IsForSuccessor}
		s.links.SendRaft(to, &s.raft)
	}
}

func (s *raftDataSender) GetUnsentBytes(to ident.NodeID, group ident.GroupID) int {
	if s.topology.GetNode(to) == nil {
		return 0
	}
	return s.links.GetUnsentRaftBytes(to, group)
}
