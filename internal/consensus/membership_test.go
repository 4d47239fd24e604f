package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus/directory"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

const (
	absent  = topology.MemberAbsent
	learner = topology.MemberLearner
	voter   = topology.MemberVoter
)

// addSpares starts nodes without a replica.
func (c *testCluster) addSpares(count int) {
	for range count {
		node := &testNode{id: ident.NodeID(len(c.nodes) + 1), disk: memdisk.New()}
		c.nodes = append(c.nodes, node)
		c.startNode(node.id)
	}
}

// newClusterWithSpare returns a settled cluster with a fourth node that has no replica.
func newClusterWithSpare(t *testing.T, config Config) *testCluster {
	c := newSettledCluster(t, config)
	c.addSpares(1)
	return c
}

func (c *testCluster) getDescriptor(id ident.NodeID) *topology.Descriptor {
	return c.getNode(id).host.GetDescriptor(1)
}

func (c *testCluster) hasReplica(id ident.NodeID) bool {
	return len(c.getNode(id).host.GetStatus()) > 0
}

func (c *testCluster) proposeState(leader, id ident.NodeID, state topology.MemberState) error {
	return c.getNode(leader).host.ProposeDescriptor(1, c.getDescriptor(leader).WithMemberState(id, state))
}

// changeMember takes id through states. It returns before any other node knows that the last change has committed.
func (c *testCluster) changeMember(leader, id ident.NodeID, states ...topology.MemberState) {
	c.t.Helper()
	for _, state := range states {
		c.waitUntil("the leader accepts the change", func() bool { return c.proposeState(leader, id, state) == nil })
		c.waitUntil("the change commits", func() bool { return c.getDescriptor(leader).GetMemberState(id) == state })
	}
}

func (c *testCluster) moveReplica(leader, source, target ident.NodeID) {
	c.t.Helper()
	c.changeMember(leader, target, learner, voter)
	c.changeMember(leader, source, learner, absent)
}

func (c *testCluster) waitForRecovery(ids ...ident.NodeID) {
	c.t.Helper()
	for _, id := range ids {
		c.waitUntil("the replica is recovered and current", func() bool {
			return c.hasReplica(id) && c.getStatus(id).IsRecovered && c.getMachine(id).appliedCount == len(c.histories[0].proposals)
		})
	}
}

func (c *testCluster) requireRefusal(err error, expected string) {
	c.t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		c.t.Fatalf("ProposeDescriptor error = %v, expected it to contain %q", err, expected)
	}
}

func TestMoveOfAFollowerKeepsTheLeader(t *testing.T) {
	c := newClusterWithSpare(t, smallLimits)
	c.commitProposals(1, 200)
	c.runFor(2 * time.Second)
	term := c.getStatus(1).Term
	c.moveReplica(1, 3, 4)
	// The new replica forms a quorum with the leader.
	c.isolateNode(2)
	c.commitProposals(1, 1)
	c.waitUntil("node 3 deletes its replica", func() bool { return !c.hasReplica(3) })
	requireEqual(t, "term", c.getStatus(1).Term, term)
}

// Only nodes 1 and 3 have the last commits when the move of node 3 starts and node 1 loses its disk.
func TestSourceDeletedBeforeRemoval(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	c.isolateNode(2)
	c.commitProposals(1, 20)
	c.getNode(1).host.RequestPlacement(PlacementRequest{Group: 1, Previous: []ident.NodeID{1, 2, 3}, Next: []ident.NodeID{1, 2, 4}})
	c.changeMember(1, 4, learner)
	c.runFor(3 * time.Second)
	c.restartNode(1, memdisk.New())
	c.healLinks()
	c.waitForRecovery(1, 2, 3, 4)
	requireEqual(t, "proposals applied on node 1", c.getMachine(1).appliedCount, 23)
}

func TestRemovedMemberMustReport(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.crashNode(3)
	c.changeMember(1, 3, learner, absent)
	c.commitProposals(1, 1)
	for _, disk := range []*memdisk.Disk{nil, memdisk.New()} {
		c.restartNode(2, disk)
		c.waitForRecovery(2)
		c.commitProposals(c.waitForLeader(1), 1)
	}
}

