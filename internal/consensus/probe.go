package consensus

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Periods of the failure detector, in election timeouts.
const (
	// answeringTimeouts is the age up to which an answer shows that a node runs.
	answeringTimeouts = 4
	// suspicionTimeouts is the silence after which a node is suspected.
	suspicionTimeouts = 10
	// watchTimeouts is the time without a call of ProbeNode after which a node's silence is measured anew.
	watchTimeouts = 10
)

// Liveness is what a Host has observed of another node. It affects only availability.
type Liveness struct {
	// Silence is the time for which the node has been asked and has not answered.
	Silence time.Duration
	// IsAnswering and IsSuspected are both false shortly after the first probe, and after a short silence.
	IsAnswering, IsSuspected bool
}

type watch struct{ startedAt, usedAt, probedAt, answeredAt time.Duration }

// ProbeNode returns the liveness of a node, and asks it for an answer unless it acknowledges a log of this
// node. The caller repeats the call for as long as it watches the node.
func (h *Host) ProbeNode(id ident.NodeID) Liveness {
	if id == h.config.Self {
		return Liveness{IsAnswering: true}
	}
	timeout, w := h.config.ElectionTimeout, h.watches[id]
	if w == nil || h.now-w.usedAt > watchTimeouts*timeout {
		w = &watch{startedAt: h.now, probedAt: distantPast, answeredAt: distantPast}
		h.watches[id] = w
	}
	if p := h.peersByID[id]; p != nil {
		w.answeredAt = max(w.answeredAt, p.answeredAt)
	}
	if h.now-w.usedAt > answeringTimeouts*timeout && w.answeredAt >= w.probedAt {
		// No probe was outstanding since the last call, so that time is no silence.
		w.startedAt = h.now
	}
	w.usedAt = h.now
	if h.now-max(w.answeredAt, w.probedAt) >= timeout {
		w.probedAt = h.now
		h.config.Send(id, h.beginPayload(kindProbe).Data, false)
	}
	silence := h.now - max(w.startedAt, w.answeredAt)
	return Liveness{
		Silence: silence, IsAnswering: h.now-w.answeredAt < answeringTimeouts*timeout, IsSuspected: silence >= suspicionTimeouts*timeout,
	}
}

// handleProbe does not answer during a drain, so that the node is given no replica.
func (h *Host) handleProbe(from ident.NodeID) {
	if !h.isDraining {
		h.config.Send(from, h.beginPayload(kindProbeAnswer).Data, false)
	}
}

func (h *Host) handleProbeAnswer(from ident.NodeID) {
	if w := h.watches[from]; w != nil {
		w.answeredAt = h.now
	}
}
