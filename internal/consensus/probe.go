package consensus

import (
	"github.com/galloway-freight/fencetx/internal/consensus/liveness"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Liveness is what a Host has observed of another node.
type Liveness = liveness.Status

// ProbeNode returns the liveness of a node, and asks it for an answer unless it acknowledges a log of this
// node. The caller repeats the call for as long as it watches the node.
func (h *Host) ProbeNode(id ident.NodeID) Liveness {
	if id == h.config.Self {
		return Liveness{IsAnswering: true}
	}
	answeredAt := distantPast
	if p := h.peersByID[id]; p != nil {
		answeredAt = p.answeredAt
	}
	status, isProbeDue := h.watches.WatchNode(id, answeredAt, h.now, h.config.ElectionTimeout)
	if isProbeDue {
		h.config.Send(id, h.beginPayload(kindProbe).Data, false)
	}
	return status
}

// handleProbe does not answer during a drain, so that the node is given no replica.
func (h *Host) handleProbe(from ident.NodeID) {
	if !h.isDraining {
		h.config.Send(from, h.beginPayload(kindProbeAnswer).Data, false)
	}
}
