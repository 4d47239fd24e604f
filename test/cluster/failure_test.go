package cluster_test

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/internal/testmode"
	"github.com/galloway-freight/fencetx/test/processtest"
)

// cleanupBound is the default deadline plus the default skew bound.
const cleanupBound = 5 * time.Second

// frequentCheckpoints makes a short test cross checkpoints, log truncation and snapshot transfers.
var frequentCheckpoints = config.Tuning{CheckpointInterval: config.Duration{Duration: 500 * time.Millisecond}, CheckpointBytes: 16 << 10}

func TestKillOfOneNodeLosesNoBooking(t *testing.T) {
	t.Parallel()
	for _, elimination := range eliminations {
		t.Run(elimination, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, devcluster.Options{SiteCount: 4, Elimination: elimination})
			bookings := c.startLoad()
			c.killNodes(1)
			bookings.waitForProgress()
			bookings.checkBookings(0)
			c.restartNodes(1)
			bookings.checkBookings(1)
		})
	}
}

func TestKillOfAllNodesLosesNoBooking(t *testing.T) {
	t.Parallel()
	for name, tuning := range map[string]config.Tuning{"log": {}, "checkpoints": frequentCheckpoints} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, devcluster.Options{SiteCount: 4, Tuning: tuning})
			bookings := c.startLoad()
			for range 2 {
				c.killNodes(0, 1, 2, 3)
				c.restartNodes(0, 1, 2, 3)
				bookings.waitForProgress()
			}
			bookings.checkBookings(2)
		})
	}
}

func TestSiteWithSeveralNodesSurvivesAKill(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 3, NodesPerSite: 2, ShardsPerSite: 3})
	bookings := c.startLoad()
	c.killNodes(2, 3)
	bookings.waitForProgress()
	c.restartNodes(2, 3)
	bookings.waitForProgress()
	bookings.checkBookings(3)
}

func TestPausedNodeLosesNoBooking(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 3})
	bookings := c.startLoad()
	processtest.RequireNoError(t, c.Signal(0, syscall.SIGSTOP))
	c.waitForFailover(1, "site-01/shard-1")
	processtest.RequireNoError(t, c.Signal(0, syscall.SIGCONT))
	bookings.waitForProgress()
	bookings.checkBookings(0)
}

func TestInjectedFaultsMoveLeadershipAndLoseNoBooking(t *testing.T) {
	t.Parallel()
	for name, commands := range map[string][2][]string{
		"cut":         {{"cut"}, {"heal"}},
		"cut inbound": {{"cut", "--direction", "inbound", "site-02", "site-03-node-1"}, {"heal"}},
		"disk stall":  {{"stall-disk", "1h"}, {"stall-disk", "0s"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, devcluster.Options{SiteCount: 3, EnableFaults: true})
			bookings := c.startLoad()
			runCommand(t, 0, append([]string{"fault", "--url", c.Nodes[0].URL}, commands[0]...)...)
			c.waitForFailover(1, "site-01/shard-1")
			runCommand(t, 0, append([]string{"fault", "--url", c.Nodes[0].URL}, commands[1]...)...)
			bookings.waitForProgress()
			bookings.checkBookings(0)
		})
	}
}

// waitForFailover blocks until the node at index knows a leader of group other than the first node.
func (c *testCluster) waitForFailover(index int, group string) {
	c.t.Helper()
	processtest.WaitUntil(c.t, func() error {
		replicas := c.getNodeStatus(index).Replicas
		for _, replica := range replicas {
			if replica.Group == group && replica.Leader != "" && replica.Leader != c.Nodes[0].Name {
				return nil
			}
		}
		return fmt.Errorf("%s has no new leader: %v", group, replicas)
	})
}

func TestRollingRestartLosesNoBooking(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 3})
	bookings := c.startLoad()
	for index, node := range c.Nodes {
		if exitCode, err := c.Drain(processtest.NewWaitContext(t), index); exitCode != 0 || err != nil {
			t.Fatalf("exit code after SIGTERM = %d, %v; expected 0", exitCode, err)
		}
		processtest.CheckContains(t, processtest.ReadFile(t, node.LogPath), "msg=draining")
		c.restartNodes(index)
		bookings.waitForProgress()
	}
	bookings.checkBookings(0)
}

