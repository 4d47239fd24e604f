package consensus

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/galloway-freight/fencetx/internal/consensus/directory"
	"github.com/galloway-freight/fencetx/internal/consensus/entrylog"
	"github.com/galloway-freight/fencetx/internal/consensus/recovery"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// repairState is what a replica knows about damage apart from directory.Damage.
type repairState struct {
	// readError is a failed read of the checkpoint that the next tick handles. Any goroutine may set it.
	readError atomic.Pointer[error]
	// isMachineEmpty reports that the machine could not be restored, so that it has nothing to checkpoint.
	isMachineEmpty bool
	// detached, unless nil, has the replayed entries that follow lost records.
	detached *detachedLog
	// hasLoggedDamage reports that the log was damaged when the replica wrote its last record. It outlasts the store.
	hasLoggedDamage bool
	// salvageTicket is the batch that makes a damaged checkpoint readable, or 0.
	salvageTicket storage.Ticket
	repairCount   int
	// previousDamage is what a restart would find until the batch damageTicket is durable, and until a checkpoint
	// reaches repairedIndex, the last index of a repaired log. Before that it replays the damaged segment.
	previousDamage directory.Damage
	damageTicket   storage.Ticket
	repairedIndex  uint64
}

func (g *group) isCheckpointDamaged() bool { return g.directoryEntry.Damage.Checkpoint != "" }

func (g *group) isCheckpointLost() bool {
	if !g.isCheckpointDamaged() || g.hasWholeLog() {
		return false
	}
	keys := GetKeyRange(g.id)
	return slices.ContainsFunc(g.host.config.Store.GetIntegrity().Damage, func(damaged storage.DamagedRange) bool {
		return bytes.Compare(damaged.Lower, keys.Lower) <= 0 && bytes.Compare(keys.Upper, damaged.Upper) <= 0
	})
}

// hasWholeLog reports that the log alone has the whole state.
func (g *group) hasWholeLog() bool { return g.log.Base.Index == 0 && len(g.log.Entries) > 0 }

func (g *group) isLogDamaged() bool { return g.directoryEntry.Damage.Log != "" }

// isBarredFromLeading reports a condition that no election timeout ends.
func (g *group) isBarredFromLeading() bool { return g.isCheckpointDamaged() || g.hasDamagedQuorum() }

// hasDamagedQuorum reports that a committed entry may have been in damaged or lost logs alone.
func (g *group) hasDamagedQuorum() bool {
	mayLackEntries := func(report recovery.Report) bool { return report.IsLogDamaged || report.IsBlank }
	return !g.recovery.IsComplete() && g.isQuorum(g.mayLackEntries(), mayLackEntries)
}

func (g *group) saveDamage(damage directory.Damage) {
	g.previousDamage, g.directoryEntry.Damage = g.directoryEntry.Damage, damage
	g.host.saveEntry(g.directoryEntry)
	g.damageTicket = g.directoryEntry.Ticket
	g.host.damageTicket = g.damageTicket
}

// getReportedDamage includes damage whose repair is not yet durable.
func (g *group) getReportedDamage() string {
	reason := g.directoryEntry.Damage.GetReason()
	if g.damageTicket > g.host.durableTicket || g.manifest.last.Index < g.repairedIndex {
		return cmp.Or(reason, g.previousDamage.GetReason())
	}
	return reason
}

// isDamageSaved is false while the write-ahead log may be the only evidence of damage.
func (h *Host) isDamageSaved() bool { return h.damageTicket <= h.durableTicket }

func (g *group) markLogDamaged(reason string) {
	damage := g.directoryEntry.Damage
	if strings.Contains(damage.Log, reason) {
		return
	}
	g.logger.Error("the replica's log is damaged, and is repaired from its peers", "reason", reason)
	damage.Log = strings.TrimPrefix(damage.Log+"; "+reason, "; ")
	g.saveDamage(damage)
}

func (g *group) markCheckpointDamaged(cause error) {
	if g.isCheckpointDamaged() {
		return
	}
	g.logger.Error("the replica's checkpoint is damaged, and is repaired from its peers", "reason", cause)
	g.saveDamage(directory.Damage{Checkpoint: cause.Error(), Log: g.directoryEntry.Damage.Log})
	g.resetDigest()
	g.stopTransfers()
	if !g.isInstallingSnapshot() {
		g.discardInboundSnapshot()
	}
	// The machine's changes since the last checkpoint come from the log alone, and a salvage would need them.
	g.isCheckpointRequested = true
	g.abandonLeadership()
}

// AbandonLeadership ends the term of a hosted group's local leader at once, without a handover by its machine.
func (h *Host) AbandonLeadership(id ident.GroupID) { h.groupsByID[id].abandonLeadership() }

func (g *group) abandonLeadership() {
	g.processReady()
	if g.state == raft.StateLeader {
		g.sendTimeoutNow()
	}
	if g.state != raft.StateFollower {
		g.resignLeadership()
	}
}

