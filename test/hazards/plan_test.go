package hazards

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/gap"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// applyAt runs recover --apply at gateway.
func (s *scenario) applyAt(gateway ident.NodeID) recovery.Result {
	s.t.Helper()
	request := s.newRecoverRequest(gateway)
	request.AllowsApply = true
	result, err := s.cluster.GetNode(gateway).Recover(request)
	s.requireSetup(err == nil && result.Plan != nil, "the command has the result %+v: %v", result, err)
	return result
}

// commitAtA sets records to 1 in a transaction of coordinator A.
func (s *scenario) commitAtA(records ...record) clock.Timestamp {
	s.t.Helper()
	writer := s.beginRoot(nodeA)
	writer.writeRecords(1, records...)
	return writer.commitTransaction().Timestamp
}

// logUnreplicatedDecision lets A log the commit of x and y, which no follower receives. It returns a bound of the timestamp.
func (s *scenario) logUnreplicatedDecision() (before clock.Timestamp) {
	writer := s.beginRoot(nodeA)
	writer.writeRecords(1, x, y)
	s.runFor(deliveryDelay)
	s.partitionNode(nodeA, nodeB, nodeZ)
	before = s.getNow(nodeA)
	writer.unparkBody()
	s.runFor(deliveryDelay)
	return before
}

// The next leader commits only its empty entry, which replaces A's decision, and is lost.
func TestRecoveryRevivesReplacedDecision(t *testing.T) {
	s := newCoordinatorLossScenario(t)
	s.logUnreplicatedDecision()
	s.crashNode(nodeA)
	earlierTerm := s.findReplica(nodeZ, coordinatorA).LastTerm
	s.requireSetup(s.cluster.RunUntil(progressTimeout, func() bool { return s.findReplica(nodeZ, coordinatorA).LastTerm > earlierTerm }),
		"Z gets no entry of a later leader")
	s.cutLink(nodeB, nodeZ)
	s.runFor(deliveryDelay)
	lost, follower := s.findReplica(nodeB, coordinatorA), s.findReplica(nodeZ, coordinatorA)
	s.requireSetup(lost.CommitIndex == follower.LastIndex && lost.LastIndex > follower.LastIndex, "B has %+v, and Z %+v", lost, follower)
	s.crashNode(nodeB)
	s.restoreLinks()
	s.restartNode(nodeA)
	s.runFor(deliveryDelay)
	s.requireSetup(s.applyAt(nodeP).IsApplied, "the plan is refused")
	s.wipeDisks(nodeB)
	s.requireCommittedValue(0, x, y)
	if term := s.findReplica(nodeZ, coordinatorA).Term; term <= lost.Term {
		t.Fatalf("the coordinator serves in term %d, and the lost leader has used term %d", term, lost.Term)
	}
}

// A lost node may have had votes that no report shows, also in a group whose plan assumes no disk.
func TestLosslessPlanKeepsTerm(t *testing.T) {
	s := newLossScenario(t)
	s.runFor(evidenceDelay)
	s.crashNode(nodeX)
	earlierTerm := s.getReplica(nodeY).Term
	result := s.applyAt(nodeP)
	s.requireSetup(result.IsApplied && len(result.Plan.ListAssumedNodes()) == 0, "the result is %+v", result.Plan)
	s.waitUntilServing(nodeY, nodeZ)
	if term := s.getReplica(nodeY).Term; term < earlierTerm+1024 {
		t.Fatalf("the shard serves in term %d after a recovery in term %d", term, earlierTerm)
	}
}

// X and Y commit the promotion of P. Z and P get that descriptor from Y, and no entry from X.
func TestPromotionHidesLostQuorum(t *testing.T) {
	s := newLossScenario(t)
	s.runFor(evidenceDelay)
	for _, node := range append([]ident.NodeID{nodeZ}, lossWitnesses...) {
		s.cluster.GetLink(nodeX, node).Fault.ExtraDelay = deliveryDelay
	}
	s.cluster.GetNode(nodeX).GetEngine().RequestPlacement(
		consensus.PlacementRequest{Group: shardX, Previous: lossMembers, Next: []ident.NodeID{nodeX, nodeY, nodeP}})
	s.requireSetup(s.cluster.RunUntil(progressTimeout, func() bool {
		return len(s.getStatus(nodeZ).Topology.GetGroup(shardX).Descriptor.Voters) == 4
	}), "X does not promote P")
	for _, node := range append([]ident.NodeID{nodeZ}, lossWitnesses...) {
		s.holdLinks(node, nodeX)
	}
	committedIndex := s.getReplica(nodeX).CommitIndex
	s.crashNode(nodeX)
	s.crashNode(nodeY)
	s.requireSetup(max(s.getReplica(nodeZ).LastIndex, s.getReplica(nodeP).LastIndex) < committedIndex, "Z or P has every entry")
	if plan := s.planRecovery(nodeZ); !plan.MayLoseCommits {
		t.Fatalf("the plan is %+v, although X and Y have committed entries that no other node has", plan)
	}
}

