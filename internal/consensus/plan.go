package consensus

import (
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus/directory"
	"github.com/galloway-freight/fencetx/internal/consensus/entrylog"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// PlannedGroup is one node's part in the forced recovery of a group.
type PlannedGroup struct {
	Descriptor topology.Descriptor
	// StartTerm is above every term from before the plan, and the planned voters start in it. It is 0 in a plan of
	// cluster version 8.
	StartTerm uint64
	// KeepsReplica is false if the node must set its replica aside.
	KeepsReplica bool
	// IsCreator reports that the node's replica is not blank, although it is empty or incomplete.
	IsCreator bool
	// SalvagedLog, unless nil, is the end of the log of a damaged replica that continues with whatever it can read.
	SalvagedLog *topology.LogPosition
}

// applyPlan runs whenever e is loaded, before the replica sends or receives a message. The plan is durable, so a
// restart repeats the steps that a crash has interrupted.
func (h *Host) applyPlan(e *directory.Entry) {
	planned, isPlanned := h.config.Plan[e.Group]
	if !isPlanned || planned.Descriptor.GetVersion() <= e.Descriptor.GetVersion() {
		return
	}
	g := h.groupsByID[e.Group]
	if g != nil && !e.IsDetached() && g.followsPlan(planned) {
		// The store lacks the replica's descriptor, which may be far later than the planned one.
		e.IsGenerationUnknown = true
		h.adoptDescriptor(e, planned.Descriptor)
		return
	}
	if !planned.KeepsReplica || g == nil || e.IsSetAsideDue() {
		// The store writes in order, so the replica has left the group before the descriptor is durable.
		h.setAsideReplica(e)
	} else if planned.SalvagedLog != nil && convertPosition(*planned.SalvagedLog) == g.log.GetLastID() {
		g.startSalvage()
		return
	}
	h.adoptPlannedDescriptor(e)
}

// followsPlan reports that the replica has been a member since the plan. The log and the checkpoint have its term.
func (g *group) followsPlan(planned PlannedGroup) bool {
	if planned.StartTerm == 0 {
		// Without a MinTerm the plan has lost no entry, so Raft repairs a replica that precedes it.
		return g.directoryEntry.IsGenerationUnknown && g.term >= planned.Descriptor.MinTerm
	}
	return g.term >= planned.StartTerm
}

func (h *Host) adoptPlannedDescriptor(e *directory.Entry) {
	if h.err != nil {
		return
	}
	e.ApplyEvent(directory.EventKeep)
	e.IsGenerationUnknown, e.IsDemotionUnchecked = false, false
	h.adoptDescriptor(e, h.config.Plan[e.Group].Descriptor)
}

func convertPosition(position topology.LogPosition) entrylog.ID {
	return entrylog.ID{Term: position.Term, Index: position.Index}
}

func (h *Host) isSalvaging(e *directory.Entry) bool {
	g := h.groupsByID[e.Group]
	return g != nil && g.salvageTicket != 0
}

// getDataGeneration returns the Descriptor.Generation that the replica's data belongs to. The source of a plan has that of
// the plan even before its salvage has ended, because the second voter has adopted it at once.
func (g *group) getDataGeneration() uint64 {
	planned, isPlanned := g.host.config.Plan[g.id]
	if isPlanned && planned.Descriptor.GetVersion() > g.directoryEntry.Descriptor.GetVersion() {
		return planned.Descriptor.Generation
	}
	return g.directoryEntry.GetReplicaDescriptor().Generation
}

// isDetachedFromGroup reports that the replica exchanges no message with the members of its descriptor.
func (g *group) isDetachedFromGroup() bool {
	return g.directoryEntry.IsDetached() || g.salvageTicket != 0
}

// ListLoggedDescriptors returns the descriptors in the log of a hosted group that are not known to be committed.
func (h *Host) ListLoggedDescriptors(id ident.GroupID) (descriptors []topology.Descriptor) {
	g := h.groupsByID[id]
	for index := max(g.scannedIndex, g.log.Base.Index) + 1; index <= g.log.GetLastIndex(); index++ {
		if data := g.log.GetEntry(index).Data; isDescriptorEntry(data) {
			descriptors = append(descriptors, topology.GetDescriptor(&wire.Reader{Data: data[1:]}))
		}
	}
	return descriptors
}
