package clock

import "time"

const (
	// maxSlew is the relative change of rate with which a clock approaches the median of its peers.
	maxSlew = 0.02
	// slewTolerance is the lead or lag up to which the rate is unchanged. It covers the slew between two evaluations.
	slewTolerance = 2 * time.Millisecond
	// minSlewPeerCount makes the estimate independent of any one peer.
	minSlewPeerCount = 2
	// A peer's base round trip is the minimum of the last one to two roundTripPeriods. One of maxBaseRoundTrip includes a queue.
	roundTripPeriod, maxBaseRoundTrip = time.Minute, 400 * time.Millisecond
)

// baseRoundTrip estimates the round trip to a peer without queues.
type baseRoundTrip struct {
	current, previous time.Duration
	periodStart       time.Duration
}

func newBaseRoundTrip(now time.Duration) baseRoundTrip {
	return baseRoundTrip{current: maxBaseRoundTrip, previous: maxBaseRoundTrip, periodStart: now}
}

// recordSample ignores a negative sample, which only a clock error causes.
func (r *baseRoundTrip) recordSample(now, sample time.Duration) {
	if now-r.periodStart > roundTripPeriod {
		*r = baseRoundTrip{current: maxBaseRoundTrip, previous: r.current, periodStart: now}
	}
	if sample >= 0 {
		r.current = min(r.current, sample)
	}
}

// getDuration returns 0 if every sample had a queue.
func (r *baseRoundTrip) getDuration() time.Duration {
	if duration := min(r.current, r.previous); duration < maxBaseRoundTrip {
		return duration
	}
	return 0
}

// estimateLead returns the lead over the peer that is nearest to 0 if each frame took at least half the base round trip.
func (p *peerClock) estimateLead() time.Duration {
	forward, backward := p.offsets.Fence, p.echo.Fence
	minDelay := max(min(p.roundTrip.getDuration(), forward+backward), 0) / 2
	return getProvenOffset(forward-minDelay, backward-minDelay)
}

// updateSlew aligns the clock with its peers. Merges alone leave each clock behind the fastest one by their one-way
// delay, and a fresh snapshot waits for that difference (journal/fresh-snapshots.md). The estimate assumes symmetric
// routes, so it changes only the rate, and only slightly.
func (c *Clock) updateSlew() {
	// The node itself is one vote.
	leads := []time.Duration{0}
	for _, peer := range c.monitor.peers {
		// A merge has outdated a negative offset.
		if c.isRecent(peer) && peer.offsets.Fence >= 0 && peer.echo.Elapsed != unknownOffset {
			leads = append(leads, peer.estimateLead())
		}
	}
	switch lead := getMedian(leads); {
	case len(leads) <= minSlewPeerCount || c.usesWallClock || lead.Abs() <= slewTolerance:
		c.monitor.slew = 0
	case lead > 0:
		c.monitor.slew = -maxSlew
	default:
		c.monitor.slew = maxSlew
	}
}
