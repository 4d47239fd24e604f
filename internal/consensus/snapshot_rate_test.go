package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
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

// Each case needs more ticks for reading or pacing one configured chunk than a transfer may be idle.
func TestSnapshotWithLargeChunksNeedsOneTransfer(t *testing.T) {
	for name, test := range map[string]struct{ pairCount, valueBytes int }{"small pairs": {400_000, 1}, "large pair": {1, 48 << 20}} {
		t.Run(name, func(t *testing.T) {
			config := smallLimits
			config.SnapshotChunkBytes = 16 << 20
			c := newSettledCluster(t, config)
			c.isolateNode(3)
			c.proposalRate = 1
			c.runFor(2 * time.Second)
			c.proposalRate = 0
			c.runFor(2 * time.Second)
			// The test machine does not read the keys after its records.
			prefix, batch := c.getGroup(1).newRecordReader().section.Upper, storage.Batch{}
			for index := range test.pairCount {
				batch.Writes = append(batch.Writes, storage.Write{Key: fmt.Appendf(nil, "%s%07d", prefix, index), Value: make([]byte, test.valueBytes)})
			}
			c.getNode(1).disk.GetStore().Commit(batch)
			c.runStep()
			c.filter = func(p *packet) bool {
				if limit := snapshotBytesPerTick + test.valueBytes + 128; len(p.payload) > limit {
					t.Fatalf("a message has %d bytes, expected at most %d", len(p.payload), limit)
				}
				return true
			}
			previousID := c.getNode(1).host.lastTransferID
			c.healLinks()
			c.waitUntilSettled()
			requireEqual(t, "transfers", c.getNode(1).host.lastTransferID-previousID, 1)
		})
	}
}

// The log grows at four times the ordinary rate of a transfer.
func TestSnapshotKeepsUpWithFastLog(t *testing.T) {
	c := newSettledCluster(t, Config{CheckpointBytes: 4 << 20, RetainedBytes: 2 << 20})
	c.proposalRate, c.proposalBytes = 1, 4*snapshotBytesPerTick
	c.runFor(50 * stepDuration)
	c.restartNode(3, memdisk.New())
	c.waitUntil("node 3 catches up or needs another snapshot", func() bool {
		return c.getStatus(3).AppliedIndex+10 > c.getStatus(1).AppliedIndex || c.getNode(1).host.lastTransferID > 1
	})
	requireEqual(t, "transfers", c.getNode(1).host.lastTransferID, 1)
}
