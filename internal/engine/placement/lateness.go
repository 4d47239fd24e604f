package placement

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/health"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// confirmationTime is how long a follower must be much better than the leader before the shard moves.
	confirmationTime = 2 * time.Second
	// A leader keeps a shard for minTenure. Each takeover within tenureResetTime of the node's last one doubles that
	// time, up to maxTenure, because lateness that a shard causes itself follows it to any machine.
	minTenure, maxTenure, tenureResetTime = 8 * time.Second, 512 * time.Second, 30 * time.Minute
	// tailFactor converts a round trip, which every call pays, to a mean lateness with the same effect on the 99th
	// percentile.
	tailFactor = 16
	// A successor's shards' executor must stay below maxUtilization. With one thread, it must offload less than maxOffloadRatio.
	maxUtilization, maxOffloadRatio = 0.7, 0.5
)

// tenure is the node's latest leadership of one shard.
type tenure struct {
	// planCount is the last Planner.planCount at which the node led the shard.
	planCount uint64
	// The shard does not move for lateness within minLength of startedAt.
	startedAt, minLength time.Duration
	// bestAt is the last time at which no follower was much better.
	bestAt time.Duration
	// heldUntil is the time before which the shard does not return to its first replica.
	heldUntil time.Duration
	// hasMovedForLateness reports that selectByLateness has chosen a successor.
	hasMovedForLateness bool
}

func (p *Planner) updateTenure(shard *topology.Group) {
	t, home := p.tenures[shard.ID], shard.Replicas[0]
	if t == nil || t.planCount+1 != p.planCount {
		minLength := minTenure
		// A first replica that lost the shard by a fault may still be late, and must then be able to pass it on.
		if t != nil && p.now-t.startedAt < tenureResetTime && (home != p.self || t.hasMovedForLateness) {
			minLength = min(2*t.minLength, maxTenure)
		}
		t = &tenure{startedAt: p.now, minLength: minLength, bestAt: p.now}
		p.tenures[shard.ID] = t
		if home != p.self {
			p.overload.backlogUntil = p.now + backlogTime
		}
	}
	t.planCount = p.planCount
	homeCost, ownCost := p.computeCost(shard, home), p.computeCost(shard, p.self)
	// A saturated executor delays more than a late machine.
	isSaturated := p.monitor.FindReport(p.self).GetUtilization() > health.MaxShardUtilization
	if ownCost > 0 && health.IsLater(homeCost, ownCost) && !isSaturated {
		t.heldUntil = max(p.now+minTenure, t.startedAt+t.minLength)
	}
}

// computeCost returns the lateness that the callers of shard would see with leader, or 0 if that is unknown. It
// includes the distance from the shard's own site, and the longer round trip to a quorum.
func (p *Planner) computeCost(shard *topology.Group, leader ident.NodeID) time.Duration {
	report, home := p.monitor.FindReport(leader), shard.Replicas[0]
	if report == nil || report.Lateness == 0 {
		return 0
	}
	distance := p.getRoundTrip(home, leader) + p.getQuorumRoundTrip(shard, leader) - p.getQuorumRoundTrip(shard, home)
	return report.Lateness + p.monitor.FindReport(p.self).SharedLateness + max(distance, 0)/tailFactor
}

func (p *Planner) getRoundTrip(from, to ident.NodeID) time.Duration {
	return p.layout.GetRoundTrip(p.layout.GetNode(from).Site, p.layout.GetNode(to).Site)
}

// getQuorumRoundTrip returns the round trip from leader to its nearest follower.
func (p *Planner) getQuorumRoundTrip(shard *topology.Group, leader ident.NodeID) time.Duration {
	nearest := time.Hour
	for _, node := range shard.Replicas {
		if node != leader {
			nearest = min(nearest, p.getRoundTrip(leader, node))
		}
	}
	return nearest
}

// findBestFollower returns the one with the lowest cost among those that have capacity for shard, or 0.
func (p *Planner) findBestFollower(shard *topology.Group, own *health.Report) (best ident.NodeID, bestCost time.Duration) {
	for _, node := range shard.Replicas {
		cost := p.computeCost(shard, node)
		if node == p.self || cost == 0 || best != 0 && cost >= bestCost {
			continue
		}
		report := p.monitor.FindReport(node)
		hasBusyRoots := report.ShardThreadCount <= 1 && !report.IsLate && report.OffloadRatio >= maxOffloadRatio
		hasCapacity := p.predictUtilization(own, report) <= maxUtilization && report.GetUtilization() <= health.MaxShardUtilization && !hasBusyRoots
		if report.SlowCause == health.CauseNone && hasCapacity {
			best, bestCost = node, cost
		}
	}
	return best, bestCost
}

func (p *Planner) selectByLateness(shard *topology.Group, own *health.Report) ident.NodeID {
	t := p.tenures[shard.ID]
	best, bestCost := p.findBestFollower(shard, own)
	if best == 0 || !health.IsMuchLater(p.computeCost(shard, p.self), bestCost) {
		t.bestAt = p.now
		return 0
	}
	if p.now-t.bestAt < confirmationTime || p.now-t.startedAt < t.minLength || p.now < p.nextMoveAt {
		return 0
	}
	// If the handover fails, the other shards have their turns before its repeat.
	p.nextMoveAt = p.now + moveInterval
	t.bestAt, t.hasMovedForLateness = p.nextMoveAt, true
	return best
}
