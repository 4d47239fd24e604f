package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/test/processtest"
)

// bookSites commits one booking for each site through the node at index.
func (c *testCluster) bookSites(index int, prefix string) (committed []booking) {
	c.t.Helper()
	for _, site := range c.GetSites() {
		item := booking{id: prefix + "-" + site, voyage: "ample", sites: []string{site}}
		if status := callUntilAnswered(c.t, c.Nodes[index].URL, "Book", item.newRequest()).Status; status != statusCommitted {
			c.t.Fatalf("booking %s has status %q; expected %s", item.id, status, statusCommitted)
		}
		committed = append(committed, item)
	}
	return committed
}

// copyDirectory requires a stopped node. The result replaces its data directory with the copy.
func (c *testCluster) copyDirectory(index int) (rollBack func()) {
	directory, copied := c.Nodes[index].DataDirectory, c.t.TempDir()
	processtest.RequireNoError(c.t, os.CopyFS(copied, os.DirFS(directory)))
	return func() {
		processtest.RequireNoError(c.t, c.Wipe(index))
		processtest.RequireNoError(c.t, os.CopyFS(directory, os.DirFS(copied)))
	}
}

// wipeNodes restarts the nodes at indexes with empty data directories, and does not wait for them.
func (c *testCluster) wipeNodes(indexes ...int) {
	for _, index := range indexes {
		processtest.RequireNoError(c.t, c.Wipe(index))
	}
	for _, index := range indexes {
		processtest.RequireNoError(c.t, c.Restart(index))
	}
}

// recreateCluster empties the three nodes, and runs `bootstrap`.
func (c *testCluster) recreateCluster() {
	c.wipeNodes(0, 1, 2)
	runCommand(c.t, 0, "bootstrap", "--url", c.Nodes[0].URL)
	c.restartNodes()
}

func (c *testCluster) waitUntilHealthy(index int) {
	c.t.Helper()
	c.waitForStatusText(index, ": healthy")
}

func TestTwoOldDisksAreReportedAndRecovered(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 4})
	url, kept := c.Nodes[3].URL, c.bookSites(3, "kept")
	c.checkInventory(3, kept)
	c.killNodes(0, 1)
	rollBacks := []func(){c.copyDirectory(0), c.copyDirectory(1)}
	c.restartNodes(0, 1)
	// The groups of site-02 are on the first three nodes.
	c.killNodes(2)
	c.bookSites(3, "lost")
	c.killNodes(0, 1)
	for _, rollBack := range rollBacks {
		rollBack()
	}
	c.restartNodes(0, 1, 2)
	c.waitForStatusText(3, "site-02/shard-1 refuses service")
	runCommand(t, 1, "status", "--check", "--url", url)
	path := filepath.Join(t.TempDir(), "cluster.backup")
	if err := newCommand(t, t.Context(), "backup", path, "--url", url, "--timeout", "2s").Run(); err == nil {
		t.Error("the backup of a cluster with a loss succeeded")
	}

	stdout, _ := runCommand(t, 0, "recover", "--url", url)
	processtest.CheckContains(t, stdout, "site-02/shard-1", "commits after", "Nothing was changed")
	stdout, _ = runCommand(t, 0, "recover", "--accept-loss", "--url", url)
	processtest.CheckContains(t, stdout, "site-02/shard-1", "continues in generation", "or more entries that node")
	c.discardData(0, 1, 2, 3)
	c.discardGaps(3)
	c.waitUntilHealthy(3)
	c.bookSites(1, "later")
	quote := callUntilAnswered(t, url, "Quote", object{"voyages": []object{{"site": "site-02", "voyage": "ample"}}})
	if expected := []quantity{{initialQuantity - 2}}; !slices.Equal(quote.Voyages, expected) {
		t.Errorf("site-02 has %v slots; expected %v, without the lost booking", quote.Voyages, expected)
	}
}

func TestRecoverContinuesOnTheLastMachine(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 3, Tuning: frequentCheckpoints})
	bookings := c.startLoad()
	bookings.checkBookings(0)
	c.killNodes(1, 2)
	_, stderr := runCommand(t, 2, "recover", "--accept-loss", "--lost", c.formatNames(1, 2), "--url", c.Nodes[0].URL)
	processtest.CheckContains(t, stderr, "needs two nodes")
	processtest.RequireNoError(t, errors.Join(c.Wipe(1), c.Restart(1)))
	c.recoverWithout(0, 2)
	bookings.acknowledged = append(bookings.acknowledged, c.bookSites(0, "alone")...)
	c.rejoinNodes(2)
	c.discardGaps(0)
	c.waitUntilHealthy(0)
	c.killNodes(0)
	bookings.checkBookings(1)
}

// waitForEqualLogs waits until the decisions are delivered, and every replica has the entries that were committed by then.
func (c *testCluster) waitForEqualLogs() {
	c.t.Helper()
	for index := range c.Nodes {
		processtest.WaitUntil(c.t, func() error {
			if count := c.getNodeStatus(index).PendingDecisions; count > 0 {
				return fmt.Errorf("%s has %d undelivered decisions", c.Nodes[index].Name, count)
			}
			return nil
		})
	}
	lastIndexes := map[string]uint64{}
	for index := range c.Nodes {
		for _, replica := range c.getNodeStatus(index).Replicas {
			lastIndexes[replica.Group] = max(lastIndexes[replica.Group], replica.CommitIndex)
		}
	}
	for index := range c.Nodes {
		processtest.WaitUntil(c.t, func() error {
			for _, replica := range c.getNodeStatus(index).Replicas {
				if replica.CommitIndex < lastIndexes[replica.Group] {
					return fmt.Errorf("%s has commit index %d; expected %d", replica.Group, replica.CommitIndex, lastIndexes[replica.Group])
				}
			}
			return nil
		})
	}
}

