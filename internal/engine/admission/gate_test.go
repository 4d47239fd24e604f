package admission

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// testGate has 64 nodes. Node n leads group n.
type testGate struct {
	*Gate
	probeSequences []uint32
	admitted       []*Waiter
	refusals       []Refusal
}

func newTestGate() *testGate {
	g := &testGate{}
	g.Gate = NewGate(Config{NodeCount: 64, Random: rand.New(rand.NewPCG(1, 2)),
		GetLeader:      func(group ident.GroupID) ident.NodeID { return ident.NodeID(group) },
		GetUnsentCount: func(ident.GroupID) int { return 0 },
		SendProbe: func(_ ident.GroupID, _ ident.NodeID, sequence uint32) {
			g.probeSequences = append(g.probeSequences, sequence)
		}})
	return g
}

func (g *testGate) runFor(duration time.Duration, hasBacklog bool) {
	recordDecision := func(waiter *Waiter, refusal Refusal) bool {
		if refusal.RetryAfter == 0 {
			g.admitted = append(g.admitted, waiter)
		} else {
			g.refusals = append(g.refusals, refusal)
		}
		return true
	}
	for range duration / time.Millisecond {
		g.Advance(g.now+time.Millisecond, clock.Timestamp(g.now), hasBacklog)
		g.DecideCalls()(recordDecision)
		g.DecideStarts()(recordDecision)
	}
}

func TestOnlyAnAnswerReturnsCredit(t *testing.T) {
	g := newTestGate()
	// The sequence numbers wrap during the test.
	w := g.activateWindow(1, 1)
	w.sent, w.acknowledged = math.MaxUint32-10, math.MaxUint32-10
	sequence := g.ChargeCall(1, 1, 1000*creditBytes)
	g.Acknowledge(1, sequence+1)
	g.Acknowledge(1, math.MaxUint32-11)
	for range 10 {
		g.EnqueueCalls(&Waiter{Groups: []ident.GroupID{2, 1}, Priority: 1})
		g.EnqueueCalls(&Waiter{Groups: []ident.GroupID{2, 3}})
		g.runFor(time.Second, false)
	}
	if len(g.admitted) != 10 || len(g.refusals) != 10 || g.refusals[9].Node != 1 || !g.refusals[9].IsSilent {
		t.Fatalf("admitted %d of 10 unrelated fan-outs, with the refusals %+v", len(g.admitted), g.refusals)
	}
	if count := len(g.probeSequences); count < 15 || count > 30 {
		t.Fatalf("%d probes in 10 s of silence, expected about 2 a second", count)
	}
	g.EnqueueCalls(&Waiter{Groups: []ident.GroupID{2, 1}})
	g.Acknowledge(1, g.probeSequences[0])
	g.runFor(scanInterval, false)
	if len(g.admitted) != 11 {
		t.Error("the answer to a probe returned no credit")
	}
}

func TestLongerPathBecomesTheBaseline(t *testing.T) {
	g := newTestGate()
	runCalls := func(overhead, duration time.Duration) (delay time.Duration) {
		for range duration / tickInterval {
			g.Acknowledge(1, g.ChargeCall(1, 1, 0))
			g.ObserveCall(1, 1, Class{}, overhead)
			g.runFor(tickInterval, false)
		}
		_, delay = g.GetState()
		return delay
	}
	runCalls(10*time.Millisecond, time.Second)
	early, late := runCalls(260*time.Millisecond, time.Second), runCalls(260*time.Millisecond, 3*baselinePeriod)
	if early < congestedDelay || late > noiseDelay {
		t.Errorf("the delay is %s after 1 s and %s after three periods", early, late)
	}
}

