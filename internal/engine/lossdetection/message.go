package lossdetection

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A frame's section is a sequence of messages and then messageEnd. A message is its kind, a group and its fields.
// Any message may be lost, because marks and queries repeat.
const (
	messageEnd byte = iota
	// messageMark is the Mark of a leader that serves.
	messageMark
	// messageQuery is the nonce of a leader that asks for evidence.
	messageQuery
	// messageEvidence is the nonce of a leader, the sender's Evidence, and its absent nodes.
	messageEvidence
	// messageReplacement is the Mark of a messageEvidence, which the leader's history has, and the leader's Mark.
	messageReplacement
	// messageContinuity is the nonce of a messageQuery that a continuous voter answers.
	messageContinuity
	// messageIncarnation is a voter, and its incarnation as a restarted voter knows it.
	messageIncarnation
	// messageReturn is a lost node that has joined the generation.
	messageReturn
	// messageDependency is a Mark that a message of the frame may depend on, and that is no messageMark.
	messageDependency
	// messagePendingEvidence is a nonce and further Evidence. It answers no query.
	messagePendingEvidence
	// messageFounder is the nonce of a messageQuery that a founder answers.
	messageFounder
	// messageForeignNode is a foreignNode. It concerns all groups.
	messageForeignNode
	// messageLostQuery has no fields. It asks for a messageLostNodes, which has the lost nodes of the generation's plan.
	messageLostQuery
	messageLostNodes
)

// maxUnsentBytes bounds the messages that wait for one peer's next frame.
const maxUnsentBytes = 64 << 10

// beginMessage returns the writer for the fields of a message. It discards them unless the link is connected.
func (t *Tracker) beginMessage(to ident.NodeID, kind byte, group ident.GroupID) *wire.Writer {
	w := &t.peers[to].unsent
	if to == t.config.Self || t.links.GetPeerState(to).Incarnation == 0 || len(w.Data) > maxUnsentBytes {
		t.links.Connect(to)
		return &wire.Writer{}
	}
	t.links.SendHello(to)
	putHeader(w, kind, group)
	return w
}

func putHeader(w *wire.Writer, kind byte, group ident.GroupID) {
	w.PutByte(kind)
	protocol.PutGroup(w, group)
}

// sendMark probes an absent node instead, because a fixed witness may have no other traffic that ends its absence.
func (t *Tracker) sendMark(to ident.NodeID, group ident.GroupID, current Mark) {
	if t.isAbsent(to) {
		t.host.ProbeNode(to)
		return
	}
	putMark(t.beginMessage(to, messageMark, group), current)
}

func (t *Tracker) sendQuery(to ident.NodeID, group ident.GroupID, nonce uint32) {
	if t.lacksPlan {
		t.beginMessage(to, messageLostQuery, group)
	}
	t.beginMessage(to, messageQuery, group).PutUint32(nonce)
}

func (t *Tracker) sendEvidence(to ident.NodeID, group ident.GroupID, nonce uint32, evidence Evidence) {
	w := t.beginMessage(to, messageEvidence, group)
	w.PutUint32(nonce)
	putEvidence(w, evidence)
	topology.PutNodes(w, t.absentNodes)
}

// sendPendingEvidence omits the marks of the leadership that has nonce.
func (t *Tracker) sendPendingEvidence(to ident.NodeID, group ident.GroupID, nonce uint32) {
	for _, evidence := range t.getEvidence(group).pending {
		if evidence.Nonce != nonce {
			w := t.beginMessage(to, messagePendingEvidence, group)
			w.PutUint32(nonce)
			putEvidence(w, evidence)
		}
	}
}

func (t *Tracker) sendReplacement(to ident.NodeID, group ident.GroupID, checked, current Mark) {
	if !t.isLinked(to) {
		// The evidence was forwarded.
		return
	}
	w := t.beginMessage(to, messageReplacement, group)
	putMark(w, checked)
	putMark(w, current)
}

// EncodeSection implements link.Section. With the marks in every frame, a node that learns anything from a
// committed entry also has evidence of that entry.
func (t *Tracker) EncodeSection(w *wire.Writer, to ident.NodeID) {
	p := &t.peers[to]
	w.Data = append(w.Data, p.unsent.Data...)
	p.unsent.Data = p.unsent.Data[:0]
	if !t.isAbsent(to) {
		t.putMarks(w, to)
	}
	t.putForeignNode(w)
	w.PutByte(messageEnd)
}

// putMarks writes a mark for each committed entry that the messages for the node to may depend on.
func (t *Tracker) putMarks(w *wire.Writer, to ident.NodeID) {
	putDependency := func(group ident.GroupID, m Mark) {
		putHeader(w, messageDependency, group)
		putMark(w, m)
	}
	for _, g := range t.guards {
		if current := g.getPublishedMark(); current != (Mark{}) {
			putHeader(w, messageMark, g.group)
			putMark(w, current)
		} else if g.state == stateServing {
			// A new leader sends outcomes and acknowledgements from the entries of earlier terms.
			putDependency(g.group, g.history.getLastMark())
		}
	}
	for _, group := range t.links.ListAttachments(to) {
		t.visitAttachedMarks(group, putDependency)
	}
}

