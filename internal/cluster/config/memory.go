package config

import (
	"cmp"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// The default sizes suit a node with referenceMemoryBytes and at most referenceReplicaCount replicas.
	referenceMemoryBytes  = 3 << 30
	referenceReplicaCount = 6
	// minMemoryScale keeps checkpoints and snapshot chunks large enough to be efficient. It does not apply to
	// CacheBytes, whose sum would grow with the number of replicas.
	minMemoryScale = 1.0 / 32

	// minBulkBytes admits a fan-out with 100 records of the maximum size, on a node with bulkDivisor times as much memory.
	minBulkBytes, bulkDivisor = 128 << 20, 6

	// minShardBytes admits one transaction of the maximum size.
	minShardBytes = protocol.MaxShardBytes + 2*protocol.MaxValueBytes

	defaultBlockCacheBytes = 32 << 20
)

// fitMemory gives each unset size its default, reduced in proportion if limitBytes is below the reference.
func (t *Tuning) fitMemory(limitBytes uint64, replicaCount int) {
	nodeScale := float64(limitBytes) / referenceMemoryBytes
	replicaScale := nodeScale * referenceReplicaCount / float64(max(replicaCount, referenceReplicaCount))
	scaleSize := func(size int, scale float64) float64 { return float64(size) * min(max(scale, minMemoryScale), 1) }
	defaults := protocol.NewSettings()
	t.MaxPendingBytes = cmp.Or(t.MaxPendingBytes, max(int64(scaleSize(defaultMaxPendingBytes, nodeScale)), minPendingBytes))
	t.MaxClientConnections = cmp.Or(t.MaxClientConnections, uint32(scaleSize(defaultMaxClientConnections, nodeScale)))
	t.BlockCacheBytes = cmp.Or(t.BlockCacheBytes, uint64(scaleSize(defaultBlockCacheBytes, nodeScale)))
	t.MaxRunningTransactions = cmp.Or(t.MaxRunningTransactions, uint32(scaleSize(defaults.MaxRunningTransactions, nodeScale)))
	t.MaxOpenTransactions = cmp.Or(t.MaxOpenTransactions, uint32(scaleSize(defaults.MaxOpenTransactions, replicaScale)))
	t.CacheBytes = cmp.Or(t.CacheBytes, max(uint64(float64(defaults.CacheBytes)*min(replicaScale, 1)), 1))
	t.VersionBytes = cmp.Or(t.VersionBytes, uint32(scaleSize(defaults.VersionBytes, replicaScale)))
	t.MaxShardLocks = cmp.Or(t.MaxShardLocks, uint32(scaleSize(defaults.ShardLimits.MaxLocks, replicaScale)))
	t.MaxShardBytes = cmp.Or(t.MaxShardBytes, max(uint32(scaleSize(defaults.ShardLimits.MaxBytes, replicaScale)), minShardBytes))
	t.CheckpointBytes = cmp.Or(t.CheckpointBytes, uint32(scaleSize(defaults.CheckpointBytes, replicaScale)))
}

// GetDefaultExecutorCount leaves one processor to the loop. Each executor has limits of its own, so memory bounds the count too.
func GetDefaultExecutorCount(processorCount int, limitBytes uint64) int {
	affordableCount := int(min(limitBytes/(referenceMemoryBytes/ident.MinExecutorCount), ident.MaxExecutorCount))
	// Two of the first four executors are idle until the node takes over a shard. The fifth is for snapshots.
	count := processorCount - 1
	switch {
	case processorCount >= 4:
		count = max(count, 5)
	case processorCount >= 2:
		count = 4
	}
	return max(min(count, affordableCount), ident.MinExecutorCount)
}
