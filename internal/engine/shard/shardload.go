package shard

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// A leader keeps the last maxLoadSamples sampled accesses. Fewer than minLoadSamples say nothing about the load.
const maxLoadSamples, minLoadSamples = 1024, 64

// loadSample is the hash that places an accessed record. The records of an affinity share one.
type loadSample struct {
	hash     uint32
	isGlobal bool
}

// loadMeter measures the work of one leader.
type loadMeter struct {
	callCount uint64
	// samples is a ring, whose next element has the index sampleCount modulo maxLoadSamples.
	samples     []loadSample
	sampleCount int
}

func (m *loadMeter) addSample(key protocol.Key) {
	if !key.Space.IsMovable() {
		return
	}
	sample := loadSample{hash: shardmap.HashName(key.GetHashedName()), isGlobal: !key.Space.BelongsToSite()}
	if len(m.samples) < maxLoadSamples {
		m.samples = append(m.samples, sample)
	}
	m.samples[m.sampleCount%maxLoadSamples] = sample
	m.sampleCount++
}

// GetTerm returns the leader's term.
func (l *Leader) GetTerm() uint64 { return l.term }

// CountCall adds a call to the result of GetLoad.
func (l *Leader) CountCall() { l.load.callCount++ }

// GetLoad returns the calls of the leader's term, and the share of the hottest key or affinity among its recent locking
// accesses. The share is 0 after too few.
func (l *Leader) GetLoad() (callCount uint64, hottestShare float64) {
	if len(l.load.samples) < minLoadSamples {
		return l.load.callCount, 0
	}
	counts, highestCount := map[loadSample]int{}, 0
	for _, sample := range l.load.samples {
		counts[sample]++
		highestCount = max(highestCount, counts[sample])
	}
	return l.load.callCount, float64(highestCount) / float64(len(l.load.samples))
}

// selectMove returns the part of the shard's records that a split gives to target (rule S3).
func (l *Leader) selectMove(target ident.GroupID) shardmap.Move {
	owned := l.getOwnership().Ownership
	var hashes []uint32
	for _, sample := range l.load.samples {
		if !sample.isGlobal && owned.Range.Contains(sample.hash) {
			hashes = append(hashes, sample.hash)
		}
	}
	return shardmap.Move{Source: l.replica.group, Target: target, Range: selectMovedRange(owned.Range, hashes),
		Partitions: selectMovedPartitions(owned.Partitions)}
}

// selectMovedPartitions returns the numbers of the upper half of owned. Global records are mostly written once, so their
// count stands for their load.
func selectMovedPartitions(owned shardmap.PartitionSet) shardmap.HashRange {
	var numbers []uint64
	for partition := range shardmap.PartitionCount {
		if owned.Contains(partition) {
			numbers = append(numbers, uint64(partition))
		}
	}
	if len(numbers) < 2 {
		return shardmap.HashRange{}
	}
	return shardmap.HashRange{Lower: numbers[len(numbers)/2], Upper: shardmap.PartitionCount}
}

// selectMovedRange divides owned where that divides the sampled hashes most evenly, and returns the part without the
// most frequent one. With too few hashes, or only one, it divides owned in the middle. It sorts hashes.
func selectMovedRange(owned shardmap.HashRange, hashes []uint32) shardmap.HashRange {
	if len(hashes) < minLoadSamples {
		hashes = nil
	}
	slices.Sort(hashes)
	boundary, lowestImbalance := (owned.Lower+owned.Upper)/2, len(hashes)
	hottest, highestCount := owned.Lower, 0
	for start, end := 0, 1; end <= len(hashes); end++ {
		if end < len(hashes) && hashes[end] == hashes[start] {
			continue
		}
		if end-start > highestCount {
			hottest, highestCount = uint64(hashes[start]), end-start
		}
		if imbalance := max(2*end-len(hashes), len(hashes)-2*end); imbalance < lowestImbalance {
			boundary, lowestImbalance = (uint64(hashes[start])+uint64(hashes[end])+1)/2, imbalance
		}
		start = end
	}
	if hottest < boundary {
		return shardmap.HashRange{Lower: boundary, Upper: owned.Upper}
	}
	return shardmap.HashRange{Lower: owned.Lower, Upper: boundary}
}
