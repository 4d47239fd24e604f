package consensus

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// A forced recovery continues a group from one replica, whose log may lack committed entries. Every other log
// may then conflict with it in committed entries, which Raft cannot repair. So the recovery starts a new
// generation of descriptors, which supersedes the replicas of every other.

const (
	// epochGap, plus a random part of up to as much, separates a forced descriptor from those that the node has
	// missed, and orders two forced descriptors of one group.
	epochGap = 1 << 20
	// soleVoterTimeouts is the number of election timeouts after a start for which an only voter waits for
	// the nodes that its topology lacks.
	soleVoterTimeouts = 10
)

// ForceRecovery makes this node the only voter of a known group, with its replica or else with an empty one.
// Committed entries that this replica lacks are lost, also those of the conflicting replicas of replacedGenerations.
func (h *Host) ForceRecovery(id ident.GroupID, replacedGenerations ...uint64) {
	e := h.directory.findEntry(id)
	if e.forced != nil {
		return
	}
	e.replacedGenerations = replacedGenerations
	if g := h.groupsByID[id]; g != nil && e.damage.getReason() != "" {
		g.startSalvage()
		return
	}
	e.damage = replicaDamage{}
	next := e.descriptor
	replaced := slices.Concat(e.descriptor.Replaced, replacedGenerations, []uint64{e.descriptor.Generation, e.getReplicaGeneration()})
	next.Replaced = slices.Compact(slices.Sorted(slices.Values(replaced)))
	next.Epoch += epochGap + h.config.Random.Uint64N(epochGap)
	next.Origin, next.Generation = 0, next.Epoch
	next.Voters, next.Learners = []ident.NodeID{h.config.Self}, nil
	gain := h.getUnseenGain(slices.Concat(e.descriptor.Voters, e.descriptor.Placement))
	if len(replacedGenerations) > 0 {
		// With an earlier date, the replicas that the operator gives up would conflict again.
		gain = 0
	}
	e.forced, e.forcedAt = &next, h.getWallTime()-gain
	e.minForcedAt = e.forcedAt
	h.saveEntry(e)
	h.directory.forced = append(h.directory.forced, e)
}

// IsForcedHere reports whether an operator has forced the generation of a known group on this process. No descriptor
// shows that, because the replica may have been lost since.
func (h *Host) IsForcedHere(id ident.GroupID) bool { return h.directory.findEntry(id).isForcedHere }

// SetSingleCopy follows ForceRecovery, and records whether the operator accepts commits that have one copy.
// With hasSecondNode, the operator accepts only that both copies are on one site.
func (h *Host) SetSingleCopy(id ident.GroupID, isAllowed, hasSecondNode bool) {
	e := h.directory.findEntry(id)
	e.allowsSingleCopy, e.hasSecondNode = isAllowed, hasSecondNode
}

// HasSecondNode returns that argument of SetSingleCopy.
func (h *Host) HasSecondNode(id ident.GroupID) bool { return h.directory.findEntry(id).hasSecondNode }

// AllowsSingleCopy returns isAllowed of SetSingleCopy, until the process ends or the group has another voter.
func (h *Host) AllowsSingleCopy(id ident.GroupID) bool {
	return h.directory.findEntry(id).allowsSingleCopy
}

func (h *Host) isRecoveryPending(e *directoryEntry) bool {
	g := h.groupsByID[e.id]
	return e.forced != nil || g != nil && g.salvageTicket != 0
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
		isPending := h.isRecoveryPending(e)
		if isPending || e.descriptor.Generation != 0 {
			states = append(states, RecoveryState{Group: e.id, Generation: e.descriptor.Generation, IsPending: isPending})
		}
	}
	return states
}

// adoptForcedDescriptors waits until each is durable. After a crash the node would otherwise learn of its own
// descriptor from a peer, and supersede the group's only replica.
func (h *Host) adoptForcedDescriptors() {
	for _, e := range h.directory.forced {
		if e.ticket <= h.durableTicket {
			next := *e.forced
			if g := h.groupsByID[e.id]; g != nil {
				g.isRecoverySource = true
				g.recordSourceLog(next.Generation)
			}
			e.forced, e.isForcedHere, e.superseded, e.isGenerationUnknown = nil, true, nil, false
			e.forcedGeneration = next.Generation
			h.adoptDescriptor(e, next)
		}
	}
	h.directory.forced = slices.DeleteFunc(h.directory.forced, func(e *directoryEntry) bool { return e.forced == nil })
}

func (g *group) isRestartedSoleVoter() bool {
	return len(g.members) == 0 && g.isVoter() && g.descriptor.Generation != 0 && !g.directoryEntry.isForcedHere && !g.recovery.hasJoined
}

// listUnansweredPeers returns the nodes that a restarted sole voter waits for. No member's report shows whether its disk
// is old, but any node may have a later descriptor.
func (g *group) listUnansweredPeers() []ident.NodeID {
	if !g.isRestartedSoleVoter() {
		return nil
	}
	peers := slices.Compact(slices.Sorted(slices.Values(slices.Concat(g.descriptor.Placement, g.host.gossip.pullPeers))))
	return slices.DeleteFunc(peers, func(id ident.NodeID) bool {
		return id == g.host.config.Self || slices.Contains(g.recovery.answeredPeers, id)
	})
}

func (g *group) isUnconfirmedSoleVoter() bool {
	return len(g.listUnansweredPeers()) > 0 || g.isRestartedSoleVoter() && g.host.now < soleVoterTimeouts*g.host.config.ElectionTimeout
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