// MergeSection implements link.Section. It ignores a message about a group that the node does not know yet.
func (t *Tracker) MergeSection(r *wire.Reader, from ident.NodeID) {
	t.recordPresence(from)
	for kind := r.GetByte(); kind != messageEnd && r.Err == nil; kind = r.GetByte() {
		m := readMessage(r, kind)
		if r.Err == nil && t.config.Topology.GetGroup(m.group) != nil {
			t.handleMessage(from, kind, &m)
		}
	}
}

// AnswerSection implements link.Section. It only tells a removed node whether a leader has that node's evidence.
func (t *Tracker) AnswerSection(r *wire.Reader, from ident.NodeID) {
	// The node asks only after a leader's mark, which an absent one does not get.
	t.recordPresence(from)
	for kind := r.GetByte(); kind != messageEnd && r.Err == nil; kind = r.GetByte() {
		m := readMessage(r, kind)
		if g := t.findGuard(m.group); r.Err == nil && (kind == messageEvidence || kind == messagePendingEvidence) && g != nil {
			if published := g.getPublishedMark(); published != (Mark{}) && g.history.countMissing(m.evidence.Mark) == 0 {
				t.sendReplacement(from, m.group, m.evidence.Mark, published)
			}
		}
	}
}

// message has the fields of all kinds.
type message struct {
	group       ident.GroupID
	nonce       uint32
	evidence    Evidence
	current     Mark
	returned    ident.NodeID
	absentNodes []ident.NodeID
	lostNodes   []ident.NodeID
	voter       ident.NodeID
	incarnation link.Incarnation
	forwarded   forwardedMessage
	foreign     foreignNode
}

func readMessage(r *wire.Reader, kind byte) (m message) {
	m.group = protocol.GetGroup(r)
	switch kind {
	case messageMark, messageDependency:
		m.current = readMark(r)
	case messageQuery, messageContinuity, messageFounder:
		m.nonce = r.GetUint32()
	case messageEvidence:
		m.nonce, m.evidence, m.absentNodes = r.GetUint32(), readEvidence(r), topology.GetNodes(r)
	case messagePendingEvidence:
		m.nonce, m.evidence = r.GetUint32(), readEvidence(r)
	case messageReplacement:
		m.evidence.Mark, m.current = readMark(r), readMark(r)
	case messageIncarnation:
		m.voter, m.incarnation = ident.NodeID(r.GetUint32()), link.Incarnation(r.GetFixed())
	case messageReturn:
		m.returned = ident.NodeID(r.GetUint32())
	case messageLostQuery:
	case messageLostNodes:
		m.lostNodes = topology.GetNodes(r)
	case messageForeignNode:
		m.foreign = readForeignNode(r)
	case messageForwardedQuery, messageForwardedEvidence:
		m.forwarded = readForwardedMessage(r, kind)
	default:
		r.Fail()
	}
	return m
}

func (t *Tracker) handleMessage(from ident.NodeID, kind byte, m *message) {
	switch kind {
	case messageMark:
		t.handleMark(from, m.group, m.current)
	case messageDependency:
		t.handleDependency(m.group, m.current)
	case messageIncarnation:
		if g := t.findGuard(m.group); g != nil {
			g.handleIncarnation(m.voter, m.incarnation)
		}
	case messageContinuity:
		if g := t.findGuard(m.group); g != nil && g.state == stateWaiting && g.nonce == m.nonce {
			g.hasContinuousPeer = g.hasContinuousPeer || t.host.GetDescriptor(m.group).HasVoter(from)
		}
	case messageFounder:
		if g := t.findGuard(m.group); g != nil && g.state == stateWaiting && g.nonce == m.nonce && !slices.Contains(g.founders, from) {
			g.founders = append(g.founders, from)
		}
	case messageForeignNode:
		t.mergeForeignNode(m.foreign)
	case messageReturn:
		t.recordReturn(m.returned)
	case messageLostQuery:
		t.sendLostNodes(from, m.group)
	case messageLostNodes:
		t.handleLostNodes(m.lostNodes)
	case messageQuery:
		t.sendReturns(from, m.group)
		if g := t.findGuard(m.group); g != nil {
			g.sendContinuity(from, m.nonce)
		}
		if d := t.host.GetDescriptor(m.group); d != nil && d.Epoch > 0 {
			// A leader that has lost this descriptor would otherwise commit another one of the same epoch.
			t.host.SendDescriptor(from, m.group)
		}
		t.collectUnappliedMarks()
		t.sendPendingEvidence(from, m.group, m.nonce)
		t.sendEvidence(from, m.group, m.nonce, t.getEvidence(m.group).Evidence)
	case messageEvidence:
		if g := t.findGuard(m.group); g != nil {
			g.intersectAbsences(m.absentNodes)
			g.handleEvidence(from, m.nonce, m.evidence, true)
		}
	case messagePendingEvidence:
		if g := t.findGuard(m.group); g != nil {
			g.handleEvidence(from, m.nonce, m.evidence, false)
		}
	case messageReplacement:
		t.handleReplacement(m.group, m.evidence.Mark, m.current)
	case messageForwardedQuery, messageForwardedEvidence:
		t.handleForwardedMessage(kind, m.group, &m.forwarded)
	}
}
