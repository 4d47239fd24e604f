package consensus

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus/directory"
	"github.com/galloway-freight/fencetx/internal/consensus/entrylog"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// GetDescriptor returns the newest descriptor that the node knows of a group, or nil if the group is unknown.
// The result is valid until the next call that changes the Host.
func (h *Host) GetDescriptor(id ident.GroupID) *topology.Descriptor {
	if e := h.directory.FindEntry(id); e != nil {
		return &e.Descriptor
	}
	return nil
}

// GetDirectoryRevision returns a number that grows whenever a result of GetDescriptor changes.
func (h *Host) GetDirectoryRevision() uint64 { return h.directory.GetRevision() }

// SetDescriptor adopts a committed descriptor, unless a later one is known. The group may be new. The caller
// stores the source of a later Config.Groups only after this call.
func (h *Host) SetDescriptor(id ident.GroupID, next topology.Descriptor) {
	g := h.groupsByID[id]
	if g != nil {
		g.processReady()
		g.adoptLoggedDescriptors()
	}
	e := h.directory.FindEntry(id)
	switch {
	case e == nil:
		e = h.directory.AddEntry(id, next)
		h.loadLateGroup(e)
		next = e.Descriptor
	case next.GetVersion() <= e.Descriptor.GetVersion() || h.isSalvaging(e):
		return
	default:
		if e.HasReplica() && e.Descriptor.HasVoter(h.config.Self) && !next.HasVoter(h.config.Self) {
			e.IsDemotionUnchecked = h.config.ChecksDemotions && g != nil && g.hasEntries()
		}
		h.classifyReplica(e, &next)
		if g != nil && g.leader == h.config.Self {
			// Another leader committed next, so this one's quorums may be several entries out of date.
			g.resignLeadership()
		}
	}
	h.adoptDescriptor(e, next)
}

func (h *Host) adoptDescriptor(e *directory.Entry, next topology.Descriptor) {
	h.directory.SetDescriptor(e, next)
	if e.HasReplica() || next.HasMember(h.config.Self) {
		// The store writes in order, so the descriptor is durable before a checkpoint replaces its log entry.
		h.saveEntry(e)
	}
	h.markUnsettled(e)
	if g := h.groupsByID[e.Group]; g != nil {
		g.updateMembers()
	}
}

func (h *Host) saveEntry(e *directory.Entry, deleteRanges ...storage.KeyRange) {
	e.Ticket = h.config.Store.Commit(storage.Batch{DeleteRanges: deleteRanges, Writes: []storage.Write{e.EncodeWrite()}})
}

// needsReplica keeps the data of a removed replica until its replacement votes.
func (h *Host) needsReplica(e *directory.Entry) bool {
	d := &e.Descriptor
	return d.HasMember(h.config.Self) || e.HasReplica() && (len(d.Voters) < len(d.Placement) || e.IsGenerationUnknown ||
		e.IsDetached() || e.AwaitsDemotionCheck() || h.awaitsLoggedDescriptor(e) || h.isSalvaging(e))
}

// awaitsLoggedDescriptor keeps a replica with entries in epoch 0. The topology records voters without their generation,
// so only the logged descriptor that they come from shows whether the replica conflicts. A leader that serves with these
// voters shows that none exists: they have replaced a voter of a group that was just starting.
func (h *Host) awaitsLoggedDescriptor(e *directory.Entry) bool {
	g := h.groupsByID[e.Group]
	isServed := e.Confirmation.ServedVersion != 0 && e.Confirmation.ServedVersion == e.Descriptor.GetVersion()
	return e.Descriptor.Epoch == 0 && g != nil && g.log.GetLastIndex() > 0 && !isServed &&
		(h.config.IsUnloggedMove == nil || !h.config.IsUnloggedMove(e.Descriptor.Origin))
}

func (h *Host) isEntrySettled(e *directory.Entry) bool {
	return !e.IsSetAsideDue() && h.needsReplica(e) == e.HasReplica() && e.HasReplica() == (h.groupsByID[e.Group] != nil)
}

func (h *Host) markUnsettled(e *directory.Entry) {
	if !h.isEntrySettled(e) && !slices.Contains(h.unsettled, e) {
		h.unsettled = append(h.unsettled, e)
	}
}

// HasUnsettledReplica reports that the node is about to start or delete a replica, or to change a group's members.
func (h *Host) HasUnsettledReplica() bool {
	isChanging := func(g *group) bool { return g.isServing && g.hasPendingDescriptor() }
	return len(h.unsettled) > 0 || slices.ContainsFunc(h.groups, isChanging)
}

// HasUnstartedVoter reports that the node is a voter of a group, and that GetStatus does not list it as one yet.
func (h *Host) HasUnstartedVoter() bool {
	return slices.ContainsFunc(h.unsettled, func(e *directory.Entry) bool { return e.Descriptor.HasVoter(h.config.Self) }) ||
		slices.ContainsFunc(h.groups, func(g *group) bool { return g.isDetachedFromGroup() && g.descriptor.HasVoter(h.config.Self) })
}

func (h *Host) advanceDirectory() {
	for _, e := range h.unsettled {
		switch {
		case h.isEntrySettled(e):
		case e.IsSetAsideDue():
			h.groupsByID[e.Group].advanceSetAside()
		case h.needsReplica(e):
			h.advanceReplicaStart(e)
		default:
			h.deleteReplica(e)
		}
	}
	h.unsettled = slices.DeleteFunc(h.unsettled, h.isEntrySettled)
	h.publishChanges()
}

// advanceReplicaStart takes one step, once the previous one is durable. A restart then neither replays the
// records of an earlier replica of the group, nor skips those of the new one.
func (h *Host) advanceReplicaStart(e *directory.Entry) {
	switch {
	case e.Ticket > h.durableTicket:
	case e.ResetPosition > h.wal.durablePosition:
	case e.HasReplica():
		g := h.addGroup(e)
		g.loadCheckpoint()
		g.loadBlankState()
	case e.ResetPosition == 0:
		// A record of term 0 makes a replay discard the earlier records of its group.
		e.ResetPosition = h.wal.appendRecord(&group{id: e.Group}, entrylog.ID{}, nil)
	default:
		e.ApplyEvent(directory.EventStart)
		e.ResetPosition = 0
		h.saveEntry(e)
	}
}

func (h *Host) addGroup(e *directory.Entry) *group {
	g := newGroup(h, e)
	h.groups = append(h.groups, g)
	h.groupsByID[g.id] = g
	g.loadManifest()
	return g
}

func (h *Host) deleteReplica(e *directory.Entry) {
	if g := h.groupsByID[e.Group]; g != nil {
		g.stopNode()
		g.stopTransfers()
		g.resetDigest()
		h.groups = slices.DeleteFunc(h.groups, func(other *group) bool { return other == g })
		delete(h.groupsByID, e.Group)
		h.removeUnusedPeers()
		h.config.CloseMachine(e.Group)
		g.logger.Info("deleted the replica", "epoch", e.Descriptor.Epoch)
	}
	e.ApplyEvent(directory.EventDelete)
	h.saveEntry(e, GetKeyRange(e.Group))
	h.deletionTicket = e.Ticket
}
