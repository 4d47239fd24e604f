package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/galloway-freight/fencetx/internal/consensus/directory"
	"github.com/galloway-freight/fencetx/internal/consensus/entrylog"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// detachedLog is the end of a replica's log, which lost records separate from its start. Raft does not see it
// until the replica has copied the entries in between.
type detachedLog struct {
	entrylog.Log
	// earlierRuns has the entries between two losses, oldest first. Only an export uses them.
	earlierRuns []entrylog.Log
	// firstPosition and lastPosition are those of its records.
	firstPosition, lastPosition storage.Position
}

// followsLostRecords reports that neither the log nor the checkpoint reaches the entry before a replayed record.
func (g *group) followsLostRecords(previous entrylog.ID) bool {
	return g.host.logDamage.Position != 0 && previous.Index > g.manifest.last.Index && !g.log.ContainsEntry(previous)
}

func (g *group) replayDetached(position storage.Position, previous entrylog.ID, entries []*raftpb.Entry) {
	if d := g.detached; d == nil {
		g.detached = &detachedLog{Log: entrylog.Log{Base: previous}, firstPosition: position}
	} else if !d.ContainsEntry(previous) {
		d.earlierRuns, d.Log = append(d.earlierRuns, d.Log), entrylog.Log{Base: previous}
	}
	if len(entries) > 0 {
		g.detached.AppendEntries(entries, position)
	}
	g.detached.lastPosition = position
}

// listLogRuns returns the log and each later run of consecutive entries.
func (g *group) listLogRuns() []entrylog.Log {
	if g.detached == nil {
		return []entrylog.Log{g.log}
	}
	return slices.Concat([]entrylog.Log{g.log}, g.detached.earlierRuns, []entrylog.Log{g.detached.Log})
}

// checkReplayedLogs compares the replayed logs with the checkpoints.
func (h *Host) checkReplayedLogs(groups []*group) {
	h.isStoreOld = h.isStoreOld || slices.ContainsFunc(groups, func(g *group) bool {
		return !g.isCheckpointDamaged() && g.log.Base.Index > g.manifest.last.Index
	})
	for _, g := range groups {
		if h.logDamage.Position != 0 && (g.detached != nil || g.lastPosition <= h.logDamage.Position) {
			g.markLogDamaged(h.logDamage.Reason)
		}
		if g.lastPosition == 0 && (h.isStoreOld || g.isMachineEmpty) {
			g.markLogDamaged("the damaged store had the only record of the replica's term and last entry")
		}
		// For loadLateGroup, rewriteNodeKeys may have turned a damaged entry into an absent one.
		if e := g.directoryEntry; g.hasLoggedDamage && !g.isLogDamaged() && (!e.WasStored || e.ReadError != nil || h.isStoreOld) {
			g.markLogDamaged("the store was lost during the repair of the log")
		}
		if g.log.Base.Index <= g.manifest.last.Index {
			continue
		}
		g.isMachineEmpty = true
		g.markCheckpointDamaged(fmt.Errorf("%w: the checkpoint ends at index %d, but the log starts at index %d",
			storage.ErrDamaged, g.manifest.last.Index, g.log.Base.Index+1))
		if g.commitIndex < g.log.Base.Index {
			// Raft takes the entry before a log for committed.
			g.markLogDamaged("the start of the log is not known to be committed")
			g.detached = &detachedLog{Log: g.log, firstPosition: 1}
			g.log = entrylog.Log{Base: g.manifest.last}
		}
	}
}

// advanceLogRepair ends the damage of a log that is again at least as recent as it was.
func (g *group) advanceLogRepair() {
	h, damage := g.host, g.directoryEntry.Damage
	if damage.Log == "" {
		if g.hasLoggedDamage && h.isDamageSaved() && g.inbound == nil {
			// Otherwise the loss of the store would bring the damage back.
			g.writeRecord(nil)
		}
		// A new leader may have replaced the end of the log.
		g.repairedIndex = min(g.repairedIndex, g.log.GetLastIndex())
		if g.checkpoint == nil && g.manifest.last.Index < g.repairedIndex && g.repairedIndex <= g.appliedIndex {
			g.isCheckpointRequested = true
		}
		return
	}
	isRepaired := g.recovery.IsComplete()
	if d := g.detached; d != nil && !isRepaired {
		g.reattachLog()
		// Otherwise the end of the detached log may not have been the end of the log.
		isEndKnown := damage.Log == h.logDamage.Reason && d.lastPosition > h.logDamage.Position
		isRepaired = isEndKnown && g.log.GetLastID().IsAtLeast(d.GetLastID()) && g.lastPosition <= h.wal.durablePosition
	}
	if isRepaired {
		g.logger.Info("repaired the replica's log")
		g.detached, g.repairedIndex = nil, g.log.GetLastIndex()
		g.repairCount++
		g.saveDamage(directory.Damage{Checkpoint: damage.Checkpoint})
	} else if !g.hasLoggedDamage && (g.term != 0 || g.log.GetLastIndex() == 0) && h.isDamageSaved() && g.inbound == nil && g.detached == nil {
		// Otherwise only the store records the damage, as after an earlier release. A record with term 0 starts an empty replica.
		g.writeRecord(nil)
	}
}

// reattachLog leaves the repair to the leader if there is one.
func (g *group) reattachLog() {
	g.processReady()
	d := g.detached
	if g.node == nil || g.leader != 0 || !g.log.ContainsEntry(d.Base) || g.log.GetLastID().IsAtLeast(d.GetLastID()) {
		return
	}
	if entries := g.skipContainedEntries(d.Entries); len(entries) > 0 && entries[0].GetIndex() > g.commitIndex {
		g.storeCopiedEntries(entries, 0)
	}
}
