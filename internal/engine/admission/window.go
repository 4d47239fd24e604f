package admission

import (
	"math"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/network/pairtimer"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// A call takes one credit, and one more for each creditBytes of its arguments.
	creditBytes = 4 << 10
	// A congested window has the credits that its destination acknowledges in one round trip, in targetDelay, and in
	// priorityDelay for each unit of priority. To each of the last two it adds minCredits.
	targetDelay, priorityDelay = 50 * time.Millisecond, 100 * time.Millisecond
	minCredits                 = 2
	// A window without congestion has at least the credits of headroomDelay more, so that no call waits in a short stall.
	headroomDelay, minHeadroom = 170 * time.Millisecond, 8
	// The burst of an idle destination may be seconds of a slow one's work, so it returns only in burstRecovery.
	burstRecovery = 5 * time.Second
	// The headroom falls to 0 as the queueing delay rises from noiseDelay to congestedDelay.
	noiseDelay, congestedDelay = 20 * time.Millisecond, 180 * time.Millisecond
	// From there to maxDelay the rest falls to minCredits. A slow log would otherwise fill no window, because
	// answers that do not wait for it return the credits.
	maxDelay = 500 * time.Millisecond
	// The interval between probes grows with the silence.
	minProbeInterval, maxProbeInterval = 40 * time.Millisecond, 500 * time.Millisecond
)

// window limits the unacknowledged calls to the leader of one group, which is on node. The groups of a node may
// have different executors, and so different queues.
type window struct {
	// sent and acknowledged count credits, and wrap. lowestLimit is the limit of minPriority.
	sent, acknowledged, lowestLimit uint32
	group                           ident.GroupID
	node                            ident.NodeID
	// progressAt is the time of the last acknowledgement, or of the first call after all were acknowledged.
	progressAt, usedAt time.Duration
	link               container.Link[*window]
	estimator          estimator

	// baseLimit is the limit of priority 0, and limitSlope its increase for each unit of priority.
	baseLimit, limitSlope float64
	// penaltyWeight scales a negative priority. It is 0 without congestion.
	penaltyWeight Priority
	// burstCut is the share of the burst that recent congestion has removed.
	burstCut float64
	probedAt time.Duration
	// scarceOverload has the refusals of waiters with IsScarce, and overload all others.
	overload, scarceOverload overload
	// isScarceDraining reports that the queue empties by holding back only those waiters.
	isScarceDraining bool
	// site is nil unless node is relayed.
	site *siteWindow
}

func (w *window) getTimers() *pairtimer.Timers { return pairtimer.GetTimers(w.site != nil) }

// changeNode forgets the calls and the path to the former leader. It keeps the rate, so that a handover delays no call.
func (w *window) changeNode(node ident.NodeID) {
	w.node, w.acknowledged = node, w.sent
	w.overload, w.scarceOverload = overload{}, overload{}
	w.estimator.forgetPath()
}

// getLimit scales a negative priority by penaltyWeight.
func (w *window) getLimit(priority Priority) float64 {
	if priority < 0 {
		priority = max(priority, minPriority) * w.penaltyWeight
	}
	return max(w.baseLimit+float64(w.limitSlope*float64(priority)), 1)
}

func (w *window) hasCredit(waiter *Waiter, unsentCount int) bool {
	if waiter.IsScarce && w.isScarceDraining {
		return false
	}
	return float64(int(w.sent-w.acknowledged)+unsentCount) < w.getLimit(waiter.Priority)
}

func (w *window) isFull() bool { return w.sent-w.acknowledged >= w.lowestLimit }

// getSilence returns for how long an acknowledgement has been overdue.
func (w *window) getSilence(now time.Duration) time.Duration {
	if w.sent == w.acknowledged {
		return 0
	}
	return now - w.progressAt - w.estimator.roundTrip
}

func (w *window) getDelay(now time.Duration) time.Duration {
	return max(w.estimator.delay-w.estimator.tolerance, 0, min(w.getSilence(now)-w.getTimers().MaxJitter, maxDelay))
}

// getFraction returns the position of value between lowest and highest, from 0 to 1.
func getFraction[T time.Duration | float32](value, lowest, highest T) float64 {
	return min(max(float64(value-lowest)/float64(highest-lowest), 0), 1)
}

// updateLimits applies Little's law: at the rate of the acknowledgements, the limit bounds the time that a call queues.
// The limit has no memory of its own, so it cannot stay low after its cause has ended.
func (w *window) updateLimits(now time.Duration, burst float64, isDraining bool) {
	rate, roundTrip, delay := w.estimator.rate, w.estimator.roundTrip, w.getDelay(now)
	idleness := 1 - getFraction(delay, noiseDelay, congestedDelay)
	w.burstCut = max(w.burstCut-float64(tickInterval)/float64(burstRecovery), getFraction(max(delay, w.estimator.delay), noiseDelay, congestedDelay/3))
	headroom := max(burst*math.Pow(1-w.burstCut, 4), idleness*(rate*headroomDelay.Seconds()+minHeadroom))
	rate *= 1 - getFraction(delay, congestedDelay, maxDelay)
	w.baseLimit = rate*(roundTrip+w.estimator.tolerance+targetDelay).Seconds() + minCredits + headroom
	w.limitSlope = rate*priorityDelay.Seconds() + minCredits
	if isDraining {
		w.baseLimit = rate*roundTrip.Seconds() - w.limitSlope
	}
	w.penaltyWeight = Priority(getFraction(delay, targetDelay, congestedDelay/2))
	w.lowestLimit = uint32(w.getLimit(minPriority))
	if w.isScarceDraining {
		w.lowestLimit = 0
	}
}

// isProbeDue reports that no reply may come to acknowledge the calls, because they wait, were aborted or are lost.
func (w *window) isProbeDue(now time.Duration) bool {
	silence := w.getSilence(now)
	isOverdue := silence > w.getTimers().CreditProbeDelay || silence > 0 && w.isFull()
	return isOverdue && now-w.probedAt >= min(max(silence/2, minProbeInterval), maxProbeInterval)
}
