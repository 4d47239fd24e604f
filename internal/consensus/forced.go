package consensus

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// A forced recovery continues a group from one replica, whose log may lack committed entries. Every other log
// may then conflict with it in committed entries, which Raft cannot repair. So the recovery starts a new
// generation of descriptors, and a node that learns of one deletes its replica of the previous generation.

const (
	// epochGap, plus a random part of up to as much, separates a forced descriptor from those that the node has
	// missed, and orders two forced descriptors of one group.
	epochGap = 1 << 20
	// soleVoterTimeouts is the number of election timeouts after a start for which an only voter waits. No member's
	// report shows whether its disk is old, but any node may have a later descriptor.
	soleVoterTimeouts = 10
)

// ForceRecovery makes this node the only voter of a known group, with its replica or else with an empty one.
// Committed entries that this replica lacks are lost.
func (h *Host) ForceRecovery(id ident.GroupID) {
	e := h.directory.findEntry(id)
	if e.forced != nil {
		return
	}
	if g := h.groupsByID[id]; g != nil && e.damage.getReason() != "" {
		g.startSalvage()
		return
	}
	e.damage = replicaDamage{}
	next := e.descriptor
	next.Epoch += epochGap + h.config.Random.Uint64N(epochGap)
	next.Origin, next.Generation = 0, next.Epoch
	next.Voters, next.Learners = []ident.NodeID{h.config.Self}, nil
	e.forced = &next
	h.saveEntry(e)
	h.directory.forced = append(h.directory.forced, e)
}

// RecoveryState is what a node knows of the forced recoveries of a group.
type RecoveryState struct {
	Group      ident.GroupID
	Generation uint64
	// IsPending reports a ForceRecovery that has not raised Generation yet.
	IsPending bool
}

// ListRecoveries omits the groups that have had no forced recovery.
func (h *Host) ListRecoveries() (states []RecoveryState) {
	for _, e := range h.directory.entries {
		if e == nil {
			continue
		}
		g := h.groupsByID[e.id]
		isPending := e.forced != nil || g != nil && g.salvageTicket != 0
		if isPending || e.descriptor.Generation != 0 {
			states = append(states, RecoveryState{Group: e.id, Generation: e.descriptor.Generation, IsPending: isPending})
		}
	}
	return states
}

// adoptForcedDescriptors waits until each is durable. After a crash the node would otherwise learn of its own
// descriptor from a peer, and delete the group's only replica.
func (h *Host) adoptForcedDescriptors() {
	for _, e := range h.directory.forced {
		if e.ticket <= h.durableTicket {
			next := *e.forced
			e.forced, e.isForcedHere = nil, true
			h.adoptDescriptor(e, next)
		}
	}
	h.directory.forced = slices.DeleteFunc(h.directory.forced, func(e *directoryEntry) bool { return e.forced == nil })
}

func (g *group) isUnconfirmedSoleVoter() bool {
	return len(g.members) == 0 && g.descriptor.Generation != 0 && !g.directoryEntry.isForcedHere &&
		g.host.now < soleVoterTimeouts*g.host.config.ElectionTimeout
}

// RaiseTerm makes the leader of a group resign, and campaign in a term above term.
func (h *Host) RaiseTerm(id ident.GroupID, term uint64) {
	g := h.groupsByID[id]
	if g == nil || !g.isServing || g.term >= term {
		return
	}
	g.raiseTerm(term)
	g.skipElectionTimeout()
}
