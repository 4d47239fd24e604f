package cluster_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// findShardReplica returns the replica that the node at index has of the shard of the node at homeIndex.
func (c *testCluster) findShardReplica(index, homeIndex int) *adminv1.ReplicaStatus {
	for _, replica := range c.getNodeStatus(index).Replicas {
		if replica.Group == c.GetSites()[homeIndex]+"/shard-1" {
			return replica
		}
	}
	return nil
}

// waitForDigests returns once all replicas have checkpointed and compared the shards' current records.
func (c *testCluster) waitForDigests() {
	for homeIndex := range c.Nodes {
		lastIndex := c.findShardReplica(homeIndex, homeIndex).LastIndex
		defer waitUntil(c.t, waitTimeout, func() error {
			for index := range c.Nodes {
				if replica := c.findShardReplica(index, homeIndex); replica.VerifiedIndex < lastIndex {
					return fmt.Errorf("node %d has %v; expected a verified index of %d", index, replica, lastIndex)
				}
			}
			return nil
		})
	}
}

// flipBits changes the middle of each file of a stopped node that matches pattern and contains text.
func (c *testCluster) flipBits(index int, pattern, text string) {
	c.t.Helper()
	paths, err := filepath.Glob(filepath.Join(c.Nodes[index].DataDirectory, pattern))
	checkNoError(c.t, err)
	fileCount := 0
	for _, path := range paths {
		if content := []byte(readFile(c.t, path)); len(content) > 0 && strings.Contains(string(content), text) {
			content[len(content)/2] ^= 1
			checkNoError(c.t, os.WriteFile(path, content, 0o600))
			fileCount++
		}
	}
	if fileCount == 0 {
		c.t.Fatalf("no file %s of node %d contains %q", pattern, index, text)
	}
}

func (c *testCluster) getShardKeyPrefix(homeIndex int) string {
	return string(consensus.GetKeyRange(ident.GroupID(c.findShardReplica(homeIndex, homeIndex).GroupId)).Lower)
}

func TestDamageOnEveryNodeIsRepairedWithoutAnExit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 3, Tuning: frequentCheckpoints})
	bookings := c.startLoad()
	c.waitForDigests()
	prefixes := []string{c.getShardKeyPrefix(0), c.getShardKeyPrefix(1), c.getShardKeyPrefix(2)}
	c.killNodes(0, 1, 2)
	for index, prefix := range prefixes {
		c.flipBits(index, "store/*.sst", prefix)
		c.flipBits(index, "store/MANIFEST-*", "")
	}
	c.restartNodes(0, 1, 2)
	c.waitUntilHealthy(0)
	bookings.checkBookings(0)
	for index := range c.Nodes {
		for homeIndex := range c.Nodes {
			if replica := c.findShardReplica(index, homeIndex); (replica.RepairCount > 0) != (index == homeIndex) {
				t.Errorf("node %d has repaired %s %d times; expected a repair of its own shard alone", index, replica.Group, replica.RepairCount)
			}
		}
	}
}

func TestGroupWithoutAnIntactReplicaWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 3, Tuning: frequentCheckpoints})
	url, prefix := c.Nodes[0].URL, c.getShardKeyPrefix(1)
	c.bookSites(0, "first")
	c.waitForDigests()
	c.killNodes(0, 1, 2)
	for index := range c.Nodes {
		c.flipBits(index, "store/*.sst", prefix)
		checkNoError(t, c.Restart(index))
	}
	waitUntil(t, waitTimeout, func() error { return newCommand(t, t.Context(), "status", "--url", url).Run() })
	c.waitForStatusText(0, "site-02/shard-1 on "+c.Nodes[2].Name+" is damaged")
	callUntilAnswered(t, url, "Quote", object{"voyages": []object{{"site": "site-03", "voyage": "ample"}}})
	runCommand(t, 1, "status", "--check", "--url", url)
	output, err := newCommand(t, t.Context(), "declare-current", "site-02/shard-1", "--url", url).CombinedOutput()
	checkContains(t, fmt.Sprint(string(output), err), "is damaged", "exit status")

	stdout, _ := runCommand(t, 0, "recover", "--accept-loss", "--url", url)
	checkContains(t, stdout, "site-02/shard-1", "recovered", "records of any age")
	c.waitUntilHealthy(0)
	c.waitForDigests()
}
