package consensus

import (
	"github.com/galloway-freight/fencetx/internal/consensus/directory"
	"github.com/galloway-freight/fencetx/internal/consensus/liveness"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Any peer may send an outdated descriptor. A node that has lost its own cannot tell whether one without it precedes
// or follows its replica, so it keeps the replica until a leader that serves has sent the current one.

// ConfirmDescriptor reports that the node authority, which may be this one, has the current descriptor of a group,
// and every commit of which this node has evidence. The caller repeats the call.
func (h *Host) ConfirmDescriptor(id ident.GroupID, authority ident.NodeID) {
	e := h.directory.FindEntry(id)
	if e != nil && e.IsDemotionUnchecked {
		e.IsDemotionUnchecked = false
		h.markUnsettled(e)
	}
	if e == nil || !e.IsGenerationUnknown && (e.Descriptor.HasMember(h.config.Self) || !h.awaitsLoggedDescriptor(e)) {
		return
	}
	e.Confirmation.Authority = authority
	if authority == h.config.Self {
		h.recordConfirmation(e, authority)
	} else if h.now >= e.Confirmation.NextRequestAt {
		e.Confirmation.NextRequestAt = h.now + h.config.ElectionTimeout
		h.requestDescriptor(authority, id)
	}
}

// queryVoters serves a replica that waits for its deletion. The leader's answer causes a ConfirmDescriptor.
func (g *group) queryVoters() {
	h, e := g.host, g.directoryEntry
	isWaiting := e.AwaitsDemotionCheck() && !g.isMember()
	if !isWaiting || h.now < e.Confirmation.NextQueryAt {
		return
	}
	e.Confirmation.NextQueryAt = h.now + h.config.ElectionTimeout
	for _, voter := range g.descriptor.Voters {
		if voter != h.config.Self {
			h.requestDescriptor(voter, g.id)
		}
	}
}

// recordConfirmation requires that the node from has sent the descriptor of e.
func (h *Host) recordConfirmation(e *directory.Entry, from ident.NodeID) {
	if from != e.Confirmation.Authority {
		return
	}
	e.Confirmation.ConfirmedUntil = h.now + liveness.AnsweringTimeouts*h.config.ElectionTimeout
	if e.Descriptor.HasVoter(from) {
		e.Confirmation.ServedVersion = e.Descriptor.GetVersion()
		h.markUnsettled(e)
	}
	if e.IsGenerationUnknown {
		e.IsGenerationUnknown = false
		h.saveEntry(e)
		h.markUnsettled(e)
	}
}
