package link

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

const testRoundTrip, testWindowBytes = 120 * time.Millisecond, 480 << 10

// newDrainedWindow returns a window whose last acknowledgement, at testRoundTrip, has begun a period.
func newDrainedWindow() *congestionWindow {
	w := newCongestionWindow(8<<10, laneExecutors)
	w.limitBytes = testWindowBytes
	w.recordFragment(1, w.getFragmentBytes(), 0)
	w.handleAck(1, testRoundTrip, clock.Timestamp(roundTripPeriod))
	return &w
}

func TestWindowLeavesAtOnce(t *testing.T) {
	w, now := newDrainedWindow(), testRoundTrip
	for sequence := uint64(2); w.isOpen(); sequence++ {
		now = max(now, w.nextFragmentAt)
		w.recordFragment(sequence, w.getFragmentBytes(), now)
	}
	if duration := now - testRoundTrip; duration < testRoundTrip*3/4 || duration > testRoundTrip {
		t.Errorf("a window leaves in %v, expected nearly its round trip of %v", duration, testRoundTrip)
	}
}

func TestLargeFragmentFollowsDrain(t *testing.T) {
	w := newDrainedWindow()
	first := w.getFragmentBytes()
	w.recordFragment(2, first, testRoundTrip)
	if second := w.getFragmentBytes(); first > 16<<10 || second != testWindowBytes/fragmentsPerWindow {
		t.Errorf("the fragments after a drain have %d and %d bytes, expected a small and a full one", first, second)
	}
}
