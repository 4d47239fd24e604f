package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/storage"
)

var withSingleCopy = engine.RecoveryOptions{AllowsSingleCopy: true}

func (s *scenario) newOperator() harness.Operator {
	return harness.NewOperator(s.cluster.GetNodes()...)
}

// planRecovery requires that shard X needs a recovery.
func (s *scenario) planRecovery(sourceNode string) *adminv1.GroupRecovery {
	s.t.Helper()
	plan := s.newOperator().PlanRecovery("X", sourceNode)
	s.requireSetup(plan != nil, "shard X needs no recovery")
	return plan
}

// getReplica returns the zero value if node has no replica of shard X.
func (s *scenario) getReplica(node ident.NodeID) consensus.GroupStatus {
	for _, replica := range s.getStatus(node).Groups {
		if replica.Group == shardX {
			return replica
		}
	}
	return consensus.GroupStatus{}
}

// X has the longer log, of a term in which it had no quorum.
func TestRecoveryPrefersLongerLog(t *testing.T) {
	s := newLossScenario(t)
	s.partitionNode(nodeX, nodeY, nodeZ)
	for index := range 25 {
		s.submitBody(nodeA, protocol.Request{Kind: protocol.RequestRun}, func(a *activity.Activity) error {
			return putRecords(a, false, 1, []record{{shard: shardX, name: fmt.Sprint("filler-", index)}})
		})
		s.runFor(12 * time.Millisecond)
	}
	s.crashNode(nodeA)
	s.crashNode(nodeX)
	s.runFor(time.Second)
	s.crashNode(nodeY)
	s.restoreLinks()
	s.restartNode(nodeX)
	s.runFor(stepTimeout)
	deposed, current := s.getReplica(nodeX), s.getReplica(nodeZ)
	s.requireSetup(deposed.LastIndex > current.LastIndex && deposed.LastTerm < current.LastTerm, "X has %+v, and Z %+v", deposed, current)
	if plan := s.planRecovery(""); plan.Node != "Z" {
		t.Fatalf("the plan is {%v}, expected the later term of Z", plan)
	}
}

// Y and Z have entries of a later term than X, all from a leader that has refused service.
func TestRecoveryPrefersRefusingLeader(t *testing.T) {
	s := newLossScenario(t)
	s.returnAfterFalseDeclaration()
	if plan := s.planRecovery(""); plan.Node != "X" || len(plan.ConflictingNodes) > 0 {
		t.Fatalf("the plan is {%v}, expected X, which has every commit", plan)
	}
}

func TestElectedEmptyReplicaCountsAsData(t *testing.T) {
	s := newLossScenario(t)
	s.commitWriter(x)
	s.wipeDisks(lossMembers...)
	s.requireLossReported(shardX)
	if plan := s.planRecovery(""); !plan.IsEmpty {
		t.Fatalf("the plan is {%v}, expected an empty group", plan)
	}
}

// X and Y have lost their stores, and Z one table.
func TestRecoveryPrefersEmptiedStore(t *testing.T) {
	s := newScenario(t, withReplicas(shardX, lossMembers...), func(config *harness.Config) { config.Settings.CheckpointInterval = time.Second })
	s.commitWriter(x)
	s.runFor(progressTimeout)
	s.crashNode(nodeZ)
	s.commitWriter(x2)
	for _, node := range lossMembers {
		s.crashNode(node)
	}
	for _, node := range lossMembers {
		damaged := storage.KeyRange{Upper: []byte{0xff}}
		if node == nodeZ {
			damaged = storage.GetPointRange(consensus.GetKeyRange(shardX).Lower)
		}
		s.cluster.GetNode(node).GetDisk().DamageRange(damaged)
		s.restartNode(node)
	}
	s.runFor(stepTimeout)
	if plan := s.planRecovery(""); plan.Node != "Z" {
		t.Fatalf("the plan is {%v}, expected Z, which has readable records", plan)
	}
}

// recoverAlone continues shard X on node, while it reaches no other.
func (s *scenario) recoverAlone(node ident.NodeID) {
	s.t.Helper()
	s.partitionNode(node, slices.DeleteFunc(slices.Concat(lossMembers, lossWitnesses), func(other ident.NodeID) bool { return other == node })...)
	s.runFor(stepTimeout)
	s.forceRecoveryWith(node, shardX, withSingleCopy)
	s.runFor(progressTimeout)
	s.requireSetup(s.isServing(node), "node %d does not serve after the recovery", node)
}

func (s *scenario) isServing(node ident.NodeID) bool {
	replica, history := s.getReplica(node), s.getStatus(node).Progress[shardX]
	return replica.Leader == node && !history.IsRefusing && history.LastServedTerm == replica.Term
}

