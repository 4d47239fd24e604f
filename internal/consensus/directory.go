package consensus

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// The store key of a directory entry is directoryKeyPrefix and the group, in 4 big-endian bytes. Its value is
// directoryVersion, hasReplica, the descriptor, the two reasons of damage and isGenerationUnknown.
// The entry of a disputed replica has the replica's own descriptor there, and continues with an unused integer, the
// group's descriptor and an unused flag. From cluster version 8, isSetAsideDue follows.
const (
	directoryKeyPrefix = 'd'
	directoryVersion   = 1
)

// directory has the newest committed descriptor that the node knows of each group, hosted or not. It decides
// which replicas the node runs. The entry of a deleted replica is its tombstone (rule N4).
type directory struct {
	// entries is indexed by group ID. An element is nil for an unknown group.
	entries []*directoryEntry
	// changed has the entries that the next tick stores and announces, and unsettled those whose replica it may
	// have to start or delete.
	changed, unsettled []*directoryEntry
	revision           uint64
}

type directoryEntry struct {
	id         ident.GroupID
	descriptor topology.Descriptor
	// hasReplica reports that the group's log records and store keys belong to a replica.
	hasReplica bool
	damage     replicaDamage
	// isGenerationUnknown reports that the replica's descriptor was lost, so that descriptor may precede the replica.
	// ConfirmDescriptor ends that.
	isGenerationUnknown bool
	// isDemotionUnchecked reports that the group may have lost the replica's commits before it demoted the replica.
	// ConfirmDescriptor ends that. It is not stored, so a restart sets it again.
	isDemotionUnchecked bool
	confirmation        confirmation
	// disputed is nil unless the replica belongs to another Generation than descriptor. It is the replica's own descriptor.
	disputed *topology.Descriptor
	// isSetAsideDue reports a disputed replica that the group has given up. It stays until its copy is durable.
	isSetAsideDue bool
	// wasStored reports that the entry was read from the store, and readError is the damage that prevented that.
	wasStored bool
	readError error
	// ticket is the last batch that wrote the entry.
	ticket storage.Ticket
	// resetPosition is the log record that precedes a replica which is about to start, or 0.
	resetPosition storage.Position
}

func getDirectoryKey(id ident.GroupID) []byte {
	return binary.BigEndian.AppendUint32([]byte{directoryKeyPrefix}, uint32(id))
}

func (e *directoryEntry) encodeWrite() storage.Write {
	w := wire.Writer{Data: []byte{directoryVersion}}
	w.PutBool(e.hasReplica)
	topology.PutDescriptor(&w, e.getReplicaDescriptor())
	w.PutString(e.damage.checkpoint)
	w.PutString(e.damage.log)
	w.PutBool(e.isGenerationUnknown)
	if e.disputed != nil {
		w.PutInt(0)
		topology.PutDescriptor(&w, &e.descriptor)
		w.PutBool(true)
		w.PutBool(e.isSetAsideDue)
	}
	return storage.Write{Key: getDirectoryKey(e.id), Value: w.Data}
}

func (e *directoryEntry) decodeValue(value []byte) error {
	r := &wire.Reader{Data: value}
	if version := r.GetByte(); version != directoryVersion {
		return fmt.Errorf("format version is %d, expected %d", version, directoryVersion)
	}
	e.hasReplica = r.GetBool()
	stored := topology.GetDescriptor(r)
	e.damage = replicaDamage{checkpoint: r.GetString(), log: r.GetString()}
	e.isGenerationUnknown = r.GetBool()
	if r.HasMore() {
		r.GetInt()
	}
	if r.HasMore() {
		e.disputed = new(stored)
		stored = topology.GetDescriptor(r)
		r.GetBool()
	}
	if r.HasMore() {
		e.isSetAsideDue = r.GetBool()
	}
	if r.Err == nil && stored.GetVersion() > e.descriptor.GetVersion() {
		e.descriptor = stored
	}
	return r.Err
}

func (d *directory) findEntry(id ident.GroupID) *directoryEntry {
	if int(id) >= len(d.entries) {
		return nil
	}
	return d.entries[id]
}

func (d *directory) addEntry(id ident.GroupID, descriptor topology.Descriptor) *directoryEntry {
	d.entries = container.Extend(d.entries, int(id)+1)
	d.entries[id] = &directoryEntry{id: id, descriptor: descriptor}
	return d.entries[id]
}

// GetDescriptor returns the newest descriptor that the node knows of a group, or nil if the group is unknown.
// The result is valid until the next call that changes the Host.
func (h *Host) GetDescriptor(id ident.GroupID) *topology.Descriptor {
	if e := h.directory.findEntry(id); e != nil {
		return &e.descriptor
	}
	return nil
}

// GetDirectoryRevision returns a number that grows whenever a result of GetDescriptor changes.
func (h *Host) GetDirectoryRevision() uint64 { return h.directory.revision }

// SetDescriptor adopts a committed descriptor, unless a later one is known. The group may be new. The caller
// stores the source of a later Config.Groups only after this call.
func (h *Host) SetDescriptor(id ident.GroupID, next topology.Descriptor) {
	g := h.groupsByID[id]
	if g != nil {
		g.processReady()
		g.adoptLoggedDescriptors()
	}
	e := h.directory.findEntry(id)
	switch {
	case e == nil:
		e = h.directory.addEntry(id, next)
		h.loadLateGroup(e)
		next = e.descriptor
	case next.GetVersion() <= e.descriptor.GetVersion() || h.isSalvaging(e):
		return
	default:
		if e.hasReplica && e.descriptor.HasVoter(h.config.Self) && !next.HasVoter(h.config.Self) {
			e.isDemotionUnchecked = h.config.ChecksDemotions && g != nil && g.hasEntries()
		}
		h.classifyReplica(e, &next)
		if g != nil && g.leader == h.config.Self {
			// Another leader committed next, so this one's quorums may be several entries out of date.
			g.resignLeadership()
		}
	}
	h.adoptDescriptor(e, next)
}

