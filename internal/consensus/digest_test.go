package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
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
