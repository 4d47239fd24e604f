package health

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// An overloaded node hands over a shard if its shards' executor is busier than maxShardUtilization, and the successor's would not be.
	maxShardUtilization = 0.8
	// overloadHandoverInterval lets the reports show the effect of one such handover before the next.
	overloadHandoverInterval = 2 * time.Second
	// overloadHoldTime is the least time for which that shard stays away. Only its return can show that the overload has ended.
	overloadHoldTime = 32 * time.Second
)

// predictUtilization returns the ShardUtilization of target after it has taken the fraction share of the work of source.
func predictUtilization(source, target *Report, share float64) float64 {
	movedRate := share * source.ShardMessageRate
	if target.ShardMessageRate <= movedRate/4 {
		// Most of an idle executor's time is not spent on messages.
		return target.ShardUtilization + share*source.ShardUtilization
	}
	return target.ShardUtilization * (1 + movedRate/target.ShardMessageRate)
}

// PlanHandover returns the one of voters that should take over one of the shardCount shards that the node leads, or 0.
func (m *Monitor) PlanHandover(voters []ident.NodeID, shardCount int) (successor ident.NodeID) {
	own, d := &m.report, &m.detector
	if own.SlowCause == CauseNone || d.lastOutlierAt != m.now {
		return 0
	}
	var utilization float64
	for _, voter := range voters {
		report := m.findResponsiveReport(voter)
		if report == nil {
			continue
		}
		predicted := predictUtilization(own, report, 1/float64(shardCount))
		if successor == 0 || predicted < utilization {
			successor, utilization = voter, predicted
		}
	}
	if own.SlowCause != CauseOverload || successor == 0 {
		return successor
	}
	if own.ShardUtilization <= maxShardUtilization || utilization > maxShardUtilization || m.now < d.nextHandoverAt {
		return 0
	}
	d.nextHandoverAt, d.holdTime = m.now+overloadHandoverInterval, max(d.holdTime, overloadHoldTime)
	return successor
}
