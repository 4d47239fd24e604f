// Package heap tunes the Go heap of a process that is dedicated to one node or to the load generator.
package heap

import (
	"context"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/galloway-freight/fencetx/internal/resource"
)

const (
	// minGrowthBytes is how much the process allocates between garbage collections while its live heap
	// is smaller than that. Go's default would collect a small heap many times a second.
	minGrowthBytes = 128 << 20
	// A process that would collect more often than once per collectionInterval lets its heap grow by up to
	// extraGrowthBytes more for each processor but the first, of at most maxProcessorCount. Each collection delays the requests in flight.
	collectionInterval, extraGrowthBytes, maxProcessorCount = 20 * time.Second, 384 << 20, 3
	// maxJitter varies the growth, because nodes under equal load would collect together and their delays would add up.
	maxJitter = 0.25
	// minLiveBytes is the runtime's own lower bound of the heap that GOGC scales.
	minLiveBytes = 4 << 20
	// goalFactor times the growth at which a collection starts is the runtime's goal for its end.
	goalFactor       = 3
	defaultGCPercent = 100
	tuningInterval   = 100 * time.Millisecond
)

// Tune keeps the heap within the process's memory limit, asks for huge pages and, unless GOGC is set, paces the
// garbage collector until ctx ends. The caller calls it before it allocates much.
func Tune(ctx context.Context) {
	softLimit := getSoftLimit()
	// The kernel may fill a huge page that the runtime counts as released, so half of the heap at most gets them.
	chunks := adviseHugePages(softLimit / 2)
	debug.SetMemoryLimit(int64(softLimit))
	go measureOccupancy(ctx)
	if os.Getenv("GOGC") == "" {
		go paceCollector(ctx, &prefaulter{chunks: chunks, populateChunk: populateChunk})
	}
}

// getSoftLimit leaves a quarter of the limit for the binary, the socket buffers, the block cache of a build with
// cgo, and the allocations during a collection.
func getSoftLimit() uint64 { return resource.GetMemoryLimit() / 4 * 3 }

// paceCollector starts a collection when the heap has grown by minGrowthBytes or GOGC=100, whichever is
// larger. The runtime would start one a few megabytes below its goal, and make a goroutine that then allocates
// those megabytes, as a checkpoint does, mark the whole heap. A distant goal keeps the marking in the background.
func paceCollector(ctx context.Context, pages *prefaulter) {
	defer debug.SetGCPercent(defaultGCPercent)
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/gc/heap/allocs:bytes"}}
	ticker := time.NewTicker(tuningInterval)
	defer ticker.Stop()
	growthShare := 1 - rand.Float64()*(1-maxJitter)
	for currentPercent, collectedAt := 0, time.Now(); ; {
		metrics.Read(samples)
		liveBytes, stackBytes, heapBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
		// The collector scales its roots by GOGC too.
		scaledBytes := max(liveBytes+stackBytes, minLiveBytes)
		growthBytes := max(scaledBytes, minGrowthBytes, reservedBytes.Load())
		maxGrowthBytes := max(growthBytes, minGrowthBytes+extraGrowthBytes*uint64(min(resource.GetProcessorLimit(), maxProcessorCount)-1))
		if time.Since(collectedAt) < collectionInterval {
			growthBytes = maxGrowthBytes
		}
		softLimit := getSoftLimit()
		// Half of the remaining memory is left for the marking, which would otherwise run at the runtime's limit.
		growthBytes = min(growthBytes, max((softLimit-min(scaledBytes, softLimit))/2, scaledBytes/8))
		if percent := int(100 * goalFactor * maxGrowthBytes / scaledBytes); percent != currentPercent {
			debug.SetGCPercent(percent)
			currentPercent = percent
		}
		if heapBytes >= liveBytes+uint64(growthShare*float64(growthBytes)) {
			collectGarbage()
			collectedAt, growthShare = time.Now(), 1-maxJitter*rand.Float64()
		}
		// The heap's address range also has the stacks, partly used spans and what is allocated during a collection.
		pages.populateAhead(samples[3].Value.Uint64(), heapBytes, (scaledBytes+growthBytes)*9/8)
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// countMarkProcessors returns the lowest GOMAXPROCS, from processorCount, at which the runtime marks on dedicated
// processors only. At other values each processor also marks in slices of up to 20 ms, ahead of its runnable goroutines.
func countMarkProcessors(processorCount int) int {
	if processorCount == 6 {
		return 7
	}
	return max(processorCount, 4)
}

// collectGarbage marks on a thread of its own, if the machine has several cores (journal/garbage-collection.md).
func collectGarbage() {
	processorCount := runtime.GOMAXPROCS(0)
	if extraCount := countMarkProcessors(processorCount) - processorCount; extraCount > 0 && runtime.NumCPU() > 1 {
		resource.AddProcessors(extraCount)
		defer resource.AddProcessors(-extraCount)
	}
	stopInterrupts := startMarkInterrupts()
	defer stopInterrupts()
	runtime.GC()
}
