package consensus

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

func TestReplacedProcessVotesAgain(t *testing.T) { checkReplacedProcessStops(t, false) }

func TestReplacedProcessJoinsRestartedPeer(t *testing.T) { checkReplacedProcessStops(t, true) }

// While node 3 is paused, its clone commits an entry with node 1 alone. Node 2 and the original both lack that entry.
func checkReplacedProcessStops(t *testing.T, restartsPeer bool) {
	c := newSettledCluster(t, Config{})
	original := c.startClone()
	if restartsPeer {
		c.restartNode(2, c.getNode(2).disk)
		c.waitForRecovery(2)
	}
	c.isolateNode(2)
	c.commitProposals(1, 1)
	c.crashNode(3)
	c.nodes[2], c.packets, original.expectedErr = original, nil, ErrReplaced
	c.healLinks()
	c.isolateNode(1)
	c.runFor(10 * time.Second)
	if original.host != nil {
		t.Fatalf("the original still runs, and node 2 has the status %+v", c.getStatus(2))
	}
	c.healLinks()
	c.startNode(3)
	c.waitForRecovery(1, 2, 3)
}

// startClone pauses node 3 and starts a copy of its disk. It returns the original.
func (c *testCluster) startClone() *testNode {
	original := c.getNode(3)
	c.nodes[2] = &testNode{id: 3, disk: original.disk.Clone()}
	c.startNode(3)
	c.waitForRecovery(3)
	return original
}

// resumeAfterCommit lets node 1 commit with the clone alone. Only node 4 can then reach the original.
func (c *testCluster) resumeAfterCommit(original *testNode) {
	c.runFor(time.Second)
	c.crashNode(2)
	c.isolateNode(4)
	c.commitProposals(1, 1)
	c.crashNode(3)
	c.nodes[2], c.packets, original.expectedErr = original, nil, ErrReplaced
	c.healLinks()
	c.isolateNode(1)
}

// Node 4 replaces node 2 while the clone runs, and so takes the original for a restart.
func TestReplacedProcessJoinsNewPeer(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	original := c.startClone()
	c.moveReplica(1, 2, 4)
	c.checkOriginalFormsNoQuorum(original)
}

func TestReplacedProcessJoinsUninformedPeer(t *testing.T) { checkUnreachedClone(t, false) }

func TestReplacedProcessMissesNotice(t *testing.T) { checkUnreachedClone(t, true) }

// Node 4 replaces node 2 without a session with the clone.
func checkUnreachedClone(t *testing.T, dropsNotices bool) {
	c := newClusterWithSpare(t, Config{})
	c.filter = func(p *packet) bool { return !dropsNotices || p.getKind() != kindIncarnations }
	original := c.startClone()
	c.blockLink(3, 4)
	c.moveReplica(1, 2, 4)
	c.checkOriginalFormsNoQuorum(original)
}

// Node 2 restarts, also on a disk from before the clone, while it reaches the original. No refusal reaches the original.
func TestRestartedPeerMissesClone(t *testing.T) {
	for _, hasOldDisk := range []bool{false, true} {
		c := newSettledCluster(t, Config{})
		var disk *memdisk.Disk
		if hasOldDisk {
			disk = c.getNode(2).disk.Clone()
		}
		original := c.startClone()
		clone, originalID := c.getNode(3), original.host.groups[0].admission.ownID
		c.filter = func(p *packet) bool {
			isToOriginal := p.to == 3 && c.getNode(3) == original
			return !isToOriginal || !p.getKind().hasVector() || c.getNode(p.from).host.groups[0].admission.vector[3] == originalID
		}
		c.nodes[2], c.packets = original, nil
		c.isolateNode(1)
		c.restartNode(2, disk)
		c.runFor(time.Second)
		c.healLinks()
		c.blockLink(1, 3)
		c.runFor(time.Second)
		c.nodes[2], c.packets = clone, nil
		c.healLinks()
		c.isolateNode(2)
		c.runFor(time.Second)
		c.commitProposals(c.waitForLeader(1, 3), 1)
		c.nodes[2], c.packets = original, nil
		c.healLinks()
		c.isolateNode(1)
		c.requireNoLeader(10*time.Second, 2, 3)
	}
}

