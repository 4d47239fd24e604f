package hazards

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

func TestStepDownStopsEarly(t *testing.T) {
	const transactionCount, budget = 100, 8
	s := newScenario(t, func(config *harness.Config) { config.Settings.StepBudget = budget })
	for range transactionCount {
		s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin})
	}
	s.partitionNode(nodeA, nodeP, nodeQ)
	countAborts := func() uint64 { return s.getStatus(nodeA).Counters.Aborts }
	s.requireSetup(s.runUntil(stepTimeout, func() bool { return countAborts() > 0 }), "the coordinator's leader has not stepped down")
	if count := countAborts(); count > budget {
		t.Errorf("the first step aborted %d transactions, above its budget %d", count, budget)
	}
	s.runFor(deadline / 3)
	if count := countAborts(); count != transactionCount {
		t.Errorf("%d transactions have aborted, expected %d", count, transactionCount)
	}
}