func TestDeadCoordinatorsLocksGoWithinTheBound(t *testing.T) {
	t.Parallel()
	// The coordinator of site-01 has replicas on nodes 0, 1 and 5; the shard of site-04 on nodes 2, 3 and 4.
	for name, killedIndexes := range map[string][]int{"leader": {0}, "whole group": {0, 1, 5}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const shardIndex, holdCount = 3, 20
			c := startCluster(t, devcluster.Options{SiteCount: 6})
			newBooking := func(prefix string, index int) booking {
				return booking{id: fmt.Sprint(prefix, index), voyage: "scarce", sites: []string{"site-04"}, window: 1 + index}
			}
			openHold := func(index int) {
				if status := callUntilAnswered(t, c.Nodes[0].URL, "Hold", newBooking("hold-", index).newRequest()).Status; status != statusHeld {
					t.Errorf("hold %d has status %q", index, status)
				}
			}
			// On a slow machine, the first holds may expire before the last ones open.
			processtest.WaitUntil(t, func() error {
				runConcurrently(holdCount, openHold)
				if count := c.countLockHolders(shardIndex); count < holdCount {
					return fmt.Errorf("the shard has %d lock holders; expected %d", count, holdCount)
				}
				return nil
			})
			c.killNodes(killedIndexes...)
			// No request runs into the locks, so the shard must release them unprompted.
			c.checkReleaseWithinBound(shardIndex)
			c.restartNodes(killedIndexes...)
			var bookings []booking
			for index := range holdCount {
				bookings = append(bookings, newBooking("bk-", index))
			}
			if count := len(c.bookConcurrently(bookings)); count != holdCount {
				t.Errorf("%d of %d bookings of the released records committed", count, holdCount)
			}
			c.checkInventory(0, bookings)
		})
	}
}

// checkReleaseWithinBound measures real time in the strict mode. Otherwise it uses the node's fence clock, which
// excludes the stalls of its process.
func (c *testCluster) checkReleaseWithinBound(index int) {
	c.t.Helper()
	start, startTime := time.Now(), c.getNodeStatus(index).FenceTime
	processtest.WaitUntil(c.t, func() error {
		elapsed := testmode.SelectValue(time.Since(start), time.Duration(c.getNodeStatus(index).FenceTime-startTime))
		count := c.countLockHolders(index)
		if count == 0 {
			return nil
		}
		if elapsed > cleanupBound {
			c.t.Fatalf("%d lock holders remain after %s; expected none after %s", count, elapsed, cleanupBound)
		}
		return fmt.Errorf("%d lock holders remain", count)
	})
}

func (c *testCluster) countLockHolders(index int) (count int64) {
	for _, usage := range c.getNodeStatus(index).Coordinators {
		count += usage.LockHolders
	}
	return count
}

func TestWipedNodesRejoin(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 3, Tuning: frequentCheckpoints})
	bookings := c.startLoad()
	// After every node has been wiped in turn, all data has passed through a catch-up.
	for index := range c.Nodes {
		processtest.RequireNoError(t, c.Wipe(index))
		bookings.waitForProgress()
		c.restartNodes(index)
	}
	bookings.checkBookings(0)
}

func TestRolledBackNodeRejoinsAndFormsNoStaleQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 3, Tuning: frequentCheckpoints})
	bookings := c.startLoad()
	dataDirectory, backup := c.Nodes[1].DataDirectory, filepath.Join(t.TempDir(), "backup")
	c.killNodes(1)
	processtest.RequireNoError(t, os.CopyFS(backup, os.DirFS(dataDirectory)))
	c.restartNodes(1)

	// Only nodes 0 and 1 hold the next bookings. Then node 1 loses them, and node 0 is down.
	c.killNodes(2)
	bookings.waitForProgress()
	c.killNodes(0)
	processtest.RequireNoError(t, c.Wipe(1))
	processtest.RequireNoError(t, os.CopyFS(dataDirectory, os.DirFS(backup)))
	processtest.RequireNoError(t, c.Restart(1))
	processtest.RequireNoError(t, c.Restart(2))
	c.waitForStatusText(1, "site-02/shard-1 on site-02-node-1: waiting for site-01-node-1\n")
	acknowledgedCount := bookings.getAcknowledgedCount()
	// This is several election timeouts.
	time.Sleep(2 * time.Second)
	if count := bookings.getAcknowledgedCount(); count != acknowledgedCount {
		t.Errorf("%d bookings were acknowledged without the only current replica", count-acknowledgedCount)
	}

	c.restartNodes(0)
	bookings.waitForProgress()
	bookings.checkBookings(1)
}

func TestRecoverEndsTheWaitForADeadMember(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 3})
	bookings := c.startLoad()
	c.killNodes(0, 1)
	processtest.RequireNoError(t, c.Restart(1))
	c.waitForStatusText(2, "site-02/shard-1 on site-02-node-1: waiting for site-01-node-1\n")
	c.waitForStatusText(2, "--apply` continues the waiting groups, and loses no commit")
	runCommand(t, 0, "recover", "--lost", c.Nodes[0].Name, "--apply", "--url", c.Nodes[1].URL)
	bookings.waitForProgress()
	bookings.checkBookings(1)
}
