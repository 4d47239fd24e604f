package clock

import "time"

// State carries a node's clock to and from the copies that its executors have.
type State struct {
	now, floor                 Timestamp
	elapsed, jumpedAt          time.Duration
	wallOffset, wallJumpedAt   time.Duration
	running                    time.Duration
	isConfirmed, usesWallClock bool
	// isOriginal is false for the state of an executor's copy.
	isOriginal bool
	doubt      doubt
}

// GetState returns the argument for another clock's MergeState.
func (c *Clock) GetState() State {
	return State{now: c.now, floor: c.floor, elapsed: c.elapsed, jumpedAt: c.jumpedAt, wallOffset: c.wallOffset, running: c.running,
		wallJumpedAt: c.wallJumpedAt, isConfirmed: c.isConfirmed, usesWallClock: c.usesWallClock, isOriginal: c.source != nil, doubt: c.getDoubt()}
}

// MergeState raises the clock to state, which is of the same process. The zero Clock is a copy that
// advances only in this way, and by Tick and Merge.
func (c *Clock) MergeState(state State) {
	c.now, c.floor = max(c.now, state.now), max(c.floor, state.floor)
	c.elapsed, c.jumpedAt = max(c.elapsed, state.elapsed), max(c.jumpedAt, state.jumpedAt)
	c.wallJumpedAt = max(c.wallJumpedAt, state.wallJumpedAt)
	c.isConfirmed = c.isConfirmed || state.isConfirmed
	if c.source == nil && state.wallOffset != 0 {
		c.wallOffset = state.wallOffset
	}
	if state.isOriginal {
		c.copiedDoubt = state.doubt
	}
	c.running, c.usesWallClock = max(c.running, state.running), c.usesWallClock || state.usesWallClock
	c.sampleAge()
}
