package heap

import (
	"testing"
	"time"
)

func TestExtraGrowthNeedsProcessorsAndMemory(t *testing.T) {
	for _, c := range []struct {
		processorCount        int
		limitGiB, expectedMiB uint64
		expectedInterval      time.Duration
	}{
		{1, 128, 0, 20 * time.Second},
		{2, 128, 384, 20 * time.Second},
		{3, 128, 768, 20 * time.Second},
		{7, 8, 768, 20 * time.Second},
		{7, 24, 1536, 40 * time.Second},
		{4, 128, 1152, 30 * time.Second},
		{64, 1024, 2304, time.Minute},
	} {
		if byteCount, interval := computeExtraGrowth(c.processorCount, c.limitGiB<<30); byteCount != c.expectedMiB<<20 || interval != c.expectedInterval {
			t.Errorf("%d processors and %d GiB give %d MiB for %v, expected %d MiB for %v",
				c.processorCount, c.limitGiB, byteCount>>20, interval, c.expectedMiB, c.expectedInterval)
		}
	}
}
