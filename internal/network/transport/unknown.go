package transport

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// discoveryDelay covers a running peer's backoff and a wide-area handshake.
	discoveryDelay = 2 * maxBackoff
	// unknownPeerTimeout is how long an unknown peer counts as running after its last dial.
	unknownPeerTimeout = 2 * time.Second
)

// unknownDial is a dial by a node of this cluster that is not among the peers.
type unknownDial struct {
	peer      ident.NodeID
	refusedAt time.Duration
}

// GetUnknownPeer returns a node of this cluster that keeps dialling and is not among the peers, or 0. It is safe on
// any goroutine.
func (t *Transport) GetUnknownPeer() ident.NodeID {
	last := t.lastUnknownDial.Load()
	if last == nil || t.getElapsed()-last.refusedAt > unknownPeerTimeout || t.findLink(last.peer) != nil {
		return 0
	}
	return last.peer
}

// KnowsAllPeers reports that every running peer has had time to dial, and that none is unknown. It is safe on
// any goroutine.
func (t *Transport) KnowsAllPeers() bool {
	return t.getElapsed() >= discoveryDelay && t.GetUnknownPeer() == 0
}
