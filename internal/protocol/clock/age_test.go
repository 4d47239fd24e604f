package clock

import (
	"testing"
	"time"
)

func TestAgeCutoffOmitsSteps(t *testing.T) {
	const age = 100 * time.Second
	for _, usesWallClock := range []bool{false, true} {
		var c Clock
		var readings []Timestamp
		state := State{now: Timestamp(time.Hour), isConfirmed: true, usesWallClock: usesWallClock}
		// The first half has more steps than the clock keeps samples.
		for second := range 4 * maxAgeSamples {
			c.MergeState(state)
			readings = append(readings, state.now)
			index := second - int(age/time.Second)
			if cutoff := c.GetAgeCutoff(age); cutoff > readings[max(index, 0)] || index > 2*maxAgeSamples && cutoff != readings[index] {
				t.Fatalf("usesWallClock=%t: the cutoff in second %d is %d, and the reading was %d", usesWallClock, second, cutoff, readings[max(index, 0)])
			}
			state.now, state.running = state.now.Add(time.Second), state.running+time.Second
			if second < 2*maxAgeSamples {
				state.now = state.now.Add(time.Hour)
			}
		}
	}
}