// The demotion of node 3 commits with node 3's own acknowledgement, after node 2 has failed. Node 2 and a node 1 with an
// old disk could not distinguish a promotion by nodes 1 and 3 from the death of node 3, so the group waits.
func TestVoterFailsDuringDemotionOfAnother(t *testing.T) {
	c := newSettledCluster(t, Config{})
	requireEqual(t, "error", c.proposeState(1, 3, learner), nil)
	requireEqual(t, "HasUnsettledReplica", c.getNode(1).host.HasUnsettledReplica(), true)
	c.isolateNode(2)
	c.waitUntil("the demotion commits", func() bool { return !c.getDescriptor(1).HasVoter(3) })
	requireEqual(t, "error", c.proposeState(1, 3, voter), nil)
	c.runFor(5 * time.Second)
	requireEqual(t, "state of node 3", c.getDescriptor(1).GetMemberState(3), learner)
	c.healLinks()
	c.commitProposals(c.waitForLeader(1), 1)
	c.waitForRecovery(1, 2, 3)
}

func TestRemovalInOneEntry(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	c.requireRefusal(c.proposeState(1, 3, absent), "node 3 must first become a learner")
}

func TestChangeOfTwoMembers(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	next := c.getDescriptor(1).WithMemberState(4, learner)
	c.requireRefusal(c.getNode(1).host.ProposeDescriptor(1, next.WithMemberState(3, learner)), "expected one node")
}

func TestSecondPendingDescriptor(t *testing.T) {
	c := newSettledCluster(t, Config{})
	requireEqual(t, "error", c.proposeState(1, 3, learner), nil)
	c.requireRefusal(c.proposeState(1, 2, learner), "epoch 1 has not committed")
}

func TestSingleVoterRemains(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.changeMember(1, 3, learner)
	c.requireRefusal(c.proposeState(1, 2, learner), "below the minimum 2")
}

// A learner may do without the report of one of three voters, and of no other member.
func TestPromotionBeforeRecovery(t *testing.T) {
	for _, test := range []struct {
		thirdMemberStates []topology.MemberState
		silentNodes       []ident.NodeID
	}{
		{nil, []ident.NodeID{2, 3}},
		{[]topology.MemberState{learner}, []ident.NodeID{3}},
		{[]topology.MemberState{learner, absent}, []ident.NodeID{2}},
	} {
		c := newClusterWithSpare(t, Config{})
		c.changeMember(1, 3, test.thirdMemberStates...)
		for _, id := range test.silentNodes {
			c.blockLink(id, 4)
		}
		c.changeMember(1, 4, learner)
		c.runFor(3 * time.Second)
		requireEqual(t, "WaitingFor", fmt.Sprint(c.getStatus(4).WaitingFor), fmt.Sprint(test.silentNodes))
		c.requireRefusal(c.proposeState(1, 4, voter), "learner 4 has not recovered")
		c.healLinks()
		c.changeMember(1, 4, voter)
	}
}

func TestLearnerNeedsReportOfOtherLearner(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.addSpares(2)
	c.changeMember(1, 5, learner)
	c.blockLink(5, 4)
	c.changeMember(1, 4, learner)
	c.runFor(3 * time.Second)
	c.requireRefusal(c.proposeState(1, 4, voter), "learner 4 has not recovered")
}

// Node 4 was promoted without the report of node 2, and then loses its disk.
func TestVoterNeedsEveryReport(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		c := newClusterWithSpare(t, Config{})
		c.blockLink(2, 4)
		c.changeMember(1, 4, learner)
		c.waitForRecovery(4)
		disk := c.getNode(4).disk.Clone()
		if isEmpty {
			disk = memdisk.New()
		}
		c.changeMember(1, 4, voter)
		c.commitProposals(1, 1)
		c.restartNode(4, disk)
		c.runFor(3 * time.Second)
		requireEqual(t, "IsRecovered", c.getStatus(4).IsRecovered, false)
		requireEqual(t, "WaitingFor is node 2", slices.Equal(c.getStatus(4).WaitingFor, []ident.NodeID{2}), true)
		c.healLinks()
		c.waitForRecovery(4)
	}
}

// Node 3 is a voter again and commits with node 1, while node 2 takes it for a learner.
func TestLearnerReportWaived(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.changeMember(1, 3, learner, voter)
	c.isolateNode(2)
	c.commitProposals(1, 1)
	c.restartNode(1, memdisk.New())
	c.healLinks()
	c.isolateNode(3)
	c.packets = nil
	c.requireNoLeader(5*time.Second, 1, 2)
	requireEqual(t, "state of node 3 on node 1", c.getDescriptor(1).GetMemberState(3), learner)
	c.healLinks()
	c.waitForRecovery(1, 2)
}