// sendTimeoutNow spares the group an election timeout.
func (g *group) sendTimeoutNow() {
	for _, m := range g.members {
		if m.IsVoter && m.isEligible && g.isReachable(m) {
			g.deliverMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), To: new(m.getRaftID()), Term: new(g.term)})
			return
		}
	}
}

// recordReadError may be called from any goroutine.
func (g *group) recordReadError(err error) {
	if errors.Is(err, storage.ErrDamaged) {
		g.readError.Store(new(err))
	}
}

// handleReadError stops the node for a failed read of the checkpoint, unless damage has caused it.
func (g *group) handleReadError(action string, err error) {
	g.recordReadError(err)
	if storage.IsFatal(err) {
		g.reportFailure(action, err)
	}
}

func (h *Host) markDamagedCheckpoints() storage.DamageList {
	damage := h.config.Store.GetIntegrity().Damage
	for _, g := range h.groups {
		if err := g.readError.Swap(nil); err != nil {
			g.markCheckpointDamaged(*err)
		}
		if len(damage) == 0 {
			continue
		}
		if err := damage.CheckRange(GetKeyRange(g.id)); err != nil {
			g.markCheckpointDamaged(err)
		}
	}
	return damage
}

// checkDamage runs at startup and in each tick.
func (h *Host) checkDamage() {
	damage := h.markDamagedCheckpoints()
	for _, g := range h.groups {
		if len(damage) > 0 {
			damage = damage.SubtractRanges(GetKeyRange(g.id))
		}
		g.advanceLogRepair()
		g.advanceSalvage()
	}
	for id := range h.unclaimed {
		damage = damage.SubtractRanges(GetKeyRange(id))
	}
	if len(damage) > 0 && h.isDamageSaved() {
		h.rewriteNodeKeys(damage)
	}
}

// rewriteNodeKeys repairs damage outside the replicas from memory.
func (h *Host) rewriteNodeKeys(damage storage.DamageList) {
	var batch storage.Batch
	for _, damaged := range damage {
		batch.DeleteRanges = append(batch.DeleteRanges, extendToGroups(damaged.KeyRange))
	}
	if h.config.ListNodeWrites != nil {
		batch.Writes = h.config.ListNodeWrites()
	}
	unknownEntries := storage.KeyRange{Lower: directory.GetKey(ident.GroupID(len(h.directory.Entries))), Upper: []byte{directory.KeyPrefix + 1}}
	if h.hasLostEntries = h.hasLostEntries || damage.CheckRange(unknownEntries) != nil; h.hasLostEntries {
		batch.Writes = append(batch.Writes, storage.Write{Key: []byte(lostEntriesKey), Value: []byte{directory.FormatVersion}})
	}
	for _, e := range h.directory.Entries {
		if e != nil {
			batch.Writes = append(batch.Writes, e.EncodeWrite())
		}
	}
	h.config.Logger.Warn("rewriting the node's damaged topology and descriptors", "reason", damage[0].Reason)
	h.damageTicket = h.config.Store.Commit(batch)
}

// extendToGroups adds all keys of the groups that keyRange has in part, so that no part of a checkpoint remains.
func extendToGroups(keyRange storage.KeyRange) storage.KeyRange {
	getEnclosingRange := func(key []byte) storage.KeyRange {
		if len(key) <= storage.ReplicaPrefixBytes || key[0] != storage.ReplicaKeyTag {
			return storage.KeyRange{Lower: key, Upper: key}
		}
		return GetKeyRange(ident.GroupID(binary.BigEndian.Uint32(key[1:])))
	}
	return storage.KeyRange{Lower: getEnclosingRange(keyRange.Lower).Lower, Upper: getEnclosingRange(keyRange.Upper).Upper}
}

// listOtherGenerations returns the group's keys outside generation, with its manifest.
func (g *group) listOtherGenerations(generation uint32) []storage.KeyRange {
	all, kept := GetKeyRange(g.id), getGenerationRange(g.id, generation)
	return []storage.KeyRange{{Lower: all.Lower, Upper: kept.Lower}, {Lower: kept.Upper, Upper: all.Upper}}
}

// trackRepair runs for each Raft message of m.
func (g *group) trackRepair(m *member, isDamaged bool) {
	switch {
	case !isDamaged || g.state != raft.StateLeader:
		m.repairIndex = 0
	case m.repairIndex == 0:
		// The member's log starts at a committed entry. A later entry might not commit without the member.
		m.repairIndex = max(g.commitIndex, 1)
	}
}

func (g *group) completeRepair() {
	g.logger.Info("repaired the replica's checkpoint")
	g.repairCount++
	g.saveDamage(directory.Damage{Log: g.directoryEntry.Damage.Log})
}

// startSalvage makes a damaged replica usable with whatever it can read, and then adopts the descriptor of the plan.
func (g *group) startSalvage() {
	g.salvageTicket = g.host.config.Store.Commit(storage.Batch{SalvageRanges: []storage.KeyRange{GetKeyRange(g.id)}})
}

