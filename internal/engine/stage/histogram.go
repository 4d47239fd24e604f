package stage

import (
	"math/bits"
	"time"
)

const (
	// bucketUnit is the width of the narrowest buckets.
	bucketUnit = 250 * time.Microsecond
	// Each doubling of a duration has 1<<mantissaBits buckets, so above 4 ms a bucket's width is at most 1/16 of its start.
	mantissaBits = 4
	// bucketCount covers 8.192 s. The last bucket also has all longer durations.
	bucketCount = 12 << mantissaBits
)

// Histogram counts the durations of one stage. Its buckets are finer than those of protocol.Histogram.
type Histogram [bucketCount]uint64

// Observe adds duration, or 0 if it is negative.
func (h *Histogram) Observe(duration time.Duration) {
	units := uint64(max(duration, 0) / bucketUnit)
	shift := max(bits.Len64(units)-mantissaBits-1, 0)
	h[min(uint64(shift)<<mantissaBits+units>>shift, bucketCount-1)]++
}

// AddCounts adds counts, which are another Histogram's, to the buckets. A sign of -1 subtracts them.
func (h *Histogram) AddCounts(counts []uint64, sign int) {
	for index, count := range counts[:min(len(counts), bucketCount)] {
		h[index] += uint64(sign) * count
	}
}

// GetQuantile returns the start of the first bucket up to which the histogram has ratio of its durations, or 0 if it is empty.
func (h *Histogram) GetQuantile(ratio float64) time.Duration {
	var total, sum uint64
	for _, count := range h {
		total += count
	}
	for index, count := range h {
		if sum += count; float64(sum) >= ratio*float64(total) {
			shift := max(index>>mantissaBits-1, 0)
			return time.Duration(index-shift<<mantissaBits) << shift * bucketUnit
		}
	}
	return 0
}
