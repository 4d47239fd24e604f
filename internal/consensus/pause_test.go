package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/knownbug"
)

// Node 1 commits nothing after its pause begins. The first descriptor that it then receives has a new voter.
func TestPausedLeaderConflicts(t *testing.T) {
	c := newClusterWithSpare(t, Config{})
	c.commitProposals(c.waitForLeader(1), 1)
	c.runFor(2 * time.Second)
	pausedHost := c.getNode(1).host
	c.getNode(1).host = nil
	c.crashNode(2)
	c.runFor(10 * time.Second)
	c.getNode(3).host.ForceRecovery(1)
	c.changeMember(c.waitForLeader(3), 4, learner, voter)
	c.commitProposals(3, 1)

	c.getNode(1).host = pausedHost
	pausedHost.SetDescriptor(1, *c.getDescriptor(3))
	var violation error
	if c.getStatus(1).IsConflicting {
		violation = errors.New("the replica of node 1 conflicts, although it has no other commit")
	}
	knownbug.ExpectFailure(t, "paused-leader-false-conflict", violation)
}
