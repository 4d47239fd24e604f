package progress

import (
	"github.com/galloway-freight/fencetx/internal/engine/link"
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
	// messageEvidence is the nonce of a leader, and the sender's Evidence.
	messageEvidence
	// messageReplacement is the Mark of a messageEvidence, which the leader's history has, and the leader's Mark.
	messageReplacement
	// messageContinuity is the nonce of a messageQuery that a continuous voter answers.
	messageContinuity
	// messageIncarnation is a voter, and its incarnation as a restarted voter knows it.
	messageIncarnation
	// messageReturn is a lost node that has joined the generation.
	messageReturn
)

const (
	// maxFrameMarks bounds the marks that a frame carries unasked. The leaders of a node with more take turns.
	maxFrameMarks = 8
	// maxUnsentBytes bounds the messages that wait for one peer's next frame.
	maxUnsentBytes = 64 << 10
)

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

func (t *Tracker) sendMark(to ident.NodeID, group ident.GroupID, current Mark) {
	putMark(t.beginMessage(to, messageMark, group), current)
}

func (t *Tracker) sendQuery(to ident.NodeID, group ident.GroupID, nonce uint32) {
	t.beginMessage(to, messageQuery, group).PutUint32(nonce)
}

func (t *Tracker) sendEvidence(to ident.NodeID, group ident.GroupID, nonce uint32, evidence Evidence) {
	w := t.beginMessage(to, messageEvidence, group)
	w.PutUint32(nonce)
	putEvidence(w, evidence)
}

func (t *Tracker) sendReplacement(to ident.NodeID, group ident.GroupID, checked, current Mark) {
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
	for visitCount, markCount := 0, 0; visitCount < len(t.guards) && markCount < maxFrameMarks; visitCount++ {
		if p.nextGuard >= len(t.guards) {
			p.nextGuard = 0
		}
		g := t.guards[p.nextGuard]
		p.nextGuard++
		if current := g.getPublishedMark(); current != (Mark{}) {
			putHeader(w, messageMark, g.group)
			putMark(w, current)
			markCount++
		}
	}
	w.PutByte(messageEnd)
}

// MergeSection implements link.Section. It ignores a message about a group that the node does not know yet.
func (t *Tracker) MergeSection(r *wire.Reader, from ident.NodeID) {
	for kind := r.GetByte(); kind != messageEnd && r.Err == nil; kind = r.GetByte() {
		m := readMessage(r, kind)
		if r.Err == nil && t.config.Topology.GetGroup(m.group) != nil {
			t.handleMessage(from, kind, &m)
		}
	}
}

// AnswerSection implements link.Section. It only tells a removed node whether a leader has that node's evidence.
func (t *Tracker) AnswerSection(r *wire.Reader, from ident.NodeID) {
	for kind := r.GetByte(); kind != messageEnd && r.Err == nil; kind = r.GetByte() {
		m := readMessage(r, kind)
		if g := t.findGuard(m.group); r.Err == nil && kind == messageEvidence && g != nil {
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
	voter       ident.NodeID
	incarnation link.Incarnation
}

func readMessage(r *wire.Reader, kind byte) (m message) {
	m.group = protocol.GetGroup(r)
	switch kind {
	case messageMark:
		m.current = readMark(r)
	case messageQuery, messageContinuity:
		m.nonce = r.GetUint32()
	case messageEvidence:
		m.nonce, m.evidence = r.GetUint32(), readEvidence(r)
	case messageReplacement:
		m.evidence.Mark, m.current = readMark(r), readMark(r)
	case messageIncarnation:
		m.voter, m.incarnation = ident.NodeID(r.GetUint32()), link.Incarnation(r.GetFixed())
	case messageReturn:
		m.returned = ident.NodeID(r.GetUint32())
	default:
		r.Fail()
	}
	return m
}

func (t *Tracker) handleMessage(from ident.NodeID, kind byte, m *message) {
	switch kind {
	case messageMark:
		t.handleMark(from, m.group, m.current)
	case messageIncarnation:
		if g := t.findGuard(m.group); g != nil {
			g.handleIncarnation(m.voter, m.incarnation)
		}
	case messageContinuity:
		if g := t.findGuard(m.group); g != nil && g.state == stateWaiting && g.nonce == m.nonce {
			g.hasContinuousPeer = g.hasContinuousPeer || t.host.GetDescriptor(m.group).HasVoter(from)
		}
	case messageReturn:
		t.recordReturn(m.returned)
	case messageQuery:
		t.sendReturns(from, m.group)
		if g := t.findGuard(m.group); g != nil {
			g.sendContinuity(from, m.nonce)
		}
		if d := t.host.GetDescriptor(m.group); d != nil && d.Epoch > 0 {
			// A leader that has lost this descriptor would otherwise commit another one of the same epoch.
			t.host.SendDescriptor(from, m.group)
		}
		t.sendEvidence(from, m.group, m.nonce, *t.getEvidence(m.group))
	case messageEvidence:
		if g := t.findGuard(m.group); g != nil {
			g.handleEvidence(from, m.nonce, m.evidence)
		}
	case messageReplacement:
		t.handleReplacement(m.group, m.evidence.Mark, m.current)
	}
}