// recoverOnZ commits x=1, stops X and Y, and continues their shard on Z alone. beforeRecovery runs in between.
func (s *scenario) recoverOnZ(beforeRecovery func()) {
	s.t.Helper()
	s.commitWriter(x)
	s.runFor(evidenceDelay)
	s.crashNode(nodeX)
	s.crashNode(nodeY)
	beforeRecovery()
	s.runFor(time.Second)
	s.forceRecoveryWith(nodeZ, shardX, withSingleCopy)
	isAnnounced := s.runUntil(stepTimeout, func() bool { return len(s.getStatus(nodeA).Recoveries) > 0 })
	s.requireSetup(isAnnounced, "A has not learned of the recovery")
	s.partitionNode(nodeZ, lossWitnesses...)
	s.runFor(progressTimeout)
	s.requireSetup(s.isServing(nodeZ), "Z does not serve after the recovery")
}

func (s *scenario) runRecoverCommand(sourceNode string) {
	s.t.Helper()
	if err := s.newOperator().RecoverGroup(s.planRecovery(sourceNode), sourceNode != ""); err != nil {
		s.t.Fatalf("the recovery from node %q failed: %v", sourceNode, err)
	}
}

// Z loses its disk while it is the only voter, and learns its own descriptor from a peer.
func TestSoleVoterAcceptsOwnLoss(t *testing.T) {
	s := newLossScenario(t)
	s.recoverOnZ(func() {})
	s.wipeDisks(lossMembers...)
	s.restoreLinks()
	s.requireNoStaleRead(progressTimeout)
	if !s.hasLoss(nodeZ, shardX) {
		t.Fatal("Z reports no loss")
	}
}

// Z returns to its disk from before the recovery, which is the last copy.
func TestLaterGenerationDeletesLastCopy(t *testing.T) {
	s := newLossScenario(t)
	var rollBack func()
	s.recoverOnZ(func() { rollBack = s.cloneDisks(nodeZ) })
	rollBack()
	s.restoreLinks()
	s.requireNoStaleRead(progressTimeout)
	s.restartNode(nodeZ)
	s.runFor(stepTimeout)
	s.runRecoverCommand("")
	s.requireCommittedValue(1, x)
}

// No node has evidence that the log of Z lacks, so only the descriptor shows that terms may have been used.
func TestInterruptedRecoveryServes(t *testing.T) {
	s := newLossScenario(t)
	s.crashNode(nodeX)
	s.crashNode(nodeY)
	s.partitionNode(nodeZ, lossWitnesses...)
	s.runFor(time.Second)
	s.forceRecovery(nodeZ, shardX)
	s.runFor(time.Second)
	s.restartNode(nodeZ)
	s.declareCurrent(nodeZ)
	s.runFor(progressTimeout)
	if s.isServing(nodeZ) {
		t.Fatal("Z serves without an acceptance")
	}
	s.restoreLinks()
	s.runFor(stepTimeout)
	if slices.ContainsFunc(slices.Concat(lossWitnesses, []ident.NodeID{nodeZ}), s.isServing) {
		t.Fatal("the shard serves without an acceptance once it has a second voter")
	}
	s.runRecoverCommand("")
	s.commitWriter(x)
}

func (s *scenario) declareCurrent(nodes ...ident.NodeID) {
	s.t.Helper()
	for _, node := range nodes {
		err := s.cluster.GetNode(node).GetEngine().DeclareCurrent(shardX)
		s.requireSetup(err == nil, "the declaration on node %d failed: %v", node, err)
	}
}

func TestOldSoleVoterLeads(t *testing.T) {
	s := newLossScenario(t)
	s.recoverOnZ(func() {})
	rollBack := s.cloneDisks(nodeZ)
	s.wipeDisks(nodeX, nodeY)
	s.restoreLinks()
	s.runFor(progressTimeout)
	s.commitWriter(x2)
	s.partitionNode(nodeZ, nodeA, nodeB, nodeX, nodeY, nodeP, nodeQ)
	rollBack()
	if s.runUntil(2*progressTimeout, func() bool { return s.getReplica(nodeZ).Leader == nodeZ }) {
		t.Fatal("Z leads with its old disk")
	}
	s.restoreLinks()
	s.waitUntilSettled()
	s.requireCommittedValue(1, x, x2)
}

// A topology command repeats its request throughout the recovery.
func TestPlacementPrecedesAcceptance(t *testing.T) {
	s := newLossScenario(t)
	s.crashNode(nodeX)
	s.crashNode(nodeY)
	s.runFor(time.Second)
	earlierTerm := s.getReplica(nodeZ).Term
	s.forceRecovery(nodeZ, shardX)
	for range progressTimeout / deliveryDelay {
		s.cluster.GetNode(nodeZ).GetEngine().RequestPlacement(
			consensus.PlacementRequest{Group: shardX, Previous: lossMembers, Next: []ident.NodeID{nodeZ, nodeP, nodeY}})
		s.runFor(deliveryDelay)
	}
	if term := s.getStatus(nodeZ).Progress[shardX].LastServedTerm; term < earlierTerm+1024 {
		t.Fatalf("the group serves in term %d after a recovery in term %d", term, earlierTerm)
	}
}

