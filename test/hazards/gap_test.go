package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/engine/gap"
	"github.com/galloway-freight/fencetx/internal/engine/inspection"
	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// withFrequentCheckpoints makes a restart and a snapshot transfer use the checkpoint of the latest state.
func withFrequentCheckpoints(config *harness.Config) { config.Settings.CheckpointBytes = 1 }

// newCoordinatorLossScenario has coordinator A on A, B and Z.
func newCoordinatorLossScenario(t *testing.T) *scenario {
	return newScenario(t, withFixedPlacement, withFrequentCheckpoints, withReplicas(coordinatorA, nodeA, nodeB, nodeZ))
}

func (s *scenario) recoverWithout(nodes ...ident.NodeID) {
	s.t.Helper()
	for _, node := range nodes {
		s.crashNode(node)
	}
	s.restoreLinks()
	s.recoverAt(nodeP)
}

// getGapReport waits until every shard has a complete report.
func (s *scenario) getGapReport(shard ident.GroupID) gap.Report {
	s.t.Helper()
	var reports map[ident.GroupID]gap.Report
	if !s.runUntil(progressTimeout, func() bool { reports = s.cluster.GetGapReports(); return len(reports) == 3 }) {
		s.t.Fatalf("only the reports %+v are complete", reports)
	}
	return reports[shard]
}

// requireGap fails unless the gap of shardID for coordinator A has an accepted loss and causes, covers a commit at
// timestamp, and has writes. A gap for another coordinator must have only the accepted loss.
func (s *scenario) requireGap(shardID ident.GroupID, causes gap.Causes, timestamp clock.Timestamp, writes ...string) gap.Gap {
	s.t.Helper()
	report := s.getGapReport(shardID)
	causes |= gap.AcceptedLoss
	if len(report.Gaps) == 0 || report.Gaps[0].Causes != causes || !report.Gaps[0].Contains(coordinatorA, timestamp) {
		s.t.Fatalf("shard %d has the gaps %+v, expected one with the causes %v around %d",
			shardID, report.Gaps, causes.ListNames(), timestamp)
	}
	for _, other := range report.Gaps[1:] {
		if other.Coordinator == coordinatorA || other.Causes != gap.AcceptedLoss {
			s.t.Fatalf("shard %d has the further gap %+v, expected only an accepted loss of another coordinator", shardID, other)
		}
	}
	var exported []string
	err := shard.ExportIntents(func(item inspection.ExportedItem) error {
		exported = append(exported, fmt.Sprintf("%s=%d", item.Key.Name, item.Value.Counter))
		return nil
	}, report.Intents...)
	if err != nil || !slices.Equal(exported, writes) {
		s.t.Fatalf("shard %d exports %v with the error %v, expected %v", shardID, exported, err, writes)
	}
	return report.Gaps[0]
}

func (s *scenario) requireNoGaps(shards ...ident.GroupID) {
	s.t.Helper()
	for _, shard := range shards {
		if gaps := s.getGapReport(shard).Gaps; len(gaps) > 0 {
			s.t.Fatalf("shard %d reports the gaps %+v", shard, gaps)
		}
	}
}

// restartShardsAfterCommit makes each shard continue from its log and its checkpoint, under a new leader.
func (s *scenario) restartShardsAfterCommit() {
	s.t.Helper()
	s.runFor(stepTimeout)
	for _, node := range s.cluster.GetNodes() {
		if node.IsRunning() {
			s.restartNode(node.GetID())
		}
	}
	s.runFor(stepTimeout)
}

func (s *scenario) discardGaps(shards ...ident.GroupID) {
	for _, node := range s.cluster.GetNodes() {
		for index := 0; index < len(shards) && node.IsRunning(); index++ {
			node.GetEngine().DiscardGaps(shards[index])
		}
	}
	s.runFor(deliveryDelay)
}

// tearByLostDecision commits x and y. Shard Y does not receive the decision, and the recovered coordinator lacks it.
func (s *scenario) tearByLostDecision() clock.Timestamp {
	s.t.Helper()
	writer := s.beginRoot(nodeA)
	writer.writeRecords(1, x, y)
	s.partitionNode(nodeZ, nodeA, nodeB)
	s.partitionNode(nodeY, nodeA, nodeB)
	timestamp := writer.commitTransaction().Timestamp
	s.runFor(deliveryDelay)
	s.recoverWithout(nodeA, nodeB)
	return timestamp
}

func TestLostDecisionTearsCommit(t *testing.T) {
	s := newCoordinatorLossScenario(t)
	writer := s.beginRoot(nodeA)
	writer.writeRecords(1, x2, z)
	earlier := writer.commitTransaction().Timestamp
	s.runFor(deliveryDelay)
	timestamp := s.tearByLostDecision()
	if s.requireGap(shardX, gap.LostDecisions, timestamp).From < earlier {
		t.Fatal("the gap covers a commit that the coordinator has kept")
	}
	s.requireGap(shardY, gap.AbortedIntents, timestamp, "y=1")
	s.requireGap(shardZ, 0, timestamp)
}

