package engine

import (
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/membership"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/health"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Status is a node's state at one moment.
type Status struct {
	// IsReady reports that every voter on the node is recovered and knows its leader, that no data is known to be missing,
	// and that the node is neither removed nor isolated.
	IsReady bool
	// IsSettled reports that the node also has only voters, and serves exactly the groups that prefer it. The
	// groups of a slow node, and the shards of a late one, may be served anywhere.
	IsSettled bool
	// Topology is the version that the node routes by.
	Topology *topology.Topology
	// Steps has the last step of each group that the node leads and that differs from its placement or is being split.
	Steps map[ident.GroupID]membership.Step
	Now   clock.Timestamp
	// ClockRate is the rate of this node's clock relative to the median of its peers.
	ClockRate    float64
	IsClockDoubt bool
	// ClockSkew is this node's wall clock minus the median of its peers' wall clocks.
	ClockSkew time.Duration
	// Health is what the node reports to its peers.
	Health health.Report
	// DetouredPeers has the nodes that this one reaches only through a third.
	DetouredPeers []ident.NodeID
	// SilentPeers has the nodes that answer ProbePeers on no path.
	SilentPeers []ident.NodeID
	Groups      []consensus.GroupStatus
	DataStatus
	// Coordinators has one element for each coordinator and term that has state on this node.
	Coordinators []protocol.Usage
	// FeedBytes is the size of the changes that the node's coordinator replicas retain.
	FeedBytes int64
	// CopiedShardCount and CopyBytes describe the node's copies of replicated counters.
	CopiedShardCount, CopyBytes int
	// PendingDecisions counts the (commit, shard) pairs that the node's coordinators still have to deliver.
	PendingDecisions int
	Revocations      int
	// RemoteActivities counts the called activities that run on after their shard has handed over.
	RemoteActivities int
	ConnectionCount  int
	// AdmissionLimit is the lowest credit window of any destination, and QueueingDelay the highest delay.
	AdmissionLimit int
	QueueingDelay  time.Duration
	Counters       protocol.Counters
}

// GetStatus returns the node's state. Its cost is independent of the number of transactions.
func (e *Engine) GetStatus() Status {
	e.mutex.Lock()
	clockHealth := e.clock.GetHealth()
	status := Status{IsReady: !e.isClosed && !e.topology.GetNode(e.self).IsRemoved && e.host.HasPulledDirectory() && !e.host.HasUnstartedVoter(),
		IsSettled: !e.host.HasUnsettledReplica() && !e.isConnectingShardLeaders(), Steps: map[ident.GroupID]membership.Step{},
		Topology: e.topology, Now: e.clock.GetNow(), ClockRate: clockHealth.Rate, ClockSkew: clockHealth.Skew, Health: e.health.GetReport(),
		IsClockDoubt: e.clock.IsInDoubt(e.settings.SkewBound),
		Groups:       e.host.GetStatus(), Revocations: e.revocations.GetSingleCount() + e.revocations.GetPartialCount(),
		ConnectionCount: e.router.CountConnections(), Counters: e.counters}
	for _, m := range e.machines {
		if m.isLeading && m.reconciliation.step.WaitReason != "" {
			status.Steps[m.group] = m.reconciliation.step
		}
	}
	status.DetouredPeers = e.router.ListDetouredPeers()
	if copies := e.followerEnv.CounterCopies; copies != nil {
		status.CopiedShardCount, status.CopyBytes = copies.GetUsage()
	}
	e.addSilentPeers(&status)
	e.addDataStatus(&status)
	for _, p := range e.portsByKind[kindShard] {
		p.executor.addRestoreStatus(&status)
	}
	var exemptGroups []ident.GroupID
	for _, m := range e.machines {
		if e.isDisplaced(m.group) {
			exemptGroups = append(exemptGroups, m.group)
		}
	}
	e.mutex.Unlock()
	for _, group := range status.Groups {
		status.IsReady = status.IsReady && (!group.Role.IsVoter() || group.IsRecovered && group.Leader != 0)
		status.IsSettled = status.IsSettled && group.Role.IsVoter()
	}
	status.IsSettled = status.IsSettled && status.IsReady
	byTerm := map[ident.TransactionID]*protocol.Usage{}
	for _, p := range e.ports {
		p.executor.addStatus(&status, byTerm, exemptGroups)
	}
	for _, id := range slices.SortedFunc(maps.Keys(byTerm), ident.TransactionID.Compare) {
		status.Coordinators = append(status.Coordinators, *byTerm[id])
	}
	return status
}

func (e *Executor) addStatus(status *Status, byTerm map[ident.TransactionID]*protocol.Usage, exemptGroups []ident.GroupID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	status.Counters.Add(&e.env.Counters)
	status.RemoteActivities += e.runtime.GetRemoteCount()
	if limit, delay := e.env.Gate.GetState(); status.AdmissionLimit == 0 || delay > status.QueueingDelay {
		status.AdmissionLimit, status.QueueingDelay = limit, delay
	}
	for group := range e.machines {
		shardLeader := e.findShardLeader(group)
		coordinatorLeader := e.findCoordinatorLeader(group)
		isServing := shardLeader != nil && shardLeader.IsServing() || coordinatorLeader != nil && !coordinatorLeader.IsInterim()
		if _, hasStep := status.Steps[group]; shardLeader != nil && !hasStep && shardLeader.DescribeSplit() != "" {
			status.Steps[group] = membership.Step{WaitReason: shardLeader.DescribeSplit()}
		}
		isHome := e.env.Topology.GetGroup(group).Replicas[0] == e.env.Self
		status.IsSettled = status.IsSettled && (isServing == isHome || slices.Contains(exemptGroups, group))
	}
	for _, replica := range e.coordinators {
		status.FeedBytes += replica.GetFeedBytes()
		if replica.GetLeader() != nil {
			status.PendingDecisions += replica.GetUndeliveredCount()
		}
	}
	e.addUsage(byTerm)
}

func (e *Executor) addUsage(byTerm map[ident.TransactionID]*protocol.Usage) {
	var last *protocol.Usage
	find := func(coordinator ident.GroupID, term uint32) *protocol.Usage {
		if last == nil || last.Coordinator != coordinator || last.Term != term {
			id := ident.TransactionID{Coordinator: coordinator, Term: term}
			if byTerm[id] == nil {
				byTerm[id] = &protocol.Usage{Coordinator: coordinator, Term: term}
			}
			last = byTerm[id]
		}
		return last
	}
	e.runtime.VisitBodyCounts(func(coordinator ident.GroupID, term uint32, count int) { find(coordinator, term).Activities += count })
	for _, replica := range e.coordinators {
		if leader := replica.GetLeader(); leader != nil {
			if oneShotCount, interactiveCount := leader.GetCounts(); oneShotCount+interactiveCount > 0 {
				find(leader.GetGroup(), leader.GetTerm()).Roots = oneShotCount + interactiveCount
			}
		}
	}
	now := e.env.Clock.GetNow()
	for _, replica := range e.shards {
		replica.VisitRestoring(func(id ident.TransactionID, isInDoubt bool) {
			usage := find(id.Coordinator, id.Term)
			usage.LockHolders++
			if isInDoubt {
				usage.InDoubt++
			}
		})
		if leader := replica.GetLeader(); leader != nil {
			leader.VisitSlots(func(coordinator ident.GroupID, term uint32, holderCount int, age clock.Timestamp) {
				usage := find(coordinator, term)
				usage.LockHolders, usage.OldestAge = usage.LockHolders+holderCount, max(usage.OldestAge, now.Sub(age))
			})
			leader.VisitHolders(func(coordinator ident.GroupID, term uint32, counts lock.HolderCounts, holders iter.Seq[*lock.Transaction]) {
				usage := find(coordinator, term)
				usage.LockHolders, usage.InDoubt = usage.LockHolders+counts.Holders, usage.InDoubt+counts.InDoubt
				usage.IsUnextended = usage.IsUnextended || leader.IsUnextended(coordinator, term)
				for first := range holders {
					usage.OldestAge = max(usage.OldestAge, now.Sub(first.Age))
					break
				}
			})
		}
	}
}
