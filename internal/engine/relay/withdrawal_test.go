package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// newCutNetwork allows detours and withdrawals, and drops the packets between left and right.
func newCutNetwork(t *testing.T, left, right ident.NodeID) *network {
	n := newNetwork(t)
	for _, router := range n.routers {
		router.config.AllowsDetours = true
	}
	n.isDropped = func(p packet) bool {
		n.routers[p.to-1].HandleLinkUp(p.from)
		return p.from == left && p.to == right || p.from == right && p.to == left
	}
	return n
}

func (n *network) limitRelays(relayCount int) {
	sites := n.routers[0].config.Topology.Sites
	for index := range sites {
		sites[index].Relays = sites[index].Relays[:relayCount]
	}
}

func (n *network) requirePath(t *testing.T, duration time.Duration, expected ...ident.NodeID) {
	t.Helper()
	if actual := n.tracePath(expected[len(expected)-1], duration); !slices.Equal(actual, expected) {
		t.Fatalf("path at %v = %v, expected %v", n.now, actual, expected)
	}
}

func TestPathLeavesWithdrawnRelayBesideCutLink(t *testing.T) {
	n := newCutNetwork(t, 5, 11)
	n.requirePath(t, 2*replyTimeout, 5, 12, 7)
	n.routers[12-1].WithdrawRelay()
	n.requirePath(t, time.Second, 5, 6, 11, 7)
}

// The standby, node 6, has sent nothing to node 11, and so is unaware of its failure.
func TestWithdrawalOfLastWorkingRelayLosesNoFrame(t *testing.T) {
	const frameCount = 200
	n := newCutNetwork(t, 5, 11)
	isCut := n.isDropped
	n.isDropped = func(p packet) bool { return isolateNodes(11)(p) || isCut(p) }
	n.requirePath(t, 2*replyTimeout, 5, 12, 7)
	n.routers[12-1].WithdrawRelay()
	n.delivered = nil
	for range frameCount {
		n.routers[sourceID-1].Send(destinationID, []byte("frame"))
		n.runSteps(1)
	}
	if n.runSteps(maxHopCount); len(n.delivered) != frameCount {
		t.Errorf("%d frames were delivered, expected %d", len(n.delivered), frameCount)
	}
}

func TestCutLinkBetweenOnlyRelaysIsBypassed(t *testing.T) {
	n := newCutNetwork(t, 5, 11)
	n.limitRelays(1)
	n.requirePath(t, replyTimeout+3*probeInterval, 5, 7, 10)
	n.requirePath(t, 0, 5, 7, 11)
	n.routers[7-1].WithdrawRelay()
	n.requirePath(t, time.Second, 5, 8, 10)
}

func TestWithdrawnNodeIsDetourOfLastResort(t *testing.T) {
	n := newCutNetwork(t, sourceID, replicaPeerID)
	n.limitRelays(0)
	n.routers[5-1].isWithdrawn = true
	n.routers[5-1].HandleLinkUp(sourceID)
	isCut := n.isDropped
	n.isDropped = func(p packet) bool { return p.from != 5 && p.to != 5 || isCut(p) }
	n.runSteps(int(time.Second / bundleInterval))
	n.requirePath(t, 2*time.Second, 5, replicaPeerID)
}

func TestCutLinkToOnlyLocalRelayIsBypassed(t *testing.T) {
	n := newCutNetwork(t, 11, destinationID)
	n.limitRelays(1)
	n.requirePath(t, replyTimeout+3*probeInterval, 5, 11, 8, destinationID)
}

// Node 11 is the only node of its site, and the relay of the third site reaches it.
func TestCutRelayLinkWithoutIngressNode(t *testing.T) {
	n := newCutNetwork(t, 5, 11)
	n.limitRelays(1)
	n.routers[0].config.Topology.Sites[1].Nodes = []ident.NodeID{11}
	var violation error
	if path := n.tracePath(11, 10*replyTimeout); !slices.Contains(path, 11) {
		violation = fmt.Errorf("path at %v = %v, expected its end at node 11", n.now, path)
	}
	knownbug.ExpectFailure(t, "cut-relay-link-in-small-site", violation)
}

// The relay of the source's site reaches the destination, but does not use that link.
func TestWithdrawalOfOnlyIngressNode(t *testing.T) {
	n := newCutNetwork(t, 11, destinationID)
	n.limitRelays(1)
	n.routers[0].config.Topology.Sites[1].Nodes = []ident.NodeID{destinationID, 8, 11}
	n.requirePath(t, 2*replyTimeout, 5, 11, 8, destinationID)
	n.routers[8-1].WithdrawRelay()
	var violation error
	if path := n.tracePath(destinationID, 2*replyTimeout); slices.Contains(path, 8) {
		violation = fmt.Errorf("path at %v = %v, expected no withdrawn node 8", n.now, path)
	}
	knownbug.ExpectFailure(t, "cut-relay-link-in-small-site", violation)
}

// The source's site has no relay, and every other node of the destination's site reaches the source.
func TestCutRelayLinkFromSiteWithoutRelays(t *testing.T) {
	n := newCutNetwork(t, sourceID, 11)
	n.limitRelays(1)
	n.routers[0].config.Topology.Sites[0].Relays = nil
	isCut := n.isDropped
	n.isDropped = isolateNodes()
	n.requirePath(t, time.Second, 11, destinationID)
	n.isDropped = isCut
	var violation error
	if path := n.tracePath(destinationID, 10*replyTimeout); !slices.Contains(path, destinationID) {
		violation = fmt.Errorf("path at %v = %v, expected its end at node %d", n.now, path, destinationID)
	}
	knownbug.ExpectFailure(t, "cut-relay-link-in-small-site", violation)
}
