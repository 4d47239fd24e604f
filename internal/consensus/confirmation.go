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
	// confirmedUntil is the end of the validity of the last answer.
	confirmedUntil time.Duration
}

// ConfirmDescriptor reports that the node authority, which may be this one, has the current descriptor of a group.
// The caller repeats the call.
func (h *Host) ConfirmDescriptor(id ident.GroupID, authority ident.NodeID) {
	e := h.directory.findEntry(id)
	if e == nil || !e.isGenerationUnknown && !e.isConflicting() {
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

// IsDescriptorConfirmed reports whether the authority of a known group has just sent the node's descriptor.
func (h *Host) IsDescriptorConfirmed(id ident.GroupID) bool {
	return h.now < h.directory.findEntry(id).confirmation.confirmedUntil
}

// recordConfirmation requires that the node from has sent the descriptor of e.
func (h *Host) recordConfirmation(e *directoryEntry, from ident.NodeID) {
	if from != e.confirmation.authority {
		return
	}
	e.confirmation.confirmedUntil = h.now + answeringTimeouts*h.config.ElectionTimeout
	if e.isGenerationUnknown {
		e.isGenerationUnknown = false
		h.saveEntry(e)
		h.markUnsettled(e)
	}
}
