package consensus

import (
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus/directory"
	"github.com/galloway-freight/fencetx/internal/consensus/recovery"
)

// Below cluster version 8, a forced recovery changed one group on one node. Directories of that time may therefore store
// replicas of one group with different values of Descriptor.Generation, whose logs may conflict in committed entries.
// The replica with the lower value is disputed: it stays intact and exchanges no data until a plan keeps or omits it.

// classifyReplica precedes the adoption of next, a later descriptor from another node.
func (h *Host) classifyReplica(e *directory.Entry, next *topology.Descriptor) {
	g := h.groupsByID[e.Group]
	switch {
	case !e.HasReplica() || e.IsSetAsideDue():
	case e.IsGenerationUnknown && next.HasVoter(h.config.Self):
		// A node becomes a voter of a generation only with a replica of it.
		e.ApplyEvent(directory.EventKeep)
	case next.Generation == e.Descriptor.Generation:
	case g == nil || !g.hasEntries():
		h.deleteReplica(e)
	case next.MinTerm != 0:
		// A plan has started the generation, and has not kept this replica.
		h.setAsideReplica(e)
	default:
		g.detachReplica()
		g.logger.Warn("the group was recovered without this replica, which waits for the recover command")
	}
}

// detachReplica makes the replica a disputed one.
func (g *group) detachReplica() {
	g.stopNode()
	g.stopTransfers()
	g.resetDigest()
	if !g.isInstallingSnapshot() {
		g.discardInboundSnapshot()
	}
	// The members' reports, and the messages that wait for the disk, belong to the replica's generation.
	g.members, g.deferred, g.recovery, g.sendDigestAt = nil, nil, recovery.Progress{}, 0
	g.directoryEntry.ApplyEvent(directory.EventDispute)
}
