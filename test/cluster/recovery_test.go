package cluster_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
)

// recoverAlone starts one node of a stopped cluster, recovers every group on it, commits bookings and stops it.
func (c *testCluster) recoverAlone(index int) (committed []booking) {
	c.t.Helper()
	checkNoError(c.t, c.Restart(index))
	c.waitForStatusText(index, "Without a leader")
	runCommand(c.t, 0, "recover", "--accept-loss", "--url", c.Nodes[index].URL)
	committed = c.bookSites(index, c.Nodes[index].Name)
	c.killNodes(index)
	return committed
}

func newStoppedCluster(t *testing.T) (*testCluster, []booking) {
	c := startCluster(t, devcluster.Options{SiteCount: 3, Tuning: frequentCheckpoints})
	committed := c.bookSites(0, "earlier")
	c.waitForEqualLogs()
	c.waitForDurableLogs()
	c.killNodes(0, 1, 2)
	return c, committed
}

// waitForDurableLogs waits until each replica has a checkpoint of the entries that it has committed so far.
func (c *testCluster) waitForDurableLogs() {
	c.t.Helper()
	for index := range c.Nodes {
		for position, expected := range c.getNodeStatus(index).Replicas {
			waitUntil(c.t, waitTimeout, func() error {
				if replica := c.getNodeStatus(index).Replicas[position]; replica.CheckpointIndex < expected.CommitIndex {
					return fmt.Errorf("%s has checkpoint index %d; expected %d", replica.Group, replica.CheckpointIndex, expected.CommitIndex)
				}
				return nil
			})
		}
	}
}

func TestRestartedSoleVoterServesAfterADeclaration(t *testing.T) {
	t.Parallel()
	c, committed := newStoppedCluster(t)
	committed = append(committed, c.recoverAlone(0)...)
	checkNoError(t, errors.Join(c.Restart(0), c.Restart(1)))
	c.waitForStatusText(0, "on "+c.Nodes[0].Name+": waiting for "+c.Nodes[2].Name)
	runCommand(t, 0, "declare-current", "--url", c.Nodes[0].URL)
	c.checkInventory(1, committed)
}

func TestOperatorChoosesBetweenTwoRecoveries(t *testing.T) {
	t.Parallel()
	c, committed := newStoppedCluster(t)
	committed = append(committed, c.recoverAlone(0)...)
	c.recoverAlone(1)
	checkNoError(t, errors.Join(c.Restart(0), c.Restart(1)))
	arguments := []string{"recover", "--accept-loss", "--url", c.Nodes[1].URL}
	for _, site := range c.GetSites() {
		for _, group := range []string{site + "/shard-1", site + "/coordinator-1"} {
			c.waitForStatusText(1, group+" refuses service, because it was recovered without its replica")
			arguments = append(arguments, group)
		}
	}
	_, stderr := runCommand(t, 2, arguments...)
	checkContains(t, stderr, "name the one to keep with --from")
	runCommand(t, 0, append(arguments, "--from", c.Nodes[0].Name)...)
	c.restartNodes(2)
	c.waitUntilHealthy(0)
	c.checkInventory(1, committed)
}
