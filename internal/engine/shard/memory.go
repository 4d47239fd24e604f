package shard

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const (
	// elevatedCacheDivisor is the ratio of CacheBytes to the cache's size under MemoryElevated. Higher levels keep only busy records.
	elevatedCacheDivisor = 4
	// maxPressureEvictionSteps bounds the records that one call of Leader.releaseMemory examines.
	maxPressureEvictionSteps = 8 * maxEvictionSteps
	// capacityReleaseInterval separates a leader's passes over its unused capacity.
	capacityReleaseInterval = 500 * time.Millisecond
)

// ReleaseMemory drops the cached write sets and the unused buffers. Under memory pressure the engine calls it
// periodically for a follower, and a leader calls it itself.
func (s *Replica) ReleaseMemory() {
	s.store.flushed, s.store.flushedBytes, s.store.dirty.spareBlocks = nil, 0, nil
	s.transactions.deferredFields.ReleaseFreeBlocks()
}

// releaseMemory evicts idle records and frees unused capacity. A record that is accessed between two calls stays cached.
func (l *Leader) releaseMemory(pressure protocol.MemoryPressure) {
	l.replica.ReleaseMemory()
	cacheBytes := 0
	if pressure == protocol.MemoryElevated {
		cacheBytes = l.env.Settings.CacheBytes / elevatedCacheDivisor
	}
	l.evictRecordsAbove(cacheBytes, maxPressureEvictionSteps)
	if !l.capacityTicker.Fire(l.env.Clock.GetElapsed(), capacityReleaseInterval) {
		return
	}
	l.cache.releaseEmptySlabs()
	l.table.ClearPools()
	l.pool.Clear()
	l.longPool.Clear()
	l.direct.reads.pool.Clear()
	l.scratch, l.versions.spareChunk = wire.Writer{}, nil
}
