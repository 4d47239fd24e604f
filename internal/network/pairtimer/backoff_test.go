package pairtimer

import (
	"slices"
	"testing"
	"time"
)

func TestBackoffDoublesUntilAnAnswer(t *testing.T) {
	var backoff Backoff
	var lastHeard time.Duration
	var probeTimes []int64
	for now := time.Duration(0); now <= 2500*time.Millisecond; now += 50 * time.Millisecond {
		if now == 2300*time.Millisecond {
			lastHeard = now
		}
		if backoff.TryProbe(now, lastHeard) {
			probeTimes = append(probeTimes, now.Milliseconds())
		}
	}
	if expected := []int64{0, 200, 600, 1400, 2200, 2300, 2500}; !slices.Equal(probeTimes, expected) {
		t.Errorf("the probes left at %v ms, expected %v", probeTimes, expected)
	}
}
