package cluster_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/test/processtest"
)

// waitForDurableLogs waits until each replica has a checkpoint of the entries that it has committed so far.
func (c *testCluster) waitForDurableLogs() {
	c.t.Helper()
	for index := range c.Nodes {
		for position, expected := range c.getNodeStatus(index).Replicas {
			processtest.WaitUntil(c.t, func() error {
				if replica := c.getNodeStatus(index).Replicas[position]; replica.CheckpointIndex < expected.CommitIndex {
					return fmt.Errorf("%s has checkpoint index %d; expected %d", replica.Group, replica.CheckpointIndex, expected.CommitIndex)
				}
				return nil
			})
		}
	}
}

func (c *testCluster) formatNames(indexes ...int) string {
	return strings.Join(container.ConvertSlice(indexes, func(index int) string { return c.Nodes[index].Name }), ",")
}

// recoverWithout runs, at the node with index gateway, the command that status names once the nodes of lost are down.
func (c *testCluster) recoverWithout(gateway int, lost ...int) {
	c.t.Helper()
	arguments := []string{"recover", "--lost", c.formatNames(lost...), "--accept-loss"}
	c.waitForStatusText(gateway, "`fencetx "+strings.Join(arguments, " ")+"` continues the waiting groups, and may lose commits")
	runCommand(c.t, 0, append(arguments, "--url", c.Nodes[gateway].URL)...)
}

func (c *testCluster) discardData(indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		runCommand(c.t, 0, "discard", "--accept-loss", "--without-export", "--url", c.Nodes[index].URL)
	}
}

// rejoinNodes starts lost nodes on their directories, and discards those once the nodes have stopped serving.
func (c *testCluster) rejoinNodes(indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		processtest.RequireNoError(c.t, c.Restart(index))
		c.waitUntilStopped(index)
		c.discardData(index)
	}
}

func TestRecoverWithoutLossNeedsOnlyApply(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 4})
	url, committed := c.Nodes[0].URL, c.bookSites(0, "earlier")
	c.killNodes(0, 1, 2, 3)
	processtest.RequireNoError(t, errors.Join(c.Restart(0), c.Restart(1), c.Restart(2)))
	c.waitForStatusText(0, "`fencetx recover --lost "+c.formatNames(3)+" --apply` continues the waiting groups, and loses no commit")
	_, stderr := runCommand(t, 2, "recover", "--apply", "--url", url)
	processtest.CheckContains(t, stderr, "--lost "+c.formatNames(3))
	stdout, _ := runCommand(t, 0, "recover", "--lost", c.formatNames(3), "--url", url)
	processtest.CheckContains(t, stdout, "Nothing was changed", "repeat with --apply")
	for _, expected := range []string{"continues in generation 1-", "needs no recovery"} {
		stdout, _ = runCommand(t, 0, "recover", "--lost", c.formatNames(3), "--apply", "--url", url)
		processtest.CheckContains(t, stdout, expected)
	}
	c.checkInventory(1, committed)
}

// The fourth node has no replica of the groups of site-02, and its command must not discard their records.
func TestOverlappingRecoveriesKeepTheData(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 4})
	committed := c.bookSites(3, "earlier")
	c.waitForEqualLogs()
	c.killNodes(0, 1)
	listArguments := func(gateway int) []string {
		return []string{"recover", "--accept-loss", "--lost", c.formatNames(0, 1), "--url", c.Nodes[gateway].URL}
	}
	rival := newCommand(t, t.Context(), listArguments(3)...)
	processtest.RequireNoError(t, rival.Start())
	// Either command may find that the other has overtaken it.
	t.Log(newCommand(t, t.Context(), listArguments(2)...).Run())
	processtest.WaitUntil(t, func() error { return newCommand(t, t.Context(), listArguments(2)...).Run() })
	t.Log(rival.Wait())
	c.checkInventory(3, committed)
}

func TestOperatorChoosesBetweenTwoRecoveries(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 4, Tuning: frequentCheckpoints})
	committed := c.bookSites(0, "earlier")
	c.waitForEqualLogs()
	c.waitForDurableLogs()
	c.killNodes(2, 3)
	c.recoverWithout(0, 2, 3)
	committed = append(committed, c.bookSites(0, "kept")...)
	c.killNodes(0, 1)
	processtest.RequireNoError(t, errors.Join(c.Restart(2), c.Restart(3)))
	c.recoverWithout(2, 0, 1)
	c.bookSites(2, "discarded")
	processtest.RequireNoError(t, errors.Join(c.Restart(0), c.Restart(1)))
	c.waitForStatusText(0, "add the nodes of the generation that you give up to --lost")
	for index := range c.Nodes {
		c.waitUntilStopped(index)
	}
	runCommand(t, 0, "recover", "--accept-loss", "--lost", c.formatNames(2, 3), "--url", c.Nodes[0].URL)
	c.discardData(2, 3, 0, 1)
	c.discardGaps(0)
	c.waitUntilHealthy(0)
	c.checkInventory(2, committed)
}

func (c *testCluster) waitUntilStopped(index int) {
	c.t.Helper()
	c.waitForStatusText(index, "degraded")
	processtest.WaitUntil(c.t, func() error {
		if identity := processtest.ReadFile(c.t, c.Nodes[index].DataDirectory+"/identity.json"); !strings.Contains(identity, `"stopped"`) {
			return errors.New("the node has not stopped: " + identity)
		}
		return nil
	})
}
