package clock

import "time"

// State carries a node's clock to and from the copies that its executors have.
type State struct {
	now, floor                 Timestamp
	elapsed, jumpedAt          time.Duration
	wallOffset                 time.Duration
	running                    time.Duration
	isConfirmed, usesWallClock bool
}

// GetState returns the argument for another clock's MergeState.
func (c *Clock) GetState() State {
	return State{now: c.now, floor: c.floor, elapsed: c.elapsed, jumpedAt: c.jumpedAt, wallOffset: c.wallOffset, running: c.running,
		isConfirmed: c.isConfirmed, usesWallClock: c.usesWallClock}
}

// MergeState raises the clock to state, which is of the same process. The zero Clock is a copy that
// advances only in this way, and by Tick and Merge.
func (c *Clock) MergeState(state State) {
	c.now, c.floor = max(c.now, state.now), max(c.floor, state.floor)
	c.elapsed, c.jumpedAt = max(c.elapsed, state.elapsed), max(c.jumpedAt, state.jumpedAt)
	c.isConfirmed = c.isConfirmed || state.isConfirmed
	if c.source == nil && state.wallOffset != 0 {
		c.wallOffset = state.wallOffset
	}
	c.running, c.usesWallClock = max(c.running, state.running), c.usesWallClock || state.usesWallClock
	c.sampleAge()
}
