package relay

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// delayInput makes nodes receive each packet after delay, as if they were overloaded.
func (n *network) delayInput(delay time.Duration, nodes ...ident.NodeID) {
	n.delayPackets(delay, func(p packet) bool { return slices.Contains(nodes, p.to) })
}

func (n *network) delayPackets(delay time.Duration, isDelayed func(packet) bool) {
	sendTimes := map[*byte]time.Duration{}
	n.isHeld = func(p packet) bool {
		if _, isKnown := sendTimes[&p.data[0]]; !isKnown {
			sendTimes[&p.data[0]] = n.now
		}
		return isDelayed(p) && n.now < sendTimes[&p.data[0]]+delay
	}
}

func (n *network) countSent(from ident.NodeID, to ...ident.NodeID) (count int) {
	for _, p := range n.sent {
		if p.from == from && slices.Contains(to, p.to) {
			count++
		}
	}
	return count
}

// newLateRelayNetwork returns once the nodes have measured that all relays of the source's site are late.
func newLateRelayNetwork(t *testing.T) *network {
	n := newNetwork(t)
	n.delayInput(400*time.Millisecond, 4, 5, 6)
	n.runFor(4 * time.Second)
	n.sent = nil
	return n
}

func TestLateRelayGetsEveryBundle(t *testing.T) {
	n := newLateRelayNetwork(t)
	n.runTraffic(destinationID, 2*time.Second)
	if count := n.countSent(sourceID, 4, 5, 6); count > 40 {
		t.Errorf("the late relays got %d bundles in 2s, expected at most 40", count)
	}
	n.isHeld = isolateNodes()
	n.runTraffic(destinationID, 4*time.Second)
	n.sent = nil
	n.runTraffic(destinationID, time.Second)
	if count := n.countSent(sourceID, 4, 5, 6); count < 90 {
		t.Errorf("the recovered relays got %d bundles in 1s, expected at least 90", count)
	}
}

func TestLatePathsRepeatFrames(t *testing.T) {
	const duration = 4 * time.Second
	n := newLateRelayNetwork(t)
	n.runTraffic(destinationID, duration)
	if count, expected := n.countCopies("frame"), int(duration/bundleInterval); count > expected {
		t.Errorf("the source has sent %d copies of %d frames, expected no repeat", count, expected)
	}
}

func TestLatePeerGetsEveryProbe(t *testing.T) {
	const peerID = 2
	n := newNetwork(t)
	n.delayInput(800*time.Millisecond, peerID)
	var probeCount int
	for range 100 {
		n.routers[sourceID-1].Send(peerID, []byte("frame"))
		n.sent = nil
		n.runFor(100 * time.Millisecond)
		probeCount += max(n.countSent(sourceID, peerID)-1, 0)
	}
	if probeCount > 20 {
		t.Errorf("the late peer got %d probes in 10s, expected at most 20", probeCount)
	}
}

func TestTimeoutsMultiplyFrames(t *testing.T) {
	const frameCount = 100
	n := newNetwork(t)
	n.isHeld, n.sent = isolateNodes(destinationID), nil
	for range frameCount {
		n.routers[sourceID-1].Send(destinationID, []byte("frame"))
	}
	n.runFor(4 * acknowledgementTimeout)
	if count := n.countCopies("frame"); count > frameCount+4 {
		t.Errorf("the source has sent %d copies of %d frames to a paused node, expected one more for each of 4 timeouts", count, frameCount)
	}
}

// countCopies returns how often the source has sent frame.
func (n *network) countCopies(frame string) (count int) {
	for _, p := range n.sent {
		if p.from == sourceID {
			count += bytes.Count(p.data, []byte(frame))
		}
	}
	return count
}
