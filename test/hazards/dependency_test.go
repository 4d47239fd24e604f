package hazards

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/gap"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// In these tests two nodes restart on old disks, and no other node has heard the leader that committed the lost entry.
// An entry of another group depends on it, and survives.

// isolateExcept cuts node off from all nodes but peers.
func (s *scenario) isolateExcept(node ident.NodeID, peers ...ident.NodeID) {
	for _, other := range s.cluster.GetNodes() {
		if id := other.GetID(); id != node && !slices.Contains(peers, id) {
			s.partitionNode(node, id)
		}
	}
}

func (s *scenario) findReplica(node ident.NodeID, group ident.GroupID) consensus.GroupStatus {
	groups := s.getStatus(node).Groups
	return groups[slices.IndexFunc(groups, func(status consensus.GroupStatus) bool { return status.Group == group })]
}

// requireLossAtZ fails unless group, whose only intact replica is on Z, reports a loss.
func (s *scenario) requireLossAtZ(group ident.GroupID) {
	s.t.Helper()
	if !s.runUntil(progressTimeout, func() bool { return s.hasLoss(nodeZ, group) }) {
		s.t.Fatalf("group %d reports no loss", group)
	}
}

// requireReportedCommit forces a recovery. One of shards must then have a gap that contains A's commit at timestamp.
func (s *scenario) requireReportedCommit(timestamp clock.Timestamp, shards ...ident.GroupID) {
	s.t.Helper()
	s.recoverAt(nodeP)
	s.requireCoveredCommit(timestamp, shards...)
}

func (s *scenario) requireCoveredCommit(timestamp clock.Timestamp, shards ...ident.GroupID) {
	s.t.Helper()
	for _, shard := range shards {
		if slices.ContainsFunc(s.getGapReport(shard).Gaps, func(g gap.Gap) bool { return g.Contains(coordinatorA, timestamp) }) {
			return
		}
	}
	s.t.Fatalf("no gap of the shards %v contains the commit at %d", shards, timestamp)
}

// newVoteLossScenario lets the leaders of coordinator A and shard X follow each other's groups.
func newVoteLossScenario(t *testing.T, options ...option) (s *scenario, rollBack func()) {
	s = newScenario(t, append(options, withFixedPlacement,
		withReplicas(coordinatorA, nodeA, nodeX, nodeP), withReplicas(shardX, nodeX, nodeA, nodeZ))...)
	rollBack = s.cloneDisks(nodeA, nodeX)
	s.runFor(time.Second)
	return s, rollBack
}

// commitWithHiddenVote commits x and y. Only A and X have the vote of shard X, and P has the decision.
func (s *scenario) commitWithHiddenVote() clock.Timestamp {
	s.t.Helper()
	writer := s.beginRoot(nodeA)
	s.isolateExcept(nodeX, nodeA)
	writer.writeRecords(1, x, y)
	timestamp := writer.commitTransaction().Timestamp
	s.runFor(deliveryDelay)
	return timestamp
}

func TestUndetectedLossReportsNoGap(t *testing.T) {
	s, rollBack := newVoteLossScenario(t)
	timestamp := s.commitWithHiddenVote()
	rollBack()
	s.restoreLinks()
	s.requireNoStaleRead(stepTimeout)
	s.requireLossAtZ(shardX)
	s.requireReportedCommit(timestamp, shardX)
	s.requireCommittedValue(1, y)
}

// P has the decision and does not know that it has committed. Its group elects no leader before the shard's has asked.
func TestUnappliedDependencyIgnored(t *testing.T) {
	s, rollBack := newVoteLossScenario(t)
	writer := s.beginRoot(nodeA)
	s.isolateExcept(nodeX, nodeA)
	writer.writeRecords(1, x)
	decisionIndex := s.findReplica(nodeA, coordinatorA).LastIndex + 1
	writer.unparkBody()
	s.runUntil(stepTimeout, func() bool { return s.findReplica(nodeP, coordinatorA).LastIndex >= decisionIndex })
	s.partitionNode(nodeP, nodeA)
	s.requireSetup(s.waitForResponse(writer.request).Err == nil, "the commit failed")
	s.requireSetup(s.findReplica(nodeP, coordinatorA).AppliedIndex < decisionIndex, "P has applied the decision")
	rollBack()
	s.restoreLinks()
	s.partitionNode(nodeP, nodeA, nodeX)
	s.requireNoStaleRead(progressTimeout)
	s.requireLossAtZ(shardX)
}

// commitUnderUnheardLeader is commitWithHiddenVote after two handovers of the shard. P has not heard its last leader,
// and so still holds the mark of an earlier one.
func (s *scenario) commitUnderUnheardLeader() (rollBack func()) {
	s.t.Helper()
	s.isolateExcept(nodeX, nodeA, nodeZ)
	s.yieldShardX()
	s.runFor(deliveryDelay)
	s.requireSetup(s.findReplica(nodeA, shardX).Role == consensus.RoleLeader, "A does not lead the shard")
	s.waitUntilSettled()
	rollBack = s.cloneDisks(nodeA, nodeX)
	s.runFor(time.Second)
	s.commitWithHiddenVote()
	return rollBack
}

