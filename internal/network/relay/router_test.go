package relay

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/network/siteplan"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const bundleInterval = 10 * time.Millisecond

// Each of 3 sites has 6 nodes, of which the last 3 are relays. The paths from the source to the destination lead through
// 5 and 11, 6 and 12, and 4 and 10.
const (
	sourceID      ident.NodeID = 1
	destinationID ident.NodeID = 7
	replicaPeerID ident.NodeID = 8
)

// acknowledgementTimeout exceeds that of package retransmit.
const acknowledgementTimeout = 400 * time.Millisecond

type packet struct {
	from, to ident.NodeID
	data     []byte
}

// network delivers each packet in the next step, unless isDropped or isHeld selects it.
type network struct {
	routers                   []*Router
	now                       time.Duration
	isDropped, isHeld         func(packet) bool
	inFlight, sent, delivered []packet
	// pathChangeCount counts the changes of the source's path to the destination.
	pathChangeCount int
}

// newNetwork returns once all paths are known to work. Sites have 6 nodes, except the first len(nodeCounts).
func newNetwork(t *testing.T, nodeCounts ...int) *network {
	var sites []topology.SiteSpec
	for index, nodeCount := range append(nodeCounts, 6, 6, 6)[:3] {
		site := topology.SiteSpec{Name: fmt.Sprint("site-", index), ShardCount: 1, CoordinatorCount: 1}
		for number := range nodeCount {
			site.Nodes = append(site.Nodes, fmt.Sprintf("node-%d-%d", index, number))
		}
		sites = append(sites, site)
	}
	n := buildNetwork(t, sites)
	n.runFor(2 * time.Second)
	n.pathChangeCount = 0
	return n
}

