package consensus

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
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

// storeLogDamage leaves node 3 isolated, with damage that only its store records, as under an earlier release.
func storeLogDamage(t *testing.T) *testCluster {
	c := newSettledCluster(t, rareCheckpoints)
	c.isolateNode(3)
	c.restartNode(3, nil)
	c.runFor(time.Second)
	node := c.getNode(3)
	node.host.groupsByID[1].markLogDamaged("a segment is missing")
	node.disk.CompleteStore()
	c.restartNode(3, node.disk.Clone())
	c.runFor(time.Second)
	requireEqual(t, "setup: the log is damaged", node.host.groupsByID[1].isLogDamaged(), true)
	return c
}

func TestIdleLogOmitsDamage(t *testing.T) {
	c := storeLogDamage(t)
	c.restartDamaged(3, damageWholeStore)
	requireEqual(t, "the log is damaged", c.getNode(3).host.groupsByID[1].isLogDamaged(), true)
}

func TestLateGroupForgetsDamagedLog(t *testing.T) { storeLogDamage(t).requireDamageAfterLateLoad() }

// requireDamageAfterLateLoad makes node 3 lose its store, and load its group only after the store's repair.
func (c *testCluster) requireDamageAfterLateLoad() {
	t, node := c.t, c.getNode(3)
	damageWholeStore(node.disk)
	c.restartWithoutGroups(3)
	node.disk.Scrub()
	c.runFor(time.Second)
	node.host.SetDescriptor(1, topology.NewDescriptor(1, 2, 3))
	g := node.host.groupsByID[1]
	requireEqual(t, "the node knows of its replica", g != nil, true)
	requireEqual(t, "setup: the entry is absent", !g.directoryEntry.WasStored && g.directoryEntry.ReadError == nil, true)
	requireEqual(t, "the log is damaged", g.isLogDamaged(), true)
}

func TestLateGroupWithoutTermForgetsDamagedLog(t *testing.T) {
	c := newSettledCluster(t, rareCheckpoints)
	c.isolateNode(3)
	c.restartDamaged(3, func(disk *memdisk.Disk) { disk.DamageLog(1<<20, 0) })
	c.runFor(time.Second)
	node := c.getNode(3)
	requireEqual(t, "setup: term", node.host.groupsByID[1].term, 0)
	// Another record lets the node truncate the damaged part of its log.
	node.host.WriteNodeRecord(nil)
	c.runFor(5 * time.Second)
	c.requireDamageAfterLateLoad()
	requireEqual(t, "setup: damage of the log", node.host.logDamage, storage.LogDamage{})
}