// Both peers restart while the clone is paused, and the original resumes. They have stored the ID of the clone.
func TestReplacedProcessReplacesClone(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	c.moveReplica(1, 2, 4)
	original := c.startClone()
	clone := c.getNode(3)
	c.resumeBesideRestartedPeers(original, 1, 4)
	c.checkOriginalFormsNoQuorum(clone)
}

// resumeBesideRestartedPeers requires that original exits, and restarts it.
func (c *testCluster) resumeBesideRestartedPeers(original *testNode, peers ...ident.NodeID) {
	c.nodes[2], c.packets, original.expectedErr = original, nil, ErrReplaced
	for _, id := range peers {
		c.restartNode(id, nil)
	}
	c.waitUntil("the original exits", func() bool { return original.host == nil })
	c.startNode(3)
	c.waitForRecovery(append(peers, 3)...)
	c.waitForLeader(1)
}

func (c *testCluster) requireNoElection() {
	term := c.getStatus(4).Term
	c.runFor(10 * time.Second)
	requireEqual(c.t, "term of node 4", c.getStatus(4).Term, term)
}

func (c *testCluster) checkOriginalFormsNoQuorum(original *testNode) {
	c.resumeAfterCommit(original)
	c.requireNoElection()
	c.filter = nil
	c.healLinks()
	c.waitUntil("node 1 stops the original", func() bool { return original.host == nil })
	c.startNode(3)
	c.waitForRecovery(1, 3, 4)
}

// Node 1 has forgotten the clone. Its pre-votes reach the original, but it wins no election.
func TestRestartedPeerConfirmsReplacedProcess(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	original := c.startClone()
	c.moveReplica(1, 2, 4)
	c.resumeAfterCommit(original)
	c.restartNode(1, nil)
	c.healLinks()
	c.filter = func(p *packet) bool { return p.to != 1 || p.getKind() != kindRaft }
	c.requireNoElection()
	c.filter = nil
	requireEqual(t, "the original has stopped", original.host == nil, true)
	c.startNode(3)
	c.waitForRecovery(1, 3, 4)
}

// Only node 2 knows the first process of node 4. When it returns, node 3 is down, so a second recovery could not end.
func TestLateNamedPredecessorNeedsNoRecovery(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	c.changeMember(1, 4, learner)
	c.waitForRecovery(4)
	c.isolateNode(2)
	for range 2 {
		c.restartNode(4, nil)
		c.waitForRecovery(4)
	}
	c.changeMember(1, 4, voter)
	c.crashNode(3)
	c.healLinks()
	c.runFor(10 * time.Second)
	c.commitProposals(c.waitForLeader(1, 2, 4), 1)
	c.waitForRecovery(1, 2, 4)
}

// Only node 3 knows the first process of node 1. It returns after a plan has given up node 2, which stays down.
func TestReturningPeerStopsRecoveredGroup(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.isolateNode(3)
	c.crashNode(2)
	c.restartNode(1, nil)
	c.runFor(time.Second)
	c.restartWithPlan(1, 3)
	c.runFor(time.Second)
	c.healLinks()
	c.runFor(10 * time.Second)
	requireEqual(t, "node 1 knows a leader", c.getStatus(1).Leader != 0, true)
	c.commitProposals(c.waitForLeader(1, 3), 1)
}

