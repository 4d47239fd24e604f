package route_test

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
)

func TestRelayedReplicaThatAnswersIsProbedWithoutBackoff(t *testing.T) {
	f := newFixture(t)
	f.IsRelayed = true
	f.ConnectTo(f.home)
	f.ConnectTo(f.successor)
	f.dispatchMessage()
	early, late := f.runFor(250*time.Millisecond, true), f.runFor(200*time.Millisecond, true)
	if early != 0 || late != 4 {
		t.Errorf("a follower that answers got %d probes in 250 ms and %d in the next 200, expected 0 and 4", early, late)
	}
}

func TestProbesToSilentRelayedReplicaBackOff(t *testing.T) {
	for isRelayed, expectedCount := range map[bool]int{false: 20, true: 3} {
		f := newFixture(t)
		f.IsRelayed = isRelayed
		f.ConnectTo(f.home)
		probeCount := 0
		for range 20 {
			f.AdvanceClock(50 * time.Millisecond)
			f.Routes.Probe(environmenttest.Shard)
			if len(f.DeliverTo(f.home)) > 0 {
				probeCount++
			}
		}
		if probeCount != expectedCount {
			t.Errorf("isRelayed %t: %d probes in 1 s, expected %d", isRelayed, probeCount, expectedCount)
		}
	}
}
