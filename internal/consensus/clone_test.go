package consensus

import (
	"testing"
	"time"
)

func TestReplacedProcessVotesAgain(t *testing.T) { checkReplacedProcessStops(t, false) }

func TestReplacedProcessJoinsRestartedPeer(t *testing.T) { checkReplacedProcessStops(t, true) }

// While node 3 is paused, its clone commits an entry with node 1 alone. Node 2 and the original both lack that entry.
func checkReplacedProcessStops(t *testing.T, restartsPeer bool) {
	c := newSettledCluster(t, Config{})
	original := c.getNode(3)
	c.nodes[2] = &testNode{id: 3, disk: original.disk.Clone()}
	c.startNode(3)
	c.waitForRecovery(3)
	if restartsPeer {
		c.restartNode(2, c.getNode(2).disk)
		c.waitForRecovery(2)
	}
	c.isolateNode(2)
	c.commitProposals(1, 1)
	c.crashNode(3)
	c.nodes[2], c.packets, original.expectedErr = original, nil, ErrReplaced
	c.healLinks()
	c.isolateNode(1)
	c.runFor(10 * time.Second)
	if original.host != nil {
		t.Fatalf("the original still runs, and node 2 has the status %+v", c.getStatus(2))
	}
	c.healLinks()
	c.startNode(3)
	c.waitForRecovery(1, 2, 3)
}
