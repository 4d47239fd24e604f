package health

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// newLateMonitor returns the late node 1, whose neighbours 2, 3 and 4 are idle.
func newLateMonitor() *Monitor {
	m := newTestMonitor()
	m.report.IsLate, m.peers = true, make([]*peer, 5)
	for id := ident.NodeID(2); id <= 4; id++ {
		m.peers[id] = &peer{hasReport: true}
		m.neighbours = append(m.neighbours, neighbour{id: id, coordinator: ident.GroupID(id)})
	}
	return m
}

// runPlans returns the last plan of duration, in which the given neighbours are overloaded and the others idle.
func runPlans(m *Monitor, duration time.Duration, overloaded ...ident.NodeID) (plan Offload) {
	for range duration / windowLength {
		m.now, m.window.length = m.now+windowLength, windowLength
		for _, n := range m.neighbours {
			m.peers[n.id].report, m.peers[n.id].lastReceivedAt = Report{}, m.now
		}
		for _, id := range overloaded {
			m.peers[id].report = Report{Delays: Delays{CauseOverload: 4 * busyDelay}, StepDelay: 2 * busyDelay}
		}
		m.updateShareLimits()
		m.updateOffloadRatio(0, &Delays{})
		plan = m.PlanOffload()
	}
	return plan
}

func TestLateNodeKeepsWorkThatOverloadsItsNeighbours(t *testing.T) {
	m := newLateMonitor()
	runPlans(m, time.Second, 2)
	if plan := runPlans(m, windowLength); plan.Ratio != 1 || len(plan.Targets) != 3 || plan.Targets[0].Weight > 0.1 || !m.IsAvoided(1) {
		t.Fatalf("after an overload of node 2 the plan is %+v, expected the ratio 1 and a weight of at most 0.1 for it", plan)
	}
	if runPlans(m, time.Second, 2, 3, 4); m.IsAvoided(1) {
		t.Error("clients avoid the node although all its neighbours are overloaded")
	}
	if plan := runPlans(m, time.Second); plan.Ratio > 0.2 {
		t.Errorf("1 s after an overload of all targets the ratio is %.2f, expected at most 0.2", plan.Ratio)
	}
	if plan := runPlans(m, shareRecoveryTime); plan.Ratio != 1 || !m.IsAvoided(1) {
		t.Errorf("after %s the plan is %+v, expected the ratio 1", shareRecoveryTime, plan)
	}
}

func TestBottleneckOffloadsToShorterQueues(t *testing.T) {
	m := newLateMonitor()
	m.report = Report{Delays: Delays{CauseOverload: 20 * busyDelay}, StepDelay: maxStepDelay, OffloadRatio: 1}
	// The neighbours' queues are short enough for Monitor.IsResponsive.
	for _, n := range m.neighbours {
		m.peers[n.id].report = Report{Delays: Delays{CauseOverload: busyDelay}, StepDelay: busyDelay}
	}
	m.updateShareLimits()
	if plan := m.PlanOffload(); plan.Ratio != 1 || len(plan.Targets) != 3 {
		t.Errorf("the plan is %+v, expected the ratio 1 and 3 targets", plan)
	}
}
