package consensus

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus/directory"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// A group's log records and store keys are evidence of a replica. Only a readable directory entry can show that they
// belong to a deleted one. Damage may also hide a group from Config.Groups, so the Host keeps the data of every
// unknown group until SetDescriptor names it.

// lostEntriesKey is in the store from the repair of damage that may have hidden the entries of unknown groups. The node
// then cannot tell whether it has started such a group before. The value is directory.FormatVersion.
const lostEntriesKey = "l"

// loadLostEntries reads lostEntriesKey.
func (h *Host) loadLostEntries() error {
	value, err := h.config.Store.Get([]byte(lostEntriesKey))
	if storage.IsFatal(err) {
		return fmt.Errorf("read the record of lost descriptors: %w", err)
	}
	h.hasLostEntries = value != nil || err != nil
	return nil
}

// loadReplicas runs at startup.
func (h *Host) loadReplicas() error {
	if err := h.loadLostEntries(); err != nil {
		return err
	}
	for _, config := range h.config.Groups {
		e := h.directory.AddEntry(config.ID, config.Descriptor)
		if e.Descriptor.HasMember(h.config.Self) {
			e.ApplyEvent(directory.EventStart)
		}
		if err := h.loadEntry(e); err != nil {
			return err
		}
	}
	for id := ident.GroupID(max(len(h.directory.Entries), 1)); h.hasStoredTrace(id); id++ {
		h.unclaimed[id] = nil
	}
	if err := h.config.Log.Replay(h.replayRecord); err != nil {
		return fmt.Errorf("replay write-ahead log: %w", err)
	}
	for _, config := range h.config.Groups {
		h.claimRecords(h.directory.FindEntry(config.ID))
	}
	h.restoreReplicas(h.groups...)
	h.markDamagedCheckpoints()
	for _, config := range h.config.Groups {
		h.applyPlan(h.directory.FindEntry(config.ID))
	}
	return nil
}

// loadLateGroup is loadReplicas for a group that Config.Groups lacks.
func (h *Host) loadLateGroup(e *directory.Entry) {
	if err := h.loadEntry(e); err != nil {
		h.reportFailure(err)
		return
	}
	h.claimRecords(e)
	if g := h.groupsByID[e.Group]; g != nil {
		h.restoreReplicas(g)
		h.markDamagedCheckpoints()
	}
	h.applyPlan(e)
}

func (h *Host) restoreReplicas(groups ...*group) {
	h.checkReplayedLogs(groups)
	for _, g := range groups {
		g.loadCheckpoint()
		g.adoptLoggedDescriptors()
		g.loadBlankState()
		g.applyCommitted()
	}
}

// loadEntry reads e from the store, and adds its replica if the store shows one.
func (h *Host) loadEntry(e *directory.Entry) error {
	value, err := h.config.Store.Get(directory.GetKey(e.Group))
	e.WasStored = err == nil && value != nil
	if e.WasStored {
		err = e.DecodeValue(value)
	}
	if errors.Is(err, storage.ErrDamaged) {
		e.ReadError = err
	} else if err != nil {
		return fmt.Errorf("group %d: read descriptor: %w", e.Group, err)
	}
	if !e.HasReplica() && h.hasStoredKeys(e.Group) {
		if e.WasStored {
			e.Damage.Log = "the node had lost its record of the replica, and with it the replica's log"
		}
		e.ApplyEvent(directory.EventStart)
		e.IsGenerationUnknown = true
	}
	if e.HasReplica() {
		e.IsGenerationUnknown = e.IsGenerationUnknown || e.ReadError != nil
		e.IsDemotionUnchecked = h.config.ChecksDemotions && !e.Descriptor.HasVoter(h.config.Self)
		h.addGroup(e)
	}
	return nil
}

// hasStoredKeys returns false after a read error.
func (h *Host) hasStoredKeys(id ident.GroupID) bool {
	if value, _ := h.config.Store.Get(getManifestKey(id)); value != nil {
		return true
	}
	key, err := h.readFirstKey(GetKeyRange(id))
	return err == nil && key != nil
}

func (h *Host) hasStoredTrace(id ident.GroupID) bool {
	value, _ := h.config.Store.Get(directory.GetKey(id))
	return value != nil || h.hasStoredKeys(id)
}

// claimRecords passes the replayed records of a group to its replica, which it adds if only they show it.
func (h *Host) claimRecords(e *directory.Entry) {
	records := h.unclaimed[e.Group]
	delete(h.unclaimed, e.Group)
	if !e.HasReplica() && len(records) > 0 && (!e.WasStored || hasLaterDescriptor(records, &e.Descriptor)) {
		e.ApplyEvent(directory.EventStart)
		e.IsGenerationUnknown = true
		h.addGroup(e)
	}
	mayLackRecords := !e.HasReplica() || h.logDamage.Position != 0
	if e.ReadError != nil && mayLackRecords {
		// The node may have had a replica, or a record of earlier damage to its log.
		e.Damage.Log = e.ReadError.Error()
	} else if h.mayHaveLostEntry(e) && mayLackRecords {
		e.Damage.Log = "the node has lost its descriptors, and may have had a replica of the group"
	}
	if e.IsGenerationUnknown {
		h.saveEntry(e)
		h.damageTicket = e.Ticket
	}
	if g := h.groupsByID[e.Group]; g != nil {
		for _, record := range records {
			g.replayRecord(record)
		}
	}
	h.markUnsettled(e)
}

// mayHaveLostEntry ignores a group whose new replica would be blank anyway, and one that is younger than this process.
func (h *Host) mayHaveLostEntry(e *directory.Entry) bool {
	return h.hasLostEntries && !e.WasStored && (e.HasReplica() || h.config.GetCreation(e.Group) == CreatedInDirectory)
}

// hasLaterDescriptor reports that the log is more recent than the store, which has stored.
func hasLaterDescriptor(records []groupRecord, stored *topology.Descriptor) bool {
	isLater := func(entry *raftpb.Entry) bool {
		if !isDescriptorEntry(entry.Data) {
			return false
		}
		logged := topology.GetDescriptor(&wire.Reader{Data: entry.Data[1:]})
		return logged.GetVersion() > stored.GetVersion()
	}
	return slices.ContainsFunc(records, func(record groupRecord) bool { return slices.ContainsFunc(record.entries, isLater) })
}
