package consensus

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
)

// Node 3 loses its log and its store, and learns of its group after the steps of each case.
func TestLateGroupWithoutLogAndStore(t *testing.T) {
	waitForRepair := func(c *testCluster) { c.runFor(4 * time.Second) }
	restartNode := func(c *testCluster) {
		c.truncateLog(3)
		c.restartWithoutGroups(3)
	}
	nameProcess := func(c *testCluster) { c.getNode(3).isOlderThanGroups = true }
	for name, test := range map[string]struct {
		steps     []func(*testCluster)
		isDamaged bool
	}{
		"at once":                         {nil, true},
		"after the store's repair":        {[]func(*testCluster){waitForRepair}, true},
		"after a restart":                 {[]func(*testCluster){waitForRepair, restartNode, waitForRepair}, true},
		"created in this process":         {[]func(*testCluster){waitForRepair, nameProcess}, false},
		"created after a further restart": {[]func(*testCluster){waitForRepair, restartNode, nameProcess}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSettledCluster(t, rareCheckpoints)
			c.commitProposals(1, 1)
			c.waitUntilSettled()
			c.isolateNode(3)
			node := c.getNode(3)
			node.disk.DamageLog(1<<20, 0)
			damageWholeStore(node.disk)
			c.restartWithoutGroups(3)
			node.disk.Scrub()
			requireEqual(t, "setup: the node detects the damage of its log", node.host.logDamage.Position != 0, true)
			for _, runStep := range test.steps {
				runStep(c)
			}
			node.host.SetDescriptor(1, topology.NewDescriptor(1, 2, 3))
			c.runFor(time.Second)
			g := node.host.groupsByID[1]
			requireEqual(t, "setup: the node has a replica", g != nil, true)
			requireEqual(t, "the replica reports log damage", g.isLogDamaged(), test.isDamaged)
		})
	}
}
