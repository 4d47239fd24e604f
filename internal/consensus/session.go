package consensus

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// peer is the session with another node. A session joins one incarnation of each side, and every
// group message carries its tag. Once a node has accepted a new incarnation, it never again acts on
// a vote or acknowledgement of an earlier one, whose disk may be lost.
//
// A session names a process by its random nonce. A process that echoes the current challenge was running after the
// previous one was accepted. Whether it may act for its node in a group is decided by admission.
type peer struct {
	id ident.NodeID
	// incarnation is 0 until the first handshake.
	incarnation uint64
	challenge   uint64
	needsHello  bool
	nextHelloAt time.Duration
	// answeredAt is the time of the last response to an append or a heartbeat.
	answeredAt time.Duration
}

func (p *peer) isConnected() bool { return p.incarnation != 0 }

func (h *Host) registerPeer(id ident.NodeID) *peer {
	p := h.peersByID[id]
	if p == nil {
		p = &peer{id: id, challenge: h.generateNonce(), answeredAt: distantPast}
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

func (h *Host) getSessionTag(p *peer) uint64 { return h.incarnation ^ p.incarnation }

func (h *Host) sendHellos() {
	for _, p := range h.peers {
		if (p.needsHello || !p.isConnected()) && h.now >= p.nextHelloAt {
			p.needsHello, p.nextHelloAt = false, h.now+h.config.HeartbeatInterval
			h.sendHello(p, 0)
			h.sendVersions(p)
		}
	}
}

// sendVersions starts an exchange of descriptors with a peer that has no session, because it may share no group
// with this node according to its own.
func (h *Host) sendVersions(p *peer) {
	for _, g := range h.groups {
		if m := g.findMember(uint64(p.id)); m != nil && !p.isConnected() {
			h.config.Send(p.id, g.beginMessage(m, kindDescriptorVersion).Data, false)
		}
	}
}

func (h *Host) sendHello(p *peer, echoedChallenge uint64) {
	h.sendChallenge(p, p.challenge, p.incarnation, echoedChallenge)
}

func (h *Host) sendChallenge(p *peer, challenge, acceptedIncarnation, echoedChallenge uint64) {
	w := h.beginPayload(kindHello)
	w.PutFixed(h.incarnation)
	w.PutFixed(challenge)
	w.PutFixed(acceptedIncarnation)
	w.PutFixed(echoedChallenge)
	w.PutFixed(h.incarnation + challenge + acceptedIncarnation + echoedChallenge)
	h.config.Send(p.id, w.Data, false)
}

func (h *Host) handleHello(p *peer, r *wire.Reader) {
	incarnation, challenge, acceptedIncarnation, echoedChallenge := r.GetFixed(), r.GetFixed(), r.GetFixed(), r.GetFixed()
	if p == nil || r.Err != nil || incarnation == 0 {
		return
	}
	if r.GetFixed() != incarnation+challenge+acceptedIncarnation+echoedChallenge {
		return
	}
	if incarnation != p.incarnation && echoedChallenge == p.challenge {
		for _, g := range h.groups {
			if m := g.findMember(uint64(p.id)); m != nil {
				g.endSession(m)
			}
		}
		p.incarnation, p.challenge = incarnation, h.generateNonce()
	}
	if incarnation != p.incarnation || acceptedIncarnation != h.incarnation {
		h.sendHello(p, challenge)
	}
}
