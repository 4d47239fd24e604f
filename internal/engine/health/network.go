package health

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// A delay has changed once it differs from its reference by more than delayTolerance.
	delayTolerance = 25 * time.Millisecond
	// A longer path changes the delay at most maxStepCount times: once or twice for each direction.
	maxStepCount = 4
	// After more changes, a delay counts only once it has been steady for settlingTime. That exceeds the period in which
	// flow control empties its queues.
	settlingTime = 4 * time.Second
)

// queueFilter tells a longer path from the queue of a saturated link. The queue fluctuates, flow control bounds it,
// and offloading would add traffic to it.
type queueFilter struct {
	// The delay has been near reference for duration.
	reference, duration time.Duration
	changeCount         int
	// constantDelay and constantDuration are reference and duration for a much smaller tolerance.
	constantDelay, constantDuration time.Duration
}

// discountQueueing keeps a network delay that fluctuates from making or keeping the node slow.
func (m *Monitor) discountQueueing(measured *Delays) {
	f, d, delay := &m.queueFilter, &m.detector, measured[CauseNetwork]
	if delay < minSlowDelays[CauseNetwork]/2 {
		delay = 0
	}
	f.duration += m.window.length
	if (delay - f.reference).Abs() > delayTolerance {
		if f.reference == 0 && delay < minSlowDelays[CauseNetwork] {
			// Only a queue grows gradually.
			f.changeCount = maxStepCount
		}
		*f = queueFilter{reference: delay, changeCount: f.changeCount + 1}
		d.outlierTime, d.causeTimes[CauseNetwork] = max(d.outlierTime-d.causeTimes[CauseNetwork], 0), 0
	}
	if f.duration >= settlingTime || delay == 0 && f.duration >= slowThreshold {
		f.changeCount = 0
	}
	if delay > 0 && m.hasUndelayedLinks(delay) {
		f.changeCount = max(f.changeCount, maxStepCount+1)
	}
	if f.changeCount > maxStepCount {
		measured[CauseNetwork] = 0
	}
}

// hasUndelayedLinks reports that several links to other sites lack delay, which therefore is not the node's own.
func (m *Monitor) hasUndelayedLinks(delay time.Duration) bool {
	count := 0
	for _, n := range m.neighbours {
		p := m.peers[n.id]
		if n.isRemote && p.roundTripCount > 0 && m.now-p.lastReceivedAt <= m.window.length && p.roundTrip-p.baseRoundTrip < delay/4 {
			count++
		}
	}
	return count >= 2 && m.queueFilter.duration > windowLength
}

// omitQueueing returns the part of a window's mean delay that is not due to a saturated link. The lowest delay counts
// only while it is constant.
func (f *queueFilter) omitQueueing(meanDelay, lowestDelay, length time.Duration) time.Duration {
	const tolerance, minDuration = 4 * time.Millisecond, 400 * time.Millisecond
	f.constantDuration += length
	if (lowestDelay - f.constantDelay).Abs() > tolerance {
		f.constantDelay, f.constantDuration = lowestDelay, 0
	}
	switch {
	case f.constantDuration >= minDuration && f.changeCount <= maxStepCount:
		return meanDelay
	case f.changeCount == 0:
		return max(meanDelay-lowestDelay, 0)
	default:
		return 0
	}
}

// GetBaseRoundTrip returns the round trip to a neighbour without queues, or 0 if that is unknown.
func (m *Monitor) GetBaseRoundTrip(node ident.NodeID) time.Duration {
	if m.peers[node] == nil {
		return 0
	}
	return max(m.peers[node].baseRoundTrip, 0)
}
