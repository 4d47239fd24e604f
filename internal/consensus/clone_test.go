package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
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
	c := newClusterWithSpare(t, Config{})
	c.getNode(4).isVersion5 = true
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

// electsOriginalAfterRestart restarts node 2 while it reaches the original and node 1, which still accepts the clone.
func electsOriginalAfterRestart(t *testing.T, isVersion5 bool) bool {
	c := newSettledCluster(t, Config{})
	original := c.startClone()
	clone := c.getNode(3)
	c.nodes[2], c.packets = original, nil
	c.blockLink(1, 3)
	c.getNode(2).isVersion5 = isVersion5
	c.restartNode(2, nil)
	c.waitForRecovery(2)
	c.nodes[2], c.packets = clone, nil
	c.healLinks()
	c.isolateNode(2)
	c.runFor(time.Second)
	c.commitProposals(c.waitForLeader(1), 1)
	c.nodes[2], c.packets = original, nil
	c.healLinks()
	c.isolateNode(1)
	term := c.getStatus(2).Term
	c.runFor(10 * time.Second)
	return c.getStatus(2).Term != term
}

func TestRestartedPeerMissesClone(t *testing.T) {
	requireEqual(t, "election without the last commit", electsOriginalAfterRestart(t, false), false)
	var violation error
	if electsOriginalAfterRestart(t, true) {
		violation = errors.New("the original and node 2 hold an election without the last commit")
	}
	knownbug.ExpectFailure(t, "unreached-clone-before-finalize", violation)
}

// Node 2 learns of a process of node 3 from a report. Node 3 then starts with a release that acknowledges no notice.
func TestDowngradedMemberLosesQuorum(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.crashNode(3)
	c.restartNode(2, nil)
	c.runFor(time.Second)
	c.getNode(3).isVersion5 = true
	c.startNode(3)
	c.waitForRecovery(1, 2, 3)
	c.crashNode(1)
	c.commitProposals(c.waitForLeader(2, 3), 1)
}

// version5HelloBytes is the length of a hello without its checksum.
const version5HelloBytes = 2 + 4*8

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

// removeIncarnations is a filter that cuts the accepted processes from a position report, so that no notice follows.
func removeIncarnations(p *packet) bool {
	if p.getKind() == kindPositionReport {
		r := &wire.Reader{Data: p.payload[2:]}
		r.GetFixed()
		r.GetUint32()
		r.GetUint()
		readPositionReport(r)
		p.payload = p.payload[:len(p.payload)-len(r.Data)]
	}
	return true
}

