package admission

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

func newRelayedGate() *testGate {
	g := newTestGate()
	g.config.IsRelayed = func(ident.NodeID) bool { return true }
	g.config.GetSite = func(node ident.NodeID) int { return int(node) / 20 }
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

// Groups 1 to 19 are at one site, and groups from 20 at another.
func TestSiteWindowRefusesOnlyIfSeveralGroupsAreLate(t *testing.T) {
	for lateCount, expectedRefusals := range map[ident.GroupID]int{1: 0, 10: 1} {
		g := newRelayedGate()
		for _, overhead := range []time.Duration{50 * time.Millisecond, 500 * time.Millisecond} {
			for range 10 {
				for index := range ident.GroupID(10) {
					group := 1 + index%lateCount
					g.Acknowledge(group, g.ChargeCall(group, ident.NodeID(group), 0))
					g.ObserveCall(group, ident.NodeID(group), Class{}, overhead)
				}
				g.runFor(estimateInterval, false)
			}
		}
		for group := range lateCount {
			g.ChargeCall(group+1, ident.NodeID(group+1), 100*creditBytes)
		}
		g.EnqueueCalls(&Waiter{Groups: []ident.GroupID{19}, Priority: 1})
		g.EnqueueCalls(&Waiter{Groups: []ident.GroupID{20}, Priority: 1})
		if g.runFor(burstTimeout+estimateInterval, false); len(g.refusals) != expectedRefusals || len(g.admitted) != 2-expectedRefusals {
			t.Errorf("with %d late groups, %d calls to idle groups were admitted and %d refused, expected %d refusals",
				lateCount, len(g.admitted), len(g.refusals), expectedRefusals)
		}
	}
}
