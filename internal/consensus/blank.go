package consensus

import (
	"github.com/galloway-freight/fencetx/internal/consensus/directory"
	"github.com/galloway-freight/fencetx/internal/consensus/recovery"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// A replica that starts without entries may replace one that had acknowledged some, unless the command that created
// the group has named this data directory. Such a replica is blank until it has recovered. Each of its log records says
// so, because a restart must not take a partial copy for the whole log. A quorum of blank voters stops its group.

// blankState is part of a replica.
type blankState struct {
	isBlank bool
	// blankPosition is the first record that the blank replica has written since its start, or 0.
	blankPosition storage.Position
}

// loadBlankState requires that the log and the checkpoint are loaded. A replica with entries keeps its stored state until
// the first tick, because the report of a frozen node must hold under the next plan, which may name no creator.
func (g *group) loadBlankState() {
	if !g.hasEntries() {
		g.isBlank = true
		g.advanceBlankState()
	}
}

// advanceBlankState runs in each tick, because a node may hear of a new cluster before the bootstrap reaches it.
func (g *group) advanceBlankState() {
	if g.isBlank && g.host.isCreator(g.directoryEntry) {
		g.isBlank = false
	}
}

// endBlankState requires that the replica has every committed entry. The new record follows them in the log.
func (g *group) endBlankState() {
	if g.isBlank {
		g.isBlank = false
		g.writeRecord(nil)
	}
}

// isCreator reports that the descriptor of e is the one with which a command has started the group in this directory.
func (h *Host) isCreator(e *directory.Entry) bool {
	if planned, isPlanned := h.config.Plan[e.Group]; isPlanned {
		return planned.IsCreator && e.Descriptor.Epoch == planned.Descriptor.Epoch && !e.IsGenerationUnknown
	}
	return e.Descriptor.Epoch == 0 && e.Descriptor.HasVoter(h.config.Self) && h.config.GetCreation(e.Group) != CreatedElsewhere
}

// saveBlankState precedes the start of Raft, after which a snapshot or a checkpoint may reach the disk before the log.
func (g *group) saveBlankState() {
	if g.isBlank && g.blankPosition == 0 {
		g.writeRecord(nil)
		g.blankPosition = g.lastPosition
	}
}

func (g *group) isBlankStateDurable() bool { return g.blankPosition <= g.host.wal.durablePosition }

// mayLackEntries reports that the replica knows that it may have lost entries which it had acknowledged.
func (g *group) mayLackEntries() bool { return g.isBlank || g.isLogDamaged() }

// hasBlankQuorum reports that a committed entry may have been on lost disks alone.
func (g *group) hasBlankQuorum() bool {
	return g.isQuorum(g.isBlank, func(report recovery.Report) bool { return report.IsBlank })
}

// isQuorum counts this replica if includesSelf, and each other voter whose last report matches.
func (g *group) isQuorum(includesSelf bool, matches func(recovery.Report) bool) bool {
	count := recovery.CountVoters(g.members, matches)
	if g.isVoter() && includesSelf {
		count++
	}
	return count > g.getRemoteQuorum()
}

// Creation relates the command that created a group to this node.
type Creation int

// The values of Creation.
const (
	// CreatedElsewhere means that the command has not named this data directory.
	CreatedElsewhere Creation = iota
	// CreatedInDirectory means that the command has named this data directory, or one of which it is a copy.
	CreatedInDirectory
	// CreatedInProcess means that the command has also named this run of the node, which is older than the group.
	CreatedInProcess
)
