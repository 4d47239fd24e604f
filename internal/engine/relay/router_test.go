package relay

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const bundleInterval = 10 * time.Millisecond

// Each of 3 sites has 6 nodes. The relays are 5 and 6 at the source's site, and 11 and 12 at the destination's.
const (
	sourceID      ident.NodeID = 1
	destinationID ident.NodeID = 7
	replicaPeerID ident.NodeID = 8
)

type packet struct {
	from, to ident.NodeID
	data     []byte
}

// network delivers each packet in the next step, unless isDropped selects it.
type network struct {
	routers                   []*Router
	now                       time.Duration
	isDropped                 func(packet) bool
	inFlight, sent, delivered []packet
}

func newNetwork(t *testing.T) *network {
	var sites []topology.SiteSpec
	for index := range 3 {
		site := topology.SiteSpec{Name: fmt.Sprint("site-", index), ShardCount: 1, CoordinatorCount: 1}
		for number := range 6 {
			site.Nodes = append(site.Nodes, fmt.Sprintf("node-%d-%d", index, number))
		}
		site.Relays = site.Nodes[4:]
		sites = append(sites, site)
	}
	return buildNetwork(t, sites)
}

func buildNetwork(t *testing.T, sites []topology.SiteSpec) *network {
	layout, err := topology.Build(sites, func(int, int) time.Duration { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	n := &network{isDropped: func(packet) bool { return false }}
	for _, node := range layout.Nodes {
		n.routers = append(n.routers, NewRouter(Config{
			Self: node.ID, Topology: layout, BundleInterval: bundleInterval, GetElapsed: func() time.Duration { return n.now }, Counters: &protocol.Counters{},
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

func (n *network) runSteps(count int) {
	for range count {
		n.now += bundleInterval
		for _, router := range n.routers {
			router.Flush(time.Second)
		}
		for _, next := range slices.DeleteFunc(n.inFlight, n.isDropped) {
			n.sent = append(n.sent, next)
			n.routers[next.to-1].Receive(next.from, next.data)
		}
		n.inFlight = nil
	}
}

// tracePath sends frames for at least duration, and returns the nodes that received the last one.
func (n *network) tracePath(destination ident.NodeID, duration time.Duration) (path []ident.NodeID) {
	frame := []byte("traced frame")
	for end := n.now + duration; n.now <= end; {
		n.sent = nil
		n.routers[sourceID-1].Send(destination, frame)
		n.routers[destination-1].Send(sourceID, []byte("reply"))
		n.runSteps(maxHopCount)
	}
	for _, next := range n.sent {
		if bytes.Contains(next.data, frame) {
			path = append(path, next.to)
		}
	}
	return path
}

func isolateNodes(nodes ...ident.NodeID) func(packet) bool {
	return func(p packet) bool { return slices.Contains(nodes, p.from) || slices.Contains(nodes, p.to) }
}

func TestPathAvoidsSilentFailuresAndReturnsAfterFailbackDelay(t *testing.T) {
	for name, test := range map[string]struct {
		isDropped func(packet) bool
		expected  []ident.NodeID
	}{
		"no failure":                {isolateNodes(), []ident.NodeID{5, 11, 7}},
		"local relay":               {isolateNodes(5), []ident.NodeID{6, 11, 7}},
		"remote relay":              {isolateNodes(11), []ident.NodeID{5, 12, 7}},
		"both local relays":         {isolateNodes(5, 6), []ident.NodeID{11, 7}},
		"both remote relays":        {isolateNodes(11, 12), []ident.NodeID{5, 7}},
		"relay to destination":      {func(p packet) bool { return p.from == 11 && p.to == 7 }, []ident.NodeID{5, 11, 12, 7}},
		"relay to every other site": {func(p packet) bool { return p.from == 5 && p.to > 6 }, []ident.NodeID{5, 6, 11, 7}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			checkPath := func(duration time.Duration, expected ...ident.NodeID) {
				t.Helper()
				if actual := n.tracePath(destinationID, duration); !slices.Equal(actual, expected) {
					t.Errorf("path at %v = %v, expected %v", n.now, actual, expected)
				}
			}
			n.isDropped = test.isDropped
			// At worst, each local relay times out on each remote one in turn.
			checkPath(5*replyTimeout, test.expected...)
			n.isDropped = isolateNodes()
			if name == "local relay" {
				checkPath(failbackDelay/2, test.expected...)
			}
			checkPath(failbackDelay+replyTimeout, 5, 11, 7)
		})
	}
}

func TestBrokenConnectionChangesThePathWithoutTimeout(t *testing.T) {
	n := newNetwork(t)
	n.isDropped = isolateNodes(5)
	n.routers[sourceID-1].HandleLinkDown(5)
	if actual, expected := n.tracePath(destinationID, 0), []ident.NodeID{6, 11, 7}; !slices.Equal(actual, expected) {
		t.Errorf("path = %v, expected %v", actual, expected)
	}
}

func TestIsolatedNodeDialsOnlyRelays(t *testing.T) {
	n := newNetwork(t)
	n.isDropped = func(p packet) bool {
		if p.from == sourceID && p.to == destinationID {
			t.Errorf("node %d sent directly to node %d at %v", p.from, p.to, n.now)
		}
		return isolateNodes(sourceID)(p)
	}
	n.tracePath(destinationID, 10*replyTimeout)
}

// The destination sends nothing, so no frame of its own reveals that the relays of its site have failed.
func TestIdleNodeIsReachableWithoutItsRelays(t *testing.T) {
	for _, isSourceRemoved := range []bool{false, true} {
		const source ident.NodeID = 4
		n := newNetwork(t)
		n.isDropped = isolateNodes(11, 12)
		if layout := n.routers[0].config.Topology; isSourceRemoved {
			// No announcement goes to a removed node, and this one has no relay either.
			layout.GetNode(source).IsRemoved, layout.Sites[0].Relays, layout.Sites[0].Nodes = true, nil, layout.Sites[0].Nodes[:3]
		}
		for range 5 * replyTimeout / bundleInterval {
			n.routers[source-1].Send(destinationID, []byte("frame"))
			n.runSteps(1)
		}
		if len(n.delivered) == 0 {
			t.Errorf("isSourceRemoved=%t: no frame was delivered in %v", isSourceRemoved, n.now)
		}
	}
}

func TestReplicasOfOneGroupUseNoRelay(t *testing.T) {
	if actual := newNetwork(t).tracePath(replicaPeerID, 0); !slices.Equal(actual, []ident.NodeID{replicaPeerID}) {
		t.Errorf("path = %v, expected only node %d", actual, replicaPeerID)
	}
}

func TestFramesShareBundlesAndKeepTheirOrder(t *testing.T) {
	const frameCount, frameBytes, hopCount = 1000, 1000, 3
	n := newNetwork(t)
	// The relays' first probes and their replies carry no frame.
	n.runSteps(hopCount)
	n.sent = nil
	var expected []packet
	for number := range frameCount {
		expected = append(expected, packet{sourceID, destinationID, fmt.Appendf(nil, "%*d", frameBytes, number)})
		n.routers[sourceID-1].Send(destinationID, expected[number].data)
	}
	n.runSteps(hopCount)
	if !slices.EqualFunc(n.delivered, expected, func(left, right packet) bool {
		return left.from == right.from && left.to == right.to && bytes.Equal(left.data, right.data)
	}) {
		t.Errorf("%d frames were delivered, expected %d unchanged and in order", len(n.delivered), frameCount)
	}
	// Each hop has the full bundles, a last one and a reply.
	if limit := hopCount * (frameCount*frameBytes/maxBundleBytes + 2); len(n.sent) > limit {
		t.Errorf("packet count = %d, expected at most %d", len(n.sent), limit)
	}
}

func TestInvalidEnvelopesAreDropped(t *testing.T) {
	n := newNetwork(t)
	var w wire.Writer
	envelope{source: sourceID, destination: 99}.encodeFields(&w)
	envelope{source: sourceID, destination: destinationID, hopCount: maxHopCount + 1}.encodeFields(&w)
	envelope{source: sourceID, destination: destinationID, frame: []byte("truncated")}.encodeFields(&w)
	source := n.routers[sourceID-1]
	source.transmitBundle(source.getNeighbour(5), w.Data[:len(w.Data)-1])
	n.runSteps(maxHopCount)
	if droppedCount := n.routers[5-1].config.Counters.DroppedFrames; droppedCount != 3 || len(n.delivered) > 0 {
		t.Errorf("%d frames were dropped and %d delivered, expected 3 and 0", droppedCount, len(n.delivered))
	}
}

func TestDenylistedNodeSendsOnlyItsOwnFrames(t *testing.T) {
	n := newNetwork(t)
	receiver, sender := n.routers[destinationID-1], n.routers[sourceID-1]
	receiver.config.IsDenylisted = func(peer ident.NodeID) bool { return peer == sourceID }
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

func TestHalfConnectedRelaysAreBypassed(t *testing.T) {
	for _, reachesOwnSite := range []bool{false, true} {
		n := newNetwork(t)
		isCut := func(relay, peer ident.NodeID) bool {
			return (relay == 11 || relay == 12) && (peer >= 7 && peer <= 12) != reachesOwnSite
		}
		n.isDropped = func(p packet) bool {
			n.routers[p.to-1].HandleLinkUp(p.from)
			return isCut(p.from, p.to) || isCut(p.to, p.from)
		}
		n.tracePath(destinationID, 15*time.Second)
		n.delivered = nil
		n.tracePath(destinationID, 0)
		if len(n.delivered) != 2 {
			t.Errorf("reachesOwnSite=%t: %d frames were delivered, expected one in each direction", reachesOwnSite, len(n.delivered))
		}
	}
}

func TestFullRelayDropsOnlyTheFramesOfStalledHops(t *testing.T) {
	const otherDestinationID = 16
	n := newNetwork(t)
	n.routers[5-1].config.GetQueuedBytes = func(peer ident.NodeID) int { return map[ident.NodeID]int{11: maxForwardedBytes + 1}[peer] }
	if actual := n.tracePath(destinationID, time.Second); !slices.Equal(actual, []ident.NodeID{5}) {
		t.Errorf("path through the stalled hop = %v, expected its end at node 5", actual)
	}
	if actual, expected := n.tracePath(otherDestinationID, 0), []ident.NodeID{5, 17, otherDestinationID}; !slices.Equal(actual, expected) {
		t.Errorf("path = %v, expected %v", actual, expected)
	}
}
