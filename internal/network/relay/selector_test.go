package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// detectionTime covers silenceTimeout, the probes of two hops and a report.
const detectionTime = 300 * time.Millisecond

func TestSourceKeepsSilentPath(t *testing.T) {
	for name, isDropped := range map[string]func(packet) bool{
		"local relay":         isolateNodes(5),
		"remote relay":        isolateNodes(11),
		"first hop":           cutLink(sourceID, 5),
		"link between relays": cutLink(5, 11),
		"one direction":       func(p packet) bool { return p.from == 5 && p.to > 6 },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			n.requirePath(t, time.Second, 5, 11, destinationID)
			n.isDropped = isDropped
			n.requirePath(t, detectionTime, 6, 12, destinationID)
			if n.pathChangeCount != 1 {
				t.Errorf("%d changes of path, expected 1", n.pathChangeCount)
			}
			n.isDropped = isolateNodes()
			n.requirePath(t, minPenalty/2, 6, 12, destinationID)
			n.requirePath(t, minPenalty/2, 5, 11, destinationID)
		})
	}
}

func TestBrokenConnectionChangesThePathWithoutTimeout(t *testing.T) {
	n := newNetwork(t)
	n.isDropped = isolateNodes(5)
	n.routers[sourceID-1].HandleLinkDown(5)
	n.requirePath(t, selectionInterval, 6, 12, destinationID)
}

func TestSourceKeepsSlowPath(t *testing.T) {
	for _, relay := range []ident.NodeID{5, 11} {
		n := newNetwork(t)
		// The relay runs for 30 ms in every 100.
		n.isHeld = func(p packet) bool { return p.to == relay && n.now%(100*time.Millisecond) >= 30*time.Millisecond }
		n.requirePath(t, time.Second, 6, 12, destinationID)
	}
}

func TestSingleStallChangesNoPath(t *testing.T) {
	n := newNetwork(t)
	n.runTraffic(destinationID, time.Second)
	n.isHeld = isolateNodes(11)
	n.runTraffic(destinationID, 80*time.Millisecond)
	n.isHeld = isolateNodes()
	if n.runTraffic(destinationID, time.Second); n.pathChangeCount != 0 {
		t.Errorf("%d changes of path, expected 0", n.pathChangeCount)
	}
}

func TestRelapseKeepsPenalty(t *testing.T) {
	n := newNetwork(t)
	for _, penalty := range []time.Duration{minPenalty, 2 * minPenalty} {
		n.isDropped = isolateNodes(5)
		n.runTraffic(destinationID, detectionTime)
		n.isDropped = isolateNodes()
		n.requirePath(t, penalty-2*detectionTime, 6, 12, destinationID)
		n.requirePath(t, 2*detectionTime, 5, 11, destinationID)
	}
}

func TestTimeoutKeepsCutLastHop(t *testing.T) {
	const otherDestinationID = 12
	n := newNetwork(t)
	n.isDropped = cutLink(11, destinationID)
	n.requirePath(t, acknowledgementTimeout, 6, 12, destinationID)
	n.requirePath(t, 0, 5, 11, otherDestinationID)
	n.isDropped = isolateNodes()
	n.requirePath(t, minPenalty, 5, 11, destinationID)
	if n.pathChangeCount != 2 {
		t.Errorf("%d changes of path, expected 2", n.pathChangeCount)
	}
}

func TestFailedRelaysIsolateSite(t *testing.T) {
	isRemoteRelay := func(id ident.NodeID) bool { return id >= 10 && id <= 12 }
	for name, isDropped := range map[string]func(packet) bool{
		"local relays":          isolateNodes(4, 5, 6),
		"remote relays":         isolateNodes(10, 11, 12),
		"relays of both sites":  isolateNodes(4, 5, 6, 10, 11, 12),
		"one relay a path":      isolateNodes(5, 12, 4),
		"every last hop":        func(p packet) bool { return isRemoteRelay(p.from) && p.to == destinationID },
		"half-connected relays": func(p packet) bool { return isRemoteRelay(p.from) && p.to < destinationID },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			n.isDropped = isDropped
			n.requirePath(t, 1700*time.Millisecond, 3, 9, destinationID)
			n.isDropped = isolateNodes()
			n.requirePath(t, 2*minPenalty, 5, 11, destinationID)
		})
	}
}

func TestFailedRelaysAndStandbyLoseNoFrame(t *testing.T) {
	for _, standby := range []ident.NodeID{2, 3, 8, 9} {
		n := newNetwork(t)
		n.runFor(unusedStandbyInterval)
		n.isDropped = isolateNodes(10, 11, 12, standby)
		n.requireDelivery(t, 300)
	}
}

