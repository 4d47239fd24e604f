package consensus

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// clusterClock is the Clock of every node of cluster.
type clusterClock struct{ cluster *testCluster }

func (c *clusterClock) GetMonotonic() time.Duration {
	if c.cluster == nil {
		return 0
	}
	return c.cluster.now
}

func (c *clusterClock) GetWall() time.Duration { return time.Hour + c.GetMonotonic() }

// newDatedCluster returns a cluster with clocks and a spare node, in which node 1 leads and has committed an entry.
func newDatedCluster(t *testing.T) *testCluster {
	clock := &clusterClock{}
	c := newCluster(t, 1, 3, 1, Config{Clock: clock})
	clock.cluster = c
	c.waitUntilSettled()
	c.addSpares(1)
	c.commitProposals(1, 1)
	c.runFor(2 * time.Second)
	return c
}

// pauseNode drops the packets for a node until the call of resumeNode.
func (c *testCluster) pauseNode(id ident.NodeID) (resumeNode func()) {
	node := c.getNode(id)
	host := node.host
	node.host = nil
	return func() { node.host = host }
}

func (c *testCluster) recoverOnNode3() {
	c.runFor(10 * time.Second)
	c.getNode(3).host.ForceRecovery(1)
	c.waitForLeader(3)
}

// requireConflict fails unless the replica of a node conflicts as expected after it has learned of the recovery on node 3.
func (c *testCluster) requireConflict(id ident.NodeID, isExpected bool) {
	c.t.Helper()
	c.healLinks()
	c.getNode(3).host.SendDescriptor(id, 1)
	c.runFor(10 * time.Second)
	requireEqual(c.t, "IsConflicting", c.getNode(id).host.IsConflicting(1), isExpected)
}

// Node 1 commits nothing after its pause begins. The first descriptor that it then receives has a new voter.
func TestPausedLeaderConflicts(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	c.commitProposals(c.waitForLeader(1), 1)
	c.runFor(2 * time.Second)
	resumeNode := c.pauseNode(1)
	c.crashNode(2)
	c.runFor(10 * time.Second)
	c.getNode(3).host.ForceRecovery(1)
	c.changeMember(c.waitForLeader(3), 4, learner, voter)
	c.commitProposals(3, 1)

	resumeNode()
	c.getNode(1).host.SetDescriptor(1, *c.getDescriptor(3))
	requireEqual(t, "IsConflicting", c.getStatus(1).IsConflicting, false)
}

// Node 1 has led without node 3 until its pause, which precedes the recovery.
func TestServiceBeforePauseConflicts(t *testing.T) {
	for _, descriptorDelay := range []time.Duration{0, 100 * time.Millisecond} {
		c := newDatedCluster(t)
		c.isolateNode(3)
		c.runFor(2 * time.Second)
		resumeNode := c.pauseNode(1)
		c.crashNode(2)
		c.recoverOnNode3()
		resumeNode()
		c.runFor(descriptorDelay)
		c.requireConflict(1, false)
	}
}

func TestProposalAfterPauseConflicts(t *testing.T) {
	c := newDatedCluster(t)
	resumeNode := c.pauseNode(1)
	c.crashNode(2)
	c.recoverOnNode3()
	resumeNode()
	c.proposeEntry(c.getNode(1), 0)
	c.requireConflict(1, false)
}

// Nodes 1 and 2 resume together and commit. Only the disk of node 1 remains, with what was durable at the acknowledgement.
func TestPauseHidesCommit(t *testing.T) {
	c := newDatedCluster(t)
	c.isolateNode(3)
	resumeLeader, resumeFollower := c.pauseNode(1), c.pauseNode(2)
	c.recoverOnNode3()
	resumeLeader()
	resumeFollower()
	c.commitProposals(1, 1)
	wal := &c.getNode(1).host.wal
	requireEqual(t, "durablePosition", wal.durablePosition, wal.lastPosition)
	c.crashNode(2)
	c.restartNode(1, nil)
	c.requireConflict(1, true)
}

// captureAppend returns the append of a new entry for node 2, which receives no further packet.
func (c *testCluster) captureAppend() packet {
	packets := c.capturePackets(func(p packet) bool { return p.to == 2 })
	c.commitProposals(1, 1)
	return (*packets)[slices.IndexFunc(*packets, func(p packet) bool { return p.hasType(raftpb.MsgApp) })]
}

// recoverDuringFollowerPause stops node 1, and pauses node 2 for the duration of a recovery.
func (c *testCluster) recoverDuringFollowerPause() {
	c.filter = nil
	resumeNode := c.pauseNode(2)
	c.crashNode(1)
	c.recoverOnNode3()
	resumeNode()
}

func TestPauseBeforeLogRecordConflicts(t *testing.T) {
	c := newDatedCluster(t)
	c.deliverPackets(c.captureAppend())
	c.recoverDuringFollowerPause()
	c.requireConflict(2, false)
}

func TestBufferedDescriptorConfirmsLeader(t *testing.T) {
	c := newDatedCluster(t)
	packets := c.capturePackets(func(p packet) bool { return p.to == 2 })
	c.runFor(100 * time.Millisecond)
	c.getNode(1).host.SendDescriptor(2, 1)
	c.commitProposals(1, 1)
	c.recoverDuringFollowerPause()
	c.deliverPackets(*packets...)
	c.requireConflict(2, false)
}

// TestUnconfirmedAppendConflicts gives a second mutant the scenario of TestLateFirstAppendConflicts.
func TestUnconfirmedAppendConflicts(t *testing.T) { TestLateFirstAppendConflicts(t) }

// The first append that node 2 receives after its restart has the entry that it has missed.
func TestLateFirstAppendConflicts(t *testing.T) {
	c := newDatedCluster(t)
	c.crashNode(2)
	c.commitProposals(1, 1)
	packets := c.capturePackets(func(p packet) bool { return p.to == 2 && p.getKind() == kindRaft })
	c.startNode(2)
	c.runFor(200 * time.Millisecond)
	c.recoverDuringFollowerPause()
	c.deliverPackets(*packets...)
	c.requireConflict(2, false)
}

// steppedClock is ahead of Clock by step.
type steppedClock struct {
	Clock
	step time.Duration
}

func (c steppedClock) GetWall() time.Duration { return c.Clock.GetWall() + c.step }

// The clock of node 1 steps forward after its commit. It has no stored offset that could reveal the step.
func TestClockStepAgesLastEntry(t *testing.T) {
	c := newDatedCluster(t)
	c.isolateNode(3)
	c.recoverOnNode3()
	c.commitProposals(1, 1)
	c.crashNode(2)
	c.runFor(10 * time.Second)
	config := &c.getNode(1).host.config
	config.Clock = steppedClock{Clock: config.Clock, step: time.Minute}
	c.requireConflict(1, true)
}
