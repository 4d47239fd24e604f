package consensus

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// runWithLostDisks runs test with an empty disk and with a backup that the test takes.
func runWithLostDisks(t *testing.T, test func(t *testing.T, takeBackup func(*testNode) *memdisk.Disk)) {
	t.Run("empty", func(t *testing.T) { test(t, func(*testNode) *memdisk.Disk { return memdisk.New() }) })
	t.Run("old", func(t *testing.T) { test(t, func(node *testNode) *memdisk.Disk { return node.disk.Clone() }) })
}

func (c *testCluster) requireNoLeader(duration time.Duration, ids ...ident.NodeID) {
	c.t.Helper()
	for range duration / stepDuration {
		c.runStep()
		for _, id := range ids {
			if status := c.getStatus(id); status.Role == RoleLeader {
				c.t.Fatalf("node %d leads term %d, expected no leader", id, status.Term)
			}
		}
	}
}

func TestOldDiskVotes(t *testing.T) {
	runWithLostDisks(t, func(t *testing.T, takeBackup func(*testNode) *memdisk.Disk) {
		c := newSettledCluster(t, Config{})
		backup := takeBackup(c.getNode(2))
		c.isolateNode(3)
		c.commitProposals(1, 1)

		c.healLinks()
		c.isolateNode(1)
		c.restartNode(2, backup)
		c.requireNoLeader(5*time.Second, 2, 3)
		status := c.getStatus(2)
		requireEqual(t, "role", status.Role, RoleRecovering)
		requireEqual(t, "WaitingFor is node 1", slices.Equal(status.WaitingFor, []ident.NodeID{1}), true)

		// Having heard node 1, node 2 still must not elect node 3, which lacks the entry.
		c.healLinks()
		c.filter = func(p *packet) bool { return p.from != 1 || p.getKind() != kindRaft }
		c.requireNoLeader(5*time.Second, 2, 3)
		requireEqual(t, "members awaited", len(c.getStatus(2).WaitingFor), 0)

		c.filter = nil
		c.waitUntilSettled()
		requireEqual(t, "proposals applied on node 2", c.getMachine(2).appliedCount, 4)
	})
}

func TestOldDiskAcknowledgesAppend(t *testing.T) {
	runWithLostDisks(t, func(t *testing.T, takeBackup func(*testNode) *memdisk.Disk) {
		c := newSettledCluster(t, Config{})
		backup := takeBackup(c.getNode(3))
		// Node 1 is paused, and still leads the old term when it resumes.
		pausedHost := c.getNode(1).host
		c.getNode(1).host = nil
		c.commitProposals(c.waitForLeader(2), 1)

		c.restartNode(3, backup)
		c.blockLink(1, 2)
		c.getNode(1).host = pausedHost
		c.proposeEntry(c.getNode(1), 0)
		c.runFor(3 * time.Second)
		requireEqual(t, "proposals applied by the old leader", c.getMachine(1).appliedCount, 3)

		c.healLinks()
		c.waitUntilSettled()
		requireEqual(t, "committed proposals", len(c.histories[0].proposals), 4)
	})
}

// Node 3 has a session with the deposed leader and its report. Only node 2 has the later term.
func TestOldDiskJoinsAfterOneReport(t *testing.T) {
	runWithLostDisks(t, func(t *testing.T, takeBackup func(*testNode) *memdisk.Disk) {
		c := newSettledCluster(t, Config{})
		backup, deposedHost := takeBackup(c.getNode(3)), c.getNode(1).host
		c.getNode(1).host = nil
		c.commitProposals(c.waitForLeader(2), 1)
		c.isolateNode(2)
		c.restartNode(3, backup)
		c.getNode(1).host = deposedHost
		c.proposeEntry(c.getNode(1), 0)
		c.runFor(3 * time.Second)
		requireEqual(t, "proposals applied by the deposed leader", c.getMachine(1).appliedCount, 3)
		requireEqual(t, "WaitingFor is node 2", slices.Equal(c.getStatus(3).WaitingFor, []ident.NodeID{2}), true)
	})
}

func TestOldDiskVotesTwice(t *testing.T) {
	runWithLostDisks(t, func(t *testing.T, takeBackup func(*testNode) *memdisk.Disk) {
		c := newSettledCluster(t, Config{})
		backup, contestedTerm := takeBackup(c.getNode(3)), c.getStatus(1).Term+1
		// Node 2 campaigns, and the vote of node 3 stays in flight.
		c.isolateNode(1)
		votes := c.capturePackets(func(p packet) bool { return p.hasType(raftpb.MsgVoteResp) })
		c.waitUntil("node 3 votes", func() bool { return len(*votes) > 0 })

		c.restartNode(3, backup)
		c.healLinks()
		c.blockLink(1, 2)
		c.filter = func(p *packet) bool {
			message := p.decodeRaft()
			if p.from == 3 && p.hasType(raftpb.MsgVoteResp) && !message.GetReject() && message.GetTerm() == contestedTerm {
				t.Errorf("node 3 votes for node %d in term %d, in which it has voted for node 2", p.to, contestedTerm)
			}
			return p.from != 2 || message == nil
		}
		c.waitUntil("node 3 has heard both members", func() bool { return c.getStatus(3).Term == contestedTerm })
		// Node 1 requests a vote in that term, as it would after a delayed pre-vote.
		otherCandidate := c.getNode(1).host.groups[0]
		last := otherCandidate.log.GetLastID()
		otherCandidate.deliverMessage(&raftpb.Message{Type: raftpb.MsgVote.Enum(), To: new(uint64(3)),
			Term: &contestedTerm, LogTerm: &last.Term, Index: &last.Index})
		c.waitUntil("node 1 has stepped down", func() bool { return c.getMachine(1).leaderTerm == 0 })
		c.waitForLeader(1)
		requireEqual(t, "node 1 leads a later term", c.getStatus(1).Term > contestedTerm, true)

		c.deliverPackets(*votes...)
		c.requireNoLeader(time.Second, 2)
	})
}

