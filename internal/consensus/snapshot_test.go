package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// newClusterWithLaggingFollower returns a cluster in which node 3 needs a snapshot of many chunks.
func newClusterWithLaggingFollower(t *testing.T) *testCluster {
	c := newSettledCluster(t, smallLimits)
	c.isolateNode(3)
	c.proposalRate, c.proposalBytes = 1, 1000
	c.runFor(2 * time.Second)
	c.proposalRate = 0
	c.healLinks()
	return c
}

// requireOneGeneration fails if the store of a node retains a replaced or incomplete snapshot.
func (c *testCluster) requireOneGeneration(id ident.NodeID) {
	c.t.Helper()
	c.runFor(3 * time.Second)
	iterator, err := c.getNode(id).disk.GetStore().NewIterator(storage.KeyRange{Lower: getGenerationPrefix(1, 0), Upper: getManifestKey(2)})
	requireEqual(c.t, "NewIterator error", err, nil)
	prefixes := map[string]bool{}
	for key, _, ok := iterator.Next(); ok; key, _, ok = iterator.Next() {
		prefixes[string(key[:len(getGenerationPrefix(1, 0))])] = true
	}
	requireEqual(c.t, "Close error", iterator.Close(), nil)
	requireEqual(c.t, "generation count", len(prefixes), 1)
}

func TestSnapshotToleratesMessageFaults(t *testing.T) {
	c := newClusterWithLaggingFollower(t)
	c.filter = func(p *packet) bool {
		if kind := p.getKind(); kind != kindSnapshotChunk && kind != kindSnapshotAck {
			return true
		}
		if len(p.payload) > smallLimits.SnapshotChunkBytes+c.proposalBytes+64 {
			t.Errorf("chunk has %d bytes, expected at most SnapshotChunkBytes and one record", len(p.payload))
		}
		if c.random.IntN(3) == 0 {
			c.packets = append(c.packets, *p)
		}
		p.deliverAt += time.Duration(c.random.IntN(20)) * time.Millisecond
		return c.random.IntN(5) != 0
	}
	c.waitUntilSettled()
	requireEqual(t, "Restore calls", c.getMachine(3).restoreCount, 2)
	c.requireOneGeneration(3)
	requireEqual(t, "open iterators", c.getNode(1).disk.GetStore().GetIteratorCount(), 0)
}

func TestSnapshotSurvivesACrashAtEveryStep(t *testing.T) {
	for _, crashedNode := range []ident.NodeID{1, 3} {
		for stepCount, isInstalled := 0, false; !isInstalled; stepCount++ {
			c := newClusterWithLaggingFollower(t)
			c.waitUntil("the transfer starts", func() bool { return c.getStatus(3).IsReceivingSnapshot })
			c.runFor(time.Duration(stepCount) * stepDuration)
			isInstalled = c.getMachine(3).restoreCount == 2
			c.restartNode(crashedNode, nil)
			c.waitUntilSettled()
			c.getMachine(3).verifyRecords()
			c.requireOneGeneration(3)
		}
	}
}

// storeAbandonedRecord leaves a record of an unfinished transfer on a node, and returns the range of its generation.
func (c *testCluster) storeAbandonedRecord(id ident.NodeID) storage.KeyRange {
	generation := c.getGroup(id).manifest.generation + 1
	c.getNode(id).disk.AlterValue(slices.Concat(getSectionRange(1, generation, sectionRecords).Lower, []byte("deleted")), []byte("value"))
	return getGenerationRange(1, generation)
}

func TestSnapshotRevivesDeletedRecord(t *testing.T) {
	c := newClusterWithLaggingFollower(t)
	c.storeAbandonedRecord(3)
	c.waitUntilSettled()
	requireEqual(t, "Restore calls", c.getMachine(3).restoreCount, 2)
	c.getMachine(3).verifyRecords()
}

func TestInterruptedScanFindsNoKey(t *testing.T) {
	c := newSettledCluster(t, smallLimits)
	keyRange := c.storeAbandonedRecord(3)
	c.restartDamaged(3, func(disk *memdisk.Disk) { disk.FailNextIterator(keyRange, storage.ErrInterrupted) })
	c.requireOneGeneration(3)
}

func TestWipedFollowerNeedsOneSnapshotUnderLoad(t *testing.T) {
	config := smallLimits
	config.RetainedBytes = 16 << 10
	c := newSettledCluster(t, config)
	c.proposalRate, c.proposalBytes = 1, 500
	c.runFor(2 * time.Second)
	c.restartNode(3, memdisk.New())
	c.waitUntil("node 3 recovers", func() bool { return c.getStatus(3).IsRecovered })
	c.crashNode(2)
	c.commitProposals(1, 1)
	requireEqual(t, "Restore calls", c.getMachine(3).restoreCount, 2)
}

