package placement

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/health"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// maxSpeedRatio bounds how much faster a successor is expected to be. A shard's calls may be costly on any machine.
	maxSpeedRatio = 2
	// moveInterval lets the reports show the effect of one move before the next.
	moveInterval = 2 * time.Second
	// overloadHoldTime is the least time for which that shard stays away. Only its return can show that the overload has ended.
	overloadHoldTime = 32 * time.Second
	// backlogTime is how long after a takeover an overload is attributed to the calls that waited for the new leader.
	// Another handover would add to them.
	backlogTime = 5 * time.Second
)

// overloadState limits the moves of an overloaded node.
type overloadState struct {
	// movedShards has the shards that have moved since the node became slow.
	movedShards  []ident.GroupID
	backlogUntil time.Duration
}

// predictUtilization returns the busy fraction of the thread of target that would run one of the shards of source.
func (p *Planner) predictUtilization(source, target *health.Report) float64 {
	added, share := source.ShardLoad, 1/float64(p.shardCount)
	// Most of an idle executor's time is not spent on calls. Other messages, such as queries for a leader, cost much less.
	if target.ShardCallRate > share*source.ShardCallRate/4 {
		added = max(target.ShardLoad*source.ShardCallRate/target.ShardCallRate, added/maxSpeedRatio)
	}
	added *= share
	// A node divides its shards among its threads, so the shard has its own while one is idle.
	return max(target.ProcessorUtilization+added, (target.ShardLoad+added)/float64(max(target.ShardThreadCount, 1)))
}

// selectByCapacity returns the responsive follower with the lowest result of predictUtilization, or 0. It returns a
// late one only if there is no other.
func (p *Planner) selectByCapacity(shard *topology.Group, own *health.Report) (successor ident.NodeID, utilization float64) {
	isLate := false
	for _, node := range shard.Replicas {
		if node == p.self || !p.monitor.IsResponsive(node) {
			continue
		}
		report := p.monitor.FindReport(node)
		predicted := p.predictUtilization(own, report)
		if successor == 0 || isLate && !report.IsLate || isLate == report.IsLate && predicted < utilization {
			successor, utilization, isLate = node, predicted, report.IsLate
		}
	}
	return successor, utilization
}

// selectForOverload moves a shard if the shards' executor is saturated, and the successor's would not be.
func (p *Planner) selectForOverload(shard *topology.Group, own *health.Report) ident.NodeID {
	state, home := &p.overload, shard.Replicas[0]
	if own.ShardUtilization <= health.MaxShardUtilization {
		return 0
	}
	if report := p.monitor.FindReport(home); home != p.self && report != nil && report.SlowCause == health.CauseOverload {
		// The shard overloads this node too, and here it also delays another shard.
		return home
	}
	successor, utilization := p.selectByCapacity(shard, own)
	if successor == 0 || utilization > health.MaxShardUtilization || p.now < max(p.nextMoveAt, state.backlogUntil) ||
		slices.Contains(state.movedShards, shard.ID) {
		return 0
	}
	p.nextMoveAt, state.movedShards = p.now+moveInterval, append(state.movedShards, shard.ID)
	p.monitor.ExtendHoldTime(overloadHoldTime)
	return successor
}
