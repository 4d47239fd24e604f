package health

import (
	"slices"
	"time"
)

const (
	// roundTripSampleCount is the number of windows whose median can lower a base round trip.
	roundTripSampleCount = 9
	// A base lasts only if it is the median of sustainedSampleCount periods of sustainedInterval. Half of their
	// sum outlasts the detection of a wrong clock rate.
	sustainedSampleCount, sustainedInterval = 15, 500 * time.Millisecond
	// jumpPeriod is how long after a jump of the local clock a peer may still echo a frame from before it.
	jumpPeriod = time.Second
)

// baseline estimates the round trip to one peer without queues. A clock fault makes measurements too low, and a base
// that kept one of them would make the true round trip a delay for ever.
type baseline struct {
	baseRoundTrip time.Duration
	// roundTrips is a ring of the last windows' values.
	roundTrips     [roundTripSampleCount]time.Duration
	roundTripCount int
	// lowestMedian is that of roundTrips in the current sustainedInterval.
	lowestMedian time.Duration
	// medians is a ring of its earlier values, and sustainedRoundTrip the lowest median that it has had.
	medians                          [sustainedSampleCount]time.Duration
	medianCount                      int
	sustainedRoundTrip, nextMedianAt time.Duration
}

// addSample records the lowest round trip of a window that ends at now. configured is the topology's value, or 0.
func (b *baseline) addSample(roundTrip, configured, now time.Duration) {
	b.roundTrips[b.roundTripCount%roundTripSampleCount] = roundTrip
	b.roundTripCount++
	sorted := b.roundTrips
	median := computeMedian(sorted[:min(b.roundTripCount, roundTripSampleCount)])
	if b.roundTripCount <= roundTripSampleCount || median < b.baseRoundTrip {
		b.baseRoundTrip = median
	}
	if b.roundTripCount <= roundTripSampleCount || median < b.lowestMedian {
		b.lowestMedian = median
	}
	if b.roundTripCount >= roundTripSampleCount && now >= b.nextMedianAt {
		b.addMedian(b.lowestMedian, configured)
		b.nextMedianAt, b.lowestMedian = now+sustainedInterval, median
	}
}

func (b *baseline) addMedian(median, configured time.Duration) {
	b.medians[b.medianCount%sustainedSampleCount] = median
	b.medianCount++
	ring := b.medians
	recent := ring[:min(b.medianCount, sustainedSampleCount)]
	sustained := computeMedian(recent)
	if b.medianCount < sustainedSampleCount {
		sustained = max(sustained, configured)
	}
	if b.medianCount == 1 || sustained < b.sustainedRoundTrip {
		b.sustainedRoundTrip = sustained
	}
	b.baseRoundTrip = max(b.baseRoundTrip, min(b.sustainedRoundTrip, slices.Min(recent)))
}

// updateBaselines ends the window of each neighbour.
func (m *Monitor) updateBaselines() {
	clock := m.config.Clock
	hasJumped, isRateDoubt := clock.HasJumpedSince(max(clock.GetElapsed()-jumpPeriod, 0)), clock.GetHealth().IsRateDoubt
	for _, n := range m.neighbours {
		p := m.peers[n.id]
		if isRateDoubt {
			p.baseline = baseline{}
		}
		if p.frameCount == 0 {
			continue
		}
		p.meanRoundTrip, p.roundTripSum, p.frameCount = p.roundTripSum/time.Duration(p.frameCount), 0, 0
		if !hasJumped {
			p.addSample(p.roundTrip, n.configuredRoundTrip, m.now)
		}
	}
}
