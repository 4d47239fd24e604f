package engine

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/membership"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// A node adds a learner while fewer of its groups than this are being copied. A group that lacks a voter has
	// the higher limit, so that moves cannot delay its repair.
	maxMoveCopies   = 2
	maxRepairCopies = 4
	// copyStartTimeout is how long a new learner counts as a copy although it does not answer.
	copyStartTimeout = time.Second
	// waitWarningDelay is how long a group waits for one reason before its leader logs it.
	waitWarningDelay = 10 * time.Second
)

// reconciliation is a leader's record of its work towards its group's placement. Its times are local.
type reconciliation struct {
	step membership.Step
	// waitingSince is when step.WaitReason last changed.
	waitingSince time.Duration
	hasWarned    bool
	copyingUntil time.Duration
}

// reconcileGroups takes one step for each group that the node leads.
func (e *Engine) reconcileGroups() {
	now, copyCount := e.clock.GetElapsed(), 0
	for _, m := range e.machines {
		if !m.isLeading {
			m.reconciliation = reconciliation{}
		} else if len(e.host.GetDescriptor(m.group).Learners) > 0 &&
			(now < m.reconciliation.copyingUntil || e.host.GetReplication(m.group).IsCopying) {
			copyCount++
		}
	}
	for _, m := range e.machines {
		if m.isLeading {
			copyCount += e.reconcileGroup(m, copyCount)
		}
	}
}

func (e *Engine) lacksVoter(d *topology.Descriptor) bool {
	return len(d.Voters) < topology.ReplicaCount || slices.ContainsFunc(d.Voters, func(id ident.NodeID) bool { return e.host.ProbeNode(id).IsSuspected })
}

// reconcileGroup returns the number of learners that it has added.
func (e *Engine) reconcileGroup(m *machine, copyCount int) int {
	replication, now := e.host.GetReplication(m.group), e.clock.GetElapsed()
	current, state := &replication.Descriptor, &m.reconciliation
	if !e.topology.HasNodes(current) {
		return 0
	}
	reconciler := membership.Reconciler{Replication: replication, Topology: e.topology, Group: m.group, Leader: e.self,
		Probe: e.host.ProbeNode, ReplacementDelay: e.settings.ReplacementDelay,
		MayAddLearner: copyCount < maxMoveCopies || copyCount < maxRepairCopies && e.lacksVoter(current)}
	step := reconciler.PlanStep()
	if step.WaitReason != state.step.WaitReason {
		state.waitingSince, state.hasWarned = now, false
	}
	state.step = step
	if step.WaitReason != "" && !state.hasWarned && now-state.waitingSince >= waitWarningDelay {
		state.hasWarned = true
		e.logger.Warn("a change of a group's members is waiting", "group", e.topology.GetGroup(m.group).Name, "reason", step.WaitReason)
	}
	switch {
	case replication.HasPendingDescriptor:
	case step.NeedsHandover:
		e.host.YieldLeadership(m.group)
	case step.Next != nil:
		if err := e.host.ProposeDescriptor(m.group, *step.Next); err != nil {
			invariant.Fail("group %d: the reconciler's step from %+v is permitted: %v", m.group, *current, err)
		}
		if len(step.Next.ListMembers()) > len(current.ListMembers()) {
			state.copyingUntil = now + copyStartTimeout
			return 1
		}
	}
	return 0
}

// ProbeNode implements membership.Cluster.
func (e *Engine) ProbeNode(node ident.NodeID) consensus.Liveness {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.host.ProbeNode(node)
}

// RequestPlacement implements membership.Cluster.
func (e *Engine) RequestPlacement(request consensus.PlacementRequest) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.isClosed && e.err == nil {
		e.host.RequestPlacement(request)
		e.wakeDriver()
	}
}