// requireChoice fails unless the replicas on nodes stay, and none serves, until an operator chooses that of the first.
func (s *scenario) requireChoice(nodes ...ident.NodeID) {
	s.t.Helper()
	generations := container.ConvertSlice(nodes, func(node ident.NodeID) uint64 { return s.getReplica(node).Generation })
	s.restoreLinks()
	for _, restarted := range nodes {
		s.runFor(progressTimeout)
		for index, node := range nodes {
			if replica := s.getReplica(node); replica.LastIndex == 0 || replica.Generation != generations[index] || s.isServing(node) {
				s.t.Fatalf("node %d serves, or has lost its replica of generation %d: %+v", node, generations[index], replica)
			}
		}
		s.restartNode(restarted)
	}
	s.runFor(progressTimeout)
	if s.newOperator().RecoverGroup(s.planRecovery(""), false) == nil {
		s.t.Fatal("a recovery without a named source has started")
	}
	s.runRecoverCommand(s.getStatus(nodeA).Topology.GetNode(nodes[0]).Name)
	s.runFor(progressTimeout)
}

func TestRecoveriesOnBothSides(t *testing.T) {
	for _, nodes := range [][]ident.NodeID{{nodeY, nodeZ}, {nodeZ, nodeY}} {
		t.Run(fmt.Sprintf("source=%d", nodes[0]), func(t *testing.T) {
			s := newScenario(t, withReplicas(shardX, lossMembers...))
			s.commitWriter(x)
			s.runFor(evidenceDelay)
			s.crashNode(nodeX)
			s.recoverAlone(nodeY)
			s.recoverAlone(nodeZ)
			// No side then remembers that it has just served.
			for _, node := range lossMembers {
				s.restartNode(node)
			}
			s.requireChoice(nodes...)
			s.waitUntilSettled()
			s.requireCommittedValue(1, x)
		})
	}
}

// The last generation of Z is as far above that of Y as a successor would be.
func TestRepeatedRecoveryHidesConflict(t *testing.T) {
	s := newLossScenario(t)
	s.crashNode(nodeX)
	s.recoverAlone(nodeY)
	for range 3 {
		s.restartNode(nodeZ)
		s.recoverAlone(nodeZ)
	}
	s.restartNode(nodeY)
	s.requireChoice(nodeY, nodeZ)
}

// X and Y commit while the operator recovers Z, which is only cut off.
func TestRecoveryReplacesServingMajority(t *testing.T) {
	s := newLossScenario(t)
	s.recoverAlone(nodeZ)
	s.commitWriter(x)
	s.requireChoice(nodeX, nodeZ)
	s.requireCommittedValue(1, x)
}

// Z loses its disk directly after the first commit of the recovered group. The other nodes' disks are slow.
func TestRecoveredGroupCommitsOneCopy(t *testing.T) {
	s := newLossScenario(t)
	s.crashNode(nodeX)
	s.crashNode(nodeY)
	s.runFor(time.Second)
	for _, witness := range lossWitnesses {
		s.cluster.GetNode(witness).StallStore(progressTimeout)
	}
	s.forceRecovery(nodeZ, shardX)
	s.requireSetup(s.runUntil(3*progressTimeout, func() bool { return s.isServing(nodeZ) }), "Z does not serve")
	s.commitWriter(x)
	s.runFor(time.Second)
	s.wipeDisks(lossMembers...)
	s.runFor(progressTimeout)
	if plan := s.newOperator().PlanRecovery("X", ""); plan != nil {
		t.Fatalf("the group needs the recovery {%v} after the loss of one disk", plan)
	}
	s.requireCommittedValue(1, x)
}

// The descriptor of the first recovery waits for the disk of Z when a second run names Y.
func TestSecondRecoveryOvertakesFirst(t *testing.T) {
	s := newLossScenario(t)
	s.crashNode(nodeX)
	s.restartNode(nodeY)
	s.runFor(stepTimeout)
	s.cluster.GetNode(nodeZ).StallStore(progressTimeout)
	s.runRecoverCommand("Z")
	s.runFor(stepTimeout)
	if s.newOperator().RecoverGroup(s.planRecovery("Y"), true) == nil {
		t.Fatal("a second recovery has started beside the first")
	}
}

func TestRestartHidesServingMajority(t *testing.T) {
	s := newLossScenario(t)
	s.recoverAlone(nodeZ)
	s.commitWriter(x)
	s.restartNode(nodeX)
	s.restartNode(nodeY)
	s.requireChoice(nodeX, nodeY, nodeZ)
	s.requireCommittedValue(1, x)
}
