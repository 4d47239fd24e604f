package cluster_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/test/processtest"
)

func TestNodeRefusesAForeignDataDirectory(t *testing.T) {
	t.Parallel()
	c, other := startCluster(t, devcluster.Options{SiteCount: 3}), startCluster(t, devcluster.Options{SiteCount: 3})
	processtest.RequireNoError(t, other.Stop())
	c.killNodes(0, 1, 2)
	node := c.Nodes[0]
	for directory, expectedOwner := range map[string]string{other.Nodes[0].DataDirectory: other.Config.ID, c.Nodes[1].DataDirectory: c.Nodes[1].Name} {
		processtest.RequireNoError(t, c.Wipe(0))
		processtest.RequireNoError(t, os.CopyFS(node.DataDirectory, os.DirFS(directory)))
		_, stderr := runCommand(t, 1, "node", "--config", node.ConfigPath)
		processtest.CheckContains(t, stderr, node.DataDirectory, expectedOwner)
	}
	processtest.RequireNoError(t, c.Wipe(0))
	c.restartNodes(0, 1, 2)
	c.checkInventory(0, nil)
}

func TestNodeWithAnotherVariantIsRefusedByItsDirectoryAndItsPeers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 3})
	c.killNodes(0)
	node, clusterPath := c.Nodes[0], filepath.Join(c.Directory, "cluster.toml")
	changed, err := config.LoadCluster(clusterPath)
	processtest.RequireNoError(t, err)
	changed.Elimination = "lazy"
	processtest.RequireNoError(t, config.WriteFile(clusterPath, changed))
	_, stderr := runCommand(t, 1, "node", "--config", node.ConfigPath)
	processtest.CheckContains(t, stderr, node.DataDirectory, "orphan-elimination=hybrid", "orphan-elimination=lazy")

	processtest.RequireNoError(t, c.Wipe(0))
	processtest.RequireNoError(t, c.Restart(0))
	processtest.WaitUntil(t, func() error {
		if text := processtest.ReadFile(t, c.Nodes[1].LogPath); !strings.Contains(text, "orphan-elimination=lazy") {
			return fmt.Errorf("the peer has logged no refusal:\n%s", text)
		}
		return nil
	})
	c.waitForStatusText(1, "site-01/shard-1 on site-01-node-1: waiting for")
}

func TestLastSiteIgnoresNodeOfOtherInstance(t *testing.T) {
	t.Parallel()
	onExit := func(_ devcluster.Node, err error) {
		processtest.CheckContains(t, err.Error(), "site-02-node-1", "earlier instance")
	}
	c := startCluster(t, devcluster.Options{SiteCount: 3, Tuning: frequentCheckpoints, OnExit: onExit})
	earlierDirectory := t.TempDir()
	c.killNodes(0, 1, 2)
	processtest.RequireNoError(t, os.CopyFS(earlierDirectory, os.DirFS(c.Nodes[1].DataDirectory)))
	c.recreateCluster()
	loadInventory(t, c.Nodes[0].URL, c.GetSites())
	committed := c.bookSites(0, "earlier")
	c.waitForEqualLogs()
	c.waitForDurableLogs()
	c.killNodes(0, 1, 2)
	processtest.RequireNoError(t, c.Wipe(1))
	processtest.RequireNoError(t, os.CopyFS(c.Nodes[1].DataDirectory, os.DirFS(earlierDirectory)))
	processtest.RequireNoError(t, c.Restart(1))
	c.waitForStatusText(1, "Without a leader")
	processtest.RequireNoError(t, c.Restart(0))
	c.waitForStatusText(0, "belong to different instances")
	// The node of the other instance cannot be the second voter.
	runCommand(t, 2, "recover", "--accept-loss", "--lost", c.formatNames(2), "--url", c.Nodes[0].URL)
	processtest.RequireNoError(t, errors.Join(c.Wipe(2), c.Restart(2)))
	c.waitForStatusText(2, "degraded")
	runCommand(t, 0, "recover", "--accept-loss", "--lost", c.formatNames(1), "--url", c.Nodes[0].URL)
	c.checkInventory(0, append(committed, c.bookSites(0, "later")...))
}
