package consensus

import (
	"fmt"
	"testing"
	"time"
)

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

func TestSnapshotOfSmallChunksFillsTheMinimumWindow(t *testing.T) {
	config := smallLimits
	config.SnapshotChunkBytes = 32
	c := newSettledCluster(t, config)
	c.isolateNode(3)
	c.proposalRate, c.proposalBytes = 1, 400
	c.runFor(2 * time.Second)
	c.proposalRate = 0
	// The test machine has fewer records than the window has chunks. Its Restore would reject these, so the test
	// ends before the installation.
	c.getMachine(1).skipsVerification = true
	for index := range 1000 {
		c.getNode(1).disk.AlterValue(fmt.Appendf(nil, "%sz%d", c.getGroup(1).newRecordReader().section.Lower, index), make([]byte, 32))
	}
	c.getNode(3).isStoreStalled = true
	c.healLinks()
	c.waitUntil("the transfer starts", func() bool { return c.getStatus(3).IsReceivingSnapshot })
	c.runFor(time.Second)
	byteCount := countChunkBytes(c.getGroup(1).findMember(3).transfer.chunks)
	if limit := minSnapshotWindowBytes + 2*c.proposalBytes; byteCount < minSnapshotWindowBytes || byteCount > limit {
		t.Errorf("the window has %d bytes, expected %d to %d", byteCount, minSnapshotWindowBytes, limit)
	}
	if batchCount := len(c.getGroup(3).inbound.batches); batchCount < 1 || batchCount > 2 {
		t.Errorf("the window has %d store batches, expected 1 or 2", batchCount)
	}
}
