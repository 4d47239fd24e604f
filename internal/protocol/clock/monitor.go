package clock

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// farThreshold is the distance between two fence clocks beyond which they are not level.
	farThreshold = time.Second
	// recentPeriod is how long a peer's last frame counts in a comparison.
	recentPeriod = time.Second
	// ratePeriod is the minimum length of a rate measurement.
	ratePeriod = time.Second
	// rateTolerance is the relative rate error above which a clock is in doubt.
	rateTolerance = 0.1
	// minRateEvidence is how far below 0 a round trip must be to prove a rate error. It exceeds rounding and ordinary drift.
	minRateEvidence = 10 * time.Millisecond
	// unknownOffset is the Offsets.Elapsed of a peer that has not been heard. It proves no rate error.
	unknownOffset = math.MaxInt64 / 2
	// aheadPeriod is how long most peers must be far behind before this clock counts as ahead. It
	// outlasts the delivery of old frames after a stall.
	aheadPeriod = 500 * time.Millisecond
	// maxRefusalPeriod bounds how long a far-ahead peer is ignored. One that can neither rewind nor
	// wait costs one round of expired transactions, in place of its groups' availability.
	maxRefusalPeriod = 10 * time.Second
)

// Sample is the clock data in a frame.
type Sample struct {
	Now Timestamp
	// Elapsed and JumpCount are unmerged readings, which show the sender's own rate.
	Elapsed   time.Duration
	JumpCount uint64
	Wall      time.Duration
	// Echo has the sender's offsets from the last frame of the receiver.
	Echo Offsets
}

// Offsets are a receiver's clocks minus the readings in a frame. Each is the true offset plus the frame's delay, so
// the offsets of the two directions bound the true one. The monitor acts only on an error that those bounds prove.
type Offsets struct{ Fence, Elapsed, Wall time.Duration }

// Health is the comparison of a node's clocks with those of its peers.
type Health struct {
	// Rate is the monotonic clock's rate relative to the peers' median.
	Rate float64
	// Skew is the wall clock minus the peers' median. Network delay can only make its magnitude smaller.
	Skew time.Duration
	// IsRateDoubt and IsAhead make the fence clock run slower than the monotonic clock.
	IsRateDoubt, IsAhead bool
}

type peerClock struct {
	heard          time.Duration
	heardJumpCount uint64
	// offsets are from the peer's last frame, and echo is that frame's Sample.Echo.
	offsets, echo Offsets
	roundTrip     baseRoundTrip
	// refusedSince is the local time of the first of the consecutive refused frames, if isRefused.
	refusedSince time.Duration
	isRefused    bool
	// rate is the local rate relative to the peer's, or 0 before the first measurement.
	rate, lastMeasured  float64
	anchor, localAnchor Sample
}

type monitor struct {
	peers      map[ident.NodeID]*peerClock
	rate, slew float64
	skew, lead time.Duration
	levelSince time.Duration
	isAhead    bool
}

func newMonitor() monitor {
	return monitor{peers: map[ident.NodeID]*peerClock{}, rate: 1, levelSince: math.MaxInt64}
}

// recordRewind keeps the peers. Without the level ones, the clock would follow the first peer that is still far ahead.
func (m *monitor) recordRewind(distance time.Duration) {
	for _, peer := range m.peers {
		peer.offsets.Fence -= distance
		peer.echo.Fence += distance
	}
	m.lead, m.slew, m.levelSince, m.isAhead = 0, 0, math.MaxInt64, false
}

func (m *monitor) isRateDoubt() bool { return math.Abs(m.rate-1) > rateTolerance }

// getCorrection returns the factor for local time. It never compensates a low rate: merges pull a slow clock
// forward, and a clock that sped up on a wrong measurement would pull the whole cluster.
func (m *monitor) getCorrection() float64 {
	switch {
	case m.isAhead:
		return aheadRate / max(m.rate, 1)
	case m.isRateDoubt():
		return 1 / max(m.rate, 1)
	default:
		return 1 + m.slew
	}
}

func (c *Clock) getReadings() Sample {
	return Sample{Now: c.now, Elapsed: c.elapsed, JumpCount: c.jumpCount, Wall: c.wall}
}

// GetSample returns the clock data for a frame to peer.
func (c *Clock) GetSample(peer ident.NodeID) Sample {
	sample := c.getReadings()
	state := c.monitor.peers[peer]
	if state == nil {
		sample.Echo.Elapsed = unknownOffset
		return sample
	}
	sample.Echo = state.offsets
	if !state.isRefused {
		// The merge has removed any lead of the peer.
		sample.Echo.Fence = max(sample.Echo.Fence, 0)
	}
	return sample
}

// Observe merges the clock data of a frame from peer. If it returns false, the peer is far ahead of
// the cluster, nothing was merged, and the caller must discard the frame.
func (c *Clock) Observe(peer ident.NodeID, sample Sample) bool {
	state := c.monitor.peers[peer]
	if state == nil {
		state = &peerClock{anchor: sample, localAnchor: c.getReadings(), roundTrip: newBaseRoundTrip(c.elapsed)}
		c.monitor.peers[peer] = state
	}
	state.heard, state.heardJumpCount = c.elapsed, c.jumpCount
	state.offsets = Offsets{Fence: c.now.Sub(sample.Now), Elapsed: c.elapsed - sample.Elapsed, Wall: c.wall - sample.Wall}
	state.echo = sample.Echo
	state.roundTrip.recordSample(c.elapsed, state.offsets.Elapsed+state.echo.Elapsed)
	state.measureRate(c.getReadings(), sample)
	if state.isFarAhead() && (c.isConfirmed || c.hasRewound) && !c.usesWallClock && c.isLevelWithMajority() && !c.isLeadExplainedByPause(state) {
		if !state.isRefused {
			state.isRefused, state.refusedSince = true, c.elapsed
		}
		if c.elapsed-state.refusedSince < maxRefusalPeriod {
			return false
		}
	}
	if state.isFarAhead() {
		// The other peers were level with the old reading, and say nothing about the new one.
		for _, other := range c.monitor.peers {
			other.heard = c.elapsed - recentPeriod
		}
	}
	state.isRefused = false
	c.Merge(sample.Now)
	return true
}

