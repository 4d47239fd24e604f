package admission

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	bucketBits = 10
	// A sketch counts the first sampleCount transactions of each interval, which lasts at least estimateInterval.
	sampleCount = 64
	// recentWeight is the weight of one interval in a recent share. A usual share covers about usualPeriod.
	recentWeight = 0.3
	usualPeriod  = 10 * time.Second
	// The penalty rises while a recent share exceeds twice the usual one by minSurge to maxSurge.
	minSurge, maxSurge = 0.02, 0.08
)

// KeySketch finds the records that a much larger share of the transactions needs than before an overload. A rush for
// them loads every shard that its transactions call, so no window alone can tell it from other work.
type KeySketch struct {
	transactionCount int
	// usualDuration is the time that the usual shares cover.
	startedAt, usualDuration time.Duration
	// These are indexed by the hash of a key. The shares are calls for each transaction.
	counts                    [1 << bucketBits]uint16
	recentShares, usualShares [1 << bucketBits]float32
}

// GetKeySketch returns the sketch of the snapshot transactions, or that of the others.
func (g *Gate) GetKeySketch(isSnapshot bool) *KeySketch {
	if isSnapshot {
		return &g.readSketch
	}
	return &g.writeSketch
}

// SampleTransaction reports whether the caller must pass the calls of a new transaction to CountKey.
func (s *KeySketch) SampleTransaction() (isSampled bool) {
	isSampled = s.transactionCount < sampleCount
	if isSampled {
		s.transactionCount++
	}
	return isSampled
}

func getBucket(shard ident.GroupID, name string) uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	return (xxhash.Sum64String(name) + uint64(shard)) * goldenRatio >> (64 - bucketBits)
}

// CountKey counts a call for the named record or procedure.
func (s *KeySketch) CountKey(shard ident.GroupID, name string) {
	count := &s.counts[getBucket(shard, name)]
	*count = min(*count+1, sampleCount)
}

// GetPenalty returns by how much a call for the named record or procedure lowers its transaction's priority.
func (s *KeySketch) GetPenalty(shard ident.GroupID, name string) Priority {
	bucket := getBucket(shard, name)
	return maxSurgePenalty * Priority(getFraction(s.recentShares[bucket]-2*s.usualShares[bucket], minSurge, maxSurge))
}

// finishInterval has no effect before the interval has its samples. With isOverloaded the usual shares stay.
func (s *KeySketch) finishInterval(now time.Duration, isOverloaded bool) {
	if s.transactionCount < sampleCount || now-s.startedAt < estimateInterval {
		return
	}
	usualWeight := float32(0)
	if !isOverloaded {
		s.usualDuration = min(s.usualDuration+now-s.startedAt, usualPeriod)
		usualWeight = float32(getFraction(now-s.startedAt, 0, s.usualDuration))
	}
	for bucket, count := range s.counts {
		share := float32(count) / sampleCount
		s.recentShares[bucket] += recentWeight * (share - s.recentShares[bucket])
		s.usualShares[bucket] += usualWeight * (share - s.usualShares[bucket])
	}
	clear(s.counts[:])
	s.transactionCount, s.startedAt = 0, now
}