// restartWithoutWitness restarts the voters of shard X, which then wait for the evidence of B.
func (s *scenario) restartWithoutWitness(restart func()) {
	s.crashNode(nodeB)
	restart()
	s.runFor(stepTimeout)
	s.requireSetup(!slices.ContainsFunc(lossMembers, s.isServing), "shard X serves")
}

// Only B has evidence of the commit that the voters have lost.
func TestPlanGivesUpEvidenceSilently(t *testing.T) {
	s := newLossScenario(t)
	rollBack := s.cloneDisks(nodeA, nodeX, nodeY, nodeZ, nodeP, nodeQ)
	timestamp := s.commitAtA(x)
	s.runFor(evidenceDelay)
	s.restartWithoutWitness(rollBack)
	if assumed := s.planRecovery(nodeP).Assumed; !slices.Equal(slices.Sorted(slices.Values(assumed)), lossMembers) {
		t.Fatalf("the plan assumes the disks of %v, expected %v", assumed, lossMembers)
	}
	s.runFor(progressTimeout)
	s.requireReportedCommit(timestamp, shardX)
}

// The disks are current. An open intent and an undelivered commit must make no gap, and no replica is given up.
func TestAssumedDisksReportGap(t *testing.T) {
	s := newLossScenario(t)
	s.beginRoot(nodeA).writeRecords(1, x2, z)
	writer := s.beginRoot(nodeA)
	writer.writeRecords(1, x, y)
	s.partitionNode(nodeA, lossMembers...)
	writer.commitTransaction()
	s.restartWithoutWitness(func() { s.restartNodes(nodeA, nodeX, nodeY, nodeZ, nodeP, nodeQ) })
	s.restoreLinks()
	result := s.applyAt(nodeP)
	s.requireSetup(result.IsApplied, "the plan %+v is refused", result.Plan)
	s.wipeDisks(nodeB)
	s.requireCommittedValue(1, x, y)
	s.requireNoGaps(shardX, shardY, shardZ)
	for _, group := range result.Plan.Groups {
		if len(group.SetAside) > 0 {
			t.Fatalf("the plan of group %d sets replicas aside on %v", group.ID, group.SetAside)
		}
	}
}

// Y has an old disk, and the reports have no evidence, as if only the lost X had stored any.
func TestAssumedDiskHidesPartialTransaction(t *testing.T) {
	s := newLossScenario(t)
	rollBack := s.cloneDisks(nodeY)
	s.partitionNode(nodeZ, nodeX, nodeY)
	timestamp := s.commitAtA(x, y)
	s.runFor(stepTimeout)
	s.crashNode(nodeX)
	rollBack()
	s.restoreLinks()
	gateway := s.cluster.GetNode(nodeP)
	request := recovery.Request{Lost: []ident.NodeID{nodeX}, AllowsApply: true}
	result, err := recovery.Run(gateway.GetEngine().GetTopology(), request, func(nodes []ident.NodeID, step recovery.Step) []recovery.Answer {
		answers := gateway.BroadcastRecoveryStep(nodes, step)
		for _, answer := range answers {
			for index := range answer.Report.Groups {
				answer.Report.Groups[index].Evidence = nil
			}
		}
		return answers
	})
	s.requireSetup(result.IsApplied, "the plan %+v is refused: %v", result.Plan, err)
	s.requireCoveredCommit(timestamp, shardX)
}

// B and Z abort the transaction at shard Y, and are lost. A's log then commits it at shard X.
func TestRevivedDecisionLiesInNoGap(t *testing.T) {
	s := newCoordinatorLossScenario(t)
	before := s.logUnreplicatedDecision()
	s.partitionNode(nodeX, nodeB, nodeZ)
	s.partitionNode(nodeP, nodeB, nodeZ)
	s.partitionNode(nodeY, nodeA)
	s.runFor(stepTimeout)
	s.recoverWithout(nodeB, nodeZ)
	s.wipeDisks(nodeB)
	s.requireCommittedValue(1, x)
	s.requireCommittedValue(0, y)
	s.requireCoveredCommit(before+clock.Timestamp(time.Microsecond), shardX, shardY)
}

