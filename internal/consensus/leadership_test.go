package consensus

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

func requireAtMost(t *testing.T, name string, simulated, limit time.Duration) {
	t.Helper()
	t.Logf("%s: %v", name, simulated)
	if simulated > limit {
		t.Fatalf("%s = %v of simulated time, expected at most %v", name, simulated, limit)
	}
}

func TestSilentLeaderIsReplacedAndStepsDown(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.isolateNode(1)
	start := c.now
	requireEqual(t, "successor", c.waitForLeader(2, 3), 2)
	requireAtMost(t, "failover", c.now-start, 600*time.Millisecond)
	c.waitUntil("node 1 steps down", func() bool { return c.getMachine(1).leaderTerm == 0 })
	requireAtMost(t, "step down", c.now-start, 700*time.Millisecond)
}

func TestBrokenConnectionsShortenFailover(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.crashNode(1)
	c.runStep()
	start := c.now
	c.getNode(2).host.ReportUnreachable(1)
	c.getNode(3).host.ReportUnreachable(1)
	c.waitForLeader(2, 3)
	requireAtMost(t, "failover", c.now-start, 150*time.Millisecond)
}

func TestOneFollowerCannotDeposeTheLeader(t *testing.T) {
	c := newSettledCluster(t, Config{})
	term := c.getStatus(1).Term
	c.blockLink(1, 2)
	c.getNode(2).host.ReportUnreachable(1)
	c.runFor(3 * time.Second)
	c.healLinks()
	c.waitUntilSettled()
	leader, leaderTerm := c.getNode(2).host.GetLeader(1)
	requireEqual(t, "leader", leader, 1)
	requireEqual(t, "term", leaderTerm, term)
}

func TestPauseOfAllProcessesCausesNoElection(t *testing.T) {
	c := newSettledCluster(t, Config{})
	term := c.getStatus(1).Term
	for _, node := range c.nodes {
		c.advanceNode(node, time.Minute)
	}
	c.runFor(time.Second)
	requireEqual(t, "term of the leader", c.getMachine(1).leaderTerm, term)
}

func TestElectionSucceedsWithSlowLinks(t *testing.T) {
	c := newCluster(t, 1, 3, 1, Config{})
	c.filter = func(p *packet) bool {
		p.deliverAt += 350 * time.Millisecond
		return true
	}
	leader := c.waitForLeader(1, 2, 3)
	c.commitProposals(leader, 1)
	requireEqual(t, "committed proposals", len(c.histories[0].proposals), 1)
}

// Node 1 is the preferred leader of group 1, and gets no entries of group 2.
func TestLeadershipReturnsOnceTheNodeHasCaughtUp(t *testing.T) {
	for name, isCatchUpBlocked := range map[string]bool{"catch-up ends": false, "catch-up is blocked": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 3, 2, Config{})
			c.waitUntilSettled()
			c.crashNode(1)
			c.waitForLeader(2, 3)
			c.proposeEntry(c.getNode(2), 1)
			c.runFor(time.Second)
			c.capturePackets(func(p packet) bool { return p.to == 1 && p.hasType(raftpb.MsgApp) && p.getGroup() == 2 })
			c.startNode(1)
			c.waitUntil("group 1 is recovered", func() bool { return c.getStatus(1).IsRecovered })
			c.requireNoLeader(5*time.Second, 1)
			requireEqual(t, "group 2 is recovered", c.getNode(1).host.GetStatus()[1].IsRecovered, false)
			if isCatchUpBlocked {
				c.runFor(maxCatchUpTimeouts*c.getNode(1).host.config.ElectionTimeout - 5*time.Second)
			} else {
				c.filter = nil
			}
			requireAtMost(t, "time until the return", c.waitUntil("node 1 leads", func() bool { return c.getMachine(1).leaderTerm != 0 }), 2*time.Second)
		})
	}
}

func TestLeadershipReturnsAfterPrepareHandover(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.crashNode(1)
	machine := c.getMachine(c.waitForLeader(2, 3))
	machine.isHandoverBlocked = true
	c.startNode(1)
	c.waitUntil("PrepareHandover is called", func() bool { return machine.isPreparing })
	requireEqual(t, "node 1 is recovered", c.getStatus(1).IsRecovered, true)
	c.requireNoLeader(2*time.Second, 1)

	c.isolateNode(1)
	c.waitUntil("CancelHandover is called", func() bool { return machine.cancelCount == 1 })
	c.commitProposals(2, 1)

	c.healLinks()
	machine.isHandoverBlocked = false
	c.waitUntil("node 2 steps down", func() bool { return machine.leaderTerm == 0 })
	requireAtMost(t, "time without a leader", c.waitUntil("node 1 leads", func() bool { return c.getMachine(1).leaderTerm != 0 }), 100*time.Millisecond)
}

func TestFailedHandoverStartsANewTermAndBacksOff(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.crashNode(1)
	c.waitForLeader(2, 3)
	c.startNode(1)
	c.filter = func(p *packet) bool {
		return !p.hasType(raftpb.MsgTimeoutNow) && (p.from != 1 || !p.hasType(raftpb.MsgPreVote))
	}
	var previousDuration time.Duration
	for range 4 {
		machine := c.getMachine(c.waitForLeader(2))
		leadershipDuration := c.waitUntil("the leader steps down", func() bool { return machine.leaderTerm == 0 })
		if leadershipDuration <= previousDuration {
			t.Fatalf("leadership lasted %v, expected more than the previous %v", leadershipDuration, previousDuration)
		}
		previousDuration = leadershipDuration
	}
}

func TestDrainHandsOverForGood(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.getNode(2).host.Drain()
	c.runFor(100 * time.Millisecond)
	c.getNode(1).host.Drain()
	requireEqual(t, "successor", c.waitForLeader(2, 3), 3)
	c.requireNoLeader(5*time.Second, 1, 2)
	c.crashNode(3)
	c.requireNoLeader(5*time.Second, 1, 2)
}

func TestLeaderWithStalledDiskStepsDown(t *testing.T) {
	c := newSettledCluster(t, Config{})
	c.proposalRate, c.getNode(1).isLogStalled = 1, true
	start := c.now
	c.waitForLeader(2, 3)
	requireAtMost(t, "failover", c.now-start, 1100*time.Millisecond)
	c.requireNoLeader(3*time.Second, 1)
	c.proposalRate, c.getNode(1).isLogStalled = 0, false
	c.waitUntilSettled()
}

func TestStalledFollowerBlocksNothing(t *testing.T) {
	c := newSettledCluster(t, Config{})
	term := c.getStatus(1).Term
	c.getNode(2).isLogStalled = true
	for range 200 {
		c.commitProposals(1, 1)
	}
	requireEqual(t, "term of the leader", c.getMachine(1).leaderTerm, term)
}

func TestStallOfAllDisksCommitsNothingAndKeepsTheLeader(t *testing.T) {
	c := newSettledCluster(t, Config{})
	term := c.getStatus(1).Term
	for _, node := range c.nodes {
		node.isLogStalled = true
	}
	c.proposalRate = 1
	c.runFor(3 * time.Second)
	requireEqual(t, "committed proposals", len(c.histories[0].proposals), 3)
	for _, node := range c.nodes {
		node.isLogStalled = false
	}
	c.commitProposals(1, 1)
	requireEqual(t, "term of the leader", c.getMachine(1).leaderTerm, term)
}
