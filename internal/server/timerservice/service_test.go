package timerservice

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

// countStarts returns how many timers of a backlog start in duration of simulated time.
func countStarts(t *testing.T, p *pacer, duration, queueingDelay time.Duration, isRefused bool) (startCount int) {
	for range duration / pollInterval {
		for end := time.Now().Add(pollInterval); time.Now().Before(end); startCount++ {
			if err := p.acquireSlot(context.Background()); err != nil {
				t.Fatal(err)
			}
			p.releaseSlot()
			p.isRefused.Store(isRefused)
		}
		p.adjustRate(queueingDelay)
	}
	return startCount
}

func TestPacerFollowsSpareCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer(maxOverflowCount)
		for _, phase := range []struct {
			duration, queueingDelay time.Duration
			isRefused               bool
			expectedRate            int
		}{
			{0, 0, false, initialRate},
			{2 * time.Second, 2 * maxQueueingDelay, false, minRate},
			{time.Minute, 0, false, maxRate},
			{2 * time.Second, 0, true, minRate},
		} {
			countStarts(t, p, phase.duration, phase.queueingDelay, phase.isRefused)
			actual := countStarts(t, p, time.Second, phase.queueingDelay, phase.isRefused)
			if actual < phase.expectedRate || actual > phase.expectedRate*3/2 {
				t.Errorf("%d timers start in the second after phase %+v", actual, phase)
			}
		}
	})
}

func TestQueueForgetsFailedTimer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue()
		checkStart := func(clusterTime, expected protocol.DueTime) {
			t.Helper()
			if _, actual := q.beginPass(t.Context(), clusterTime); actual != expected {
				t.Fatalf("a pass at time %d starts at %d, expected %d", clusterTime, actual, expected)
			}
		}
		q.addBound(10)
		checkStart(9, 0)
		checkStart(20, 10)
		q.recordFailure(12)
		q.advancePass(30)
		q.addBound(25)
		q.finishPass(false)
		checkStart(26, 25)
		q.finishPass(true)
		checkStart(27, 0)
		time.Sleep(minRetryDelay)
		checkStart(27, 12)
	})
}