// Node 2 has acknowledged an entry only to node 4, which is not in the descriptor of its old disk.
func TestStoredDescriptorTrusted(t *testing.T) {
	runWithLostDisks(t, func(t *testing.T, takeBackup func(*testNode) *memdisk.Disk) {
		c := newClusterWithSpare(t, Config{})
		backup := takeBackup(c.getNode(2))
		c.changeMember(1, 4, learner, voter)
		c.changeMember(1, 3, learner)
		c.commitProposals(1, 1)
		c.isolateNode(1)
		c.isolateNode(3)
		c.getNode(2).host.Drain()
		c.commitProposals(c.waitForLeader(4), 1)
		c.runFor(time.Second)

		c.restartNode(2, backup)
		c.healLinks()
		c.isolateNode(4)
		c.filter = func(p *packet) bool { return p.getKind() != kindDescriptors }
		c.requireNoLeader(5*time.Second, 1, 2)
		c.filter = nil
		c.requireNoLeader(5*time.Second, 1, 2)
		requireEqual(t, "WaitingFor is node 4", slices.Equal(c.getStatus(2).WaitingFor, []ident.NodeID{4}), true)
		c.healLinks()
		c.waitForRecovery(1, 2)
	})
}

// Nodes 1 and 3 commit entries and the demotion of node 3, which then has the only copy.
func TestLearnerLogNotCopied(t *testing.T) {
	for name, config := range map[string]Config{"entries": {}, "snapshot": smallLimits} {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t, config)
			c.isolateNode(2)
			c.commitProposals(1, 200)
			c.changeMember(1, 3, learner)
			c.runFor(2 * time.Second)
			c.restartNode(1, memdisk.New())
			c.healLinks()
			c.waitForRecovery(1, 2)
			requireEqual(t, "proposals applied on node 1", c.getMachine(1).appliedCount, 203)
		})
	}
}

// Node 4 has the longest log and takes itself for a learner, so nobody else gets three votes of four.
func TestCommitLearnedOnlyFromLeader(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	c.changeMember(1, 4, learner)
	c.waitUntil("the leader accepts the promotion", func() bool { return c.proposeState(1, 4, voter) == nil })
	c.advanceNode(c.getNode(1), 0)
	c.filter = func(p *packet) bool { return p.to == 4 || !p.hasType(raftpb.MsgApp) }
	c.proposeEntry(c.getNode(1), 0)
	c.waitUntil("the promotion commits", func() bool { return c.getDescriptor(1).HasVoter(4) })
	c.isolateNode(4)
	c.runFor(100 * time.Millisecond)
	c.crashNode(1)
	c.runFor(100 * time.Millisecond)
	requireEqual(t, "role of node 4", c.getStatus(4).Role, RoleLearner)
	requireEqual(t, "last index of node 4", c.getStatus(4).LastIndex, c.getStatus(2).LastIndex+1)
	c.healLinks()
	c.filter = nil
	c.waitForLeader(4)
}

// Node 2 misses the end of the move, node 3 deletes its replica and restarts, and node 1 loses its disk.
func TestRemovedReplicaKeepsNoTombstone(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	laggingDisk := c.getNode(2).disk.Clone()
	c.getNode(2).isLogStalled, c.getNode(2).isStoreStalled = true, true
	c.moveReplica(1, 3, 4)
	c.commitProposals(1, 1)
	c.runFor(time.Second)
	c.isolateNode(4)
	c.getNode(2).isLogStalled, c.getNode(2).isStoreStalled, c.packets = false, false, nil
	c.restartNode(1, memdisk.New())
	c.restartNode(2, laggingDisk)
	c.restartNode(3, nil)
	c.requireNoLeader(5*time.Second, 1, 2)
	requireEqual(t, "node 3 has a replica", c.hasReplica(3), false)
	c.healLinks()
	c.waitForRecovery(1, 2)
}

func TestDataDeletedBeforeReplacementVotes(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	lastIndex := c.getStatus(3).LastIndex
	c.crashNode(3)
	c.changeMember(1, 3, learner, absent)
	c.changeMember(1, 4, learner)
	for range 2 {
		c.restartNode(3, nil)
		c.runFor(time.Second)
		requireEqual(t, "node 3 has a replica", c.hasReplica(3), true)
		requireEqual(t, "role of node 3", c.getStatus(3).Role, RoleRemoved)
		requireEqual(t, "last index of node 3", c.getStatus(3).LastIndex, lastIndex)
	}
	c.changeMember(1, 4, voter)
	c.getNode(3).host.SetGossipPeers(nil, []ident.NodeID{2})
	c.waitUntil("node 3 deletes its replica", func() bool { return !c.hasReplica(3) })
}

