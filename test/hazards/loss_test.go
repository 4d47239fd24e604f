package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// In these tests one group has its replicas on lossMembers, and lossWitnesses are the other nodes.
var (
	lossMembers   = []ident.NodeID{nodeX, nodeY, nodeZ}
	lossWitnesses = []ident.NodeID{nodeA, nodeB, nodeP, nodeQ}
)

// evidenceDelay lets every witness receive and store its evidence, and a lease end.
const evidenceDelay = 2 * time.Second

func newLossScenario(t *testing.T) *scenario {
	return newScenario(t, withFixedPlacement, withReplicas(shardX, lossMembers...))
}

// cloneDisks returns a function that restarts nodes with their present disks.
func (s *scenario) cloneDisks(nodes ...ident.NodeID) (rollBack func()) {
	var disks []*memdisk.Disk
	for _, node := range nodes {
		disks = append(disks, s.cluster.GetNode(node).CloneDisk())
	}
	return func() {
		for index, node := range nodes {
			s.restartOnDisk(node, disks[index])
		}
	}
}

// rollBackBriefly calls rollBack, so that nodes answer from old disks for duration. It then stops them, and returns
// their present disks to them.
func (s *scenario) rollBackBriefly(rollBack func(), duration time.Duration, nodes ...ident.NodeID) {
	var disks []*memdisk.Disk
	for _, node := range nodes {
		s.crashNode(node)
		disks = append(disks, s.cluster.GetNode(node).GetDisk())
	}
	rollBack()
	s.runFor(duration)
	for index, node := range nodes {
		s.crashNode(node)
		s.cluster.GetNode(node).ReplaceDisk(disks[index])
	}
}

func (s *scenario) restartNodes(nodes ...ident.NodeID) {
	for _, node := range nodes {
		s.restartNode(node)
	}
}

func (s *scenario) restartOnDisk(node ident.NodeID, disk *memdisk.Disk) {
	s.crashNode(node)
	s.cluster.GetNode(node).ReplaceDisk(disk)
	s.cluster.GetNode(node).Start()
}

func (s *scenario) wipeDisks(nodes ...ident.NodeID) {
	for _, node := range nodes {
		s.restartOnDisk(node, memdisk.New())
	}
}

// commitWithoutZ sets x to 1 while Z is isolated. The result rolls X and Y back to before that, and restores all links.
func (s *scenario) commitWithoutZ() (loseCommit func()) {
	s.t.Helper()
	rollBack := s.cloneDisks(nodeX, nodeY)
	// Z then has the longest remaining log, and leads although it has not restarted.
	s.runFor(time.Second)
	s.partitionNode(nodeZ, nodeX, nodeY)
	writer := s.beginRoot(nodeA)
	writer.writeRecords(1, x)
	writer.commitTransaction()
	return func() {
		rollBack()
		s.restoreLinks()
	}
}

func (s *scenario) isolateLossMembers() {
	for _, member := range lossMembers {
		s.partitionNode(member, lossWitnesses...)
	}
}

func (s *scenario) hasLoss(node ident.NodeID, group ident.GroupID) bool {
	return s.getStatus(node).Progress[group].Loss.Witness != 0
}

func (s *scenario) requireLossReported(group ident.GroupID) {
	s.t.Helper()
	for _, node := range lossMembers {
		isReported := s.runUntil(progressTimeout, func() bool { return s.hasLoss(node, group) })
		if !isReported || s.getStatus(node).IsReady {
			s.t.Fatalf("node %d is ready or reports no loss in group %d", node, group)
		}
	}
}

// requireNoStaleRead fails if a read of x through B within timeout returns another value than 1.
func (s *scenario) requireNoStaleRead(timeout time.Duration) {
	s.t.Helper()
	for end := s.cluster.GetTime() + timeout; s.cluster.GetTime() < end && !s.t.Failed(); s.runFor(retryInterval) {
		s.submitBody(nodeB, protocol.Request{Kind: protocol.RequestRun}, func(a *activity.Activity) error {
			value, err := a.Access(a.GetContext(), x.shard, x.newGet())
			if err == nil && value.Counter != 1 {
				s.t.Errorf("the shard serves x=%d after it lost the commit of 1", value.Counter)
			}
			return err
		})
	}
}