// electsUnrecoveredCopy starts a copy of node 3's disk that does not reach node 1. The original then commits with node 1
// while the copy is paused.
func (c *testCluster) electsUnrecoveredCopy(meetsPeerFirst bool) bool {
	original := c.getNode(3)
	clone := &testNode{id: 3, disk: original.disk.Clone()}
	c.nodes[2], c.packets = clone, nil
	c.blockLink(1, 3)
	if !meetsPeerFirst {
		c.isolateNode(3)
	}
	c.startNode(3)
	c.runFor(time.Second)
	c.nodes[2], c.packets = original, nil
	c.healLinks()
	c.isolateNode(2)
	c.commitProposals(c.waitForLeader(1, 3), 1)
	c.crashNode(3)
	c.crashNode(1)
	c.nodes[2], c.packets = clone, nil
	c.healLinks()
	term := c.getStatus(2).Term
	for deadline := c.now + 10*time.Second; c.now < deadline && c.getStatus(2).Term == term; {
		c.runStep()
	}
	return c.getStatus(2).Term != term
}

func TestUnrecoveredCopyFormsSecondQuorum(t *testing.T) {
	for _, meetsPeerFirst := range []bool{false, true} {
		isElected := newSettledCluster(t, Config{}).electsUnrecoveredCopy(meetsPeerFirst)
		requireEqual(t, "election without the last commit", isElected, false)
	}
}

func TestRestartedOriginalMissesLaterClone(t *testing.T) {
	for _, isCloneReachable := range []bool{true, false} {
		c := newClusterWithSpare(t, Config{})
		c.restartNode(3, nil)
		c.runFor(3 * time.Second)
		original := c.startClone()
		if !isCloneReachable {
			c.blockLink(3, 4)
		}
		c.moveReplica(1, 2, 4)
		c.checkOriginalFormsNoQuorum(original)
	}
}

func TestLateNoticeStopsGroup(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.deliverLateNotice()
	c.runFor(10 * time.Second)
	c.commitProposals(c.waitForLeader(1, 2), 1)
}

// The third process of node 1 has an empty disk, so it first takes a lower counter than the second.
func TestUnstoredPredecessorCountsAsClone(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.restartNode(1, nil)
	c.waitUntilSettled()
	c.crashNode(1)
	c.getNode(1).disk = memdisk.New()
	c.deliverLateNotice()
	c.runFor(10 * time.Second)
	requireEqual(t, "node 1 knows a leader", c.getStatus(1).Leader != 0, true)
	c.commitProposals(c.waitForLeader(1, 2), 1)
}

// Node 2 alone knows node 1's first process, from a report. Its notice arrives after node 1 has joined, and node 3 is down.
func (c *testCluster) deliverLateNotice() {
	c.crashNode(1)
	c.restartNode(2, nil)
	c.runFor(time.Second)
	c.restartNode(3, nil)
	c.capturePackets(func(p packet) bool { return p.getKind() == kindIncarnations })
	c.startNode(1)
	c.runFor(time.Second)
	c.crashNode(3)
	c.filter = nil
}

// The original names a process of node 2 that no other peer remembers.
func TestTwiceRestartedPeerExits(t *testing.T) {
	c := newSettledCluster(t, Config{})
	original := c.startClone()
	for range 2 {
		c.restartNode(2, nil)
		c.waitForRecovery(2)
	}
	c.isolateNode(2)
	c.commitProposals(1, 1)
	c.crashNode(3)
	c.nodes[2], c.packets, original.expectedErr = original, nil, ErrReplaced
	c.healLinks()
	c.isolateNode(1)
	// The original starts the handshake, so node 2 completes it first.
	c.filter = func(p *packet) bool { return p.from != 3 || p.getKind() == kindHello }
	c.runFor(3 * time.Second)
	c.filter = nil
	c.requireNoLeader(10*time.Second, 2)
	requireEqual(t, "the original has stopped", original.host == nil, true)
}

// The original replaces its paused clone, and node 4 joins without reaching either.
func TestResumedPredecessorMissesNewPeer(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	original := c.startClone()
	clone := c.getNode(3)
	c.resumeBesideRestartedPeers(original, 1, 2)
	c.blockLink(3, 4)
	c.moveReplica(1, 2, 4)
	c.resumeAfterCommit(clone)
	c.requireNoElection()
}

