package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// absenceDelay outlasts the replacement of a silent node in these tests, and the time until it is stored as absent.
const absenceDelay = 15 * time.Second

var nodesWithoutQ = []ident.NodeID{nodeA, nodeB, nodeX, nodeY, nodeZ, nodeP}

func (s *scenario) requireCommitsAfterRestart(nodes ...ident.NodeID) {
	s.t.Helper()
	s.restartNodes(nodes...)
	if response := s.tryWriter(progressTimeout, 1, x, y, z); response.Err != nil {
		s.t.Fatalf("a write fails after the restart of the nodes %v: %v", nodes, response.Err)
	}
}

// Q follows every group. Each other node restarts in turn.
func TestRestartBesideDeadNodeStopsGroups(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		t.Run(fmt.Sprint("isSilent=", isSilent), func(t *testing.T) {
			s := newScenario(t)
			s.cluster.GetNode(nodeQ).Crash(isSilent)
			s.runFor(5 * time.Second)
			for _, node := range nodesWithoutQ {
				s.requireCommitsAfterRestart(node)
				s.runFor(stepTimeout)
			}
		})
	}
}

// Z was only cut off. It returns when X has failed, and the witnesses release Y.
func TestSuspensionOutlastsPartner(t *testing.T) {
	s := newLossScenario(t)
	s.isolateExcept(nodeZ)
	s.runFor(5 * time.Second)
	s.crashNode(nodeX)
	s.restoreLinks()
	if response := s.tryWriter(progressTimeout, 1, x); response.Err != nil {
		t.Fatalf("a write fails with one node down: %v", response.Err)
	}
}

// The replacement of X also changes the fixed witnesses of its shard.
func TestReplacedNodeStopsRestartedCluster(t *testing.T) {
	for _, deadNode := range []ident.NodeID{nodeQ, nodeX} {
		t.Run(fmt.Sprint("deadNode=", deadNode), func(t *testing.T) {
			s := newScenario(t, func(config *harness.Config) { config.Settings.ReplacementDelay = 3 * time.Second })
			s.crashNode(deadNode)
			s.runFor(absenceDelay)
			for range 2 {
				s.requireCommitsAfterRestart(slices.DeleteFunc(append(slices.Clone(nodesWithoutQ), nodeQ), func(node ident.NodeID) bool { return node == deadNode })...)
			}
		})
	}
}

func TestAbsenceLagsReplacement(t *testing.T) {
	s := newScenario(t, func(config *harness.Config) { config.Settings.ReplacementDelay = 3 * time.Second })
	s.crashNode(nodeQ)
	hasReplica := func(group topology.Group) bool { return group.Descriptor.HasMember(nodeQ) }
	s.requireSetup(s.runUntil(progressTimeout, func() bool {
		return !slices.ContainsFunc(s.cluster.GetNode(nodeA).GetEngine().GetTopology().Groups, hasReplica)
	}), "Q still has a replica")
	s.runFor(3 * time.Second)
	s.requireCommitsAfterRestart(nodesWithoutQ...)
}

// newSpareScenario has shard X on lossMembers, and no replica on Q.
func newSpareScenario(t *testing.T) *scenario {
	return newScenario(t, withFixedPlacement, withSpareQ, withReplicas(shardX, lossMembers...), withReplicas(shardY, nodeB, nodeA, nodeP),
		withReplicas(shardZ, nodeP, nodeA, nodeB), withReplicas(coordinatorA, nodeA, nodeB, nodeP), withReplicas(coordinatorB, nodeB, nodeA, nodeP))
}

// loseEntriesHeardByQ lets X and Y commit entries, which only Q hears of. Q then fails.
func (s *scenario) loseEntriesHeardByQ() {
	s.t.Helper()
	s.isolateExcept(nodeX, nodeY, nodeQ)
	s.isolateExcept(nodeY, nodeX, nodeQ)
	index := s.findReplica(nodeX, shardX).CommitIndex
	s.runFor(evidenceDelay)
	s.requireSetup(s.findReplica(nodeX, shardX).CommitIndex > index, "X has committed nothing")
	s.crashNode(nodeQ)
}

// requireWaitForQ fails if the shard serves before Q has returned with its evidence.
func (s *scenario) requireWaitForQ() {
	s.t.Helper()
	s.restoreLinks()
	if s.runUntil(2*absenceDelay, func() bool { return slices.ContainsFunc(lossMembers, s.isServing) }) {
		s.t.Fatal("the shard serves from old disks without the evidence of Q")
	}
	s.restartNode(nodeQ)
	s.requireLossReported(shardX)
}