// The follower's store works once in 2 s, in which the log grows by far more than the snapshot's size.
func TestSlowFollowerCatchesUpWithSmallSnapshot(t *testing.T) {
	checkSlowFollowerCatchesUp(t, 2*time.Second, 8)
}

func TestRetentionDoublesWithEachRepeatedSnapshot(t *testing.T) {
	checkSlowFollowerCatchesUp(t, 8*time.Second, 8)
}

func checkSlowFollowerCatchesUp(t *testing.T, stallDuration time.Duration, maxSnapshotCount int) {
	config := smallLimits
	config.SnapshotChunkBytes = 4 << 10
	c := newSettledCluster(t, config)
	c.proposalRate, c.proposalBytes = 1, 4
	c.runFor(time.Second)
	c.restartNode(3, memdisk.New())
	hasCaughtUp := func() bool { return c.getStatus(3).AppliedIndex+10 > c.getStatus(1).AppliedIndex }
	for !hasCaughtUp() {
		if count := c.getMachine(3).restoreCount - 1; count > maxSnapshotCount {
			t.Fatalf("node 3 has not caught up after %d snapshots", count)
		}
		c.getNode(3).isStoreStalled = true
		c.waitUntil("a transfer starts", func() bool { return c.getStatus(3).IsReceivingSnapshot || hasCaughtUp() })
		c.runFor(stallDuration)
		c.getNode(3).isStoreStalled = false
		c.waitUntil("the transfer ends", func() bool { return !c.getStatus(3).IsReceivingSnapshot })
	}
}

func TestCheckpointsYieldToAnInboundSnapshot(t *testing.T) {
	c := newCluster(t, 1, 3, 4, smallLimits)
	c.waitUntilSettled()
	host := c.getNode(3).host
	countPending := func() (count int) {
		for _, g := range host.groups {
			if g.checkpoint != nil {
				count++
			}
		}
		return count
	}
	startDueCheckpoints := func() int {
		for range host.groups {
			host.startDueCheckpoint()
		}
		return countPending()
	}
	c.waitUntil("no checkpoint is pending", func() bool { return countPending() == 0 })
	for _, g := range host.groups {
		g.isCheckpointRequested, g.manifest.last.Index = true, 0
	}
	host.groups[0].inbound = &inboundSnapshot{}
	requireEqual(t, "pending checkpoints during a transfer", startDueCheckpoints(), 1)
	for _, g := range host.groups {
		g.bytesSinceCheckpoint = postponementFactor * host.config.CheckpointBytes
	}
	requireEqual(t, "pending checkpoints at the limit of the postponement", startDueCheckpoints(), len(host.groups))
}

func TestCheckpointsBoundTheLogs(t *testing.T) {
	config := smallLimits
	config.CheckpointInterval = time.Hour
	// Group 2 is idle, and node 3 is down.
	c := newCluster(t, 1, 3, 2, config)
	c.waitUntilSettled()
	c.crashNode(3)
	for range 2000 {
		c.commitProposals(1, 1)
	}
	for _, node := range c.nodes[:2] {
		if count := node.disk.GetLog().GetRecordCount(); count > 200 {
			t.Errorf("node %d retains %d records of 2000, expected at most 200", node.id, count)
		}
		if byteCount := node.host.groups[0].log.ByteCount; byteCount > config.RetainedBytes {
			t.Errorf("node %d keeps %d bytes in memory, expected at most %d", node.id, byteCount, config.RetainedBytes)
		}
	}
}

func TestLogIsKeptUntilTheCheckpointIsDurable(t *testing.T) {
	// The seed decides how much of a truncation survives the crash.
	for seed := range uint64(20) {
		c := newCluster(t, seed, 1, 1, smallLimits)
		c.waitUntilSettled()
		c.commitProposals(1, 100)
		c.waitUntil("a checkpoint is durable", func() bool { return c.getStatus(1).CheckpointIndex > 0 })
		c.getNode(1).isStoreStalled = true
		for range 100 {
			c.commitProposals(1, 1)
		}
		c.restartNode(1, nil)
		c.waitUntilSettled()
		requireEqual(t, "applied proposals", c.getMachine(1).appliedCount, 200)
	}
}

func TestShortOutageNeedsNoSnapshotOfLargeCheckpoint(t *testing.T) {
	c := newSettledCluster(t, smallLimits)
	c.proposalRate, c.proposalBytes = 1, 1000
	c.runFor(2 * time.Second)
	c.proposalRate = 0
	c.waitUntilSettled()
	c.isolateNode(3)
	c.proposalRate = 1
	c.waitUntil("the log exceeds RetainedBytes", func() bool { return c.getNode(1).host.groups[0].log.ByteCount > 3*smallLimits.RetainedBytes })
	c.proposalRate = 0
	c.runFor(2 * time.Second)
	c.healLinks()
	c.waitUntilSettled()
	requireEqual(t, "Restore calls", c.getMachine(3).restoreCount, 1)
}