func TestLostEntriesServed(t *testing.T) {
	s := newLossScenario(t)
	loseCommit := s.commitWithoutZ()
	s.runFor(evidenceDelay)
	loseCommit()
	s.requireNoStaleRead(stepTimeout)
	s.requireLossReported(shardX)
	// The refusal is part of the group's state, so it needs no witness after a restart.
	s.wipeDisks(nodeB)
	for _, member := range lossMembers {
		s.partitionNode(member, nodeA, nodeP, nodeQ)
		s.restartNode(member)
	}
	s.requireNoStaleRead(progressTimeout)
}

// Only A hears X, and only in the frames of the transaction.
func TestReplyWithoutEvidence(t *testing.T) {
	s := newLossScenario(t)
	rollBack := s.cloneDisks(lossMembers...)
	s.partitionNode(nodeX, nodeB, nodeP, nodeQ)
	call := s.submitBody(nodeA, protocol.Request{Kind: protocol.RequestRun}, func(a *activity.Activity) error {
		return putRecords(a, false, 1, []record{x})
	})
	s.requireSetup(s.waitForResponse(call).Err == nil, "the write of x failed")
	rollBack()
	s.restoreLinks()
	s.requireLossReported(shardX)
}

func TestEvidenceNotStored(t *testing.T) {
	s := newLossScenario(t)
	loseCommit := s.commitWithoutZ()
	s.runFor(evidenceDelay)
	for _, witness := range lossWitnesses {
		s.restartNode(witness)
	}
	loseCommit()
	s.requireLossReported(shardX)
}

// B has no evidence of the lost commit, and the answers of the nodes that have are delayed.
func TestLeaderServesBeforeEvidence(t *testing.T) {
	s := newLossScenario(t)
	s.partitionNode(nodeB, nodeX)
	loseCommit := s.commitWithoutZ()
	s.runFor(evidenceDelay)
	releaseLinks := s.holdLinks(nodeZ, nodeA, nodeP, nodeQ)
	loseCommit()
	s.requireNoStaleRead(550 * time.Millisecond)
	releaseLinks()
	s.requireLossReported(shardX)
}

// The witnesses answer from old disks, so the group serves. They then return with their evidence, and receive the marks
// of a later term.
func TestEvidenceReplacedUnchecked(t *testing.T) {
	s := newLossScenario(t)
	rollBackWitnesses := s.cloneDisks(lossWitnesses...)
	loseCommit := s.commitWithoutZ()
	s.runFor(evidenceDelay)
	s.rollBackBriefly(func() { rollBackWitnesses(); loseCommit() }, progressTimeout, lossWitnesses...)
	s.requireSetup(slices.ContainsFunc(lossMembers, s.isServing), "the shard does not serve")
	s.restartNodes(lossWitnesses...)
	s.requireLossReported(shardX)
}

// The whole cluster starts again from its first disks, and the group gets further in its first term than before. The
// witnesses then return with their evidence.
func TestRepeatedTermHidesLoss(t *testing.T) {
	s := newLossScenario(t)
	s.commitWriter(x)
	s.runFor(evidenceDelay)
	s.rollBackBriefly(func() {
		for _, node := range s.cluster.GetNodes() {
			disk := memdisk.New()
			s.requireSetup(disk.SaveState(node.GetDisk().GetState()) == nil, "the instance is not saved")
			s.restartOnDisk(node.GetID(), disk)
		}
	}, 3*progressTimeout, lossWitnesses...)
	s.requireSetup(slices.ContainsFunc(lossMembers, s.isServing), "the shard does not serve")
	// A running member would exit, because the witnesses know a process of its node with the same counter.
	s.restartNodes(slices.Concat(lossMembers, lossWitnesses)...)
	s.requireLossReported(shardX)
}