// X still acts as the leader of its shard when it receives a commit whose intent only its successor had.
func TestDeposedLeaderHidesGap(t *testing.T) {
	s := newLossScenario(t)
	s.commitWriter(x2)
	s.runFor(deliveryDelay)
	deposed := s.cluster.GetNode(nodeX)
	deposed.Pause()
	for _, node := range []ident.NodeID{nodeY, nodeZ} {
		s.partitionNode(node, nodeX, nodeB, nodeP, nodeQ)
	}
	s.partitionNode(nodeA, nodeX)
	s.waitUntilServing(nodeY, nodeZ)
	s.runFor(stepTimeout)
	s.beginRoot(nodeA).tryRead(x2)
	writer := s.beginRoot(nodeA)
	writer.writeRecords(1, x, y)
	s.partitionNode(nodeA, nodeY, nodeZ)
	timestamp := writer.commitTransaction().Timestamp
	for _, node := range []ident.NodeID{nodeA, nodeY, nodeZ} {
		s.crashNode(node)
	}
	s.runFor(stepTimeout)
	deposed.Resume()
	s.runFor(stepTimeout)
	s.requireReportedCommit(timestamp, shardX)
}

// The second voter of a damaged source fails before the shard has a leader, so a second plan replaces the first.
func TestSecondPlanDropsGap(t *testing.T) {
	s := newScenario(t, withFixedPlacement, withFrequentCheckpoints, withReplicas(shardX, lossMembers...))
	timestamp := s.commitAtA(x, y)
	s.commitWriter(x2)
	s.loseXAndY()
	s.crashNode(nodeZ)
	s.cluster.GetNode(nodeZ).GetDisk().DamageRange(storage.GetPointRange(consensus.GetKeyRange(shardX).Lower))
	s.restartNode(nodeZ)
	s.runFor(deliveryDelay)
	plan := s.planRecovery(nodeZ)
	s.requireSetup(plan.IsCheckpointDamaged, "the plan is %+v", plan)
	s.recoverAt(nodeZ)
	s.crashNode(plan.Descriptor.Voters[1])
	s.runFor(stepTimeout)
	s.wipeDisks(nodeX, nodeY)
	s.recoverAt(nodeZ)
	isExpected := func(g gap.Gap) bool { return g.Causes&gap.LostRecords != 0 && g.Contains(coordinatorA, timestamp) }
	if gaps := s.getGapReport(shardX).Gaps; !slices.ContainsFunc(gaps, isExpected) {
		t.Fatalf("the gaps are %+v, expected lost records at %d", gaps, timestamp)
	}
}

// The source has its manifest and not its machine's state. A later entry installs a write that only that state has.
func TestSalvagedShardStopsNode(t *testing.T) {
	s := newScenario(t, withFixedPlacement, withReplicas(shardX, lossMembers...), func(config *harness.Config) {
		config.Settings.CheckpointInterval, config.Settings.CheckpointBytes = time.Second, 4096
	})
	for range 100 {
		s.commitWriter(x2)
	}
	writer := s.beginRoot(nodeA)
	writer.writeRecords(1, x, y)
	voteIndex := s.getReplica(nodeX).CommitIndex
	s.requireSetup(s.runUntil(stepTimeout, func() bool { return s.getReplica(nodeZ).CheckpointIndex >= voteIndex }), "Z writes no checkpoint")
	timestamp := writer.commitTransaction().Timestamp
	s.runFor(deliveryDelay)
	crashNodes(lossMembers...)(s)
	keys := consensus.GetKeyRange(shardX)
	s.cluster.GetNode(nodeZ).GetDisk().DamageRange(storage.KeyRange{Lower: append(keys.Lower, 0), Upper: keys.Upper})
	s.restartNode(nodeZ)
	s.recoverAt(nodeP)
	if s.cluster.RunFor(stepTimeout); s.cluster.GetFailure() != nil {
		t.Fatalf("the recovery stops a node: %v", s.cluster.GetFailure())
	}
	if count := len(s.cluster.GetNode(nodeZ).GetDisk().ListSetAside()); count != 1 {
		t.Errorf("Z has set aside %d replicas, expected one with the entries that the salvage skips", count)
	}
	s.requireCoveredCommit(timestamp, shardX)
}