// GetRoundTrip returns the delay of the last frame from peer plus that of the last one which peer had received. A
// step of either clock between those frames distorts it.
func (c *Clock) GetRoundTrip(peer ident.NodeID) (roundTrip time.Duration, isMeasured bool) {
	state := c.monitor.peers[peer]
	if state == nil {
		return 0, false
	}
	roundTrip = state.offsets.Elapsed + state.echo.Elapsed
	return max(roundTrip, 0), roundTrip > -minRateEvidence && roundTrip < time.Minute
}

func (p *peerClock) isFarAhead() bool { return -p.offsets.Fence > farThreshold }

// isLeadExplainedByPause reports that a recent pause of this node accounts for the lead of peer. Nodes that resume
// together are level with each other, and would otherwise ignore what the others have decided meanwhile.
func (c *Clock) isLeadExplainedByPause(peer *peerClock) bool {
	return c.elapsed-c.resumedAt < maxRefusalPeriod && -peer.offsets.Fence <= c.lastPause+farThreshold
}

// getProvenOffset returns the offset nearest to 0 between the bounds that a measured offset and its echo give.
func getProvenOffset(measured, echoed time.Duration) time.Duration {
	return getMedian([]time.Duration{0, measured, -echoed})
}

// hasRateError reports whether the clocks ran at different rates since the anchor. At equal rates, the offset of a
// frame at one end of that period and that of an opposite frame at the other end add up to a round trip, which is positive.
func (p *peerClock) hasRateError(local, remote Sample) bool {
	firstOffset, lastOffset := p.localAnchor.Elapsed-p.anchor.Elapsed, local.Elapsed-remote.Elapsed
	return min(firstOffset+remote.Echo.Elapsed, lastOffset+p.anchor.Echo.Elapsed) < -minRateEvidence
}

func (p *peerClock) measureRate(local, remote Sample) {
	localPeriod, remotePeriod := local.Elapsed-p.localAnchor.Elapsed, remote.Elapsed-p.anchor.Elapsed
	isContinuous := local.JumpCount == p.localAnchor.JumpCount && remote.JumpCount == p.anchor.JumpCount && remotePeriod >= 0
	if isContinuous && (localPeriod < ratePeriod || remotePeriod == 0) {
		return
	}
	if isContinuous {
		measured := float64(localPeriod) / float64(remotePeriod)
		if math.Abs(measured-1) > rateTolerance && !p.hasRateError(local, remote) {
			// A changing delay explains the measurement.
			measured = 1
		}
		// A stall can still distort the size of an error, so only one that two measurements in a row share counts.
		p.rate, p.lastMeasured = getMedian([]float64{1, cmp.Or(p.lastMeasured, 1), measured}), measured
	}
	p.anchor, p.localAnchor = remote, local
}

// isRecent is false after a local jump, because the node may have been paused for any time.
func (c *Clock) isRecent(peer *peerClock) bool {
	return peer.heardJumpCount == c.jumpCount && c.elapsed-peer.heard < recentPeriod
}

func (c *Clock) isLevelWithMajority() bool {
	levelCount, aheadCount := 0, 0
	for _, peer := range c.monitor.peers {
		switch {
		case !c.isRecent(peer):
		case peer.isFarAhead():
			aheadCount++
		case peer.echo.Fence <= farThreshold:
			// Otherwise a delay may hide that the peer is far ahead.
			levelCount++
		}
	}
	return levelCount >= aheadCount
}

// Evaluate compares the clock with its recent peers. The node calls it about every 100 ms.
func (c *Clock) Evaluate() {
	m := &c.monitor
	c.wall = c.source.GetWall()
	if c.hasWallJumped(c.wall) {
		c.wallJumpedAt = c.elapsed
	}
	c.wallOffset = c.wall - c.elapsed
	// The node itself is one vote in each median.
	rates, leads, skews := []float64{1}, []time.Duration{0}, []time.Duration{0}
	for _, peer := range m.peers {
		if !c.isRecent(peer) {
			continue
		}
		leads = append(leads, getProvenOffset(peer.offsets.Fence, peer.echo.Fence))
		skews = append(skews, getProvenOffset(peer.offsets.Wall, peer.echo.Wall))
		if peer.rate != 0 {
			rates = append(rates, peer.rate)
		}
	}
	// One peer is no majority, and a node that hears none keeps its last correction.
	if len(rates) > 2 {
		m.rate = getMedian(rates)
	}
	m.lead, m.skew = getMedian(leads), getMedian(skews)
	if m.lead < farThreshold/2 || c.usesWallClock || m.levelSince > c.elapsed {
		m.levelSince = c.elapsed
	}
	m.isAhead = c.elapsed-m.levelSince >= aheadPeriod
	c.updateSlew()
}

// getMedian returns the lower median, so that a tie never makes the local clock the faulty one.
func getMedian[T float64 | time.Duration](values []T) T {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// GetHealth returns the result of the last Evaluate.
func (c *Clock) GetHealth() Health {
	return Health{Rate: c.monitor.rate, Skew: c.monitor.skew, IsRateDoubt: c.monitor.isRateDoubt(), IsAhead: c.monitor.isAhead}
}