func TestDependencyOfUnheardLeaderDropped(t *testing.T) {
	s, _ := newVoteLossScenario(t)
	s.commitUnderUnheardLeader()()
	s.restoreLinks()
	s.requireLossAtZ(shardX)
}

// Every node loses its power. The evidence is then only in P's log or checkpoint, before entries without a mark of X.
func TestPowerLossErasesDependency(t *testing.T) {
	for name, options := range map[string][]option{"log": nil, "checkpoint": {withFrequentCheckpoints}} {
		t.Run(name, func(t *testing.T) {
			s, _ := newVoteLossScenario(t, options...)
			rollBack := s.commitUnderUnheardLeader()
			s.partitionNode(nodeA, nodeX, nodeZ)
			for range 3 {
				s.commitWriter(y)
				s.runFor(time.Second)
			}
			s.restartNodes(nodeB, nodeY, nodeZ, nodeP, nodeQ)
			rollBack()
			s.restoreLinks()
			s.partitionNode(nodeP, nodeA, nodeX)
			s.requireNoStaleRead(stepTimeout)
			s.requireLossAtZ(shardX)
		})
	}
}

// Only A and X have the decision. P has the write of x, and shard Y has only the intent of y.
func TestLostDecisionUndetected(t *testing.T) {
	s := newScenario(t, withFixedPlacement,
		withReplicas(coordinatorA, nodeA, nodeX, nodeZ), withReplicas(shardX, nodeX, nodeA, nodeP))
	rollBack := s.cloneDisks(nodeA, nodeX)
	s.commitWriter(z)
	s.runFor(time.Second)
	writer := s.beginRoot(nodeA)
	writer.writeRecords(1, x, y)
	s.isolateExcept(nodeA, nodeX)
	timestamp := writer.commitTransaction().Timestamp
	s.runFor(deliveryDelay)
	rollBack()
	s.restoreLinks()
	s.requireLossAtZ(coordinatorA)
	s.requireReportedCommit(timestamp, shardX)
	s.requireGap(shardY, gap.AbortedIntents, timestamp, "y=1")
}

// The vote of shard X reaches the coordinator only in the reply of a procedure at shard Y.
func TestNestedVoteWithoutMark(t *testing.T) {
	s := newScenario(t, withFixedPlacement, withReplicas(shardX, lossMembers...), withReplicas(shardY, nodeY, nodeX, nodeZ))
	rollBack := s.cloneDisks(nodeX, nodeY)
	s.runFor(time.Second)
	root := s.beginRoot(nodeA)
	callee := root.callShard(shardY)
	s.isolateExcept(nodeX, nodeY)
	s.partitionNode(nodeY, nodeZ)
	callee.writeRecords(1, x)
	callee.returnFromBody(nil)
	root.writeRecords(1, z)
	timestamp := root.commitTransaction().Timestamp
	rollBack()
	s.restoreLinks()
	s.requireLossAtZ(shardX)
	s.requireReportedCommit(timestamp, shardX)
}

// A procedure stays on X during a handover, and replies with its vote when X no longer leads.
func TestFormerLeaderVotesWithoutMark(t *testing.T) {
	s := newLossScenario(t)
	rollBack := s.cloneDisks(nodeX, nodeY)
	s.runFor(time.Second)
	root := s.beginRoot(nodeA)
	callee := root.callShard(shardX)
	s.runFor(deliveryDelay)
	s.isolateExcept(nodeX, nodeY, nodeA)
	s.isolateExcept(nodeY, nodeX)
	callee.writeRecords(1, x)
	s.yieldShardX()
	s.runFor(deliveryDelay)
	s.requireSetup(s.findReplica(nodeY, shardX).Role == consensus.RoleLeader, "Y does not lead the shard")
	callee.returnFromBody(nil)
	root.commitTransaction()
	rollBack()
	s.restoreLinks()
	s.requireLossAtZ(shardX)
}

// Shard Y gets the commit from the coordinator's follower Q.
func TestFollowerSendsOutcomesWithoutMark(t *testing.T) {
	s := newScenario(t, withFixedPlacement, withReplicas(coordinatorA, nodeA, nodeQ, nodeZ))
	rollBack := s.cloneDisks(nodeA, nodeQ)
	s.commitWriter(z)
	s.runFor(time.Second)
	writer := s.beginRoot(nodeA)
	writer.writeRecords(1, y)
	s.isolateExcept(nodeA, nodeQ)
	s.partitionNode(nodeQ, nodeZ)
	writer.commitTransaction()
	s.requireCommittedValue(1, y)
	rollBack()
	s.restoreLinks()
	s.requireLossAtZ(coordinatorA)
}

// If the evidence seemed older than the end of the remaining log, the report would give up commits of any age.
func TestLoggedEvidenceDatedTooEarly(t *testing.T) {
	s, rollBack := newVoteLossScenario(t)
	s.runFor(2 * time.Second)
	s.restartNodes(nodeX)
	s.waitUntilSettled()
	s.commitWithHiddenVote()
	rollBack()
	s.restoreLinks()
	s.requireLossAtZ(shardX)
	if status := s.getStatus(nodeZ).Progress[shardX]; status.Loss.ReceivedAt < status.LoggedAt {
		t.Errorf("the evidence has the time %d, expected at least the log's last time %d", status.Loss.ReceivedAt, status.LoggedAt)
	}
}