func TestRemovedReplicaRejoinsWithItsData(t *testing.T) {
	c := newSettledCluster(t, Config{})
	machine := c.getMachine(3)
	c.changeMember(1, 3, learner, absent)
	c.commitProposals(1, 5)
	c.runFor(time.Second)
	c.changeMember(1, 3, learner, voter)
	c.waitForRecovery(3)
	requireEqual(t, "restores of the first machine", c.getMachine(3) == machine && machine.restoreCount == 1, true)
}

func TestLogOfRemovedReplica(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	c.moveReplica(1, 3, 4)
	c.waitUntil("node 3 deletes its replica", func() bool { return !c.hasReplica(3) })
	c.changeMember(1, 3, learner)
	c.waitUntil("node 3 starts a replica", func() bool { return c.hasReplica(3) })
	c.isolateNode(3)
	c.restartNode(3, nil)
	requireEqual(t, "last index of the new replica", c.getStatus(3).LastIndex, 0)
}

// A restart would skip the log records of a replica that the store does not list.
func TestReplicaBeforeItIsDurable(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	c.getNode(4).isStoreStalled = true
	c.changeMember(1, 4, learner)
	c.runFor(3 * time.Second)
	c.requireRefusal(c.proposeState(1, 4, voter), "learner 4 has not recovered")
	c.getNode(4).isStoreStalled = false
	c.waitForRecovery(4)
}

func TestAcknowledgementOfDeletedReplica(t *testing.T) {
	// Group 2 keeps the session between nodes 1 and 3.
	c := newCluster(t, 1, 3, 2, Config{})
	c.waitUntilSettled()
	c.addSpares(1)
	acknowledgements := c.capturePackets(func(p packet) bool { return p.from == 3 && p.to == 1 && p.hasType(raftpb.MsgAppResp) })
	c.commitProposals(1, 1)
	c.filter = nil
	c.moveReplica(1, 3, 4)
	c.runFor(time.Second)
	c.isolateNode(3)
	c.changeMember(1, 3, learner)
	c.deliverPackets(*acknowledgements...)
	c.runFor(100 * time.Millisecond)
	requireEqual(t, "match index of the empty replica", c.getNode(1).host.groups[0].findMember(3).matchIndex, 0)
}

// Node 1 has missed changes that replaced a follower, and must not count old acknowledgements in the new quorum.
func TestOutdatedLeaderAdoptsDescriptor(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	c.changeMember(1, 4, learner)
	c.waitForRecovery(4)
	pausedHost := c.getNode(1).host
	c.getNode(1).host = nil
	c.changeMember(c.waitForLeader(2), 4, voter)
	c.changeMember(2, 3, learner, absent)
	pausedHost.SetDescriptor(1, *c.getDescriptor(2))
	requireEqual(t, "term that node 1 serves", c.getMachine(1).leaderTerm, 0)
}

func TestLearnerKeepsLeaderAlive(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	c.changeMember(1, 4, learner)
	c.waitForRecovery(4)
	c.crashNode(2)
	c.crashNode(3)
	c.runFor(time.Second)
	requireEqual(t, "term that node 1 serves", c.getMachine(1).leaderTerm, 0)
}

func TestRestartedLearnerCountsInQuorum(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.changeMember(1, 3, learner)
	c.restartNode(3, nil)
	c.waitForRecovery(3)
	c.getNode(2).isLogStalled = true
	c.proposeEntry(c.getNode(1), 0)
	c.runFor(time.Second)
	requireEqual(t, "committed proposals", len(c.histories[0].proposals), 3)
}

func TestCheckpointPrecedesDescriptor(t *testing.T) {
	// Each entry starts a checkpoint, and the directory's periodic write comes much later.
	c := newSettledCluster(t, Config{CheckpointBytes: 1, HeartbeatInterval: 200 * time.Millisecond, ElectionTimeout: time.Second})
	c.changeMember(1, 3, learner)
	c.runFor(40 * time.Millisecond)
	c.changeMember(1, 3, absent)
	c.waitUntil("the checkpoint includes the removal", func() bool { return c.getStatus(1).CheckpointIndex == c.getStatus(1).LastIndex })
	value, err := c.getNode(1).disk.Clone().GetStore().Get(directory.GetKey(1))
	requireEqual(t, "Get error", err, nil)
	requireEqual(t, "stored descriptor", fmt.Sprintf("%x", value), fmt.Sprintf("%x", c.getNode(1).host.directory.FindEntry(1).EncodeWrite().Value))
}