// Node 1 has forgotten the clone. Its pre-votes reach the original, but it wins no election.
func TestRestartedPeerConfirmsReplacedProcess(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	c.filter = removeIncarnations
	original := c.startClone()
	c.moveReplica(1, 2, 4)
	c.resumeAfterCommit(original)
	c.restartNode(1, nil)
	c.healLinks()
	c.filter = func(p *packet) bool { return removeIncarnations(p) && (p.to != 1 || p.getKind() != kindRaft) }
	c.requireNoElection()
	c.filter = removeIncarnations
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

// checkLeaderIsKnown returns an error if node 1 has no leader after 10 s.
func (c *testCluster) checkLeaderIsKnown() error {
	if c.runFor(10 * time.Second); c.getStatus(1).Leader == 0 {
		return errors.New("a quorum of current voters has no leader")
	}
	return nil
}

// Only node 3 knows the first process of node 1, and no other voter can confirm the second.
func TestReturningPeerUndoesDeclaration(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.isolateNode(3)
	c.crashNode(2)
	c.restartNode(1, nil)
	c.runFor(time.Second)
	requireEqual(t, "error of DeclareCurrent", c.getNode(1).host.DeclareCurrent(1), nil)
	c.healLinks()
	knownbug.ExpectFailure(t, "returning-peer-undoes-declaration", c.checkLeaderIsKnown())
	requireEqual(t, "error of DeclareCurrent", c.getNode(1).host.DeclareCurrent(1), nil)
	c.commitProposals(c.waitForLeader(1, 3), 1)
}

// Node 3 returns as a learner, and crashes after its handshake.
func TestReturningPeerUndoesForcedRecovery(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.isolateNode(3)
	c.crashNode(2)
	c.restartNode(1, nil)
	c.getNode(1).host.ForceRecovery(1)
	c.waitForLeader(1)
	c.changeMember(1, 3, learner)
	c.healLinks()
	c.waitUntil("node 3 names the first process", func() bool { return c.getNode(1).host.lastOrdinal > 0 })
	c.crashNode(3)
	knownbug.ExpectFailure(t, "returning-peer-undoes-declaration", c.checkLeaderIsKnown())
	c.getNode(1).host.ForceRecovery(1)
	c.commitProposals(c.waitForLeader(1), 1)
}

// electsDeclaredCopy declares a current copy of node 3's disk. The original then commits with node 1 while the copy is paused.
func (c *testCluster) electsDeclaredCopy(meetsPeerFirst bool) bool {
	original := c.getNode(3)
	clone := &testNode{id: 3, disk: original.disk.Clone()}
	c.nodes[2], c.packets = clone, nil
	c.blockLink(1, 3)
	if !meetsPeerFirst {
		c.isolateNode(3)
	}
	c.startNode(3)
	c.runFor(time.Second)
	requireEqual(c.t, "error of DeclareCurrent", clone.host.DeclareCurrent(1), nil)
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

func TestDeclaredCopyIgnoresOriginal(t *testing.T) {
	requireEqual(t, "election without the last commit", newSettledCluster(t, Config{}).electsDeclaredCopy(false), false)
}

func TestDeclaredCopyFormsSecondQuorum(t *testing.T) {
	var violation error
	if newSettledCluster(t, Config{}).electsDeclaredCopy(true) {
		violation = errors.New("the declared copy and node 2 hold an election without the last commit")
	}
	knownbug.ExpectFailure(t, "declared-copy-forms-second-quorum", violation)
}

func TestDeclarationCoversLaterClone(t *testing.T) {
	for _, isCloneReachable := range []bool{true, false} {
		c := newClusterWithSpare(t, Config{})
		c.restartNode(3, nil)
		requireEqual(t, "error of DeclareCurrent", c.getNode(3).host.DeclareCurrent(1), nil)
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

// Node 1's first process has stored no incarnation, like one of an earlier release.
func TestUnstoredPredecessorCountsAsClone(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.getNode(1).disk.GetStore().Commit(storage.Batch{Writes: []storage.Write{{Key: []byte(incarnationsKey)}}})
	c.runFor(time.Second)
	c.deliverLateNotice()
	knownbug.ExpectFailure(t, "unstored-predecessor-counts-as-clone", c.checkLeaderIsKnown())
	requireEqual(t, "error of DeclareCurrent", c.getNode(1).host.DeclareCurrent(1), nil)
	c.commitProposals(c.waitForLeader(1, 2), 1)
}

// Node 2 alone knows node 1's first process, from a report. Its notice arrives after node 1 has joined, and node 3 is down.
func (c *testCluster) deliverLateNotice() {
	c.crashNode(1)
	c.restartNode(2, nil)
	c.runFor(time.Second)
	c.restartNode(3, nil)
	notices := c.capturePackets(func(p packet) bool { return p.getKind() == kindIncarnationNotice })
	c.startNode(1)
	c.runFor(time.Second)
	requireEqual(c.t, "a notice was sent", len(*notices) > 0, true)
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

// The original replaces its paused clone, and node 4 joins without reaching either. Its notice names a process that the
// clone has known since its start.
func TestResumedPredecessorMissesNewPeer(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	original := c.startClone()
	clone := c.getNode(3)
	c.nodes[2], c.packets = original, nil
	c.restartNode(1, nil)
	c.restartNode(2, nil)
	c.waitForRecovery(1, 2, 3)
	c.waitForLeader(1)
	c.blockLink(3, 4)
	c.moveReplica(1, 2, 4)
	c.resumeAfterCommit(clone)
	c.requireNoElection()
}