// X takes itself for the leader, and receives evidence of its successor's entries.
func TestDeposedLeaderReportsLoss(t *testing.T) {
	s := newLossScenario(t)
	s.partitionNode(nodeX, nodeY, nodeZ)
	s.setClockRate(nodeX, 0.1)
	if s.runUntil(progressTimeout, func() bool { return s.hasLoss(nodeX, shardX) }) {
		t.Fatal("a deposed leader reports a loss")
	}
}

// X and Y return with committed entries that the recovered log lacks.
func TestEarlierGenerationRejoins(t *testing.T) {
	s := newLossScenario(t)
	s.commitWriter(x2)
	s.commitWithoutZ()
	for range 20 {
		s.commitWriter(x)
	}
	s.crashNode(nodeX)
	s.crashNode(nodeY)
	s.restoreLinks()
	s.runFor(time.Second)
	s.recoverAt(nodeZ)
	s.runFor(stepTimeout)
	for range 40 {
		s.commitWriter(x2)
	}
	s.requireCommittedValue(0, x)
	s.restartNode(nodeX)
	s.restartNode(nodeY)
	s.requireStopped(nodeX, nodeY)
	s.wipeDisks(nodeX, nodeY)
	s.runFor(progressTimeout)
	if !s.getStatus(nodeX).IsSettled {
		t.Fatal("X does not lead the recovered shard")
	}
	// Two generations may have different entries with one term and index, which no comparison would find.
	if len(s.getStatus(nodeX).DivergedGroups) > 0 {
		t.Fatal("X has joined the new generation with its old log")
	}
	s.requireCommittedValue(0, x)
	s.requireCommittedValue(1, x2)
}

// returnAfterOldDisks lets Y, with an empty disk, recover from Z and from an old disk of X. X then returns with the newest log.
func (s *scenario) returnAfterOldDisks() {
	s.t.Helper()
	rollBack := s.cloneDisks(nodeX)
	s.commitWithoutZ()
	s.runFor(evidenceDelay)
	s.rollBackBriefly(func() {
		rollBack()
		s.wipeDisks(nodeY)
		s.restoreLinks()
	}, stepTimeout, nodeX)
	s.requireNoStaleRead(stepTimeout)
	s.requireSetup(s.hasLoss(nodeZ, shardX), "Z reports no loss")
	s.restartNode(nodeX)
	s.requireNoStaleRead(stepTimeout)
}

func TestNewestReplicaRefusesRecovery(t *testing.T) {
	s := newLossScenario(t)
	s.returnAfterOldDisks()
	s.recoverAt(nodeX)
	s.requireCommittedValue(1, x)
}

// Z crashes before its store has the descriptor of the plan.
func TestForcedDescriptorAnnouncedEarly(t *testing.T) {
	s := newLossScenario(t)
	s.commitWriter(x)
	s.runFor(time.Second)
	s.crashNode(nodeX)
	s.crashNode(nodeY)
	s.runFor(time.Second)
	survivor := s.cluster.GetNode(nodeZ)
	survivor.StallStore(progressTimeout)
	s.recoverAt(nodeZ)
	s.runFor(time.Second)
	s.cloneDisks(nodeZ)()
	survivor.StallStore(0)
	s.waitUntilServing(nodeZ)
	s.requireCommittedValue(1, x)
}

func TestRecoveryAcceptsLaterLoss(t *testing.T) {
	s := newLossScenario(t)
	for range 2 {
		s.commitWriter(x)
		s.wipeDisks(lossMembers...)
		s.requireBlankQuorum(shardX, lossMembers...)
		s.recoverAt(nodeX)
		s.runFor(stepTimeout)
		s.waitUntilSettled()
	}
	// Old disks are not blank, so only the evidence shows their loss.
	rollBack := s.cloneDisks(lossMembers...)
	s.commitWriter(x)
	s.runFor(time.Second)
	rollBack()
	s.requireLossReported(shardX)
}

