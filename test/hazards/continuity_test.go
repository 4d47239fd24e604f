package hazards

import (
	"testing"
	"time"
)

// Only A has evidence of the lost commit, and only A is silent.
func TestSilentWitnessWaived(t *testing.T) {
	s := newLossScenario(t)
	for _, witness := range lossWitnesses[1:] {
		s.partitionNode(witness, nodeX)
	}
	loseCommit := s.commitWithoutZ()
	s.runFor(evidenceDelay)
	s.crashNode(nodeA)
	loseCommit()
	s.requireNoStaleRead(progressTimeout)
	s.restartNode(nodeA)
	s.requireLossReported(shardX)
}

// Each member restarts in turn while a witness is down. The restarted X wins the first election, because the others yield.
func TestSingleRestartAwaitsAllWitnesses(t *testing.T) {
	s := newLossScenario(t)
	s.crashNode(nodeQ)
	s.cluster.GetNode(nodeY).GetEngine().YieldLeadership(shardX)
	s.cluster.GetNode(nodeZ).GetEngine().YieldLeadership(shardX)
	for _, member := range lossMembers {
		s.restartNode(member)
		s.runFor(stepTimeout)
		if !s.isServing(nodeX) {
			t.Fatalf("X does not serve after the restart of node %d", member)
		}
	}
}

func TestDeclarationLeavesLeaderWaiting(t *testing.T) {
	s := newLossScenario(t)
	s.crashNode(nodeQ)
	for _, member := range lossMembers {
		s.restartNode(member)
	}
	s.runFor(progressTimeout)
	s.planRecovery("")
	s.declareCurrent(nodeX)
	if !s.runUntil(stepTimeout, func() bool { return s.isServing(nodeX) }) {
		t.Fatal("X does not serve after the declaration")
	}
}

// While X is paused, Y and Z commit in a later term and then forget it.
func TestDeposedLeaderOutlivesRollback(t *testing.T) {
	s := newLossScenario(t)
	s.runFor(evidenceDelay)
	s.partitionNode(nodeX, lossWitnesses...)
	s.partitionNode(nodeX, nodeY, nodeZ)
	s.cluster.GetNode(nodeX).Pause()
	rollBack := s.cloneDisks(nodeY, nodeZ)
	s.runFor(stepTimeout)
	s.commitWriter(x)
	s.runFor(evidenceDelay)
	for _, witness := range lossWitnesses {
		s.crashNode(witness)
	}
	rollBack()
	s.restoreLinks()
	s.runFor(time.Second)
	s.cluster.GetNode(nodeX).Resume()
	s.runFor(progressTimeout)
	if s.isServing(nodeX) {
		t.Fatal("X serves without the commit")
	}
}
