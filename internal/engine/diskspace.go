package engine

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// updateDiskSpace follows each window of the health monitor. A shard takes new data while a majority of its replicas has
// space, because the others may stall without stopping it. Its leadership then leaves a full node.
func (e *Engine) updateDiskSpace() {
	e.health.SetDiskFull(e.isDiskFull != nil && e.isDiskFull())
	var fullShards []ident.GroupID
	for _, m := range e.machines {
		if m.shard == nil {
			continue
		}
		replicas := e.topology.GetGroup(m.group).Replicas
		if !slices.ContainsFunc(replicas, e.health.IsDiskFull) {
			continue
		}
		successors := slices.DeleteFunc(slices.Clone(replicas), func(node ident.NodeID) bool {
			return e.health.FindReport(node) == nil || e.health.IsDiskFull(node)
		})
		switch {
		case 2*len(successors) > len(replicas) && m.isLeading && e.health.IsDiskFull(e.self):
			e.host.RequestHandover(m.group, successors[0])
		case 2*len(successors) <= len(replicas) && (m.isLeading || e.health.IsDiskFull(e.self)):
			// A follower may hear no report of the other one. If it is full, it refuses until it knows better as the leader.
			fullShards = append(fullShards, m.group)
		}
	}
	if previous := e.fullShards.Load(); len(fullShards) > 0 || previous != nil && len(*previous) > 0 {
		e.fullShards.Store(new(fullShards))
	}
}

// isShardFull is environment.Environment.IsShardFull.
func (e *Engine) isShardFull(shard ident.GroupID) bool {
	fullShards := e.fullShards.Load()
	return fullShards != nil && slices.Contains(*fullShards, shard)
}

// ListWaitingForSpace returns the groups whose replicas need a snapshot for which the disk has no space.
func (e *Engine) ListWaitingForSpace() []ident.GroupID {
	return e.selectHostedGroups(func(status consensus.GroupStatus) bool { return status.IsWaitingForSpace })
}
