package consensus

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/consensus/session"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// peer is another node with which this one shares a group. Whether the process of its session may act for it in a
// group is decided by admission.
type peer struct {
	id ident.NodeID
	session.Session
	// answeredAt is the time of the last response to an append or a heartbeat.
	answeredAt time.Duration
}

func (h *Host) registerPeer(id ident.NodeID) *peer {
	p := h.peersByID[id]
	if p == nil {
		p = &peer{id: id, Session: session.New(h.incarnation, h.generateNonce()), answeredAt: distantPast}
		h.peers = append(h.peers, p)
		h.peersByID[id] = p
	}
	return p
}

func (h *Host) removeUnusedPeers() {
	h.peers = slices.DeleteFunc(h.peers, func(p *peer) bool {
		isUsed := slices.ContainsFunc(h.groups, func(g *group) bool { return g.findMember(uint64(p.id)) != nil })
		if !isUsed {
			delete(h.peersByID, p.id)
		}
		return !isUsed
	})
}

// generateNonce returns a non-zero random number.
func (h *Host) generateNonce() uint64 { return h.config.Random.Uint64() | 1 }

func (h *Host) sendHellos() {
	for _, p := range h.peers {
		if p.TryStartHello(h.now, h.config.HeartbeatInterval) {
			h.sendHello(p, 0)
			h.sendVersions(p)
		}
	}
}

// sendVersions starts an exchange of descriptors with a peer that has no session, because it may share no group
// with this node according to its own.
func (h *Host) sendVersions(p *peer) {
	for _, g := range h.groups {
		if m := g.findMember(uint64(p.id)); m != nil && !p.IsConnected() {
			h.config.Send(p.id, g.beginMessage(m, kindDescriptorVersion).Data, false)
		}
	}
}

func (h *Host) sendHello(p *peer, echoedChallenge uint64) {
	w := h.beginPayload(kindHello)
	session.PutHello(w, p.NewHello(echoedChallenge))
	h.config.Send(p.id, w.Data, false)
}

func (h *Host) handleHello(p *peer, r *wire.Reader) {
	hello := session.ReadHello(r)
	if p == nil || r.Err != nil {
		return
	}
	if p.IsReplacedBy(hello) {
		for _, g := range h.groups {
			if m := g.findMember(uint64(p.id)); m != nil {
				g.endSession(m)
			}
		}
		p.AcceptProcess(hello, h.generateNonce())
	}
	if p.NeedsAnswer(hello) {
		h.sendHello(p, hello.Challenge)
	}
}
