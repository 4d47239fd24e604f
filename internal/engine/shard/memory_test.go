package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

func countAllocatedSlots(c *cache) (slotCount int) {
	for number := range c.slabs {
		if !c.isReleased(number) {
			slotCount += recordsPerSlab
		}
	}
	return slotCount
}

// Like a burst of locks, the loads exceed CacheBytes, because no eviction runs between them.
func TestCacheReleasesMemoryAfterBurst(t *testing.T) {
	const burstRecordCount, cachedRecordCount = 40 * recordsPerSlab, 4 * recordsPerSlab
	r, pressure := newTestReplica(t, nil), protocol.MemoryNormal
	r.store.checkpointed, r.node.Settings.CacheBytes = counterRecords{}, cachedRecordCount*recordOverheadBytes
	r.node.GetMemoryPressure = func() protocol.MemoryPressure { return pressure }
	r.BecomeLeader(1)
	c, hotKey := &r.leader.cache, protocol.Key{Name: "v"}
	for _, level := range []struct {
		pressure    protocol.MemoryPressure
		recordCount int
	}{
		{protocol.MemoryElevated, cachedRecordCount / elevatedCacheDivisor},
		{protocol.MemoryHigh, 1},
		{protocol.MemoryCritical, 1},
	} {
		for number := range burstRecordCount {
			r.leader.loadRecord(protocol.Key{Name: fmt.Sprint("v/", number)})
		}
		pressure = level.pressure
		hotRecord := r.leader.loadRecord(hotKey)
		for range 2 * capacityReleaseInterval / inspectionInterval {
			for range maxHitCount {
				r.leader.loadRecord(hotKey)
			}
			r.node.AdvanceClock(inspectionInterval)
			r.commitProposals()
		}
		if count := c.index.GetCount(); count > level.recordCount || r.leader.FindCachedRecord(hotKey) != hotRecord {
			t.Errorf("pressure %d: the cache has %d records, expected the busy one and at most %d", pressure, count, level.recordCount)
		}
		if slotCount := countAllocatedSlots(c); slotCount > burstRecordCount/8 || c.index.GetMemoryBytes() > burstRecordCount {
			t.Errorf("pressure %d: the cache retains %d of %d slots and an index of %d bytes", pressure, slotCount, burstRecordCount, c.index.GetMemoryBytes())
		}
		if len(c.slabs) > burstRecordCount/recordsPerSlab+2 {
			t.Errorf("pressure %d: the cache has %d slabs, so it has not reused the released references", pressure, len(c.slabs))
		}
	}
}

func TestRecordsMatchModelUnderChangingMemoryPressure(t *testing.T) {
	f, pressure, hasFlushedSet := newPinFixture(t, 1), protocol.MemoryNormal, false
	f.node.Settings.CacheBytes = 1 << 20
	f.node.GetMemoryPressure = func() protocol.MemoryPressure { return pressure }
	for round := range 60 {
		pressure = protocol.MemoryPressure(round / 5 % 3)
		f.runRandomEvents(300, 50*time.Millisecond)
		f.requireRecordsOfModel(round)
		f.node.AdvanceClock(inspectionInterval)
		f.commitProposals()
		if pressure != protocol.MemoryNormal && len(f.store.flushed)+len(f.store.dirty.spareBlocks) > 0 {
			t.Fatalf("round %d: pressure %d leaves %d write sets and %d spare blocks", round, pressure, len(f.store.flushed), len(f.store.dirty.spareBlocks))
		}
		hasFlushedSet = hasFlushedSet || len(f.store.flushed) > 0
	}
	if !hasFlushedSet {
		t.Error("setup: the store never had a flushed write set")
	}
}
