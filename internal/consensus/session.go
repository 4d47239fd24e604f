package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// maxReplacedIncarnations bounds peer.replaced.
const maxReplacedIncarnations = 1024

// ErrReplaced stops a process that lacks the votes and acknowledgements of a second one. A restart recovers them.
var ErrReplaced = errors.New("duplicate node identity: a second process has run as this node; stop that one, and restart this one")

// peer is the session with another node. A session joins one incarnation of each side, and every
// group message carries its tag. Once a node has accepted a new incarnation, it never again acts on
// a vote or acknowledgement of an earlier one, whose disk may be lost.
//
// Incarnations are random, because an old disk would repeat a counter. A challenge orders them: an
// incarnation that echoes the current challenge was running after the previous one was accepted.
type peer struct {
	id ident.NodeID
	// incarnation is 0 until the first handshake.
	incarnation uint64
	challenge   uint64
	// supportsNotices reports that the hello of incarnation had a checksum. Such a release answers kindIncarnationNotice.
	supportsNotices bool
	// toleratesDowngrade reports a byte after that checksum. Such a release awaits no kindIncarnationAck without supportsNotices.
	toleratesDowngrade bool
	// replaced has the earlier values of incarnation. One that still runs has had a clone.
	replaced []uint64
	// otherSessionIncarnation is an incarnation, not yet accepted, that has had a session with another process of this node.
	otherSessionIncarnation uint64
	// hasMetPredecessor reports that this other process is in Host.predecessors, so the resumed process may be the peer's.
	hasMetPredecessor bool
	// namedOrdinal is the highest ordinal in Host.otherIncarnations that the peer has named. sessionOrdinal and
	// confirmedOrdinal are the highest ones that existed at the start and at the last confirmation of the session.
	namedOrdinal, sessionOrdinal, confirmedOrdinal int
	needsHello, needsConfirmation                  bool
	nextHelloAt                                    time.Duration
	// answeredAt is the time of the last response to an append or a heartbeat.
	answeredAt time.Duration
}

func (p *peer) isConnected() bool { return p.incarnation != 0 }

func (h *Host) registerPeer(id ident.NodeID) *peer {
	p := h.peersByID[id]
	if p == nil {
		p = &peer{id: id, challenge: h.generateNonce(), answeredAt: distantPast, sessionOrdinal: h.lastOrdinal}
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
		} else if p.needsConfirmation && h.now >= p.nextHelloAt {
			p.needsConfirmation, p.nextHelloAt = false, h.now+h.config.HeartbeatInterval
			// Every release answers a hello that has accepted no incarnation.
			h.sendHelloMessage(p, 0, 0)
		}
	}
}

// sendVersions starts an exchange of descriptors with a peer that has no session, because it may share no group
// with this node according to its own.
func (h *Host) sendVersions(p *peer) {
	for _, g := range h.groups {
		if m := g.findMember(uint64(p.id)); m != nil && !p.isConnected() {
			h.config.Send(p.id, g.beginMessage(m, kindPositionRequest).Data, false)
		}
	}
}

func (h *Host) sendHello(p *peer, echoedChallenge uint64) {
	h.sendHelloMessage(p, p.incarnation, echoedChallenge)
}

func (h *Host) sendHelloMessage(p *peer, acceptedIncarnation, echoedChallenge uint64) {
	h.sendChallenge(p, p.challenge, acceptedIncarnation, echoedChallenge)
}

func (h *Host) sendChallenge(p *peer, challenge, acceptedIncarnation, echoedChallenge uint64) {
	w := h.beginPayload(kindHello)
	w.PutFixed(h.incarnation)
	w.PutFixed(challenge)
	w.PutFixed(acceptedIncarnation)
	w.PutFixed(echoedChallenge)
	// Earlier releases neither send nor read this checksum.
	w.PutFixed(h.incarnation + challenge + acceptedIncarnation + echoedChallenge)
	// This byte sets peer.toleratesDowngrade. A binary without cluster version 7 ignores it.
	w.PutBool(true)
	h.config.Send(p.id, w.Data, false)
}

func (h *Host) handleHello(p *peer, r *wire.Reader) {
	incarnation, challenge, acceptedIncarnation, echoedChallenge := r.GetFixed(), r.GetFixed(), r.GetFixed(), r.GetFixed()
	if p == nil || r.Err != nil || incarnation == 0 {
		return
	}
	// Only an intact hello may stop a process.
	hasChecksum := r.HasMore()
	if hasChecksum && r.GetFixed() != incarnation+challenge+acceptedIncarnation+echoedChallenge {
		return
	}
	h.recordOtherIncarnation(p, acceptedIncarnation)
	if ordinal := h.otherIncarnations[acceptedIncarnation]; ordinal != 0 && incarnation != p.incarnation {
		if hasChecksum && ordinal > p.sessionOrdinal {
			p.otherSessionIncarnation, p.hasMetPredecessor = incarnation, h.isPredecessor(acceptedIncarnation)
		} else if p.namedOrdinal <= p.sessionOrdinal {
			// Either a predecessor of this process has resumed, or the sender has.
			p.namedOrdinal = h.allocateOrdinal()
		}
	}
	if incarnation == p.incarnation && acceptedIncarnation == h.incarnation && echoedChallenge == p.challenge {
		p.confirmedOrdinal = h.lastOrdinal
	}
	isNew := incarnation != p.incarnation && echoedChallenge == p.challenge
	if isNew && hasChecksum && slices.Contains(p.replaced, incarnation) {
		// The complement of a nonce is even, so it is no echo.
		h.sendHello(p, ^challenge)
		return
	}
	// A successor of an accepted incarnation has started after this process, so it has met none of this one's predecessors.
	isEitherReplaced := isNew && p.isConnected() && incarnation == p.otherSessionIncarnation
	if echoedChallenge == ^p.challenge || isEitherReplaced && !p.hasMetPredecessor {
		h.reportFailure(fmt.Errorf("session with node %d: %w", p.id, ErrReplaced))
		return
	}
	if isEitherReplaced {
		p.namedOrdinal = h.allocateOrdinal()
	}
	if isNew {
		if p.isConnected() && hasChecksum {
			p.replaced = append(p.replaced[max(len(p.replaced)+1-maxReplacedIncarnations, 0):], p.incarnation)
		}
		for _, g := range h.groups {
			if m := g.findMember(uint64(p.id)); m != nil {
				g.endSession(m)
			}
		}
		p.incarnation, p.challenge, p.sessionOrdinal = incarnation, h.generateNonce(), h.lastOrdinal
		p.supportsNotices, p.toleratesDowngrade = hasChecksum, r.HasMore()
	}
	if incarnation != p.incarnation || acceptedIncarnation != h.incarnation {
		h.sendHello(p, challenge)
	}
}
