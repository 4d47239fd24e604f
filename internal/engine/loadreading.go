package engine

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/builtin/balancing"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// ReadLoad returns the input of a balancing.Meter. The caller adds the size and the use of the disk.
func (e *Engine) ReadLoad() balancing.Reading {
	status := e.GetStatus()
	isDamaged := slices.ContainsFunc(status.Groups, func(group consensus.GroupStatus) bool { return group.Damage != "" })
	reading := balancing.Reading{Shards: map[ident.GroupID]balancing.ShardCounters{}, Report: balancing.Report{
		Lateness: status.Health.Lateness, IsLate: status.Health.IsLate, SilentPeers: status.SilentPeers,
		IsReady: status.IsReady && !isDamaged && !e.IsStandby()}}
	hottestShares := map[ident.GroupID]float64{}
	for _, load := range e.ListShardLoads() {
		reading.Shards[load.Shard] = balancing.ShardCounters{Term: load.Term, CallCount: load.CallCount, BusyTime: load.BusyTime}
		hottestShares[load.Shard] = load.HottestShare
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	reading.Elapsed = e.clock.GetElapsed()
	if e.readMachineLoad != nil {
		machine := e.readMachineLoad()
		reading.CoreCount, reading.IdleTime = machine.CoreCount, machine.IdleTime
	}
	reading.ShardExecutorCount, reading.RootExecutorCount = len(e.portsByKind[kindShard]), len(e.portsByKind[kindCoordinator])
	for _, p := range e.portsByKind[kindCoordinator] {
		if e.getBusyTime != nil {
			reading.RootBusyTime += e.getBusyTime(p.index)
		}
	}
	for _, m := range e.machines {
		leader, _ := e.host.GetLeader(m.group)
		reading.Replicas = append(reading.Replicas, balancing.ReplicaReport{Group: m.group, Leader: leader,
			StoredBytes: uint64(e.host.GetStoredBytes(m.group)), HottestShare: hottestShares[m.group]})
		if m.isLeading && m.shard == nil {
			reading.Coordinators = append(reading.Coordinators, m.group)
		}
	}
	return reading
}