func TestRecoveredCoordinatorRepeatsTerm(t *testing.T) {
	s := newScenario(t, withReplicas(coordinatorA, nodeA, nodeY, nodeZ))
	for range 3 {
		s.restartNode(nodeA)
		s.waitUntilSettled()
	}
	earlier := s.beginRoot(nodeA)
	earlierID := earlier.activity.GetTransactionID()
	earlier.writeRecords(1, x)
	earlier.commitTransaction()
	s.wipeDisks(nodeA, nodeY, nodeZ)
	s.requireBlankQuorum(coordinatorA, nodeA, nodeY, nodeZ)
	s.recoverAt(nodeA)
	s.runFor(stepTimeout)
	if term := s.getStatus(nodeA).Progress[coordinatorA].LastServedTerm; term <= uint64(earlierID.Term) {
		t.Fatalf("the coordinator serves in term %d after transaction %s", term, earlierID)
	}
	later := s.beginRoot(nodeA)
	later.writeRecords(2, x)
	later.commitTransaction()
	s.requireCommittedValue(2, x)
}

// rebuildCluster commits x=1, and then x=2 in a new cluster with the same configuration. The result restarts P with its earlier disk.
func (s *scenario) rebuildCluster() (startEarlierDisk func()) {
	s.t.Helper()
	// The earlier log gets the higher term.
	s.restartNode(nodeX)
	s.waitUntilSettled()
	s.commitWriter(x)
	s.runFor(time.Second)
	startEarlierDisk = s.cloneDisks(nodeP)
	s.wipeDisks(slices.Concat(lossMembers, lossWitnesses)...)
	s.startBootstrap()
	s.waitUntilSettled()
	s.requireSetup(s.tryWriter(progressTimeout, 2, x).Err == nil, "the write of x failed")
	return startEarlierDisk
}

func TestEarlierInstanceRejoins(t *testing.T) {
	s := newScenario(t)
	s.rebuildCluster()()
	s.runFor(progressTimeout)
	if !s.cluster.GetNode(nodeP).WasSuperseded() || !s.getStatus(nodeX).IsReady {
		t.Fatal("P has not stopped, or has disturbed X")
	}
	s.requireCommittedValue(2, x)
}

// For half a second X, with an empty disk, hears only P, which has a disk of the earlier instance.
func TestNewDirectoryJoinsFirstPeer(t *testing.T) {
	s := newScenario(t)
	startEarlierDisk := s.rebuildCluster()
	others := []ident.NodeID{nodeA, nodeB, nodeY, nodeZ, nodeQ}
	s.partitionNode(nodeP, others...)
	s.partitionNode(nodeX, others...)
	startEarlierDisk()
	s.wipeDisks(nodeX)
	s.runFor(500 * time.Millisecond)
	s.requireSameInstance(nodeX, nodeB)
}

// Most nodes have empty disks and do not hear B, and an operator runs the bootstrap command.
func TestInstanceCreatedBesideExisting(t *testing.T) {
	s := newScenario(t)
	wiped := []ident.NodeID{nodeA, nodeX, nodeY, nodeZ, nodeP, nodeQ}
	s.partitionNode(nodeB, wiped...)
	s.wipeDisks(wiped...)
	s.startBootstrap()
	s.runFor(progressTimeout)
	s.requireSameInstance(nodeA, nodeB)
}

// requireSameInstance restores the links, and fails unless node then has the present instance of reference.
func (s *scenario) requireSameInstance(node, reference ident.NodeID) {
	s.t.Helper()
	expected := s.getStatus(reference).Instance
	s.restoreLinks()
	s.runFor(progressTimeout)
	if actual := s.cluster.GetNode(node).CloneDisk().GetState().Instance; actual != expected {
		s.t.Fatalf("node %d has instance %q, expected %q", node, actual, expected)
	}
}

