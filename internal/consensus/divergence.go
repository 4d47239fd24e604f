package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/galloway-freight/fencetx/internal/consensus/entrylog"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// A restarted voter needs no report from a removed replica. If all voters have old disks, that replica may therefore
// hold committed entries which the group has replaced. Raft cannot repair such a log once the replica is added again.

// conflictsWithCommitted reports that a log with the entry id lacks an entry that this replica knows as committed.
func (g *group) conflictsWithCommitted(id entrylog.ID) bool {
	switch {
	case id.Index > g.commitIndex:
		return false
	case id.Index < g.log.Base.Index:
		return id.Term > g.log.Base.Term
	default:
		return g.log.GetID(id.Index) != id
	}
}

// detectDivergence examines an append. The library would acknowledge its commit index without comparing any entry.
func (g *group) detectDivergence(message *raftpb.Message) {
	if message.GetTerm() < g.term || message.GetTerm() == g.divergentTerm {
		return
	}
	id := entrylog.ID{Term: message.GetLogTerm(), Index: message.GetIndex()}
	if id.Index < g.commitIndex && len(message.Entries) > 0 {
		entry := message.Entries[min(g.commitIndex-id.Index, uint64(len(message.Entries)))-1]
		id = entrylog.ID{Term: entry.GetTerm(), Index: entry.GetIndex()}
	}
	if g.conflictsWithCommitted(id) {
		g.divergentTerm = message.GetTerm()
		if !slices.Contains(g.host.divergedGroups, g.id) {
			g.host.divergedGroups = append(g.host.divergedGroups, g.id)
		}
		g.logger.Error("the replica has committed entries that the leader lacks", "term", g.divergentTerm, "index", id.Index)
	}
}

// GetDivergentTerm returns the current term of group if its leader lacks a committed entry of the local replica, or
// else 0. The replica accepts no entry or snapshot of that term.
func (h *Host) GetDivergentTerm(group ident.GroupID) uint64 {
	if g := h.groupsByID[group]; g != nil && g.divergentTerm == g.term {
		return g.term
	}
	return 0
}

// ListDivergedGroups returns the groups in which a leader has lacked a committed entry of the local replica, since the start.
func (h *Host) ListDivergedGroups() []ident.GroupID { return slices.Clone(h.divergedGroups) }

// DiscardReplica sets the replica of a hosted group aside, and starts an empty one if the node is a member. It does
// nothing while an operator recovers the group from that replica.
func (h *Host) DiscardReplica(group ident.GroupID) {
	g := h.groupsByID[group]
	if !h.isSalvaging(g.directoryEntry) {
		h.setAsideReplica(g.directoryEntry)
	}
}