func TestShortStallOfAllRelaysLoadsNoStandby(t *testing.T) {
	n := newNetwork(t)
	n.isHeld, n.sent = isolateNodes(4, 5, 6), nil
	n.runTraffic(destinationID, standbyDelay)
	if count := n.countSent(sourceID, 2, 3, destinationID); count > 2 {
		t.Errorf("the source has sent %d packets to the standbys and the destination, expected at most 2 probes", count)
	}
}

// The configured round trip is 0, and only the links between the sites are slow.
func TestDistantSiteLosesFrames(t *testing.T) {
	for _, roundTrip := range []time.Duration{180 * time.Millisecond, 400 * time.Millisecond} {
		n := newNetwork(t)
		n.delayPackets(roundTrip/2, func(p packet) bool { return (p.from-1)/6 != (p.to-1)/6 })
		n.runFor(10 * time.Second)
		n.pathChangeCount = 0
		for range 10 {
			n.requireDelivery(t, 1)
		}
		if n.pathChangeCount > 0 {
			t.Errorf("a round trip of %v has caused %d changes of path, expected 0", roundTrip, n.pathChangeCount)
		}
		n.isDropped, n.delivered = func(p packet) bool { return p.from >= 10 && p.from <= 12 && p.to == destinationID }, nil
		n.routers[sourceID-1].Send(destinationID, []byte("frame"))
		if n.runFor(5 * time.Second); len(n.delivered) != 1 {
			t.Errorf("with a round trip of %v, the frame has not reached the standby path", roundTrip)
		}
	}
}

func TestRestartedRelayUsesCutLink(t *testing.T) {
	const frameCount = 1000
	n := newNetwork(t)
	n.isDropped = isolateNodes(5)
	n.requirePath(t, 2*minPenalty, 6, 12, destinationID)
	n.routers[5-1] = NewRouter(n.routers[5-1].config)
	n.isDropped, n.pathChangeCount = cutLink(5, 11), 0
	if n.requireDelivery(t, frameCount); n.pathChangeCount != 0 {
		t.Errorf("%d changes of path, expected 0", n.pathChangeCount)
	}
}

// requireDelivery sends one frame in each step, and requires that none is lost.
func (n *network) requireDelivery(t *testing.T, frameCount int) {
	t.Helper()
	n.delivered = nil
	for range frameCount {
		n.routers[sourceID-1].Send(destinationID, []byte("frame"))
		n.runFor(bundleInterval)
	}
	if n.runFor(time.Second); len(n.delivered) != frameCount {
		t.Errorf("%d frames were delivered, expected %d", len(n.delivered), frameCount)
	}
}

func TestWithdrawnRelayLosesNoFrameAndIsLeft(t *testing.T) {
	for _, relay := range []ident.NodeID{5, 11} {
		n := newNetwork(t)
		if isRelay := n.routers[relay-1].WithdrawRelay(); !isRelay {
			t.Fatalf("node %d is no relay", relay)
		}
		n.requireDelivery(t, 30)
		n.requirePath(t, 0, 6, 12, destinationID)
	}
}

// In sites of two nodes, each node is a relay.
func TestAnyCutLinkBetweenSmallSitesIsBypassed(t *testing.T) {
	const lastID = 6
	for left := ident.NodeID(1); left <= lastID; left++ {
		for right := left + 1; right <= lastID; right++ {
			for destination := ident.NodeID(2); destination <= lastID; destination++ {
				n := newNetwork(t, 2, 2, 2)
				n.isDropped = cutLink(left, right)
				if path := n.tracePath(destination, 1500*time.Millisecond); !slices.Contains(path, destination) {
					t.Errorf("with the link %d-%d cut, the path to node %d is %v", left, right, destination, path)
				}
			}
		}
	}
}

func TestLargeTransferIsRepeatedWithoutTimeout(t *testing.T) {
	n := newNetwork(t)
	n.isDropped = isolateNodes(5)
	n.routers[sourceID-1].Send(destinationID, make([]byte, maxRepeatedBytes+1))
	n.routers[sourceID-1].HandleLinkDown(5)
	if n.runFor(acknowledgementTimeout / 2); len(n.delivered) > 0 {
		t.Fatal("the frame was repeated before its timeout")
	}
	if n.runFor(acknowledgementTimeout / 2); len(n.delivered) != 1 {
		t.Fatalf("%d frames were delivered, expected 1", len(n.delivered))
	}
	n.requirePath(t, 0, 6, 12, destinationID)
}