// Z has committed descriptors, whose entries B and Y lose. They continue after reports from an old disk of Z.
func TestDivergentReplicaReturns(t *testing.T) {
	s := newScenario(t, withFixedPlacement, withReplicas(coordinatorB, nodeB, nodeY, nodeZ))
	s.runFor(progressTimeout)
	rollBack := s.cloneDisks(nodeB, nodeY, nodeZ)
	s.cluster.GetNode(nodeB).GetEngine().RequestPlacement(
		consensus.PlacementRequest{Group: coordinatorB, Previous: []ident.NodeID{nodeB, nodeY, nodeZ}, Next: []ident.NodeID{nodeB, nodeZ, nodeY}})
	s.runFor(time.Second)
	getMemberState := func() topology.MemberState {
		return s.getStatus(nodeZ).Topology.GetGroup(coordinatorB).Descriptor.GetMemberState(nodeZ)
	}
	s.rollBackBriefly(rollBack, stepTimeout, nodeZ)
	s.runFor(stepTimeout)
	s.restartNode(nodeZ)
	s.runFor(progressTimeout)
	if getMemberState() != topology.MemberVoter || s.hasLoss(nodeB, coordinatorB) {
		t.Fatalf("Z is no voter, or B reports a loss: %+v", s.getStatus(nodeZ).Groups)
	}
	s.crashNode(nodeY)
	if !slices.Contains(s.getStatus(nodeZ).DivergedGroups, coordinatorB) {
		t.Fatal("Z has not noticed that B lacks its committed entries")
	}
	writer := s.beginRoot(nodeB)
	writer.writeRecords(1, x)
	writer.commitTransaction()
}

// X leads nothing but its shard, so no other leader's proposal starts its next round.
func TestFailedLeaderUsesRound(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	root.readRecord(x)
	s.runFor(deliveryDelay)
	disk := s.cluster.GetNode(nodeX).GetDisk()
	disk.DamageRange(consensus.GetKeyRange(shardX))
	// The lock of x is in the leader's batch when the read of x2 fails.
	root.startAccess(x, x.newPut(1))
	root.tryRead(x2)
	root.abortTransaction()
	isRepaired := s.runUntil(progressTimeout, func() bool { return !disk.HasDamagedStore() })
	s.requireSetup(isRepaired, "the store of X is still damaged")
	s.runFor(progressTimeout)
	if response := s.tryWriter(stepTimeout, 1, x2); response.Err != nil {
		t.Errorf("a write at the repaired leader failed: %v", response.Err)
	}
}

// withSpareQ leaves Q in the cluster file, without a replica.
func withSpareQ(config *harness.Config) {
	for _, group := range config.Topology.Groups {
		withReplicas(group.ID, group.Replicas[0], nodeP, group.Replicas[0]%nodeZ+1)(config)
	}
}

func TestInstanceCreatedWithoutSpareNode(t *testing.T) {
	s := newScenario(t, withSpareQ)
	wiped := []ident.NodeID{nodeA, nodeB, nodeX, nodeY, nodeZ, nodeP}
	s.runFor(time.Second)
	s.partitionNode(nodeQ, wiped...)
	s.wipeDisks(wiped...)
	s.startBootstrap()
	s.runFor(progressTimeout)
	s.requireSameInstance(nodeA, nodeQ)
}

// Z is silent until the shard starts to replace it. Y then fails, and Z returns.
func TestReplacementLeavesTwoVoters(t *testing.T) {
	for epoch := uint64(1); epoch <= 4; epoch++ {
		t.Run(fmt.Sprint("epoch=", epoch), func(t *testing.T) {
			s := newScenario(t, withReplicas(shardX, lossMembers...), func(config *harness.Config) { config.Settings.ReplacementDelay = 3 * time.Second })
			s.cluster.GetNode(nodeZ).Pause()
			s.requireSetup(s.runUntil(progressTimeout, func() bool { return s.getReplica(nodeX).Epoch == epoch }), "the replacement has not started")
			s.crashNode(nodeY)
			s.cluster.GetNode(nodeZ).Resume()
			if response := s.tryWriter(progressTimeout, 1, x); response.Err != nil {
				t.Fatalf("a write fails with one node down: %v", response.Err)
			}
		})
	}
}
