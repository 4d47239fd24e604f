package heap

import (
	"slices"
	"time"
)

const (
	// advisedChunkBytes bounds the memory that adviseHugePages touches: the runtime clears a whole object if one of its
	// pages was used before.
	advisedChunkBytes = 4 << 20
	// prefaultLeadTime is how long before its first use a page becomes resident, at the current allocation rate.
	prefaultLeadTime = 10 * time.Second
	// The allocation rate is the lowest of the last rateSampleCount tuning intervals, so a burst does not count.
	rateSampleCount = 8
	// maxChunksPerInterval bounds the time for which prefaulting delays the start of a collection.
	maxChunksPerInterval = 8
)

// prefaulter makes the heap's pages resident before the node's loop and executors use them. On a virtual machine, the
// first use of a huge page stops a thread for several milliseconds.
type prefaulter struct {
	// chunks is the result of adviseHugePages. The first populatedCount are resident.
	chunks         []uintptr
	populatedCount int
	populateChunk  func(address uintptr)

	allocatedBytes uint64
	// intervalBytes is a ring of the bytes allocated in each tuning interval.
	intervalBytes [rateSampleCount]uint64
	sampleCount   int
}

// populateAhead is called once in each tuningInterval. allocatedBytes is the total since the start of the process,
// heapBytes the current size of the heap, and maxHeapBytes its size at the next collection.
func (p *prefaulter) populateAhead(allocatedBytes, heapBytes, maxHeapBytes uint64) {
	p.intervalBytes[p.sampleCount%rateSampleCount] = allocatedBytes - p.allocatedBytes
	p.allocatedBytes = allocatedBytes
	p.sampleCount++
	leadBytes := slices.Min(p.intervalBytes[:]) * uint64(prefaultLeadTime/tuningInterval)
	targetCount := int(min(heapBytes+leadBytes, maxHeapBytes) / advisedChunkBytes)
	targetCount = min(targetCount, len(p.chunks), p.populatedCount+maxChunksPerInterval)
	for ; p.populatedCount < targetCount; p.populatedCount++ {
		p.populateChunk(p.chunks[p.populatedCount])
	}
}
