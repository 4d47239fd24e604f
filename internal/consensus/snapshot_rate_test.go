package consensus

import "testing"

func TestSnapshotOfLargeRecordsKeepsItsRate(t *testing.T) {
	c := newSettledCluster(t, smallLimits)
	c.isolateNode(3)
	c.proposalRate, c.proposalBytes = 1, 1<<20
	c.runFor(30 * stepDuration)
	c.proposalRate = 0
	c.runFor(10 * c.getNode(1).host.config.ElectionTimeout)
	c.healLinks()
	tickAt, tickBytes, maxTickBytes := c.now, 0, 0
	c.filter = func(p *packet) bool {
		if c.now != tickAt {
			tickAt, tickBytes = c.now, 0
		}
		if p.getKind() == kindSnapshotChunk {
			tickBytes += len(p.payload)
			maxTickBytes = max(maxTickBytes, tickBytes)
		}
		return true
	}
	c.waitUntilSettled()
	if limit := snapshotBytesPerTick + c.proposalBytes; maxTickBytes < snapshotBytesPerTick || maxTickBytes > limit {
		t.Errorf("one tick sent %d bytes, expected %d to %d", maxTickBytes, snapshotBytesPerTick, limit)
	}
}
