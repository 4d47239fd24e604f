// Package placement decides which of a shard's replicas leads it, from the reports of package health.
//
// Only a shard's current leader decides, so two nodes never move one shard. A decision is a hint: a wrong one costs
// time, never safety (journal/leader-placement.md).
package placement

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/health"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Monitor is the part of health.Monitor that a Planner uses.
type Monitor interface {
	// FindReport returns nil for a node that is silent.
	FindReport(node ident.NodeID) *health.Report
	// IsResponsive reports that node has no fault and no gross delay at present.
	IsResponsive(node ident.NodeID) bool
	// IsDelayed reports that the last window of this node had a gross delay.
	IsDelayed() bool
	// ExtendHoldTime keeps this slow node slow for at least duration after its last gross delay.
	ExtendHoldTime(duration time.Duration)
}

// Move asks the leader of Shard to hand over to Successor.
type Move struct {
	Shard     ident.GroupID
	Successor ident.NodeID
}

// Planner belongs to a node's loop.
type Planner struct {
	self    ident.NodeID
	monitor Monitor
	layout  *topology.Topology
	now     time.Duration
	// tenures has each shard that the node has led.
	tenures map[ident.GroupID]*tenure
	// planCount numbers the calls of PlanMoves, and shardCount is the number of shards of the last one.
	planCount  uint64
	shardCount int
	overload   overloadState
	// nextMoveAt is the time before which no further shard moves for lateness or for an overload.
	nextMoveAt time.Duration
}

// NewPlanner returns the Planner of the node self.
func NewPlanner(self ident.NodeID, monitor Monitor) *Planner {
	return &Planner{self: self, monitor: monitor, tenures: map[ident.GroupID]*tenure{}}
}

// PlanMoves follows each window of the monitor. shards are those that the node leads at the local time now.
func (p *Planner) PlanMoves(now time.Duration, layout *topology.Topology, shards []*topology.Group) (moves []Move) {
	p.now, p.layout, p.shardCount = now, layout, len(shards)
	p.planCount++
	own := p.monitor.FindReport(p.self)
	if own.SlowCause == health.CauseNone {
		p.overload.movedShards = nil
	}
	for _, shard := range shards {
		p.updateTenure(shard)
	}
	for _, shard := range shards {
		if successor := p.selectSuccessor(shard, own); successor != 0 {
			moves = append(moves, Move{Shard: shard.ID, Successor: successor})
		}
	}
	return moves
}

func (p *Planner) selectSuccessor(shard *topology.Group, own *health.Report) ident.NodeID {
	switch {
	case own.SlowCause == health.CauseNone:
		return p.selectByLateness(shard, own)
	case !p.monitor.IsDelayed():
		return 0
	case own.SlowCause == health.CauseOverload:
		return p.selectForOverload(shard, own)
	default:
		successor, _ := p.selectByCapacity(shard, own)
		return successor
	}
}

// IsHeld reports that the node leads shard, and should not yet return it to its first replica.
func (p *Planner) IsHeld(shard ident.GroupID) bool {
	t := p.tenures[shard]
	return t != nil && t.planCount == p.planCount && p.now < t.heldUntil
}