// Shard X has no intent about which it would ask, and misses the first messages of the recovered coordinator.
func TestIdleShardMissesLoss(t *testing.T) {
	s := newCoordinatorLossScenario(t)
	timestamp := s.tearByLostDecision()
	for _, node := range s.cluster.GetNodes() {
		if id := node.GetID(); id != nodeP && id != nodeQ && id != nodeX {
			s.partitionNode(id, nodeP, nodeQ, nodeX)
		}
	}
	s.runFor(progressTimeout)
	if report, isComplete := s.cluster.GetGapReports()[shardX]; isComplete && len(report.Gaps) == 0 {
		t.Fatal("shard X has a complete report without a gap")
	}
	s.restoreLinks()
	s.requireGap(shardX, gap.LostDecisions, timestamp)
}

// The gaps outlast restarts and the replacement of every disk. After a discard no leader reports them again.
func TestGapEndsWithoutDiscard(t *testing.T) {
	s := newCoordinatorLossScenario(t)
	timestamp := s.tearByLostDecision()
	s.getGapReport(shardY)
	s.wipeDisks(nodeA, nodeB)
	s.requireCommittedValue(1, x)
	s.requireCommittedValue(0, y)
	s.restartShardsAfterCommit()
	for _, node := range []ident.NodeID{nodeY, nodeP, nodeQ} {
		s.wipeDisks(node)
		s.runFor(progressTimeout)
	}
	s.requireGap(shardY, gap.AbortedIntents, timestamp, "y=1")
	s.discardGaps(shardX, shardY)
	s.requireNoGaps(shardX, shardY)
	s.commitWriter(x, y)
	s.restartShardsAfterCommit()
	s.requireNoGaps(shardX, shardY)
}

// The recovered shard has the intent of x, and lacks its commit, which the coordinator has forgotten.
func TestShardLosesAcknowledgedCommit(t *testing.T) {
	s := newScenario(t, withFixedPlacement, withFrequentCheckpoints, withReplicas(shardX, lossMembers...))
	writer := s.beginRoot(nodeA)
	writer.writeRecords(1, x, y)
	s.runFor(deliveryDelay)
	s.partitionNode(nodeZ, nodeX, nodeY)
	timestamp := writer.commitTransaction().Timestamp
	s.runFor(stepTimeout)
	s.commitWriter(y)
	s.runFor(stepTimeout)
	s.recoverWithout(nodeX, nodeY)
	s.requireGap(shardX, gap.LostCommits|gap.AbortedIntents, timestamp, "x=1")
	s.requireNoGaps(shardY, shardZ)
	s.requireCommittedValue(0, x)
	s.wipeDisks(nodeX, nodeY)
	s.discardGaps(shardX)
	s.restartShardsAfterCommit()
	s.restartNode(nodeA)
	s.runFor(stepTimeout)
	s.requireNoGaps(shardX)
}

// The recovered shard lacks the write of x, and receives the commit. It may have the transaction's earlier writes.
func TestCommitFindsNoIntent(t *testing.T) {
	for name, test := range map[string]struct {
		keptRecords []record
		causes      gap.Causes
	}{"no intent": {[]record{y}, gap.LostIntents}, "incomplete intent": {[]record{y, x2}, 0}} {
		t.Run(name, func(t *testing.T) {
			keptRecords := test.keptRecords
			s := newLossScenario(t)
			writer := s.beginRoot(nodeA)
			writer.writeRecords(1, keptRecords...)
			s.runFor(deliveryDelay)
			s.partitionNode(nodeZ, nodeX, nodeY)
			writer.writeRecords(1, x)
			s.partitionNode(nodeX, nodeA)
			timestamp := writer.commitTransaction().Timestamp
			s.recoverWithout(nodeX, nodeY)
			s.requireGap(shardX, test.causes, timestamp)
			s.requireNoGaps(shardY, shardZ)
			s.requireCommittedValue(0, x)
			s.requireCommittedValue(1, keptRecords...)
		})
	}
}

// tearByOldDisk commits keptRecords and then x. Node X fails, and the disk of Y returns to a copy that lacks x.
func (s *scenario) tearByOldDisk(keptRecords ...record) clock.Timestamp {
	s.t.Helper()
	writer := s.beginRoot(nodeA)
	writer.writeRecords(1, keptRecords...)
	s.runFor(deliveryDelay)
	rollBack := s.cloneDisks(nodeY)
	s.partitionNode(nodeZ, nodeX, nodeY)
	writer.writeRecords(1, x)
	s.partitionNode(nodeX, nodeA)
	timestamp := writer.commitTransaction().Timestamp
	s.crashNode(nodeX)
	rollBack()
	s.restoreLinks()
	return timestamp
}

