package hazards

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// Rule N7.1: the handover of a slow leader.

func withAdaptivePlacement(config *harness.Config) { config.Settings.IsPlacementFixed = false }

// handOverSlowShardX adds delay to each link of X until another node leads its shard.
func (s *scenario) handOverSlowShardX(delay time.Duration) {
	s.t.Helper()
	setDelay := func(extraDelay time.Duration) {
		for _, peer := range s.cluster.GetNodes() {
			s.cluster.GetLink(nodeX, peer.GetID()).Fault.ExtraDelay = extraDelay
			s.cluster.GetLink(peer.GetID(), nodeX).Fault.ExtraDelay = extraDelay
		}
	}
	isLed := func(group consensus.GroupStatus) bool {
		return group.Group == shardX && group.Role == consensus.RoleLeader
	}
	hasSuccessor := func() bool {
		return slices.ContainsFunc(slices.Concat(s.getStatus(nodeP).Groups, s.getStatus(nodeQ).Groups), isLed)
	}
	setDelay(delay)
	s.requireSetup(s.runUntil(progressTimeout, hasSuccessor), "X has no successor after %s", progressTimeout)
	s.requireSetup(s.cluster.GetNode(nodeX).GetEngine().IsSlow(), "X is not slow with a delay of %s", delay)
	setDelay(0)
}

// The lease outlasts the round trip, and the callee's lock is logged only by the handover.
func TestSlowLeaderResignsUnderLease(t *testing.T) {
	s := newScenario(t, withAdaptivePlacement, withLease(1500*time.Millisecond))
	s.runFor(stepTimeout)
	root := s.beginRoot(nodeA)
	callee := root.callShard(shardX)
	callee.writeRecords(1, x)
	s.handOverSlowShardX(100 * time.Millisecond)
	callee.returnFromBody(nil)
	if err := root.tryCommit().Err; err != nil {
		t.Fatalf("the commit failed: %v", err)
	}
	s.requireCommittedValue(1, x)
}

// The round trip outlasts the lease, so X resigns before its handover entry commits.
func TestEarlyResignationOmitsVersions(t *testing.T) {
	s := newScenario(t, withAdaptivePlacement, withLease(200*time.Millisecond))
	s.runFor(stepTimeout)
	snapshot := s.beginSnapshot(nodeA)
	first := snapshot.readRecord(y)
	s.commitWriter(x, y)
	s.handOverSlowShardX(150 * time.Millisecond)
	s.requireConsistentView(first, snapshot.readRecord(x))
}