// The old disks are from before Q's failure. A restart of the shard's members causes another election.
func TestAbsenceStoredAfterRollback(t *testing.T) {
	for _, isAbsentAtOthers := range []bool{false, true} {
		t.Run(fmt.Sprint("isAbsentAtOthers=", isAbsentAtOthers), func(t *testing.T) {
			s := newSpareScenario(t)
			if isAbsentAtOthers {
				s.isolateExcept(nodeQ, nodeX)
				s.runFor(absenceDelay)
			}
			rollBack := s.cloneDisks(nodeX, nodeY)
			s.loseEntriesHeardByQ()
			rollBack()
			s.restoreLinks()
			s.runFor(absenceDelay)
			s.restartNodes(lossMembers...)
			s.requireWaitForQ()
		})
	}
}

// loseEntriesAfterReturnOfQ returns a rollback to disks that have stored an absence of Q, which has ended since.
func (s *scenario) loseEntriesAfterReturnOfQ() (rollBack func()) {
	s.t.Helper()
	s.crashNode(nodeQ)
	s.runFor(absenceDelay)
	for _, member := range lossMembers {
		s.partitionNode(member, nodeA, nodeB, nodeP)
	}
	s.runFor(deliveryDelay)
	rollBack = s.cloneDisks(lossMembers...)
	s.restartNode(nodeQ)
	s.runFor(stepTimeout)
	s.loseEntriesHeardByQ()
	return rollBack
}

func TestOldDisksReviveAbsence(t *testing.T) {
	s := newSpareScenario(t)
	rollBack := s.loseEntriesAfterReturnOfQ()
	s.restartNodes(nodeA, nodeB, nodeP)
	rollBack()
	s.requireWaitForQ()
}

// The old disks are from an earlier absence of Q. The other nodes hear its return, and then neither Q nor the shard.
func TestSecondAbsenceHidesReturn(t *testing.T) {
	s := newSpareScenario(t)
	rollBack := s.loseEntriesAfterReturnOfQ()
	s.runFor(absenceDelay)
	rollBack()
	s.requireWaitForQ()
}

// The cluster is too large for a full mesh. The shard's next leader has never had a link to a fixed witness
// without replicas, and has stored it as absent.
func TestAbsentWitnessGetsNoMarks(t *testing.T) {
	const fixedWitness = 71
	var names []string
	for node := nodeQ + 1; node <= 130; node++ {
		names = append(names, fmt.Sprint("spare-", node))
	}
	s := newScenario(t, func(config *harness.Config) { config.Topology = buildTopology(t, names...) },
		withFixedPlacement, withReplicas(shardX, nodeX, nodeP, nodeQ))
	s.runFor(absenceDelay)
	s.cluster.GetNode(nodeX).GetEngine().RequestPlacement(consensus.PlacementRequest{
		Group: shardX, Previous: []ident.NodeID{nodeX, nodeP, nodeQ}, Next: []ident.NodeID{nodeP, nodeX, nodeQ},
	})
	s.requireSetup(s.runUntil(progressTimeout, func() bool { return s.isServing(nodeP) }), "P does not serve")
	s.runFor(evidenceDelay)
	answer := s.cluster.GetNode(fixedWitness).BroadcastRecoveryStep([]ident.NodeID{fixedWitness}, recovery.Step{})[0]
	s.requireSetup(answer.Err == nil, "the fixed witness has no report")
	evidence := answer.Report.Groups[shardX-1].Evidence
	if term := s.findReplica(nodeP, shardX).Term; len(evidence) == 0 || evidence[0].Term != term {
		t.Fatalf("the fixed witness has the evidence %+v, expected a mark of term %d", evidence, term)
	}
}

// Q gets a replica while its frames do not reach X and Y.
func TestAbsenceOutlastsNewReplica(t *testing.T) {
	s := newSpareScenario(t)
	s.runFor(stepTimeout)
	s.cutLink(nodeQ, nodeX)
	s.cutLink(nodeQ, nodeY)
	s.runFor(absenceDelay)
	s.cluster.GetNode(nodeP).GetEngine().RequestPlacement(consensus.PlacementRequest{
		Group: shardZ, Previous: []ident.NodeID{nodeP, nodeA, nodeB}, Next: []ident.NodeID{nodeP, nodeA, nodeQ},
	})
	s.runFor(stepTimeout)
	s.requireSetup(len(s.getStatus(nodeQ).Groups) == 1, "Q has no replica")
	rollBack := s.cloneDisks(nodeX, nodeY)
	s.loseEntriesHeardByQ()
	rollBack()
	s.restoreLinks()
	s.restartNode(nodeQ)
	s.requireLossReported(shardX)
}

// Only the members hear the return of Q, which is the case in docs/reference/limits.md. The shard serves until Q returns again.
func TestReturnedNodeDropsEvidence(t *testing.T) {
	s := newSpareScenario(t)
	s.partitionNode(nodeQ, nodeA, nodeB, nodeP)
	s.loseEntriesAfterReturnOfQ()()
	s.restoreLinks()
	s.requireSetup(s.runUntil(progressTimeout, func() bool { return slices.ContainsFunc(lossMembers, s.isServing) }), "the shard does not serve")
	s.restartNode(nodeQ)
	s.requireLossReported(shardX)
}
