package stage

import (
	"testing"
	"time"
)

func TestQuantileIsWithinOneBucket(t *testing.T) {
	for duration := time.Duration(0); duration < 8*time.Second; duration += duration/50 + 70*time.Microsecond {
		var histogram Histogram
		histogram.Observe(duration)
		if actual := histogram.GetQuantile(0.5); actual > duration || duration-actual > max(bucketUnit, duration/16) {
			t.Fatalf("median of one duration of %v = %v, expected the start of its bucket", duration, actual)
		}
	}
}

func TestQuantilesOfADifference(t *testing.T) {
	var histogram Histogram
	for range 1000 {
		histogram.Observe(time.Hour)
	}
	start := histogram
	for range 98 {
		histogram.Observe(2 * time.Millisecond)
	}
	histogram.Observe(64 * time.Millisecond)
	histogram.Observe(time.Second)
	histogram.AddCounts(start[:], -1)
	if p50, p99 := histogram.GetQuantile(0.5), histogram.GetQuantile(0.99); p50 != 2*time.Millisecond || p99 != 64*time.Millisecond {
		t.Errorf("p50 and p99 = %v and %v, expected 2ms and 64ms", p50, p99)
	}
}
