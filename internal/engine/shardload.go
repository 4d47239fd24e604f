package engine

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// ShardLoad is the work of a shard's leader since the start of Term. A rate is the difference of two readings of one term.
type ShardLoad struct {
	Shard     ident.GroupID
	Term      uint64
	CallCount uint64
	// BusyTime is the shard's part of its executor's time, which the shards of that executor share by their calls.
	BusyTime time.Duration
	// HottestShare is the part, from 0 to 1, of the recent locking accesses that go to one key or affinity. No split divides it.
	HottestShare float64
	// StoredBytes estimates the compressed size of the last checkpoint.
	StoredBytes int
}

// ListShardLoads returns the load of each shard that the node leads.
func (e *Engine) ListShardLoads() (loads []ShardLoad) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, p := range e.portsByKind[kindShard] {
		loads = append(loads, e.measureShards(p)...)
	}
	return loads
}

// measureShards divides the busy time of the executor since the last call among the shards that it leads.
func (e *Engine) measureShards(p *port) (loads []ShardLoad) {
	p.executor.mutex.Lock()
	defer p.executor.mutex.Unlock()
	var busyTime time.Duration
	if e.getBusyTime != nil {
		total := e.getBusyTime(p.index)
		busyTime, p.measuredBusyTime = total-p.measuredBusyTime, total
	}
	var leading []*machine
	var newCalls []uint64
	var newCallSum uint64
	for _, replica := range p.executor.shards {
		m, leader := p.executor.machines[replica.GetGroup()], replica.GetLeader()
		if leader == nil {
			continue
		}
		if m.load.Term != leader.GetTerm() {
			m.load = ShardLoad{Shard: m.group, Term: leader.GetTerm()}
		}
		previousCount := m.load.CallCount
		m.load.CallCount, m.load.HottestShare = leader.GetLoad()
		m.load.StoredBytes = e.host.GetStoredBytes(m.group)
		leading, newCalls = append(leading, m), append(newCalls, m.load.CallCount-previousCount)
		newCallSum += m.load.CallCount - previousCount
	}
	for index, m := range leading {
		m.load.BusyTime += time.Duration(float64(busyTime) * float64(newCalls[index]) / float64(max(newCallSum, 1)))
		loads = append(loads, m.load)
	}
	return loads
}