func buildNetwork(t *testing.T, sites []topology.SiteSpec) *network {
	layout, err := topology.Build(sites, func(int, int) time.Duration { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	n := &network{isDropped: isolateNodes(), isHeld: isolateNodes()}
	for _, node := range layout.Nodes {
		n.routers = append(n.routers, NewRouter(Config{
			Self: node.ID, Process: 1, Topology: layout, BundleInterval: bundleInterval, AllowsDetours: true,
			GetElapsed: func() time.Duration { return n.now }, Counters: &protocol.Counters{},
			Transmit: func(peer ident.NodeID, data []byte) {
				n.inFlight = append(n.inFlight, packet{node.ID, peer, bytes.Clone(data)})
			},
			Deliver: func(source ident.NodeID, frame []byte) {
				n.delivered = append(n.delivered, packet{source, node.ID, frame})
			},
		}))
	}
	return n
}

func (n *network) getSourcePath() siteplan.Path {
	return n.routers[sourceID-1].getPath(min(destinationID, ident.NodeID(len(n.routers))))
}

func (n *network) runFor(duration time.Duration) {
	for end := n.now + duration; n.now < end; {
		n.now += bundleInterval
		previous := n.getSourcePath()
		for _, router := range n.routers {
			router.Flush(time.Second)
		}
		if n.getSourcePath() != previous {
			n.pathChangeCount++
		}
		packets := slices.DeleteFunc(n.inFlight, n.isDropped)
		n.inFlight = nil
		for _, next := range packets {
			if n.isHeld(next) {
				n.inFlight = append(n.inFlight, next)
				continue
			}
			n.sent = append(n.sent, next)
			n.routers[next.to-1].HandleLinkUp(next.from)
			n.routers[next.to-1].Receive(next.from, next.data)
		}
	}
}

// runTraffic sends a frame to destination and back in each step.
func (n *network) runTraffic(destination ident.NodeID, duration time.Duration) {
	for end := n.now + duration; n.now < end; n.runFor(bundleInterval) {
		n.routers[sourceID-1].Send(destination, []byte("frame"))
		n.routers[destination-1].Send(sourceID, []byte("reply"))
	}
}

// tracePath runs traffic for duration, and returns the nodes that receive the next frame.
func (n *network) tracePath(destination ident.NodeID, duration time.Duration) (path []ident.NodeID) {
	n.runTraffic(destination, duration)
	frame := fmt.Append(nil, "traced frame at ", n.now)
	n.sent = nil
	n.routers[sourceID-1].Send(destination, frame)
	n.runFor(8 * bundleInterval)
	for _, next := range n.sent {
		if bytes.Contains(next.data, frame) && !slices.Contains(path, next.to) {
			path = append(path, next.to)
		}
	}
	return path
}

func (n *network) requirePath(t *testing.T, duration time.Duration, expected ...ident.NodeID) {
	t.Helper()
	if actual := n.tracePath(expected[len(expected)-1], duration); !slices.Equal(actual, expected) {
		t.Fatalf("path at %v = %v, expected %v", n.now, actual, expected)
	}
}

func isolateNodes(nodes ...ident.NodeID) func(packet) bool {
	return func(p packet) bool { return slices.Contains(nodes, p.from) || slices.Contains(nodes, p.to) }
}

func cutLink(left, right ident.NodeID) func(packet) bool {
	return func(p packet) bool { return p.from == left && p.to == right || p.from == right && p.to == left }
}

func TestDirectPeersUseNoRelay(t *testing.T) {
	const sameSiteID = 3
	n := newNetwork(t)
	n.requirePath(t, 0, replicaPeerID)
	n.requirePath(t, 0, sameSiteID)
}

func TestSiteWithOneMachineUsesNoRelay(t *testing.T) {
	newNetwork(t, 1).requirePath(t, 0, 6)
}

func TestFramesShareBundlesAndKeepTheirOrder(t *testing.T) {
	const frameCount, frameBytes, hopCount = 1000, 1000, 3
	n := newNetwork(t)
	n.sent = nil
	var expected []packet
	for number := range frameCount {
		expected = append(expected, packet{sourceID, destinationID, fmt.Appendf(nil, "%*d", frameBytes, number)})
		n.routers[sourceID-1].Send(destinationID, expected[number].data)
	}
	n.runFor(hopCount * bundleInterval)
	if !slices.EqualFunc(n.delivered, expected, func(left, right packet) bool {
		return left.from == right.from && left.to == right.to && bytes.Equal(left.data, right.data)
	}) {
		t.Errorf("%d frames were delivered, expected %d unchanged and in order", len(n.delivered), frameCount)
	}
	bundles := slices.DeleteFunc(n.sent, func(p packet) bool { return len(p.data) < frameBytes })
	if limit := hopCount * (frameCount*frameBytes/maxBundleBytes + 2); len(bundles) > limit {
		t.Errorf("bundle count = %d, expected at most %d", len(bundles), limit)
	}
}

func TestInvalidEnvelopesAreDropped(t *testing.T) {
	n := newNetwork(t)
	var w wire.Writer
	envelope{source: sourceID, destination: 99}.encodeFields(&w)
	envelope{source: sourceID, destination: destinationID, via: 99}.encodeFields(&w)
	envelope{source: sourceID, destination: destinationID, via: 5}.encodeFields(&w)
	envelope{source: sourceID, destination: destinationID, frame: []byte("truncated")}.encodeFields(&w)
	source := n.routers[sourceID-1]
	source.transmitBundle(source.getNeighbour(5), w.Data[:len(w.Data)-1], n.now)
	n.runFor(time.Second)
	if droppedCount := n.routers[5-1].config.Counters.DroppedFrames; droppedCount != 4 || len(n.delivered) > 0 {
		t.Errorf("%d frames were dropped and %d delivered, expected 4 and 0", droppedCount, len(n.delivered))
	}
}

func TestDenylistedNodeSendsOnlyItsOwnFrames(t *testing.T) {
	n := newNetwork(t)
	receiver, sender := n.routers[destinationID-1], n.routers[sourceID-1]
	receiver.config.IsDenylisted = func(peer ident.NodeID) bool { return peer == sourceID }
	sender.HandleLinkUp(destinationID)
	for _, source := range []ident.NodeID{replicaPeerID, sourceID} {
		sender.queueEnvelope(destinationID, envelope{source: source, destination: destinationID, frame: []byte("frame")})
	}
	sender.Flush(time.Second)
	for _, p := range n.inFlight {
		if p.to == destinationID {
			receiver.Receive(p.from, p.data)
		}
	}
	if len(n.delivered) != 1 || n.delivered[0].from != sourceID {
		t.Errorf("delivered frames are %v, expected only that of node %d", n.delivered, sourceID)
	}
}

func TestFullRelayDropsOnlyTheFramesOfStalledHops(t *testing.T) {
	const otherDestinationID = 12
	n := newNetwork(t)
	queuedBytes := map[ident.NodeID]int{destinationID: maxForwardedBytes + 1}
	n.routers[11-1].config.GetQueuedBytes = func(peer ident.NodeID) int { return queuedBytes[peer] }
	if actual := n.tracePath(destinationID, 2*queueCheckInterval); !slices.Equal(actual, []ident.NodeID{5, 11}) {
		t.Errorf("path through the stalled hop = %v, expected its end at node 11", actual)
	}
	n.requirePath(t, 0, 5, 11, otherDestinationID)
}

func TestRelayAdvertisesLongerIntervalToManyPartners(t *testing.T) {
	sites := make([]topology.SiteSpec, hopsPerInterval+2)
	for index := range sites {
		sites[index] = topology.SiteSpec{Name: fmt.Sprint("site-", index), ShardCount: 1, CoordinatorCount: 1}
		for number := range 6 {
			sites[index].Nodes = append(sites[index].Nodes, fmt.Sprintf("node-%d-%d", index, number))
		}
	}
	n := buildNetwork(t, sites)
	relay := n.routers[n.routers[sourceID-1].getFirstHop(2*destinationID)-1]
	self, partners := relay.config.Self, relay.partners
	for loadedCount, expected := range map[int]time.Duration{hopsPerInterval: bundleInterval, len(partners): 2 * bundleInterval} {
		for end := n.now + 4*adaptationPeriod; n.now < end; n.runFor(bundleInterval) {
			for _, partner := range partners[:loadedCount] {
				n.routers[partner.id-1].queueEnvelope(self, envelope{source: partner.id, destination: self})
			}
		}
		partner := n.routers[partners[0].id-1]
		if actual := partner.getInterval(partner.getNeighbour(self)); actual != expected {
			t.Errorf("a partner's interval with %d loaded partners = %v, expected %v", loadedCount, actual, expected)
		}
	}
}

func TestRelayAdvertisesLongerIntervalToManyLeaves(t *testing.T) {
	const nodeCount = hopsPerInterval + 6
	n := newNetwork(t, nodeCount)
	destination := ident.NodeID(nodeCount + 5)
	relay := n.routers[sourceID-1].getFirstHop(destination)
	leaves := n.routers[relay-1].leaves
	for loadedCount, expected := range map[int]time.Duration{2: bundleInterval, len(leaves): 2 * bundleInterval} {
		for end := n.now + 4*adaptationPeriod; n.now < end; n.runFor(bundleInterval) {
			for _, leaf := range leaves[:loadedCount] {
				n.routers[leaf.id-1].queueEnvelope(relay, envelope{source: leaf.id, destination: relay})
			}
		}
		leaf, coordinator := n.routers[leaves[0].id-1], n.routers[sourceID-1]
		if actual := leaf.getInterval(leaf.getNeighbour(relay)); actual != expected {
			t.Errorf("a leaf's interval with %d loaded leaves = %v, expected %v", loadedCount, actual, expected)
		}
		if actual := coordinator.getInterval(coordinator.getNeighbour(relay)); actual != bundleInterval {
			t.Errorf("the coordinator's interval = %v, expected %v", actual, bundleInterval)
		}
	}
}