func TestDescriptorsReachNodesOutsideTheGroup(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.addSpares(3)
	c.getNode(2).host.SetGossipPeers([]ident.NodeID{4}, nil)
	c.getNode(4).host.SetGossipPeers([]ident.NodeID{5}, nil)
	c.changeMember(1, 3, learner)
	requireAtMost(t, "two pushes", c.waitUntil("node 5 has epoch 1", func() bool { return c.getDescriptor(5).Epoch == 1 }), 100*time.Millisecond)
	c.getNode(6).host.SetGossipPeers(nil, []ident.NodeID{5})
	c.waitUntil("node 6 has epoch 1", func() bool { return c.getDescriptor(6).Epoch == 1 })
	c.runFor(time.Second)
	c.restartNode(6, nil)
	requireEqual(t, "epoch after a restart", c.getDescriptor(6).Epoch, 1)
}

func TestProbeNeedsBothDirections(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	host := c.getNode(1).host
	for _, id := range []ident.NodeID{3, 4} {
		c.waitUntil("the node answers", func() bool { return host.ProbeNode(id).IsAnswering })
		c.blockedLinks[[2]ident.NodeID{1, id}] = true
		c.waitUntil("the node is suspected", func() bool { return host.ProbeNode(id).IsSuspected })
		requireEqual(t, "silence", host.ProbeNode(id).Silence, 3*time.Second)
	}
}

// The last call before a pause sends no probe, and the pause is slightly shorter than the time after which a watch starts anew.
func TestUnprobedNodeIsNotSuspected(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	host := c.getNode(1).host
	c.waitUntil("node 4 answers", func() bool { return host.ProbeNode(4).IsAnswering })
	c.runFor(200 * time.Millisecond)
	host.ProbeNode(4)
	c.runFor(2900 * time.Millisecond)
	requireEqual(t, "liveness after the pause", host.ProbeNode(4), Liveness{})
	c.crashNode(4)
	for range 3 {
		c.runFor(time.Second)
		host.ProbeNode(4)
	}
	requireEqual(t, "liveness after a crash", host.ProbeNode(4), Liveness{Silence: 3 * time.Second, IsSuspected: true})
}

func TestYieldedLeadershipReturnsAfterTheTimeout(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.getNode(1).host.YieldLeadership(1)
	c.waitForLeader(2)
	c.requireNoLeader(2*time.Second, 1)
	c.waitUntilSettled()
}

// During each checkpoint the log grows by more than the leader retains for a follower.
func TestSnapshotStartsAlthoughCheckpointsAreSlow(t *testing.T) {
	c := newClusterWithSpare(t, smallLimits)
	leader := c.getNode(1)
	c.proposalRate, leader.isStoreStalled = 1, true
	c.runFor(time.Second)
	c.changeMember(1, 4, learner)
	c.waitUntil("node 4 recovers", func() bool {
		leader.isStoreStalled = c.now%time.Second != 0
		return c.hasReplica(4) && c.getStatus(4).IsRecovered
	})
}

func TestDiscardedReplicaKeepsProgress(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.changeMember(1, 3, learner)
	c.runFor(time.Second)
	c.getNode(3).host.DiscardReplica(1)
	c.waitForRecovery(3)
}

// A checkpoint of group 2 becomes durable while the deletion of node 3's replica of group 1 is not.
func TestTruncationPrecedesDeletion(t *testing.T) {
	c := newCluster(t, 1, 3, 2, Config{CheckpointInterval: time.Hour})
	c.waitUntilSettled()
	c.addSpares(1)
	c.commitProposals(1, 5)
	c.waitForRecovery(3)
	node := c.getNode(3)
	node.isStoreStalled = true
	node.host.groupsByID[2].startCheckpoint()
	c.moveReplica(1, 3, 4)
	c.waitUntil("node 3 deletes its replica", func() bool { return len(node.host.GetStatus()) == 1 })
	for node.host.groupsByID[2].checkpoint != nil {
		node.disk.CompleteBatch()
		node.disk.PublishBatch()
		c.runStep()
	}
	// A truncation first waits for a copy of the incarnation table.
	c.waitUntil("no copy of the incarnation table is pending", func() bool { return node.host.incarnations.copyPosition == 0 })
	// A log discards truncated records at its next truncation.
	node.disk.GetLog().Truncate(node.host.wal.durablePosition + 2)
	c.restartNode(3, node.disk.Clone())
	requireEqual(t, "first group of node 3", c.getStatus(3).Group, 1)
	requireEqual(t, "damage", c.getStatus(3).Damage, "")
	requireEqual(t, "proposals applied on node 3", c.getMachine(3).appliedCount, 5)
}
