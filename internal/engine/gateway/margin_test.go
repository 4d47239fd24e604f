package gateway

import (
	"testing"
	"time"
)

func TestMarginFollowsTheHighestRecentRequirement(t *testing.T) {
	const hot, cold = 40 * time.Millisecond, -time.Second
	var m margin
	var round uint64
	for _, phase := range []struct {
		name             string
		roundCount       int
		required         []time.Duration
		minimum, maximum time.Duration
	}{
		{"first hot read", 1, []time.Duration{hot}, hot, hot + marginSlack},
		{"hot and cold reads", 1000, []time.Duration{cold, hot}, hot, hot + marginSlack},
		{"one stall", 1, []time.Duration{time.Minute, time.Minute}, hot, initialMarginLimit},
		{"overload", 1000, []time.Duration{time.Second}, maxMargin, maxMargin},
		{"cold reads", 10 * roundsPerDecay, []time.Duration{cold}, 0, 0},
	} {
		for range phase.roundCount {
			round++
			used := m.duration
			for _, required := range phase.required {
				m.observeSnapshot(round, used, required)
			}
		}
		if m.duration < phase.minimum || m.duration > phase.maximum {
			t.Errorf("after %s the margin is %s, expected %s to %s", phase.name, m.duration, phase.minimum, phase.maximum)
		}
	}
}
