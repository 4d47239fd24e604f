package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// checkRepairWithSlowStores expects the repair of a wrong record on diverged, under load, while each of slowNodes
// completes one batch in batchDuration.
func checkRepairWithSlowStores(t *testing.T, batchDuration time.Duration, diverged ident.NodeID, slowNodes ...ident.NodeID) {
	config := smallLimits
	config.DigestInterval, config.CheckpointBytes, config.SnapshotChunkBytes, config.RetainedBytes = time.Second, 64, 0, 1<<20
	c := newSettledCluster(t, config)
	c.proposalRate = 1
	runStores := func() {
		for _, id := range slowNodes {
			c.getNode(id).isStoreStalled = (c.now+time.Duration(id)*250*time.Millisecond)%batchDuration != 0
		}
	}
	for c.now < 5*time.Second {
		runStores()
		c.runStep()
	}
	c.getMachine(diverged).skipsVerification = true
	c.getNode(diverged).disk.AlterValue(slices.Concat(c.getGroup(diverged).newRecordReader().section.Lower, []byte("z")), []byte{1})
	c.waitUntil("the repair", func() bool {
		runStores()
		return c.getStatus(diverged).RepairCount == 1
	})
}

func TestBusyFollowerOmitsEveryDigest(t *testing.T) {
	checkRepairWithSlowStores(t, 335*time.Millisecond, 3, 3)
}

func TestBusyLeaderOmitsEveryDigest(t *testing.T) {
	checkRepairWithSlowStores(t, 335*time.Millisecond, 1, 1)
}

func TestLateDigestIsNeverCompared(t *testing.T) {
	for _, slowNodes := range [][]ident.NodeID{{3}, {2, 3}} {
		for _, diverged := range []ident.NodeID{1, 3} {
			t.Run(fmt.Sprint(slowNodes, diverged), func(t *testing.T) { checkRepairWithSlowStores(t, 3*time.Second, diverged, slowNodes...) })
		}
	}
}

// The leader has omitted a digest. Its next digest entry cannot commit before node 3 has a snapshot, which needs a checkpoint.
func TestPendingDigestBlocksSnapshot(t *testing.T) {
	config := smallLimits
	config.DigestInterval, config.CheckpointBytes, config.RetainedBytes = 5*time.Second, 1<<20, 8
	c := newSettledCluster(t, config)
	leader := c.getGroup(1)
	c.isolateNode(2)
	c.proposalRate, c.proposalBytes = 1, 1000
	c.getNode(1).isStoreStalled = true
	c.waitUntil("the leader writes a checkpoint", func() bool { return leader.checkpoint != nil })
	leader.proposeEntry([]byte{digestEntryTag})
	c.waitUntil("the leader omits a digest", func() bool { return leader.isDigestOmitted })
	c.getNode(1).isStoreStalled = false
	c.waitUntil("the leader proposes a digest entry", func() bool { return leader.isDigestProposed })
	c.proposalRate = 0
	requireEqual(t, "the log in memory starts after the checkpoint", leader.log.Base.Index > leader.manifest.last.Index, true)
	c.restartNode(3, memdisk.New())
	c.healLinks()
	c.waitUntilSettled()
}
