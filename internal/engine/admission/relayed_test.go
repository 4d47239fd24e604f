package admission

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

func newRelayedGate() *testGate {
	g := newTestGate()
	g.config.IsRelayed = func(ident.NodeID) bool { return true }
	return g
}

func TestRelayedWindowIsProbedLaterUnlessFull(t *testing.T) {
	sparse, full := newRelayedGate(), newRelayedGate()
	sparse.ChargeCall(1, 1, 0)
	full.ChargeCall(1, 1, 1000*creditBytes)
	sparse.runFor(300*time.Millisecond, false)
	full.runFor(3*tickInterval, false)
	if _, delay := sparse.GetState(); len(sparse.probeSequences) != 0 || delay != 0 || len(full.probeSequences) != 1 {
		t.Fatalf("%d probes and delay %s with one call, and %d probes with a full window; expected 0, 0s and 1",
			len(sparse.probeSequences), delay, len(full.probeSequences))
	}
	sparse.runFor(2*tickInterval, false)
	if len(sparse.probeSequences) != 1 {
		t.Errorf("%d probes after 340 ms, expected 1", len(sparse.probeSequences))
	}
}

func TestRelayedDelayOmitsBatchingOfSparseCalls(t *testing.T) {
	g := newRelayedGate()
	// runCalls makes one call in each estimateInterval. Three of four wait 60 ms for their bundles.
	runCalls := func(overhead time.Duration) (highestDelay time.Duration) {
		for index := range 24 {
			g.Acknowledge(1, g.ChargeCall(1, 1, 0))
			g.ObserveCall(1, 1, Class{}, overhead+time.Duration(min(index%4, 1))*60*time.Millisecond)
			g.runFor(estimateInterval, false)
			_, delay := g.GetState()
			highestDelay = max(highestDelay, delay)
		}
		return highestDelay
	}
	idle, queued := runCalls(50*time.Millisecond), runCalls(350*time.Millisecond)
	if idle != 0 || queued < congestedDelay/2 {
		t.Errorf("the delay is %s without a queue and %s with one of 300 ms", idle, queued)
	}
}
