package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// delayInput makes nodes receive each packet after delay, as if they were overloaded.
func (n *network) delayInput(delay time.Duration, nodes ...ident.NodeID) {
	sendTimes := map[*byte]time.Duration{}
	n.isHeld = func(p packet) bool {
		if _, isKnown := sendTimes[&p.data[0]]; !isKnown {
			sendTimes[&p.data[0]] = n.now
		}
		return slices.Contains(nodes, p.to) && n.now < sendTimes[&p.data[0]]+delay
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

func TestLatePathsOpenDirectConnection(t *testing.T) {
	n := newLateRelayNetwork(t)
	n.runTraffic(destinationID, 4*time.Second)
	if count := n.countSent(sourceID, destinationID); count > 0 {
		t.Errorf("the source has sent %d packets directly, expected none", count)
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

func TestTimeoutsOpenUnboundedConnections(t *testing.T) {
	n := newNetwork(t, 6, 30)
	destinations := slices.DeleteFunc(slices.Clone(n.routers[0].config.Topology.Sites[1].Nodes), func(id ident.NodeID) bool {
		return len(n.routers[id-1].partners) > 0 || n.routers[sourceID-1].IsDirect(id)
	})
	n.isDropped = func(p packet) bool { return slices.Contains(destinations, p.to) && p.from != sourceID }
	for _, destination := range destinations {
		n.routers[sourceID-1].Send(destination, []byte("frame"))
	}
	n.runFor(4 * acknowledgementTimeout)
	connected := slices.DeleteFunc(destinations, func(id ident.NodeID) bool { return n.countSent(sourceID, id) == 0 })
	if len(connected) != maxDirectRoutes {
		t.Errorf("the source has connected to %d destinations, expected %d", len(connected), maxDirectRoutes)
	}
}
