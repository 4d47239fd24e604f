package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Node 3 starts without the group, as after damage to its topology, and learns of its removal before a replica starts.
func TestKeysOfAnUnloadedReplicaAreDeleted(t *testing.T) {
	for _, crashesBeforeDeletion := range []bool{false, true} {
		t.Run(fmt.Sprintf("crashesBeforeDeletion=%t", crashesBeforeDeletion), func(t *testing.T) {
			c := newClusterWithSpare(t, smallLimits)
			c.runLoad(2 * time.Second)
			node := c.getNode(3)
			config := node.host.config
			c.changeMember(1, 4, learner, voter)
			c.crashNode(3)
			c.isolateNode(3)
			c.changeMember(1, 3, learner, absent)

			config.Groups, config.Log, config.Store = nil, node.disk.GetLog(), node.disk.GetStore()
			config.SetAside = node.disk
			var err error
			node.host, err = NewHost(config)
			requireEqual(t, "NewHost error", err, nil)
			node.host.SetDescriptor(1, topology.NewDescriptor(1, 2, 4))
			c.runFor(time.Second)
			requireEqual(t, "node 3 has keys in epoch 0", node.host.hasStoredKeys(1), true)

			node.host.SetDescriptor(1, *c.getDescriptor(1))
			if crashesBeforeDeletion {
				node.host.saveEntry(node.host.directory.FindEntry(1))
				node.host.unsettled = nil
				c.runFor(time.Second)
				requireEqual(t, "node 3 has keys before the crash", node.host.hasStoredKeys(1), true)
				c.restartNode(3, nil)
			}
			c.runFor(time.Second)
			requireEqual(t, "node 3 has keys after its removal", node.host.hasStoredKeys(1), false)
		})
	}
}

// The topology's recorded voters reach node 3 before the descriptor that they come from, which may be of another generation.
func TestRecordedVotersDeleteReplica(t *testing.T) {
	c := newClusterWithSpare(t, smallLimits)
	c.runLoad(2 * time.Second)
	c.isolateNode(3)
	host, recorded := c.getNode(3).host, topology.NewDescriptor(1, 2, 4)
	recorded.Origin = 1
	host.SetDescriptor(1, recorded)
	c.runFor(time.Second)
	requireEqual(t, "node 3 has keys in epoch 0", host.hasStoredKeys(1), true)

	recorded.Epoch, recorded.Origin = 4, 0
	host.SetDescriptor(1, recorded)
	c.runFor(time.Second)
	requireEqual(t, "node 3 has keys after a logged removal", host.hasStoredKeys(1), false)
}

// The topology replaces node 3 of a group that has just started, so no logged descriptor follows.
func TestReplacedInitialVoterKeepsReplica(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	recorded := topology.NewDescriptor(1, 2, 4)
	recorded.Origin = 1
	for _, node := range c.nodes {
		node.host.SetDescriptor(1, recorded)
	}
	for _, authority := range []ident.NodeID{3, c.waitForLeader(1, 2)} {
		c.getNode(3).host.ConfirmDescriptor(1, authority)
		c.runFor(time.Second)
		requireEqual(t, "node 3 has a replica", c.hasReplica(3), authority == 3)
	}
}