func TestTruncationLosesIncarnations(t *testing.T) {
	c := newSettledCluster(t, smallLimits)
	original := c.startClone()
	for range 10 {
		c.commitProposals(1, 3)
		c.runFor(time.Second)
	}
	c.resumeBesideRestartedPeers(original, 1, 2)
}

func TestReportPrecedesStoredIncarnation(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.getNode(2).isLogStalled = true
	c.restartNode(3, nil)
	c.runFor(time.Second)
	requireEqual(t, "node 3 has joined", c.getNode(3).host.HasJoinedAll(), false)
	c.getNode(2).isLogStalled = false
	c.waitForRecovery(3)
}

// The clone of learner 4 replaces node 3 while node 2 is isolated. Node 2 and the original then learn only the descriptor.
func TestOmittedVoterMissesClone(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	c.changeMember(1, 4, learner)
	c.waitForRecovery(4)
	c.checkOmittedVoterFormsNoQuorum()
}

// checkOmittedVoterFormsNoQuorum pauses node 4, which then takes steps, and starts its clone as a learner.
func (c *testCluster) checkOmittedVoterFormsNoQuorum(steps ...topology.MemberState) {
	c.runFor(time.Second)
	c.healLinks()
	original := c.getNode(4)
	c.nodes[3], c.packets = &testNode{id: 4, disk: original.disk.Clone()}, nil
	c.changeMember(1, 4, steps...)
	c.isolateNode(2)
	c.startNode(4)
	c.waitForRecovery(4)
	c.changeMember(1, 4, voter)
	c.changeMember(1, 3, learner, absent)
	c.commitProposals(1, 1)
	c.nodes[3], c.packets, original.expectedErr = original, nil, ErrReplaced
	c.healLinks()
	c.isolateNode(1)
	c.isolateNode(3)
	c.sendDescriptor(1, 2, 4)
	c.requireNoLeader(10*time.Second, 2, 4)
}

// sendDescriptor stands for gossip through nodes outside the group.
func (c *testCluster) sendDescriptor(source ident.NodeID, targets ...ident.NodeID) {
	for _, id := range targets {
		c.getNode(id).host.SetDescriptor(1, *c.getDescriptor(source))
	}
}

// Voter 4 is paused throughout its demotion and the promotion of its clone, so it is a voter in every descriptor that it sees.
func TestPausedVoterMissesDemotion(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	c.changeMember(1, 4, learner)
	c.waitForRecovery(4)
	c.changeMember(1, 4, voter)
	c.checkOmittedVoterFormsNoQuorum(learner)
}

// Voter 2 misses the whole move from node 3 to node 4, and returns when the leader has failed.
func TestMissedMoveNeedsConfirmation(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	c.isolateNode(2)
	c.moveReplica(1, 3, 4)
	c.crashNode(1)
	c.healLinks()
	c.commitProposals(c.waitForLeader(2, 4), 1)
}

func TestReplacedProcessMissesRefusal(t *testing.T) {
	c := newSettledCluster(t, Config{})
	original := c.startClone()
	c.isolateNode(2)
	c.commitProposals(1, 1)
	c.nodes[2], c.packets = original, nil
	c.healLinks()
	c.isolateNode(1)
	c.filter = func(p *packet) bool { return !p.getKind().hasVector() }
	c.requireNoLeader(10*time.Second, 2, 3)
}

// Only node 1 reports to the original before the clone starts. The original then learns of its promotion.
func TestPromotedLearnerKeepsReports(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	c.changeMember(1, 4, learner)
	c.waitForRecovery(4)
	c.blockLink(2, 4)
	c.blockLink(3, 4)
	c.restartNode(4, nil)
	c.checkOmittedVoterFormsNoQuorum()
}
