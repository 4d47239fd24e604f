// Package clock implements the fence clock (rule F1): a Lamport clock that also advances at the rate
// of real time.
//
// Safety needs only that a node merges a sender's reading before it acts on the content. Everything
// else here, the jump cap, the rate correction and the handling of far-ahead peers, keeps one faulty
// clock from expiring the cluster's healthy transactions.
package clock

import "time"

const (
	// maxStep caps the advance between two updates. A node that was paused, or whose monotonic clock
	// jumped, catches up from its peers.
	maxStep = 100 * time.Millisecond
	// aheadRate slows a clock that is far ahead of its peers. It is not 0, so deadlines still pass.
	aheadRate = 0.125
)

// Clock is one node's fence clock. It reads its Source only in Update.
type Clock struct {
	source        Source
	usesWallClock bool
	monotonic     time.Duration
	wall          time.Duration
	elapsed       time.Duration
	// running is the sum of the advances of Update, which omits merges. ageSamples relates it to now.
	running    time.Duration
	ageSamples []ageSample
	// wallOffset is wall minus elapsed at the last reading of the wall clock.
	wallOffset time.Duration
	// wallJumpedAt is elapsed at the last reading of the wall clock that raised wallOffset by more than maxStep.
	wallJumpedAt time.Duration
	// jumpCount changes whenever elapsed stops matching the source, which invalidates rate measurements.
	jumpCount uint64
	jumpedAt  time.Duration
	now       Timestamp
	floor     Timestamp
	monitor   monitor
	// lastPause is the length of the last step of the source above farThreshold, and resumedAt is elapsed after it.
	lastPause, resumedAt time.Duration
	// isConfirmed is false while the clock may still omit the time for which the node was stopped.
	isConfirmed bool
	// hasRewound reports that most peers have refused the clock as far ahead, so it does not trail them.
	hasRewound bool
	// copiedDoubt is the result of getDoubt for an executor's copy, which has no monitor.
	copiedDoubt doubt
}

// New returns a clock that reads source. With usesWallClock it is never below the wall clock.
func New(source Source, usesWallClock bool) *Clock {
	c := &Clock{source: source, usesWallClock: usesWallClock, monotonic: source.GetMonotonic(), wall: source.GetWall(), now: 1, monitor: newMonitor()}
	c.wallOffset = c.wall
	c.Update()
	return c
}

// Update advances the clock by the time since the last call, which it returns, capped.
func (c *Clock) Update() time.Duration {
	monotonic := c.source.GetMonotonic()
	step := min(max(monotonic-c.monotonic, 0), maxStep)
	if step != monotonic-c.monotonic {
		c.jumpCount, c.jumpedAt = c.jumpCount+1, c.elapsed+step
	}
	if pause := monotonic - c.monotonic; pause > farThreshold {
		c.lastPause, c.resumedAt = pause, c.elapsed+step
	}
	c.monotonic = monotonic
	c.elapsed += step
	advance := time.Duration(float64(step) * c.monitor.getCorrection())
	c.now, c.running = c.now.Add(advance), c.running+advance
	if c.usesWallClock {
		c.Merge(Timestamp(c.source.GetWall()))
	}
	return step
}

// GetNow returns the current reading.
func (c *Clock) GetNow() Timestamp { return c.now }

// GetWall returns the wall clock at the last Evaluate.
func (c *Clock) GetWall() time.Duration { return c.wall }

// EstimateWall extrapolates the wall clock from its last reading. It also works on an executor's copy.
func (c *Clock) EstimateWall() time.Duration { return c.wallOffset + c.elapsed }

// GetMonotonic returns the monotonic clock at the last Update.
func (c *Clock) GetMonotonic() time.Duration { return c.monotonic }

// GetElapsed returns the sum of the steps of Update. It is local time for pacing and retries.
func (c *Clock) GetElapsed() time.Duration { return c.elapsed }

// HasJumpedSince reports whether a step was capped after GetElapsed returned elapsed. A duration that
// starts there is then too short.
func (c *Clock) HasJumpedSince(elapsed time.Duration) bool { return c.jumpedAt > elapsed }

// FindLastGap returns the result of GetElapsed after the last interval that the clock may omit: a stop, a pause or a
// suspension of the machine, which only the wall clock shows. wall is a current reading, because no Update may have followed yet.
func (c *Clock) FindLastGap(wall time.Duration) (elapsed time.Duration) {
	if c.hasWallJumped(wall) {
		return c.elapsed
	}
	return max(c.jumpedAt, c.wallJumpedAt)
}

func (c *Clock) hasWallJumped(wall time.Duration) bool { return wall-c.EstimateWall() > maxStep }

// DiscardIfJumped returns duration, which ends now, or 0 if it includes a capped step. After a step of the monotonic
// clock such a duration is longer than the real one.
func (c *Clock) DiscardIfJumped(duration time.Duration) time.Duration {
	if c.HasJumpedSince(c.elapsed - duration) {
		return 0
	}
	return duration
}

// Tick returns a reading above every earlier one.
func (c *Clock) Tick() Timestamp {
	c.now++
	return c.now
}

// Merge raises the clock to reading.
func (c *Clock) Merge(reading Timestamp) { c.now = max(c.now, reading) }

// MergeDurable raises the clock to a reading that replicated state depends on. Neither
// a restart nor Rewind goes below it.
func (c *Clock) MergeDurable(reading Timestamp) {
	c.floor = max(c.floor, reading)
	c.Merge(reading)
}

// GetFloor returns the highest reading given to MergeDurable.
func (c *Clock) GetFloor() Timestamp { return c.floor }

// Confirm states that the clock has caught up since the node's start. Until then, or until a Rewind, it refuses
// no peer, because nodes that restart together are level with each other, and far behind the correct ones.
func (c *Clock) Confirm() { c.isConfirmed = true }

// IsConfirmed reports whether Confirm has been called.
func (c *Clock) IsConfirmed() bool { return c.isConfirmed }

// IsInDoubt reports a wrong rate, a lead over the peers, or a wall clock that differs from theirs by more than skewBound.
func (c *Clock) IsInDoubt(skewBound time.Duration) bool {
	doubt := c.getDoubt()
	return doubt.isWrong || doubt.skew.Abs() > skewBound
}

// doubt is what the monitor has found.
type doubt struct {
	isWrong bool
	skew    time.Duration
}

func (c *Clock) getDoubt() doubt {
	if c.source == nil {
		return c.copiedDoubt
	}
	return doubt{isWrong: c.monitor.isAhead || c.monitor.isRateDoubt(), skew: c.monitor.skew}
}

// CanRewind reports whether the clock is far ahead of most peers and Rewind would make it level.
func (c *Clock) CanRewind() bool {
	return c.monitor.isAhead && c.floor <= c.now.Add(farThreshold/2-c.monitor.lead)
}

// Rewind lowers the clock to the level of its peers. It is safe for the same reason as a restart, so
// the node must lead no group and host no activity.
func (c *Clock) Rewind() {
	previous := c.now
	c.now = max(c.floor, c.now.Add(-c.monitor.lead))
	c.monitor.recordRewind(previous.Sub(c.now))
	c.hasRewound = true
}