func TestRequestsWaitForTheBacklogAndStartInTurns(t *testing.T) {
	g := newTestGate()
	g.runFor(2*maxBacklogDuration, true)
	mayStart := g.TryStart()
	waiters := make([]Waiter, 5)
	for index, name := range []string{"heavy", "heavy", "heavy", "light", "canceled"} {
		g.EnqueueRequest(&waiters[index], name)
	}
	waiters[4].Withdraw()
	g.runFor(burstTimeout/2, true)
	if mayStart || len(g.admitted)+len(g.refusals) > 0 {
		t.Fatal("a request started or was refused during a short backlog")
	}
	g.runFor(time.Millisecond, false)
	if !slices.Equal(g.admitted, []*Waiter{&waiters[0], &waiters[3], &waiters[1], &waiters[2]}) {
		t.Errorf("%d requests started, or not in turns", len(g.admitted))
	}
	g.EnqueueRequest(&waiters[0], "heavy")
	g.runFor(2*burstTimeout, true)
	if len(g.refusals) != 1 {
		t.Errorf("a lasting backlog caused the refusals %+v, expected one", g.refusals)
	}
}

func TestQueueRefusesScarceWaitersAlone(t *testing.T) {
	g := newTestGate()
	const roundTrip = 40 * time.Millisecond
	var sequences []uint32
	// Each millisecond has one ordinary and one scarce waiter, and one call whose answer takes overhead.
	runCalls := func(overhead, duration time.Duration) {
		for range duration / time.Millisecond {
			sequences = append(sequences, g.ChargeCall(1, 1, 0))
			if len(sequences) > int(overhead/time.Millisecond) {
				g.Acknowledge(1, sequences[0])
				g.ObserveCall(1, 1, Class{}, overhead)
				sequences = sequences[1:]
			}
			g.EnqueueCalls(&Waiter{Groups: []ident.GroupID{1}})
			g.EnqueueCalls(&Waiter{Groups: []ident.GroupID{1}, Priority: 0.5 - ScarcityPenalty, IsScarce: true})
			g.runFor(time.Millisecond, false)
		}
	}
	runCalls(roundTrip, time.Second)
	if len(g.admitted) != 2000 {
		t.Fatalf("admitted %d of 2000 waiters without a queue", len(g.admitted))
	}
	g.admitted = nil
	runCalls(roundTrip+congestedDelay/2, baselinePeriod)
	ordinary := slices.DeleteFunc(g.admitted, func(w *Waiter) bool { return w.IsScarce })
	if len(ordinary) != 3000 || len(g.refusals) < 1000 {
		t.Errorf("admitted %d of 3000 ordinary waiters and refused %d, expected at least 1000", len(ordinary), len(g.refusals))
	}
	if hint := g.recordRefusal(&g.findWindow(1).overload, &Waiter{}, false); hint != minRetryAfter {
		t.Errorf("the first ordinary refusal has the retry hint %s, expected %s", hint, minRetryAfter)
	}
}

func TestNegativeOverheadKeepsTheRoundTrip(t *testing.T) {
	const roundTrip = 80 * time.Millisecond
	g := newTestGate()
	w := g.activateWindow(1, 1)
	for _, overhead := range []time.Duration{roundTrip, -10 * time.Millisecond, roundTrip} {
		g.ObserveCall(1, 1, Class{}, overhead)
		g.runFor(2*estimateInterval, false)
	}
	if w.estimator.roundTrip != roundTrip || w.estimator.delay != 0 {
		t.Fatalf("round trip %s and delay %s, expected %s and 0", w.estimator.roundTrip, w.estimator.delay, roundTrip)
	}
}

func TestRetryHintGrowsWithTheRefusedShare(t *testing.T) {
	const duration = 2400 * time.Millisecond
	for arrivalsPerRefusal, expected := range map[int]time.Duration{1: duration / 3, 2: duration / 6, 20: minRetryAfter} {
		g := newTestGate()
		var hint time.Duration
		for g.now <= duration {
			for range arrivalsPerRefusal {
				g.CountFirstAttempt()
			}
			g.recordRefusal(&g.startOverload, &Waiter{}, false)
			hint = g.recordRefusal(&g.startOverload, &Waiter{IsRetry: true}, false)
			g.runFor(time.Millisecond, false)
		}
		if (hint - expected).Abs() > time.Millisecond {
			t.Errorf("the hint is %s after 1 in %d first attempts was refused for %s, expected %s", hint, arrivalsPerRefusal, duration, expected)
		}
	}
}
