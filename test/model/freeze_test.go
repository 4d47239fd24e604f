package model

import (
	"fmt"
	"testing"
)

// A recover command takes any two or more nodes of one generation, and may end after each request. A node that is not
// among them may have stored an earlier plan. The model has no frames: sideModel covers the meeting of generations.

const (
	freezeNodeCount    = 4
	maxPlanCount       = 3
	maxReservedCounter = 4
)

const (
	clausePlanExceedsReserved clause = "a command with other nodes exceeds each reserved counter"
	clauseReservedByAll       clause = "every node has the reservation before one gets the plan"
	clauseOutdatedStaysFrozen clause = "a plan below the reserved counter leaves the node frozen"
)

// counterReservation has a bit set of nodes.
type counterReservation struct{ counter, nodes uint8 }

type freezeNode struct {
	// plan is an index of freezeState.plans.
	plan     uint8
	isFrozen bool
	reserved counterReservation
	// namingPlans is the bit set of the plans that have the node's present token.
	namingPlans uint8
}

type freezeState struct {
	nodes     [freezeNodeCount]freezeNode
	plans     [maxPlanCount + 1]counterReservation
	planCount uint8
}

type freezeModel struct{ omitted clause }

// selectReservation fails unless nodes have one generation.
func (m freezeModel) selectReservation(s *freezeState, nodes uint8) (next counterReservation, isValid bool) {
	next.nodes = nodes
	var plans uint8
	for index, n := range s.nodes {
		if nodes>>index&1 == 0 {
			continue
		}
		plans |= 1 << n.plan
		next.counter = max(next.counter, s.plans[n.plan].counter+1, n.reserved.counter)
		if n.reserved.nodes != nodes && m.omitted != clausePlanExceedsReserved {
			next.counter = max(next.counter, n.reserved.counter+1)
		}
	}
	return next, plans&(plans-1) == 0 && next.counter <= maxReservedCounter
}

func (m freezeModel) reserveCounter(s *freezeState, index int, nodes uint8) {
	next, isValid := m.selectReservation(s, nodes)
	if n := &s.nodes[index]; isValid {
		if !n.isFrozen {
			n.isFrozen, n.namingPlans = true, 0
		}
		if next.counter > n.reserved.counter || m.omitted == clausePlanExceedsReserved {
			n.reserved = next
		}
	}
}

// startPlan computes a plan, and applies it to the first of nodes.
func (m freezeModel) startPlan(s *freezeState, first int, nodes uint8) {
	next, isValid := m.selectReservation(s, nodes)
	for index, n := range s.nodes {
		isReserved := n.reserved == next || m.omitted == clauseReservedByAll
		isValid = isValid && (nodes>>index&1 == 0 || n.isFrozen && isReserved)
	}
	if !isValid || s.planCount == maxPlanCount {
		return
	}
	s.planCount++
	s.plans[s.planCount] = next
	for index := range s.nodes {
		s.nodes[index].namingPlans |= nodes >> index & 1 << s.planCount
	}
	m.applyPlan(s, first, s.planCount)
}

func (m freezeModel) applyPlan(s *freezeState, index int, plan uint8) {
	n, counter := &s.nodes[index], s.plans[plan].counter
	if !n.isFrozen || n.namingPlans>>plan&1 == 0 || counter <= s.plans[n.plan].counter {
		return
	}
	if n.plan = plan; n.reserved.counter <= counter || m.omitted == clauseOutdatedStaysFrozen {
		*n = freezeNode{plan: plan}
	}
}

func (m freezeModel) listSteps() (steps []step[freezeState]) {
	addStep := func(apply func(*freezeState), format string, arguments ...any) {
		steps = append(steps, step[freezeState]{fmt.Sprintf(format, arguments...), apply})
	}
	for index := range freezeNodeCount {
		for nodes := range uint8(1 << freezeNodeCount) {
			// The sets with three nodes show each way in which two commands can share nodes, and keep the search small.
			if missing := 1<<freezeNodeCount - 1 ^ nodes; nodes>>index&1 == 0 || missing&(missing-1) != 0 {
				continue
			}
			addStep(func(s *freezeState) { m.reserveCounter(s, index, nodes) }, "a command for %04b freezes node %d", nodes, index)
			if nodes&(1<<index-1) == 0 {
				addStep(func(s *freezeState) { m.startPlan(s, index, nodes) }, "node %d stores a plan for %04b", index, nodes)
			}
		}
		for plan := uint8(1); plan <= maxPlanCount; plan++ {
			addStep(func(s *freezeState) { m.applyPlan(s, index, plan) }, "node %d gets plan %d", index, plan)
		}
	}
	return steps
}

// isStoppedByOwnPlan reports a node that serves although a plan for which it has frozen supersedes its generation.
func isStoppedByOwnPlan(s freezeState) bool {
	for index, n := range s.nodes {
		for other, plan := range s.plans {
			if !n.isFrozen && other != int(n.plan) && plan.nodes>>index&1 != 0 && plan.counter >= s.plans[n.plan].counter {
				return true
			}
		}
	}
	return false
}

func TestUnfinishedPlanStopsNoParticipant(t *testing.T) {
	trace, stateCount := findShortestTrace(freezeModel{}.listSteps(), isStoppedByOwnPlan)
	if trace != nil {
		t.Errorf("an unfinished plan stops a node that serves after %q", trace)
	}
	t.Logf("%d states", stateCount)
	hasOutlivedPlans := func(s freezeState) bool {
		serving := freezeNode{plan: maxPlanCount}
		return s.nodes[0].plan < maxPlanCount && s.nodes[0].plan > 0 && s.nodes[1] == serving && s.nodes[2] == serving && s.nodes[3] == serving
	}
	if trace, _ := findShortestTrace(freezeModel{}.listSteps(), hasOutlivedPlans); trace == nil {
		t.Error("no third plan makes its nodes serve")
	}
}

func TestEachFreezeClauseIsNecessary(t *testing.T) {
	for _, omitted := range []clause{clausePlanExceedsReserved, clauseReservedByAll, clauseOutdatedStaysFrozen} {
		trace, _ := findShortestTrace(freezeModel{omitted}.listSteps(), isStoppedByOwnPlan)
		if trace == nil {
			t.Errorf("the property holds without the clause %q", omitted)
		}
		t.Logf("without %q, it fails after %q", omitted, trace)
	}
}
