package link

import (
	"cmp"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

const (
	// A lane lets its fragments queue for foregroundDelay or backgroundDelay. The latter closes no credit window.
	foregroundDelay, backgroundDelay = 50 * time.Millisecond, 15 * time.Millisecond
	// successorDelay exceeds the queue that credit windows keep in an overload, so they yield to it.
	successorDelay = 220 * time.Millisecond
	// A window follows the highest sample of each sampleInterval, so a late acknowledgement from a busy peer does not shrink it.
	sampleInterval = 500 * time.Millisecond
	// idleHalfLife is the time in which an unused window halves.
	idleHalfLife = 5 * time.Second
	// The lowest round trip counts for one to two roundTripPeriods. At the start of each, all lanes let their queues empty.
	roundTripPeriod = 5 * time.Second
	// maxRoundTripRise bounds its rise in one period, because the queues may not have emptied.
	maxRoundTripRise = 100 * time.Millisecond
	// maxPacingLag is how late a step of the loop may be without lowering the rate.
	maxPacingLag = 5 * time.Millisecond
	// A window has fragmentsPerWindow fragments, unless that exceeds maxFragmentBytes.
	fragmentsPerWindow, maxFragmentBytes = 8, 512 << 10
	maxWindowBytes                       = 24 << 20
)

// sentFragment left with inFlightBytes unacknowledged, itself included.
type sentFragment struct {
	sequence                 uint64
	byteCount, inFlightBytes int
	sentAt                   time.Duration
}

// congestionWindow limits the unacknowledged bytes of a lane to what its path delivers in a round trip and targetDelay.
// The acknowledgements come from the final receiver, so that covers socket buffers, proxies and relays.
type congestionWindow struct {
	targetDelay            time.Duration
	minBytes, initialBytes int

	limitBytes, inFlightBytes int
	inFlight                  container.Queue[sentFragment]
	// highestSample is that since the local time sampledSince.
	highestSample int
	sampledSince  time.Duration
	// roundTrip is the lowest of period, and previousRoundTrip that of the period before. Each is 0 without a sample.
	roundTrip, previousRoundTrip time.Duration
	period                       int64
	// isDraining holds from the start of a period until the queues are empty, and isProbing until the next fragment.
	isDraining, isProbing bool
	// nextFragmentAt is the local time before which no fragment leaves.
	nextFragmentAt time.Duration
}

func newCongestionWindow(bulkBytes int, index laneIndex) congestionWindow {
	w := congestionWindow{targetDelay: foregroundDelay, minBytes: 4 * bulkBytes, initialBytes: unpacedFactor * bulkBytes}
	switch index {
	case laneSuccessor:
		w = congestionWindow{targetDelay: successorDelay, minBytes: 2 * bulkBytes, initialBytes: 2 * bulkBytes}
	case laneCatchUp:
		w = congestionWindow{targetDelay: backgroundDelay, minBytes: bulkBytes / 2, initialBytes: bulkBytes}
	}
	w.limitBytes = w.initialBytes
	return w
}

func (w *congestionWindow) isOpen() bool {
	return w.inFlightBytes == 0 || !w.isDraining && w.inFlightBytes < w.limitBytes
}

// getFragmentBytes keeps the fragment after a drain small. Each hop forwards only whole fragments, so a large one would
// raise the lowest round trip, and with it the window and the next fragments.
func (w *congestionWindow) getFragmentBytes() int {
	if w.isProbing {
		return min(w.limitBytes, w.initialBytes) / fragmentsPerWindow
	}
	return min(w.limitBytes/fragmentsPerWindow, maxFragmentBytes)
}

// resumeAfterIdle precedes the first message of an empty lane.
func (w *congestionWindow) resumeAfterIdle(now time.Duration) {
	if w.inFlightBytes == 0 {
		w.limitBytes = max(w.limitBytes>>((now-w.sampledSince)/idleHalfLife), min(w.limitBytes, w.initialBytes))
		w.sampledSince = now
	}
}

func getPeriod(clusterTime clock.Timestamp) int64 { return int64(clusterTime) / int64(roundTripPeriod) }

// seedRoundTrip has no effect on a window with a recent sample.
func (w *congestionWindow) seedRoundTrip(roundTrip time.Duration, clusterTime clock.Timestamp) {
	if period := getPeriod(clusterTime); w.roundTrip == 0 || period > w.period+1 {
		w.period, w.roundTrip, w.previousRoundTrip = period, roundTrip, 0
	}
}

func (w *congestionWindow) recordFragment(sequence uint64, byteCount int, now time.Duration) {
	// A window that left at once, as after a drain, would queue for a whole round trip at the slowest hop.
	spacing := w.getBaseRoundTrip() * time.Duration(byteCount) / time.Duration(w.limitBytes)
	w.nextFragmentAt, w.isProbing = max(w.nextFragmentAt, now-maxPacingLag)+spacing, false
	w.inFlightBytes += byteCount
	w.inFlight.Push(sentFragment{sequence: sequence, byteCount: byteCount, inFlightBytes: w.inFlightBytes, sentAt: now})
}

// handleAck removes the fragments up to sequence, and adapts the window to the round trip of each.
func (w *congestionWindow) handleAck(sequence uint64, now time.Duration, clusterTime clock.Timestamp) {
	for w.inFlight.GetLength() > 0 && w.inFlight.Get(0).sequence <= sequence {
		sent := w.inFlight.Pop()
		w.inFlightBytes -= sent.byteCount
		if period := getPeriod(clusterTime); period != w.period {
			w.previousRoundTrip = min(w.roundTrip, cmp.Or(w.previousRoundTrip, w.roundTrip)+maxRoundTripRise)
			w.period, w.roundTrip, w.isDraining, w.isProbing = period, 0, true, true
		}
		w.addSample(sent.inFlightBytes, max(now-sent.sentAt, 1), now)
	}
	w.isDraining = w.isDraining && w.inFlightBytes > 0
}

// getBaseRoundTrip returns 0 while the period has no sample.
func (w *congestionWindow) getBaseRoundTrip() time.Duration {
	return min(w.roundTrip, cmp.Or(w.previousRoundTrip, w.roundTrip))
}

func (w *congestionWindow) addSample(byteCount int, roundTrip, now time.Duration) {
	const maxGrowth = 4
	w.roundTrip = min(cmp.Or(w.roundTrip, roundTrip), roundTrip)
	target := w.getBaseRoundTrip() + w.targetDelay
	sample := min(int(float64(byteCount)*float64(target)/float64(max(roundTrip, target/maxGrowth))), maxWindowBytes)
	w.highestSample, w.limitBytes = max(w.highestSample, sample), max(w.limitBytes, sample)
	if now-w.sampledSince >= sampleInterval {
		w.limitBytes, w.highestSample, w.sampledSince = max(w.highestSample, w.minBytes), 0, now
	}
}
