package consensus

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// loseStoresAfterTruncation leaves nodes 1 and 2 with neither their stores nor their damaged records.
func (c *testCluster) loseStoresAfterTruncation() {
	c.t.Helper()
	c.loseTwoStores()
	for _, id := range []ident.NodeID{1, 2} {
		requireEqual(c.t, "setup: damage of the log", c.getNode(id).host.logDamage, storage.LogDamage{})
	}
}

func TestLostStoreForgetsDamagedLog(t *testing.T) {
	c := newSettledCluster(t, smallLimits)
	c.runFor(5 * time.Second)
	c.isolateNode(3)
	c.commitProposals(1, 1)
	for _, id := range []ident.NodeID{1, 2} {
		c.restartDamaged(id, func(disk *memdisk.Disk) { disk.DamageLog(1, 0) })
	}
	c.healLinks()
	c.requireNoLeaderFor(10 * time.Second)
	c.loseStoresAfterTruncation()
	c.requireNoLeaderFor(10 * time.Second)
}

func TestRepairedLogCountsAsDamaged(t *testing.T) {
	c := newSettledCluster(t, smallLimits)
	c.runFor(5 * time.Second)
	c.commitProposals(1, 1)
	c.waitUntilSettled()
	c.restartDamaged(2, func(disk *memdisk.Disk) { disk.DamageLog(1, 0) })
	c.waitForRecovery(2)
	c.runFor(100 * time.Millisecond)
	requireEqual(t, "the last record reports damage", c.getNode(2).host.groupsByID[1].hasLoggedDamage, false)
}
