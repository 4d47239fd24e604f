package clock

import "time"

const (
	// maxSlew is the relative change of rate with which a clock approaches the median of its peers.
	maxSlew = 0.02
	// slewTolerance is the estimated lead or lag below which the rate is unchanged. It exceeds the jitter of frames.
	slewTolerance = 2 * time.Millisecond
	// maxSlewRoundTrip excludes a peer whose frames are queued, because their delay need not be symmetric.
	maxSlewRoundTrip = 400 * time.Millisecond
	// minSlewPeerCount makes the estimate independent of any one peer.
	minSlewPeerCount = 2
)

// updateSlew aligns the clock with its peers. Merges alone leave each clock behind the fastest one by their one-way
// delay, and a fresh snapshot waits for that difference. The estimate assumes symmetric delays, so it
// changes only the rate, and only slightly.
func (c *Clock) updateSlew() {
	// The node itself is one vote.
	leads := []time.Duration{0}
	for _, peer := range c.monitor.peers {
		forward, backward := peer.offsets.Fence, peer.echo.Fence
		if c.isRecent(peer) && forward >= 0 && forward+backward <= maxSlewRoundTrip && peer.echo.Elapsed != unknownOffset {
			leads = append(leads, (forward-backward)/2)
		}
	}
	lead := getMedian(leads)
	switch {
	case len(leads) <= minSlewPeerCount || c.usesWallClock || lead.Abs() <= slewTolerance:
		c.monitor.slew = 0
	case lead > 0:
		c.monitor.slew = -maxSlew
	default:
		c.monitor.slew = maxSlew
	}
}
