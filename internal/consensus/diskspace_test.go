package consensus

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/storage"
)

func TestLogFillsFullDisk(t *testing.T) {
	isDiskFull := false
	c := newSettledCluster(t, Config{CheckpointInterval: time.Hour, IsDiskFull: func() bool { return isDiskFull }})
	c.proposalRate = 1
	c.waitUntil("the log exceeds fullDiskLogBytes", func() bool { return c.getNode(3).host.wal.estimateDiskBytes() > 2*fullDiskLogBytes })
	requireEqual(t, "setup: index of the checkpoint", c.getGroup(3).manifest.last.Index, 0)
	isDiskFull = true
	c.runFor(time.Second)
	requireEqual(t, "the replica has a checkpoint", c.getGroup(3).manifest.last.Index > 0, true)
}

func TestSnapshotFillsTheDisk(t *testing.T) {
	c := newClusterWithLaggingFollower(t)
	const availableBytes = 5000
	hasSpace, appliedCount, g := false, c.getMachine(3).appliedCount, c.getGroup(3)
	g.host.config.HasSnapshotSpace = func(byteCount int) bool {
		if g.inbound != nil {
			byteCount = g.inbound.receivedBytes
		}
		return hasSpace || byteCount < availableBytes
	}
	c.runFor(5 * time.Second)
	firstTransfer := g.lastTransferID
	c.runFor(20 * time.Second)
	requireEqual(t, "a transfer has stayed or started again", g.inbound != nil || g.lastTransferID != firstTransfer, false)
	requireEqual(t, "applied proposals without space", c.getMachine(3).appliedCount, appliedCount)
	c.commitProposals(1, 1)
	hasSpace = true
	c.waitUntil("node 3 is current", func() bool { return c.getMachine(3).appliedCount == c.getMachine(1).appliedCount })
	c.requireOneGeneration(3)
}

func TestSnapshotWithoutSpaceIsUnreported(t *testing.T) {
	c := newClusterWithLaggingFollower(t)
	hasSpace, g := false, c.getGroup(3)
	g.host.config.HasSnapshotSpace = func(int) bool { return hasSpace }
	isReported := func() bool { return g.host.GetStatus()[0].IsWaitingForSpace }
	requireEqual(t, "IsWaitingForSpace before a transfer", isReported(), false)
	c.waitUntil("the status has IsWaitingForSpace", isReported)
	c.runFor(20 * time.Second)
	requireEqual(t, "IsWaitingForSpace after 20 s", isReported(), true)
	c.commitProposals(1, 1)
	hasSpace = true
	c.waitUntil("node 3 is current", func() bool { return c.getMachine(3).appliedCount == c.getMachine(1).appliedCount })
	// The installed snapshot has taken the space.
	hasSpace = false
	requireEqual(t, "setup: the shortage has not expired", g.hasSpaceShortage(), true)
	requireEqual(t, "IsWaitingForSpace of a current replica", isReported(), false)
}

func TestCopyWithoutSpaceStopsNode(t *testing.T) {
	c := newClusterWithCompactedLog(t)
	node := c.getNode(3)
	node.host.config.SetAside = failingArchive{storage.ErrNoSpace}
	node.host.DiscardReplica(1)
	c.runFor(2 * copyRetryDelay)
	node.host.config.SetAside = node.disk
	c.requireSetAside(50)
}