func TestRestartWithDeadMember(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.crashNode(3)
	c.restartNode(2, nil)
	c.runFor(time.Second)
	c.requireNoLeader(5*time.Second, 1, 2)
	requireEqual(t, "WaitingFor is node 3", slices.Equal(c.getStatus(2).WaitingFor, []ident.NodeID{3}), true)

	c.restartWithPlan(1, 2)
	c.commitProposals(c.waitForLeader(1, 2), 1)
	c.waitForRecovery(1, 2)
}

func TestAcknowledgementOfPreviousIncarnationIsIgnored(t *testing.T) {
	c := newSettledCluster(t, Config{})
	// The handshake of the second incarnation is replayed as well.
	var hellos []packet
	c.filter = func(p *packet) bool {
		if p.from == 2 && p.getKind() == kindHello {
			hellos = append(hellos, *p)
		}
		return true
	}
	c.restartNode(2, nil)
	c.waitUntilSettled()
	c.isolateNode(3)
	acknowledgements := c.capturePackets(func(p packet) bool { return p.hasType(raftpb.MsgAppResp) })
	c.proposeEntry(c.getNode(1), 0)
	c.waitUntil("node 2 acknowledges", func() bool { return len(*acknowledgements) > 0 })

	c.restartNode(2, memdisk.New())
	c.runFor(100 * time.Millisecond)
	c.deliverPackets(slices.Concat(hellos, *acknowledgements)...)
	c.runFor(100 * time.Millisecond)
	requireEqual(t, "role of node 1", c.getStatus(1).Role, RoleLeader)
	requireEqual(t, "committed proposals", len(c.histories[0].proposals), 3)
}

func TestFollowerRestartKeepsTheLeader(t *testing.T) {
	runWithLostDisks(t, func(t *testing.T, takeBackup func(*testNode) *memdisk.Disk) {
		c := newSettledCluster(t, Config{})
		backup, term := takeBackup(c.getNode(2)), c.getStatus(1).Term
		c.proposalRate = 1
		for _, disk := range []*memdisk.Disk{nil, backup} {
			c.runFor(time.Second)
			committedCount := len(c.histories[0].proposals)
			c.restartNode(2, disk)
			c.waitUntil("node 2 recovers under load", func() bool { return c.getStatus(2).IsRecovered })
			requireEqual(t, "node 2 has caught up", c.getMachine(2).appliedCount >= committedCount, true)
		}
		c.crashNode(3)
		c.commitProposals(1, 1)
		requireEqual(t, "term of the leader", c.getMachine(1).leaderTerm, term)
	})
}

func TestColdStartElectsThePreferredReplica(t *testing.T) {
	for seed := range uint64(20) {
		c := newCluster(t, seed, 3, 3, Config{})
		c.waitUntilSettled()
		for _, status := range c.nodes[0].host.GetStatus() {
			requireEqual(t, "term", status.Term, 1)
		}
	}
}

func TestColdStartWithOneLostDiskKeepsCommittedEntries(t *testing.T) {
	runWithLostDisks(t, func(t *testing.T, takeBackup func(*testNode) *memdisk.Disk) {
		c := newSettledCluster(t, Config{})
		backup := takeBackup(c.getNode(1))
		c.isolateNode(2)
		c.commitProposals(1, 5)
		c.healLinks()
		c.crashNode(3)
		c.restartNode(1, backup)
		c.restartNode(2, nil)
		c.requireNoLeader(3*time.Second, 1, 2)
		c.startNode(3)
		c.waitUntilSettled()
		requireEqual(t, "proposals applied on node 1", c.getMachine(1).appliedCount, 8)
	})
}

func TestColdStartSurvivesLossOfAReportedEntry(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.restartNode(2, nil)
	c.restartNode(3, nil)
	backup := c.getNode(1).disk.Clone()
	c.getNode(1).isLogStalled = true
	c.filter = func(p *packet) bool { return p.getKind() != kindRaft }
	c.proposeEntry(c.getNode(1), 0)
	c.runFor(time.Second)

	c.getNode(1).isLogStalled, c.filter = false, nil
	c.restartNode(1, backup)
	c.waitUntilSettled()
	requireEqual(t, "committed proposals", len(c.histories[0].proposals), 3)
}
