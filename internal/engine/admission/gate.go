// Package admission limits the transactions that a node starts to what the cluster can complete.
//
// A transaction loads many shards, so the node where it starts cannot tell from its own CPU that the
// cluster is overloaded. It measures the queueing delay of its calls instead, and adapts a limit on
// its active transactions to keep that near a target. Work above the limit waits briefly and is then
// refused before it has cost anything.
package admission

import (
	"math"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

const (
	// targetDelay is the mean queueing delay of transactions above which the limit falls. Batching alone adds about 35 ms.
	targetDelay = 75 * time.Millisecond
	// maxDelay caps a sample, so that a slow shard that few transactions call does not throttle the others.
	maxDelay = 5 * targetDelay
	// In each adjustmentInterval the limit moves by smoothingFactor of the distance to its estimate.
	adjustmentInterval  = 100 * time.Millisecond
	smoothingFactor     = 0.25
	minLimit, baseLimit = 16, 512
	// After headroomDelay without a waiting request, or without a delay above the target, the limit rises to
	// headroomFactor times the estimate, and at least to baseLimit. A short stall then makes no request wait.
	headroomDelay  = 2 * time.Second
	headroomFactor = 1.5
	// In a lasting overload every second released slot is withheld for the first drainDuration of each drainPeriod, so
	// that the baselines see calls that did not queue. They would otherwise rise by targetDelay again and again.
	drainPeriod, drainDuration = baselinePeriod * 4 / 5, 300 * time.Millisecond
	// burstTimeout is how long a request waits after the queue has been empty. Once it has not been
	// empty for that long, waiting would only add latency, and overloadTimeout applies.
	burstTimeout, overloadTimeout = 250 * time.Millisecond, 20 * time.Millisecond
	// The retry hint grows with the duration of the overload, which bounds the cost of refusing retries.
	minRetryAfter, maxRetryAfter = 100 * time.Millisecond, time.Second
)

// Waiter is a request in the queue. It is embedded in its owner.
type Waiter struct {
	// Admit is called with a slot taken. Refuse is called in its place, with a retry hint.
	Admit    func()
	Refuse   func(retryAfter time.Duration)
	queuedAt time.Duration
	link     container.Link[*Waiter]
}

// Withdraw removes w from the queue, and reports whether it was there.
func (w *Waiter) Withdraw() bool {
	wasQueued := w.link.IsLinked()
	w.link.Remove()
	return wasQueued
}

// Gate is one node's admission control. A time.Duration is a local time.
type Gate struct {
	baselines []baseline
	finished  intervalTotals
	// delay is the mean of the last interval.
	delay time.Duration
	// now is the time of the last Advance, waitedAt that of the last one at which a request waited, and
	// congestedAt that of the last adjustment with a delay above the target, or 0.
	now, adjustedAt, waitedAt, congestedAt time.Duration
	ticker                                 timer.Ticker

	limit, activeCount int
	drainReleaseCount  int
	isDraining         bool
	queue              container.List[*Waiter]
	emptyAt            time.Duration
	// An overload starts at a refusal and lasts until maxRetryAfter passes without one. The queue is no
	// measure of it, because it empties whenever a frame of replies frees slots after the refusals.
	overloadStart, overloadEnd time.Duration
}

// NewGate returns a gate for a cluster with group IDs up to groupCount.
func NewGate(groupCount int) *Gate {
	return &Gate{baselines: make([]baseline, 2*(groupCount+1)), limit: baseLimit}
}

// SetGroupCount raises the groupCount of NewGate.
func (g *Gate) SetGroupCount(groupCount int) {
	g.baselines = container.Extend(g.baselines, 2*(groupCount+1))
}

func (g *Gate) hasFreeSlot() bool {
	return g.activeCount+min(g.drainReleaseCount/2, g.limit*3/4) < g.limit
}

// TryAcquire takes a slot if one is free and no request waits.
func (g *Gate) TryAcquire() bool {
	if !g.hasFreeSlot() || g.queue.GetLength() > 0 {
		return false
	}
	g.activeCount++
	return true
}

// Release returns a slot.
func (g *Gate) Release() {
	if g.activeCount--; g.isDraining {
		g.drainReleaseCount++
	}
}

// Enqueue makes waiter wait for a slot.
func (g *Gate) Enqueue(now time.Duration, waiter *Waiter) {
	waiter.queuedAt = now
	g.queue.PushBack(&waiter.link, waiter)
}

// GetState returns the limit and the mean queueing delay of transactions.
func (g *Gate) GetState() (limit int, delay time.Duration) { return g.limit, g.delay }

// Advance adapts the limit, and admits or refuses waiting requests. clusterTime lets all nodes drain together.
func (g *Gate) Advance(now time.Duration, clusterTime clock.Timestamp) {
	g.isDraining = now < g.overloadEnd && now-g.overloadStart > 2*maxRetryAfter && (time.Duration(clusterTime)%drainPeriod).Abs() < drainDuration
	if !g.isDraining {
		g.drainReleaseCount = 0
	}
	if g.now = now; g.queue.GetLength() > 0 {
		g.waitedAt = now
	}
	if g.ticker.Fire(now, adjustmentInterval) {
		g.adjustLimit()
	}
	timeout := burstTimeout
	if now-g.emptyAt > burstTimeout {
		timeout = overloadTimeout
	}
	for g.queue.GetLength() > 0 {
		switch {
		case g.hasFreeSlot():
			g.activeCount++
			g.queue.PopFront().Admit()
		case now-g.queue.GetFront().queuedAt > timeout:
			g.queue.PopFront().Refuse(g.recordRefusal(now))
		default:
			return
		}
	}
	if g.hasFreeSlot() {
		g.emptyAt = now
	}
}

// recordRefusal returns the retry hint.
func (g *Gate) recordRefusal(now time.Duration) time.Duration {
	if now >= g.overloadEnd {
		g.overloadStart = now
	}
	g.overloadEnd = now + maxRetryAfter
	return min(max((now-g.overloadStart)/2, minRetryAfter), maxRetryAfter)
}

// adjustLimit scales the concurrency that the finished transactions met, which Little's law gives, by their
// delay. Scaling the current limit would apply one delay again in each interval until its effect is seen, and oscillate.
func (g *Gate) adjustLimit() {
	concurrency := float64(g.finished.duration) / float64(max(g.now-g.adjustedAt, adjustmentInterval))
	g.delay = g.finished.delay / time.Duration(max(g.finished.delayCount, 1))
	meanDuration := g.finished.duration / time.Duration(max(g.finished.count, 1))
	g.finished, g.adjustedAt = intervalTotals{}, g.now
	// The square root favors small limits, so those of nodes that share a bottleneck converge.
	estimate := concurrency + 2*math.Sqrt(concurrency)
	if g.delay > targetDelay {
		estimate -= concurrency * float64(g.delay-targetDelay) / float64(g.delay+targetDelay)
		g.limit, g.congestedAt = max(min(g.limit, int(g.smoothEstimate(estimate))), minLimit), g.now
		return
	}
	estimate += concurrency * float64(targetDelay-g.delay) / float64(max(meanDuration, targetDelay+g.delay))
	if activeCount := float64(g.activeCount); concurrency < activeCount/4 && g.delay < targetDelay/2 {
		// Most slots wait for something other than a queue, such as an unreachable site.
		estimate = headroomFactor * activeCount
	}
	if g.now-min(g.waitedAt, g.congestedAt) > headroomDelay || g.congestedAt == 0 {
		estimate = max(headroomFactor*estimate, baseLimit)
	}
	g.limit = min(max(g.limit, int(math.Ceil(g.smoothEstimate(estimate)))), g.limit+g.limit/10+minLimit)
}

func (g *Gate) smoothEstimate(estimate float64) float64 {
	return float64(g.limit) + smoothingFactor*(estimate-float64(g.limit))
}

// RefuseAll empties the queue.
func (g *Gate) RefuseAll() {
	for g.queue.GetLength() > 0 {
		g.queue.PopFront().Refuse(minRetryAfter)
	}
}
