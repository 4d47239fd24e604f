package server

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestJoinWaitsForEveryExecutorUpToItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const short, long = joinTimeout / 4, joinTimeout / 2
		join := newStepJoin()
		// A step that ends at or after the timeout must not end the next wait.
		for _, durations := range [][]time.Duration{{0, 0}, {short, 2 * joinTimeout}, {long, short}, {joinTimeout, 0}, {short, long}} {
			start := time.Now()
			join.expectSteps(0b11)
			for index, duration := range durations {
				time.AfterFunc(duration, func() {
					join.reportIdle(1 << index)
					join.reportIdle(1 << index)
				})
			}
			join.waitForSteps()
			if expected := min(max(durations[0], durations[1]), joinTimeout); time.Since(start) != expected {
				t.Errorf("the wait for steps of %v took %s, expected %s", durations, time.Since(start), expected)
			}
			time.Sleep(time.Second)
		}
	})
}