func (g *group) advanceSalvage() {
	h := g.host
	if g.salvageTicket == 0 || g.salvageTicket > h.durableTicket || g.checkpoint != nil || g.isInstallingSnapshot() {
		return
	}
	// The group continues without the entries that follow the damage, of which this may be the only copy.
	if (g.detached != nil || g.isBeingCopied() || g.salvageSkipsEntries()) && !g.advanceCopy() {
		return
	}
	g.logger.Warn("an operator recovers the group from this damaged replica", "reason", g.directoryEntry.Damage.GetReason())
	wasCheckpointDamaged := g.isCheckpointDamaged()
	g.salvageTicket, g.detached, g.directoryEntry.Damage = 0, nil, directory.Damage{}
	if wasCheckpointDamaged {
		g.salvageCheckpoint()
	}
	if !g.isCheckpointDamaged() {
		h.adoptPlannedDescriptor(g.directoryEntry)
		// The plan salvages only the reported log, so the replica appends nothing while a restart would find the damage.
		h.damageTicket = g.directoryEntry.Ticket
	}
}

// planSalvage returns the manifest from which a damaged checkpoint continues, and whether that skips entries of the log.
func (g *group) planSalvage() (m manifest, skipsEntries bool, err error) {
	stored, err := g.readManifest()
	if err == nil && stored.last.Index == 0 {
		m, err = g.rebuildManifest()
	} else if err == nil {
		m, err = g.skipEntriesWithoutState(stored)
	}
	return m, err == nil && m.last.Index > max(stored.last.Index, g.log.Base.Index) && g.log.GetLastIndex() > g.log.Base.Index, err
}

func (g *group) salvageSkipsEntries() bool {
	if !g.isCheckpointDamaged() {
		return false
	}
	// salvageCheckpoint reports an error.
	_, skipsEntries, _ := g.planSalvage()
	return skipsEntries
}

func (g *group) salvageCheckpoint() {
	m, _, err := g.planSalvage()
	if err != nil {
		g.markCheckpointDamaged(fmt.Errorf("salvage: %w", err))
		return
	}
	g.stopNode()
	g.discardInboundSnapshot()
	g.host.config.Store.Commit(storage.Batch{DeleteRanges: g.listOtherGenerations(m.generation), Writes: []storage.Write{g.encodeManifest(m)}})
	if err := g.restoreCheckpoint(m); err != nil {
		g.markCheckpointDamaged(fmt.Errorf("salvage: %w", err))
	}
	// The checkpoint is no longer the result of its entries, so a new replica must not apply those.
	for g.log.Base.Index < m.last.Index {
		g.log.DropFirst()
	}
	g.scannedIndex, g.recovery = min(g.scannedIndex, g.commitIndex), recovery.Progress{}
}

// skipEntriesWithoutState returns m, unless the machine's state is lost. The entries after m then refer to that state and
// cannot be applied, as after the loss of m itself.
func (g *group) skipEntriesWithoutState(m manifest) (manifest, error) {
	key, err := g.host.readFirstKey(getSectionRange(g.id, m.generation, sectionState))
	if key != nil || err != nil {
		return m, err
	}
	rebuilt, err := g.rebuildManifest()
	if !g.hasWholeLog() {
		rebuilt.generation = m.generation
	}
	return rebuilt, err
}

// rebuildManifest describes the first generation that has a key, as of the last entry of the log.
func (g *group) rebuildManifest() (manifest, error) {
	if g.hasWholeLog() {
		return manifest{generation: g.pickUnusedGeneration()}, nil
	}
	last := g.log.GetLastID()
	m := manifest{last: entrylog.ID{Term: max(last.Term, 1), Index: max(last.Index, 1)}, term: max(g.term, 1)}
	key, err := g.host.readFirstKey(storage.KeyRange{Lower: getGenerationPrefix(g.id, 0), Upper: GetKeyRange(g.id).Upper})
	if key != nil {
		m.generation = binary.BigEndian.Uint32(bytes.TrimPrefix(key, getManifestKey(g.id)))
	}
	return m, err
}

// pickUnusedGeneration serves a replica that does not know its generation. Snapshots count from 0.
func (g *group) pickUnusedGeneration() uint32 { return 1<<30 + g.host.config.Random.Uint32N(1<<30) }

// damagedRecords are those of a machine that could not be restored.
type damagedRecords struct{}

// Get implements Records.
func (damagedRecords) Get([]byte) ([]byte, error) { return nil, storage.ErrDamaged }

// BeginGet implements Records.
func (damagedRecords) BeginGet([]byte) *storage.Read { return nil }

// ReportGarbage implements Records.
func (damagedRecords) ReportGarbage(int) {}

// NewIterator implements Records.
func (damagedRecords) NewIterator(storage.KeyRange) (storage.Iterator, error) {
	return nil, storage.ErrDamaged
}
