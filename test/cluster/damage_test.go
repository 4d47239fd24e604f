package cluster_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/test/processtest"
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
		defer processtest.WaitUntil(c.t, func() error {
			for index := range c.Nodes {
				if replica := c.findShardReplica(index, homeIndex); replica.VerifiedIndex < lastIndex {
					return fmt.Errorf("node %d has %v; expected a verified index of %d", index, replica, lastIndex)
				}
			}
			return nil
		})
	}
}

// flipBits changes the middle of each of the files at paths that is not empty.
func flipBits(t *testing.T, paths []string) {
	t.Helper()
	fileCount := 0
	for _, path := range paths {
		if content := []byte(processtest.ReadFile(t, path)); len(content) > 0 {
			content[len(content)/2] ^= 1
			processtest.RequireNoError(t, os.WriteFile(path, content, 0o600))
			fileCount++
		}
	}
	if fileCount == 0 {
		t.Fatalf("none of the files %v has content", paths)
	}
}

// listTables returns the tables of a stopped node that have a key or a range deletion which starts with prefix.
// A search of the file's bytes would also match values and block trailers in the tables of other groups.
func (c *testCluster) listTables(index int, prefix string) []string {
	c.t.Helper()
	return slices.DeleteFunc(c.listStoreFiles(index, "*.sst"), func(path string) bool {
		return !hasKeyWithPrefix(c.t, []byte(processtest.ReadFile(c.t, path)), []byte(prefix))
	})
}

func hasKeyWithPrefix(t *testing.T, table, prefix []byte) bool {
	t.Helper()
	reader, err := sstable.NewMemReader(table, sstable.ReaderOptions{})
	if err != nil {
		// The node was killed while it wrote this table.
		return false
	}
	pairs, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	processtest.RequireNoError(t, err)
	pair := pairs.SeekGE(prefix, 0)
	hasKey := pair != nil && bytes.HasPrefix(pair.K.UserKey, prefix)
	deletions, err := reader.NewRawRangeDelIter(t.Context(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	processtest.RequireNoError(t, err)
	if deletions != nil {
		span, err := deletions.SeekGE(prefix)
		processtest.RequireNoError(t, err)
		hasKey = hasKey || span != nil && bytes.HasPrefix(span.Start, prefix)
		deletions.Close()
	}
	processtest.RequireNoError(t, errors.Join(pairs.Close(), reader.Close()))
	return hasKey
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
		flipBits(t, c.listTables(index, prefix))
		flipBits(t, c.listStoreFiles(index, "MANIFEST-*"))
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
		flipBits(t, c.listTables(index, prefix))
		processtest.RequireNoError(t, c.Restart(index))
	}
	processtest.WaitUntil(t, func() error { return newCommand(t, t.Context(), "status", "--url", url).Run() })
	c.waitForStatusText(0, "site-02/shard-1 on "+c.Nodes[2].Name+" is damaged")
	callUntilAnswered(t, url, "Quote", object{"voyages": []object{{"site": "site-03", "voyage": "ample"}}})
	runCommand(t, 1, "status", "--check", "--url", url)

	stdout, _ := runCommand(t, 0, "recover", "--accept-loss", "--url", url)
	processtest.CheckContains(t, stdout, "site-02/shard-1", "continues in generation", "records of any age")
	c.waitForStatusText(0, "has set aside a replica of site-02/shard-1")
	c.discardData(0, 1, 2)
	c.discardGaps(0)
	c.waitUntilHealthy(0)
	c.waitForDigests()
}