func TestTwoEmptyDisksStopTheirGroups(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 3})
	committed := c.bookSites(0, "earlier")
	c.waitForEqualLogs()
	c.killNodes(1, 2)
	processtest.RequireNoError(t, errors.Join(c.Wipe(1), c.Wipe(2), c.Restart(1), c.Restart(2)))
	c.waitForStatusText(0, "site-01/shard-1 waits for the recover command, because most of its voters have lost their data")
	stdout, _ := runCommand(t, 0, "bootstrap", "--url", c.Nodes[1].URL)
	processtest.CheckContains(t, stdout, "Nothing was changed")
	c.waitForStatusText(0, "`fencetx recover --accept-loss` continues the waiting groups")
	runCommand(t, 0, "recover", "--accept-loss", "--url", c.Nodes[0].URL)
	c.checkInventory(0, append(committed, c.bookSites(0, "later")...))
}

func TestGroupWithoutDataNeedsAcceptedLoss(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 4})
	url := c.Nodes[3].URL
	// The replies give the fourth node evidence. Without traffic, its first mark can take 500 ms.
	c.checkInventory(3, nil)
	c.wipeNodes(0, 1, 2)
	const emptyGroups = "site-02/shard-1,site-02/coordinator-1"
	c.waitForStatusText(3, "`fencetx recover --accept-loss --accept-empty "+emptyGroups+"` continues the waiting groups")
	runCommand(t, 2, "recover", "--lost", "unknown-node", "--url", url)
	stdout, _ := runCommand(t, 1, "recover", "--apply", "--url", url)
	processtest.CheckContains(t, stdout, "site-02/shard-1", "no remaining node has data of the group", "Nothing was changed")
	_, stderr := runCommand(t, 1, "recover", "--accept-loss", "--url", url)
	processtest.CheckContains(t, stderr, "--accept-empty "+emptyGroups)
	runCommand(t, 0, "recover", "--accept-loss", "--accept-empty", emptyGroups, "--url", url)
	loadInventory(t, url, c.GetSites())
	c.checkInventory(3, c.bookSites(3, "later"))
}

func TestDirectoryFromBeforeARestoreIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 3})
	url, path := c.Nodes[0].URL, filepath.Join(t.TempDir(), "cluster.backup")
	committed := c.bookSites(0, "saved")
	runCommand(t, 0, "backup", path, "--url", url)
	c.bookSites(0, "unsaved")
	c.killNodes(2)
	rollBack := c.copyDirectory(2)
	c.restartNodes(2)
	c.recreateCluster()
	c.interruptRestore(path)
	c.killNodes(0, 1, 2)
	c.restartNodes(0, 1, 2)
	c.checkRestoreIsUnfinished()
	runCommand(t, 0, "restore", path, "--url", url)
	committed = append(committed, c.bookSites(0, "later")...)

	c.killNodes(2)
	rollBack()
	_, stderr := runCommand(t, 1, "node", "--config", c.Nodes[2].ConfigPath)
	processtest.CheckContains(t, stderr, c.Nodes[2].DataDirectory, "earlier instance of the cluster")
	c.checkInventory(0, committed)
	processtest.RequireNoError(t, c.Wipe(2))
	c.restartNodes(2)
	c.checkInventory(2, committed)
}

func (c *testCluster) interruptRestore(path string) {
	c.t.Helper()
	ctx, interrupt := context.WithCancel(processtest.NewWaitContext(c.t))
	defer interrupt()
	client, err := fencetx.Dial(ctx, fencetx.ClientConfig{URLs: c.GetURLs()})
	processtest.RequireNoError(c.t, err)
	_, err = client.Restore(ctx, strings.NewReader(processtest.ReadFile(c.t, path)), func(phase string, _, _ int64) {
		if phase == "writing" {
			interrupt()
		}
	})
	processtest.CheckContains(c.t, fmt.Sprint(err), "the restore is unfinished")
	processtest.RequireNoError(c.t, client.Close())
}

func (c *testCluster) checkRestoreIsUnfinished() {
	c.t.Helper()
	for index, node := range c.Nodes {
		c.waitForStatusText(index, "is unfinished, so applications are refused")
		runCommand(c.t, 1, "status", "--check", "--url", node.URL)
		_, stderr := runCommand(c.t, 2, "export", "--inventory", "-", "--url", node.URL)
		processtest.CheckContains(c.t, stderr, "unfinished restore")
		_, err := callMethod(node.URL, "Cancel", object{"bookingId": "saved-site-01"})
		processtest.CheckContains(c.t, fmt.Sprint(err), "unfinished restore")
		reply, err := httpClient.Get(node.URL + "/readyz")
		processtest.RequireNoError(c.t, err)
		processtest.RequireNoError(c.t, reply.Body.Close())
		if reply.StatusCode != http.StatusServiceUnavailable {
			c.t.Errorf("/readyz of %s has status %d; expected 503", node.Name, reply.StatusCode)
		}
	}
}
