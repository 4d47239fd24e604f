package consensus

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Any peer may send an outdated descriptor. A node that has lost its own cannot tell whether one without it precedes
// or follows its replica, so it keeps the replica until a leader that serves has sent the current one.

// confirmation is the state of the requests for a group's current descriptor.
type confirmation struct {
	// authority is the last argument of ConfirmDescriptor.
	authority     ident.NodeID
	nextRequestAt time.Duration
	// nextQueryAt paces queryVoters.
	nextQueryAt time.Duration
	// confirmedUntil is the end of the validity of the last answer.
	confirmedUntil time.Duration
	// servedVersion is the last version of the descriptor with which another node has served, or 0.
	servedVersion uint64
}

// ConfirmDescriptor reports that the node authority, which may be this one, has the current descriptor of a group,
// and every commit of which this node has evidence. The caller repeats the call.
func (h *Host) ConfirmDescriptor(id ident.GroupID, authority ident.NodeID) {
	e := h.directory.findEntry(id)
	if e != nil && e.isDemotionUnchecked {
		e.isDemotionUnchecked = false
		h.markUnsettled(e)
	}
	if e == nil || !e.isGenerationUnknown && (e.descriptor.HasMember(h.config.Self) || !h.awaitsLoggedDescriptor(e)) {
		return
	}
	e.confirmation.authority = authority
	if authority == h.config.Self {
		h.recordConfirmation(e, authority)
	} else if h.now >= e.confirmation.nextRequestAt {
		e.confirmation.nextRequestAt = h.now + h.config.ElectionTimeout
		h.requestDescriptor(authority, id)
	}
}

func (e *directoryEntry) awaitsDemotionCheck() bool {
	return e.isDemotionUnchecked && e.disputed == nil
}

// queryVoters serves a replica that waits for its deletion. The leader's answer causes a ConfirmDescriptor.
func (g *group) queryVoters() {
	h, e := g.host, g.directoryEntry
	isWaiting := e.awaitsDemotionCheck() && !g.isMember()
	if !isWaiting || h.now < e.confirmation.nextQueryAt {
		return
	}
	e.confirmation.nextQueryAt = h.now + h.config.ElectionTimeout
	for _, voter := range g.descriptor.Voters {
		if voter != h.config.Self {
			h.requestDescriptor(voter, g.id)
		}
	}
}

// recordConfirmation requires that the node from has sent the descriptor of e.
func (h *Host) recordConfirmation(e *directoryEntry, from ident.NodeID) {
	if from != e.confirmation.authority {
		return
	}
	e.confirmation.confirmedUntil = h.now + answeringTimeouts*h.config.ElectionTimeout
	if e.descriptor.HasVoter(from) {
		e.confirmation.servedVersion = e.descriptor.GetVersion()
		h.markUnsettled(e)
	}
	if e.isGenerationUnknown {
		e.isGenerationUnknown = false
		h.saveEntry(e)
		h.markUnsettled(e)
	}
}
