package health

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// An overloaded node hands over a shard if its shards' executor is busier than maxShardUtilization, and the successor's would not be.
	maxShardUtilization = 0.8
	// maxSpeedRatio bounds how much faster a successor is expected to be. A shard's messages may be costly on any machine.
	maxSpeedRatio = 2
	// overloadHandoverInterval lets the reports show the effect of one such handover before the next.
	overloadHandoverInterval = 2 * time.Second
	// overloadHoldTime is the least time for which that shard stays away. Only its return can show that the overload has ended.
	overloadHoldTime = 32 * time.Second
)

// predictUtilization returns the ShardUtilization of target after it has taken the fraction share of the work of source.
func predictUtilization(source, target *Report, share float64) float64 {
	added := source.ShardUtilization
	// Most of an idle executor's time is not spent on messages.
	if target.ShardMessageRate > share*source.ShardMessageRate/4 {
		added = max(target.ShardUtilization*source.ShardMessageRate/target.ShardMessageRate, added/maxSpeedRatio)
	}
	return target.ShardUtilization + share*added
}

// PlanHandover returns the voter that should take over shard, one of shardCount that the node leads, or 0.
func (m *Monitor) PlanHandover(shard *topology.Group, shardCount int) ident.NodeID {
	own, d := &m.report, &m.detector
	if own.SlowCause == CauseNone || d.lastOutlierAt != m.now {
		return 0
	}
	successor, utilization := m.selectSuccessor(shard.Replicas, 1/float64(shardCount))
	switch home := shard.Replicas[0]; {
	case own.SlowCause != CauseOverload:
		return successor
	case own.ShardUtilization <= maxShardUtilization:
		return 0
	case home != m.config.Self && m.isOverloaded(home):
		// The shard overloads this node too, and here it also delays another shard.
		return home
	case successor == 0 || utilization > maxShardUtilization || m.now < d.nextHandoverAt || slices.Contains(d.movedShards, shard.ID):
		return 0
	}
	d.nextHandoverAt, d.holdTime = m.now+overloadHandoverInterval, max(d.holdTime, overloadHoldTime)
	d.movedShards = append(d.movedShards, shard.ID)
	return successor
}

func (m *Monitor) isOverloaded(node ident.NodeID) bool {
	report := m.findReport(node, targetSilence)
	return report != nil && report.SlowCause == CauseOverload
}

// selectSuccessor returns the responsive one of voters with the lowest result of predictUtilization, or 0.
func (m *Monitor) selectSuccessor(voters []ident.NodeID, share float64) (successor ident.NodeID, utilization float64) {
	for _, voter := range voters {
		report := m.findResponsiveReport(voter)
		if report == nil {
			continue
		}
		predicted := predictUtilization(&m.report, report, share)
		if successor == 0 || predicted < utilization {
			successor, utilization = voter, predicted
		}
	}
	return successor, utilization
}
