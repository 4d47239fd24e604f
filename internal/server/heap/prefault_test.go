package heap

import "testing"

func TestPrefaulterFollowsOnlySustainedAllocation(t *testing.T) {
	const heapBytes, maxHeapBytes, intervalCount = 32 << 20, 512 << 20, 100
	for name, test := range map[string]struct {
		intervalBytes   uint64
		loadedIntervals int
		chunkCount      int
		expectedBytes   int
	}{
		"idle":                {0, intervalCount, 256, heapBytes},
		"burst":               {64 << 20, rateSampleCount - 1, 256, heapBytes},
		"light load":          {1 << 20, intervalCount, 256, heapBytes + 100<<20},
		"heavy load":          {64 << 20, intervalCount, 256, maxHeapBytes},
		"short advised range": {64 << 20, intervalCount, 16, 16 * advisedChunkBytes},
	} {
		t.Run(name, func(t *testing.T) {
			populatedBytes := 0
			pages := prefaulter{chunks: make([]uintptr, test.chunkCount), populateChunk: func(uintptr) { populatedBytes += advisedChunkBytes }}
			for index := range intervalCount {
				pages.populateAhead(uint64(min(index+1, test.loadedIntervals))*test.intervalBytes, heapBytes, maxHeapBytes)
			}
			if populatedBytes != test.expectedBytes {
				t.Errorf("%d bytes are populated, expected %d", populatedBytes, test.expectedBytes)
			}
		})
	}
}
