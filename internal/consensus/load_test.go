package consensus

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus/directory"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

func damageDirectoryEntry(disk *memdisk.Disk) {
	disk.DamageRange(storage.GetPointRange(directory.GetKey(1)))
}

func damageWholeStore(disk *memdisk.Disk) { disk.DamageRange(storage.KeyRange{Upper: []byte{0xff}}) }

// restartWithoutGroups starts a node as after damage to its topology.
func (c *testCluster) restartWithoutGroups(id ident.NodeID) {
	node := c.getNode(id)
	config := node.host.config
	c.crashNode(id)
	config.Groups, config.Log, config.Store = nil, node.disk.GetLog(), node.disk.GetStore()
	config.SetAside = node.disk
	config.CloseMachine(1)
	var err error
	node.host, err = NewHost(config)
	requireEqual(c.t, "NewHost error", err, nil)
}

// truncateLog lets a node release every record that it does not need.
func (c *testCluster) truncateLog(id ident.NodeID) {
	for range 3 {
		c.getNode(id).host.WriteNodeRecord(nil)
		c.runFor(100 * time.Millisecond)
	}
}

func TestUnconfirmedDescriptorDeletesReplica(t *testing.T) {
	for name, test := range map[string]struct {
		config Config
		damage func(disk, earlier *memdisk.Disk)
	}{
		"entry after a checkpoint":  {smallLimits, func(disk, _ *memdisk.Disk) { damageDirectoryEntry(disk) }},
		"entry before a checkpoint": {rareCheckpoints, func(disk, _ *memdisk.Disk) { damageDirectoryEntry(disk) }},
		"empty store":               {smallLimits, func(disk, _ *memdisk.Disk) { damageWholeStore(disk) }},
		"store before the move":     {rareCheckpoints, (*memdisk.Disk).RollBackStore},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithSpare(t, test.config)
			c.changeMember(1, 3, learner, voter)
			outdated := *c.getDescriptor(1)
			c.getNode(4).host.SetDescriptor(1, outdated)
			c.runFor(time.Second)
			earlier := c.getNode(4).disk.Clone()
			c.moveReplica(1, 3, 4)
			for range 5 {
				c.commitProposals(1, 100)
				c.runFor(2 * time.Second)
			}
			c.commitProposals(1, 1)
			c.runFor(20 * time.Millisecond)
			lastIndex := c.getStatus(4).LastIndex
			c.isolateNode(4)
			c.restartDamaged(4, func(disk *memdisk.Disk) { test.damage(disk, earlier) })
			for range 2 {
				c.truncateLog(4)
				c.getNode(4).host.SetDescriptor(1, outdated)
				c.runFor(time.Second)
				requireEqual(t, "node 4 has a replica", c.hasReplica(4), true)
				requireEqual(t, "last index", c.getStatus(4).LastIndex, lastIndex)
				c.restartNode(4, nil)
			}
			c.healLinks()
			c.waitForRecovery(4)
		})
	}
}

func TestConfirmedDescriptorDeletesARemovedReplica(t *testing.T) {
	c := newClusterWithSpare(t, smallLimits)
	c.changeMember(1, 4, learner, voter)
	c.crashNode(3)
	c.changeMember(1, 3, learner, absent)
	c.restartDamaged(3, damageDirectoryEntry)
	c.runFor(2 * time.Second)
	requireEqual(t, "role before the confirmation", c.getStatus(3).Role, RoleRemoved)
	c.getNode(3).host.ConfirmDescriptor(1, 1)
	c.waitUntil("node 3 deletes its replica", func() bool { return !c.hasReplica(3) })
}

func TestUnknownGroupLosesItsLog(t *testing.T) {
	c := newSettledCluster(t, rareCheckpoints)
	lastIndex := c.getStatus(3).LastIndex
	c.isolateNode(3)
	for range 5 {
		c.restartWithoutGroups(3)
		c.truncateLog(3)
	}
	c.getNode(3).host.SetDescriptor(1, topology.NewDescriptor(1, 2, 3))
	c.runFor(time.Second)
	requireEqual(t, "last index", c.getStatus(3).LastIndex, lastIndex)
	requireEqual(t, "damage", c.getStatus(3).Damage, "")
	c.healLinks()
	c.waitUntilSettled()
}

func TestUnknownGroupLosesItsDamagedCheckpoint(t *testing.T) {
	c := newSettledCluster(t, smallLimits)
	c.runLoad(2 * time.Second)
	c.runFor(3 * time.Second)
	checkpointIndex := c.getStatus(3).CheckpointIndex
	c.isolateNode(3)
	c.damageRecords(3)
	c.restartWithoutGroups(3)
	c.getNode(3).disk.Scrub()
	c.runFor(time.Second)
	c.getNode(3).host.SetDescriptor(1, topology.NewDescriptor(1, 2, 3))
	c.runFor(time.Second)
	requireEqual(t, "checkpoint index", c.getStatus(3).CheckpointIndex, checkpointIndex)
	requireEqual(t, "the checkpoint is damaged", c.getStatus(3).IsCheckpointDamaged, true)
}

func (c *testCluster) loseTwoStores() {
	for _, id := range []ident.NodeID{1, 2} {
		c.truncateLog(id)
	}
	for range 8 {
		for _, id := range []ident.NodeID{1, 2} {
			// Each crash discards a random part of the released records.
			c.crashNode(id)
			c.getNode(id).disk.Crash(c.random)
		}
	}
	for _, id := range []ident.NodeID{1, 2} {
		c.restartDamaged(id, damageWholeStore)
	}
}

func TestLostStoreCountsAsDamagedLog(t *testing.T) {
	c := newSettledCluster(t, rareCheckpoints)
	c.loseTwoStores()
	c.waitUntilSettled()
}

func TestIdleLogKeepsNoRecord(t *testing.T) {
	// The stores are lost at each distance from a relocation of the last record.
	for recordCount := range 6 {
		c := newSettledCluster(t, smallLimits)
		c.runFor(5 * time.Second)
		for range recordCount {
			c.getNode(1).host.WriteNodeRecord(nil)
			c.getNode(2).host.WriteNodeRecord(nil)
			c.runFor(100 * time.Millisecond)
		}
		c.loseTwoStores()
		c.waitUntilSettled()
	}
}
