package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/knownbug"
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
	c.nodes[2], c.packets = original, nil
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
	c.filter = func(p *packet) bool { return !dropsNotices || p.getKind() != kindIncarnationNotice }
	original := c.startClone()
	c.blockLink(3, 4)
	c.moveReplica(1, 2, 4)
	c.checkOriginalFormsNoQuorum(original)
}

func TestUnreachedCloneBeforeFinalize(t *testing.T) {
	c := newClusterWithSpare(t, Config{MayReportIncarnations: func() bool { return false }})
	original := c.startClone()
	c.blockLink(3, 4)
	c.moveReplica(1, 2, 4)
	c.resumeAfterCommit(original)
	var violation error
	for term, deadline := c.getStatus(4).Term, c.now+10*time.Second; c.now < deadline && violation == nil; {
		if c.runStep(); c.getStatus(4).Term != term {
			violation = errors.New("the original and node 4 hold an election without the last commit")
		}
	}
	knownbug.ExpectFailure(t, "unreached-clone-before-finalize", violation)
}

// Both peers restart while the clone is paused, and accept the original again.
func TestReplacedProcessReplacesClone(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	c.moveReplica(1, 2, 4)
	original := c.startClone()
	clone := c.getNode(3)
	c.nodes[2], c.packets = original, nil
	c.restartNode(1, nil)
	c.restartNode(4, nil)
	c.waitForRecovery(1, 3, 4)
	c.waitForLeader(1)
	c.resumeAfterCommit(clone)
	c.requireNoElection()
	c.healLinks()
	c.waitForRecovery(1, 3, 4)
}

func (c *testCluster) requireNoElection() {
	term := c.getStatus(4).Term
	c.runFor(10 * time.Second)
	requireEqual(c.t, "term of node 4", c.getStatus(4).Term, term)
}

func (c *testCluster) checkOriginalFormsNoQuorum(original *testNode) {
	c.resumeAfterCommit(original)
	c.requireNoElection()
	original.expectedErr, c.filter = ErrReplaced, nil
	c.healLinks()
	c.waitUntil("node 1 stops the original", func() bool { return original.host == nil })
	c.startNode(3)
	c.waitForRecovery(1, 3, 4)
}

// Node 1 has forgotten the clone. Its pre-votes reach the original, but it wins no election.
func TestRestartedPeerConfirmsReplacedProcess(t *testing.T) {
	c := newClusterWithSpare(t, Config{MayReportIncarnations: func() bool { return false }})
	original := c.startClone()
	c.moveReplica(1, 2, 4)
	c.resumeAfterCommit(original)
	c.restartNode(1, nil)
	c.healLinks()
	c.filter = func(p *packet) bool { return p.to != 1 || p.getKind() != kindRaft }
	c.requireNoElection()
	c.filter = nil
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
	requireEqual(t, "count of other incarnations", len(c.getNode(4).host.otherIncarnations), 2)
	c.commitProposals(c.waitForLeader(1, 2, 4), 1)
	c.waitForRecovery(1, 2, 4)
}

// Only node 3 knows the first process of node 1, and no other voter can confirm the second.
func TestReturningPeerUndoesDeclaration(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.isolateNode(3)
	c.crashNode(2)
	c.restartNode(1, c.getNode(1).disk)
	declareCurrent := func() {
		requireEqual(t, "error of DeclareCurrent", c.getNode(1).host.DeclareCurrent(1), nil)
	}
	declareCurrent()
	c.healLinks()
	c.runFor(10 * time.Second)
	var violation error
	if c.getStatus(1).Leader == 0 {
		violation = errors.New("two current voters have no leader")
	}
	knownbug.ExpectFailure(t, "returning-peer-undoes-declaration", violation)
	declareCurrent()
	c.commitProposals(c.waitForLeader(1, 3), 1)
}