func (h *Host) adoptDescriptor(e *directoryEntry, next topology.Descriptor) {
	e.descriptor = next
	h.directory.revision++
	h.directory.changed = append(h.directory.changed, e)
	if e.hasReplica || next.HasMember(h.config.Self) {
		// The store writes in order, so the descriptor is durable before a checkpoint replaces its log entry.
		h.saveEntry(e)
	}
	h.markUnsettled(e)
	if g := h.groupsByID[e.id]; g != nil {
		g.updateMembers()
	}
}

func (h *Host) saveEntry(e *directoryEntry, deleteRanges ...storage.KeyRange) {
	e.ticket = h.config.Store.Commit(storage.Batch{DeleteRanges: deleteRanges, Writes: []storage.Write{e.encodeWrite()}})
}

// needsReplica keeps the data of a removed replica until its replacement votes.
func (h *Host) needsReplica(e *directoryEntry) bool {
	d := &e.descriptor
	return d.HasMember(h.config.Self) || e.hasReplica && (len(d.Voters) < len(d.Placement) || e.isGenerationUnknown ||
		e.disputed != nil || e.awaitsDemotionCheck() || h.awaitsLoggedDescriptor(e) || h.isSalvaging(e))
}

// awaitsLoggedDescriptor keeps a replica with entries in epoch 0. The topology records voters without their generation,
// so only the logged descriptor that they come from shows whether the replica conflicts. A leader that serves with these
// voters shows that none exists: they have replaced a voter of a group that was just starting.
func (h *Host) awaitsLoggedDescriptor(e *directoryEntry) bool {
	g := h.groupsByID[e.id]
	isServed := e.confirmation.servedVersion != 0 && e.confirmation.servedVersion == e.descriptor.GetVersion()
	return e.descriptor.Epoch == 0 && g != nil && g.log.getLastIndex() > 0 && !isServed &&
		(h.config.IsUnloggedMove == nil || !h.config.IsUnloggedMove(e.descriptor.Origin))
}

func (h *Host) isEntrySettled(e *directoryEntry) bool {
	return !e.isSetAsideDue && h.needsReplica(e) == e.hasReplica && e.hasReplica == (h.groupsByID[e.id] != nil)
}

func (h *Host) markUnsettled(e *directoryEntry) {
	if !h.isEntrySettled(e) && !slices.Contains(h.directory.unsettled, e) {
		h.directory.unsettled = append(h.directory.unsettled, e)
	}
}

// HasUnsettledReplica reports that the node is about to start or delete a replica, or to change a group's members.
func (h *Host) HasUnsettledReplica() bool {
	isChanging := func(g *group) bool { return g.isServing && g.hasPendingDescriptor() }
	return len(h.directory.unsettled) > 0 || slices.ContainsFunc(h.groups, isChanging)
}

// HasUnstartedVoter reports that the node is a voter of a group, and that GetStatus does not list it as one yet.
func (h *Host) HasUnstartedVoter() bool {
	return slices.ContainsFunc(h.directory.unsettled, func(e *directoryEntry) bool { return e.descriptor.HasVoter(h.config.Self) }) ||
		slices.ContainsFunc(h.groups, func(g *group) bool { return g.isDetachedFromGroup() && g.descriptor.HasVoter(h.config.Self) })
}

func (h *Host) advanceDirectory() {
	d := &h.directory
	for _, e := range d.unsettled {
		switch {
		case h.isEntrySettled(e):
		case e.isSetAsideDue:
			h.groupsByID[e.id].advanceSetAside()
		case h.needsReplica(e):
			h.advanceReplicaStart(e)
		default:
			h.deleteReplica(e)
		}
	}
	d.unsettled = slices.DeleteFunc(d.unsettled, h.isEntrySettled)
	h.publishChanges()
}

// advanceReplicaStart takes one step, once the previous one is durable. A restart then neither replays the
// records of an earlier replica of the group, nor skips those of the new one.
func (h *Host) advanceReplicaStart(e *directoryEntry) {
	switch {
	case e.ticket > h.durableTicket:
	case e.resetPosition > h.wal.durablePosition:
	case e.hasReplica:
		g := h.addGroup(e)
		g.loadCheckpoint()
		g.loadBlankState()
	case e.resetPosition == 0:
		// A record of term 0 makes a replay discard the earlier records of its group.
		e.resetPosition = h.wal.appendRecord(&group{id: e.id}, entryID{}, nil)
	default:
		e.hasReplica, e.resetPosition = true, 0
		h.saveEntry(e)
	}
}

func (h *Host) addGroup(e *directoryEntry) *group {
	g := newGroup(h, e)
	h.groups = append(h.groups, g)
	h.groupsByID[g.id] = g
	g.loadManifest()
	return g
}

func (h *Host) deleteReplica(e *directoryEntry) {
	if g := h.groupsByID[e.id]; g != nil {
		g.stopNode()
		g.stopTransfers()
		g.resetDigest()
		h.groups = slices.DeleteFunc(h.groups, func(other *group) bool { return other == g })
		delete(h.groupsByID, e.id)
		h.removeUnusedPeers()
		h.config.CloseMachine(e.id)
		g.logger.Info("deleted the replica", "epoch", e.descriptor.Epoch)
	}
	e.hasReplica, e.isSetAsideDue = false, false
	e.damage, e.isGenerationUnknown, e.disputed = replicaDamage{}, false, nil
	h.saveEntry(e, GetKeyRange(e.id))
	h.deletionTicket = e.ticket
}
