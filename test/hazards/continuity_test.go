package hazards

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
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

func TestRecoveryLeavesLeaderWaiting(t *testing.T) {
	s := newLossScenario(t)
	s.crashNode(nodeQ)
	for _, member := range lossMembers {
		s.restartNode(member)
	}
	s.runFor(progressTimeout)
	s.requireSetup(!slices.ContainsFunc(lossMembers, s.isServing), "the shard serves")
	s.recoverAt(nodeX)
	if !s.runUntil(stepTimeout, func() bool { return s.isServing(nodeX) }) {
		t.Fatal("X does not serve after the recovery")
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

// The members lose a descriptor and no commit. Only the silent witnesses have it.
func TestLostEpochIsReused(t *testing.T) {
	s := newLossScenario(t)
	requestPlacement := func(next ...ident.NodeID) topology.Descriptor {
		for range progressTimeout / deliveryDelay {
			s.cluster.GetNode(nodeX).GetEngine().RequestPlacement(consensus.PlacementRequest{Group: shardX, Previous: lossMembers, Next: next})
			s.runFor(deliveryDelay)
		}
		return s.getStatus(nodeX).Topology.GetGroup(shardX).Descriptor
	}
	rollBack := s.cloneDisks(lossMembers...)
	lost := requestPlacement(nodeX, nodeZ, nodeY)
	s.isolateLossMembers()
	rollBack()
	if later := requestPlacement(nodeY, nodeX, nodeZ); later.Epoch > 0 {
		t.Fatalf("the group has committed %+v after it lost %+v", later, lost)
	}
}

func TestRestartedLeaderBlocksWrites(t *testing.T) {
	s := newScenario(t, withReplicas(shardX, lossMembers...))
	s.crashNode(nodeQ)
	s.cluster.GetNode(nodeY).GetEngine().YieldLeadership(shardX)
	s.cluster.GetNode(nodeZ).GetEngine().YieldLeadership(shardX)
	s.restartNode(nodeX)
	s.requireSetup(s.runUntil(stepTimeout, func() bool { return s.getReplica(nodeX).Leader == nodeX }), "X is not elected")
	if response := s.tryWriter(progressTimeout, 1, x); response.Err != nil {
		t.Fatalf("a write fails after one restart: %v", response.Err)
	}
}

// X has served, is elected again after both followers have restarted, and waits for Q.
func TestWaitingLeaderRefusesRecovery(t *testing.T) {
	s := newLossScenario(t)
	s.commitWriter(x)
	s.crashNode(nodeQ)
	s.restartNode(nodeY)
	s.restartNode(nodeZ)
	s.runFor(progressTimeout)
	s.recoverAt(nodeZ)
	readRecord := func(a *activity.Activity) error {
		_, err := a.Access(a.GetContext(), x.shard, x.newGet())
		return err
	}
	if response := s.retryTransaction(progressTimeout, readRecord); response.Err != nil {
		t.Fatalf("a read fails after the recovery: %v", response.Err)
	}
	s.requireCommittedValue(1, x)
}

// Each member restarts as soon as the previous one is ready, while Q is down.
func TestReadinessPrecedesContinuity(t *testing.T) {
	s := newScenario(t, withSpareQ)
	s.crashNode(nodeQ)
	for _, member := range []ident.NodeID{nodeY, nodeP, nodeX} {
		s.restartNode(member)
		if !s.runUntil(progressTimeout, func() bool { return s.getStatus(member).IsReady }) {
			t.Fatalf("node %d is not ready", member)
		}
	}
	if response := s.tryWriter(progressTimeout, 1, x); response.Err != nil {
		t.Fatalf("a write fails after the rolling restart: %v", response.Err)
	}
}

// The leadership returns to the restarted X, while Q is down.
func TestHandoverLosesContinuity(t *testing.T) {
	s := newScenario(t, withReplicas(shardX, lossMembers...))
	s.crashNode(nodeQ)
	s.crashNode(nodeX)
	s.runFor(stepTimeout)
	s.restartNode(nodeX)
	s.requireSetup(s.runUntil(stepTimeout, func() bool { return s.getReplica(nodeX).Leader == nodeX }), "X is not elected")
	if !s.runUntil(stepTimeout, func() bool { return s.isServing(nodeX) }) {
		t.Fatal("X does not serve after the handover")
	}
}
