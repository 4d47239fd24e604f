package consensus

import (
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// PlannedGroup is one node's part in the forced recovery of a group.
type PlannedGroup struct {
	Descriptor topology.Descriptor
	// KeepsReplica is false if the node must set its replica aside.
	KeepsReplica bool
	// IsCreator reports that the node's replica is not blank, although it is empty or incomplete.
	IsCreator bool
	// SalvagedLog, unless nil, is the end of the log of a damaged replica that continues with whatever it can read.
	SalvagedLog *topology.LogPosition
}

// applyPlan runs whenever e is loaded, before the replica sends or receives a message. The plan is durable, so a
// restart repeats the steps that a crash has interrupted.
func (h *Host) applyPlan(e *directoryEntry) {
	planned, isPlanned := h.config.Plan[e.id]
	if !isPlanned || planned.Descriptor.GetVersion() <= e.descriptor.GetVersion() {
		return
	}
	g := h.groupsByID[e.id]
	if !planned.KeepsReplica || g == nil || e.isSetAsideDue {
		// The store writes in order, so the replica has left the group before the descriptor is durable.
		h.setAsideReplica(e)
	} else if planned.SalvagedLog != nil && convertPosition(*planned.SalvagedLog) == g.log.getLastID() {
		g.startSalvage()
		return
	}
	h.adoptPlannedDescriptor(e)
}

func (h *Host) adoptPlannedDescriptor(e *directoryEntry) {
	if h.err != nil {
		return
	}
	if !e.isSetAsideDue {
		e.disputed = nil
	}
	e.isGenerationUnknown, e.isDemotionUnchecked = false, false
	h.adoptDescriptor(e, h.config.Plan[e.id].Descriptor)
}

func convertPosition(position topology.LogPosition) entryID {
	return entryID{term: position.Term, index: position.Index}
}

func (h *Host) isSalvaging(e *directoryEntry) bool {
	g := h.groupsByID[e.id]
	return g != nil && g.salvageTicket != 0
}

// isDetachedFromGroup reports that the replica exchanges no message with the members of its descriptor.
func (g *group) isDetachedFromGroup() bool {
	return g.directoryEntry.disputed != nil || g.salvageTicket != 0
}

// ListLoggedDescriptors returns the descriptors in the log of a hosted group that are not known to be committed.
func (h *Host) ListLoggedDescriptors(id ident.GroupID) (descriptors []topology.Descriptor) {
	g := h.groupsByID[id]
	for index := max(g.scannedIndex, g.log.base.index) + 1; index <= g.log.getLastIndex(); index++ {
		if data := g.log.getEntry(index).Data; isDescriptorEntry(data) {
			descriptors = append(descriptors, topology.GetDescriptor(&wire.Reader{Data: data[1:]}))
		}
	}
	return descriptors
}
