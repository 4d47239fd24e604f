package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// A node of the cluster that is not among the peers gets no link. Its dial ends with an exchange of introductions: the
// dialler's follows the reply with statusUnknownNode, and the acceptor's follows that. Each is a length and opaque bytes.

const (
	// discoveryDelay covers a running peer's backoff and a wide-area handshake.
	discoveryDelay = 2 * maxBackoff
	// unknownPeerTimeout is how long an unknown peer counts as running after its last dial.
	unknownPeerTimeout   = 2 * time.Second
	maxIntroductionBytes = 16 << 20
)

// Introducer creates and handles the messages of two nodes of which one does not know the other.
type Introducer interface {
	// EncodeIntroduction is called on any goroutine.
	EncodeIntroduction() []byte
	// HandleIntroduction is called only from inside Poll.
	HandleIntroduction(from ident.NodeID, introduction []byte)
}

// unknownPeers has the nodes of this cluster that have dialled and were not among the peers.
type unknownPeers struct {
	mutex sync.Mutex
	dials map[ident.NodeID]unknownDial
	// introductions has the last one of each node, until Poll delivers it.
	introductions map[ident.NodeID][]byte
}

type unknownDial struct {
	refusedAt time.Duration
	// isIntroduced reports that Poll has delivered an introduction since the node began to dial.
	isIntroduced bool
}

// refuseUnknownPeer is the acceptor's half of the exchange. It returns the reason for the refusal.
func (t *Transport) refuseUnknownPeer(c *connection, peer ident.NodeID) error {
	now := t.getElapsed()
	t.unknown.mutex.Lock()
	previous := t.unknown.dials[peer]
	t.unknown.dials[peer] = unknownDial{refusedAt: now, isIntroduced: previous.isIntroduced && now-previous.refusedAt <= unknownPeerTimeout}
	t.unknown.mutex.Unlock()
	// The next dial repeats a failed exchange.
	if writeHello(c.session, t.newHello(statusUnknownNode, 0)) == nil && !t.dropsAllInbound() && t.readIntroduction(c, peer) == nil {
		_ = t.writeIntroduction(c)
	}
	return fmt.Errorf("%w: certificate names node %d: %w", errRefused, peer, errUnknownPeer)
}

// dropsAllInbound reports that injected faults isolate the node. No fault can name an unknown peer.
func (t *Transport) dropsAllInbound() bool {
	t.linksMutex.Lock()
	peers := slices.Collect(maps.Keys(t.links))
	t.linksMutex.Unlock()
	return len(peers) > 0 && !slices.ContainsFunc(peers, func(peer ident.NodeID) bool { return !t.GetFault(peer).DropInbound })
}

// introduceSelf is the dialler's half of the exchange. It returns the reason for the refusal.
func (t *Transport) introduceSelf(c *connection, peer ident.NodeID) error {
	if t.writeIntroduction(c) == nil {
		_ = t.readIntroduction(c, peer) // The next dial repeats a failed exchange.
	}
	return fmt.Errorf("%w: node %d is not among the configured peers of node %d", errRefused, t.self, peer)
}

func (t *Transport) writeIntroduction(c *connection) error {
	var introduction []byte
	if t.introducer != nil {
		introduction = t.introducer.EncodeIntroduction()
	}
	_, err := c.session.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(introduction))), introduction...))
	return err
}

// readIntroduction passes the introduction of peer to the next Poll.
func (t *Transport) readIntroduction(c *connection, peer ident.NodeID) error {
	var byteCount uint32
	if err := binary.Read(c.session, binary.BigEndian, &byteCount); err != nil {
		return err
	}
	if byteCount > maxIntroductionBytes {
		return fmt.Errorf("introduction has %d bytes, limit is %d", byteCount, maxIntroductionBytes)
	}
	introduction := make([]byte, byteCount)
	if _, err := io.ReadFull(c.session, introduction); err != nil {
		return err
	}
	t.unknown.mutex.Lock()
	defer t.unknown.mutex.Unlock()
	if t.unknown.introductions == nil {
		t.unknown.introductions = map[ident.NodeID][]byte{}
	}
	t.unknown.introductions[peer] = introduction
	t.Wake()
	return nil
}

func (t *Transport) deliverIntroductions() {
	t.unknown.mutex.Lock()
	introductions := t.unknown.introductions
	t.unknown.introductions = nil
	for peer := range introductions {
		if dial, exists := t.unknown.dials[peer]; exists {
			t.unknown.dials[peer] = unknownDial{refusedAt: dial.refusedAt, isIntroduced: true}
		}
	}
	t.unknown.mutex.Unlock()
	if t.introducer == nil {
		return
	}
	for peer, introduction := range introductions {
		t.introducer.HandleIntroduction(peer, introduction)
	}
}

// findUnknownPeer returns the lowest node that keeps dialling, is not among the peers and satisfies isSelected, or 0.
func (t *Transport) findUnknownPeer(isSelected func(unknownDial) bool) (lowest ident.NodeID) {
	t.unknown.mutex.Lock()
	defer t.unknown.mutex.Unlock()
	for peer, dial := range t.unknown.dials {
		if t.getElapsed()-dial.refusedAt > unknownPeerTimeout || t.findLink(peer) != nil {
			delete(t.unknown.dials, peer)
		} else if isSelected(dial) && (lowest == 0 || peer < lowest) {
			lowest = peer
		}
	}
	return lowest
}

// GetUnknownPeer returns a node of this cluster that keeps dialling and is not among the peers, or 0. It is safe on
// any goroutine.
func (t *Transport) GetUnknownPeer() ident.NodeID {
	return t.findUnknownPeer(func(unknownDial) bool { return true })
}

// KnowsAllPeers reports that every running peer has had time to dial, and that none is unknown. It is safe on
// any goroutine.
func (t *Transport) KnowsAllPeers() bool {
	return t.getElapsed() >= discoveryDelay && t.GetUnknownPeer() == 0
}

// HasAllIntroductions reports that every running peer has had time to dial, and that each unknown one has introduced itself.
func (t *Transport) HasAllIntroductions() bool {
	return t.getElapsed() >= discoveryDelay && t.findUnknownPeer(func(dial unknownDial) bool { return !dial.isIntroduced }) == 0
}