// Y has an old disk that the plan assumes to be current, so it records no gap itself.
func TestCommitFindsNoIntentOnAssumedDisk(t *testing.T) {
	for name, test := range map[string]struct {
		keptRecords []record
		hasMarks    bool
	}{"no intent": {[]record{y}, true}, "incomplete intent": {[]record{y, x2}, false}} {
		t.Run(name, func(t *testing.T) {
			s := newLossScenario(t)
			timestamp := s.tearByOldDisk(test.keptRecords...)
			s.applyWithoutEvidence(nodeX, test.hasMarks)
			gaps := s.getGapReport(shardX).Gaps
			s.requireCommittedValue(0, x)
			s.requireCommittedValue(1, test.keptRecords...)
			if len(gaps) != 1 || gaps[0].Causes != gap.LostIntents || !gaps[0].Contains(coordinatorA, timestamp) {
				t.Fatalf("shard X has the gaps %+v, expected lost intents around %d", gaps, timestamp)
			}
		})
	}
}

// The coordinator's leader is lost too, and its followers lose their power, so only their logs know of the last vote.
func TestApplyInstallsIncompleteIntent(t *testing.T) {
	s := newLossScenario(t)
	timestamp := s.tearByOldDisk(y, x2)
	s.crashNode(nodeA)
	s.restartNodes(nodeP, nodeQ)
	result, err := s.cluster.GetNode(nodeP).Recover(recovery.Request{Lost: []ident.NodeID{nodeA, nodeX}, AllowsApply: true})
	s.requireSetup(err == nil && result.Plan != nil, "the command has no plan: %v", err)
	if result.IsApplied {
		t.Fatal("the plan claims to lose no commit")
	}
	s.recoverAt(nodeP)
	s.requireGap(shardX, 0, timestamp)
}

// applyWithoutEvidence runs recover --apply as if only the node lost had stored evidence. Unless hasMarks, the logs
// are reported like those of cluster version 8, which is the only way for a decision to remain without such evidence.
func (s *scenario) applyWithoutEvidence(lost ident.NodeID, hasMarks bool) {
	s.t.Helper()
	gateway := s.cluster.GetNode(nodeP)
	request := recovery.Request{Lost: []ident.NodeID{lost}, AllowsApply: true}
	result, err := recovery.Run(gateway.GetEngine().GetTopology(), request, func(nodes []ident.NodeID, step recovery.Step) []recovery.Answer {
		answers := gateway.BroadcastRecoveryStep(nodes, step)
		for _, answer := range answers {
			for index := range answer.Report.Groups {
				group := &answer.Report.Groups[index]
				if group.Evidence = nil; group.Replica != nil {
					group.Replica.HasMarks = group.Replica.HasMarks && hasMarks
				}
			}
		}
		return answers
	})
	s.requireSetup(result.IsApplied, "the plan %+v is refused: %v", result.Plan, err)
}

// A session votes only at its commit, so the recovered shard has a write that is not prepared when the commit arrives.
func TestCommitFindsNoVote(t *testing.T) {
	s := newLossScenario(t)
	root := s.beginSession("")
	for _, r := range []record{x, y} {
		s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAccess, Handle: root, Shard: r.shard, Operation: r.newPut(1)})
	}
	s.runFor(deliveryDelay)
	s.partitionNode(nodeZ, nodeX, nodeY)
	timestamp := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestCommit, Handle: root}).Timestamp
	s.recoverWithout(nodeX, nodeY)
	s.requireGap(shardX, gap.LostIntents, timestamp)
	s.requireCommittedValue(1, y)
}

// Each fault aborts an open intent, and leaves a commit undelivered. None can lose an entry.
func TestLosslessFaultReportsGap(t *testing.T) {
	for name, injectFault := range map[string]func(*scenario){
		"failover": func(s *scenario) { s.crashNode(nodeA); s.crashNode(nodeX); s.restoreLinks() },
		"restart":  func(s *scenario) { s.restoreLinks(); s.restartNodes(nodeA, nodeX, nodeY, nodeP, nodeQ) },
		"recovery": func(s *scenario) { s.recoverWithout(nodeA, nodeX) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, withFixedPlacement)
			s.commitWriter(x, y)
			s.runFor(time.Second)
			s.beginRoot(nodeA).writeRecords(2, x2)
			writer := s.beginRoot(nodeA)
			writer.writeRecords(2, x, y)
			s.partitionNode(nodeX, nodeA)
			writer.commitTransaction()
			injectFault(s)
			s.requireCommittedValue(2, x, y)
			s.requireCommittedValue(0, x2)
			s.requireNoGaps(shardX, shardY, shardZ)
		})
	}
}

// The recovery may lose commits of coordinator A and of shard X, and Z has them all.
func TestGapCoversSettledCommit(t *testing.T) {
	s := newScenario(t, withFixedPlacement,
		withReplicas(coordinatorA, nodeA, nodeX, nodeZ), withReplicas(shardX, nodeX, nodeA, nodeZ))
	settled := s.commitAtA(x, y)
	s.runFor(deliveryDelay)
	s.commitAtA(x2)
	s.runFor(evidenceDelay)
	lostAt := s.getNow(nodeA)
	s.recoverWithout(nodeA, nodeX)
	for _, shard := range []ident.GroupID{shardX, shardY, shardZ} {
		if g := s.requireGap(shard, 0, lostAt); g.Contains(coordinatorA, settled) {
			t.Fatalf("the gap %+v of shard %d covers the commit at %d, which the sources knew to be committed", g, shard, settled)
		}
	}
}
