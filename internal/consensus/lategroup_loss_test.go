package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/knownbug"
)

// checkLateGroupAfterDiskLoss makes node 3 lose its log and its store, and learn of its group delay after its start.
func checkLateGroupAfterDiskLoss(t *testing.T, delay time.Duration) error {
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
	c.runFor(delay)
	node.host.SetDescriptor(1, topology.NewDescriptor(1, 2, 3))
	c.runFor(time.Second)
	g := node.host.groupsByID[1]
	requireEqual(t, "setup: the node has a replica", g != nil, true)
	if !g.isLogDamaged() {
		return errors.New("the replica of node 3 has lost a committed entry, and reports no log damage")
	}
	return nil
}

func TestLateGroupWithoutLogAndStore(t *testing.T) {
	requireEqual(t, "violation without a delay", checkLateGroupAfterDiskLoss(t, 0), nil)
	knownbug.ExpectFailure(t, "late-group-without-log-and-store", checkLateGroupAfterDiskLoss(t, 4*time.Second))
}
