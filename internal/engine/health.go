package engine

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/health"
	"github.com/galloway-freight/fencetx/internal/engine/placement"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// isolationHintDelay is how long a node hears no other site before it tells its clients to prefer another.
const isolationHintDelay = 300 * time.Millisecond

// executorLoad is what an executor tells the loop about its work.
type executorLoad struct {
	callCount uint64
	// startDelay is the result of admission.Gate.GetStartDelay.
	startDelay time.Duration
}

// frameSections implements link.Section.
type frameSections Engine

func (s *frameSections) EncodeSection(w *wire.Writer, to ident.NodeID) {
	s.progress.EncodeSection(w, to)
	s.health.EncodeSection(w, to)
}

func (s *frameSections) MergeSection(r *wire.Reader, from ident.NodeID) {
	s.progress.MergeSection(r, from)
	s.health.MergeSection(r, from)
}

func (s *frameSections) AnswerSection(r *wire.Reader, from ident.NodeID) {
	s.progress.AnswerSection(r, from)
}

// monitorHealth accounts for one iteration.
func (e *Engine) monitorHealth() {
	// An executor takes all its input at once, so the mean backlog is half of the wait.
	shardWait, rootWait := 2*findLongestBacklog(e.portsByKind[kindShard]).backlog, time.Duration(0)
	for _, p := range e.rootPorts {
		rootWait = max(rootWait, 2*p.backlog, p.load.startDelay)
	}
	isWindowFull := e.health.RecordIteration(shardWait, rootWait)
	if !isWindowFull {
		return
	}
	load := health.Load{SyncDuration: e.host.GetSyncDuration(), ShardExecutorCount: len(e.portsByKind[kindShard])}
	for _, p := range e.portsByKind[kindShard] {
		load.ShardCallCount += p.load.callCount
		if e.getBusyTime != nil {
			load.ShardBusyTime += e.getBusyTime(p.index)
		}
	}
	load.RootBusyTime = e.measureLongestBusyTime(e.rootPorts)
	load.BusiestShardTime, load.TotalBusyTime = e.measureLongestBusyTime(e.portsByKind[kindShard]), e.sumBusyTimes()
	e.hasRelays = e.router.HasRelays()
	e.health.SetHasRelays(e.hasRelays)
	e.health.EndWindow(load)
	e.updateHeadroom()
	e.updateDiskSpace()
	if !e.settings.IsPlacementFixed {
		e.offload = e.health.PlanOffload()
		isIsolated := e.clock.GetElapsed()-e.links.GetLastHeard() > isolationHintDelay
		e.isSlow.Store(isIsolated || e.health.IsAvoided(e.self))
		e.requestHandovers()
	}
}

// measureLongestBusyTime returns the longest busy time of the executors of ports in the window that ends.
func (e *Engine) measureLongestBusyTime(ports []*port) (longest time.Duration) {
	if e.getBusyTime == nil {
		return 0
	}
	for _, p := range ports {
		busyTime := e.getBusyTime(p.index)
		longest, p.windowBusyTime = max(longest, busyTime-p.windowBusyTime), busyTime
	}
	return longest
}

// sumBusyTimes returns health.Load.TotalBusyTime.
func (e *Engine) sumBusyTimes() (sum time.Duration) {
	if e.getBusyTime == nil {
		return 0
	}
	for _, p := range e.ports {
		sum += e.getBusyTime(p.index)
	}
	return sum + e.getLoopBusyTime()
}

// requestHandovers moves the shards of a slow or late node. Its coordinators stay, and get no new transactions.
func (e *Engine) requestHandovers() {
	e.ledShards = e.ledShards[:0]
	for _, m := range e.machines {
		if m.isLeading && m.shard != nil {
			e.ledShards = append(e.ledShards, e.topology.GetGroup(m.group))
		}
	}
	for _, move := range e.placement.PlanMoves(e.clock.GetElapsed(), e.topology, e.ledShards) {
		e.host.RequestHandover(move.Shard, move.Successor)
	}
	e.health.SetHoldsShard(slices.ContainsFunc(e.ledShards, func(shard *topology.Group) bool { return e.placement.IsHeld(shard.ID) }))
}

// isDisplaced reports that placement may keep the leadership of group away from its first replica.
func (e *Engine) isDisplaced(group ident.GroupID) bool {
	leader, _ := e.host.GetLeader(group)
	report, layout := e.health.FindReport(leader), e.topology.GetGroup(group)
	return e.isNodeSlow(layout.Replicas[0]) || layout.Role == topology.RoleShard && report != nil && report.HoldsShard
}

func (e *Engine) isNodeSlow(node ident.NodeID) bool {
	return !e.settings.IsPlacementFixed && e.health.IsSlow(node) || e.health.IsDiskFull(node)
}

// IsSlow reports that clients should prefer another node. It takes no mutex.
func (e *Engine) IsSlow() bool { return e.isSlow.Load() }

func (e *Engine) initHealth(config *Config) {
	e.hasSpareProcessors = config.ProcessorCount > ident.MinExecutorCount+1
	e.health = health.NewMonitor(health.Config{
		Self:               config.Self,
		Clock:              e.clock,
		Logger:             e.logger,
		IterationInterval:  maxAdvanceInterval,
		IsSendingBulk:      func() bool { return e.links.IsSendingBulk() },
		IsDirect:           e.router.IsDirect,
		ProcessorCount:     config.ProcessorCount,
		HasSpareProcessors: e.hasSpareProcessors,
	})
	e.health.SetTopology(config.Topology)
	e.isDiskFull = config.IsDiskFull
	e.placement = placement.NewPlanner(config.Self, e.health)
	e.getBusyTime, e.getLoopBusyTime, e.readMachineLoad = config.GetBusyTime, config.GetLoopBusyTime, config.ReadMachineLoad
}
