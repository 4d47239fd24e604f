package link_test

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const firstRelayedID ident.NodeID = 4

// bundlingNode reaches each peer from firstRelayedID on through the hop 2 or 3. It implements link.Hops.
type bundlingNode struct {
	*environmenttest.Node
	// hops is indexed by peer, and delays by hop.
	hops       []ident.NodeID
	delays     [firstRelayedID]time.Duration
	checkCount int
}

func (n *bundlingNode) GetHops(peer ident.NodeID) (next, via ident.NodeID) { return n.hops[peer], 0 }

func (n *bundlingNode) ReserveBundle(hop ident.NodeID) time.Duration { return n.delays[hop] }

// newBundlingNode returns a node with one waiting message for each of peerCount peers, half of them behind each hop.
func newBundlingNode(t *testing.T, peerCount int) *bundlingNode {
	layout := environmenttest.NewNumberedTopology(t, int(firstRelayedID)-1+peerCount)
	n := &bundlingNode{hops: make([]ident.NodeID, len(layout.Nodes)+1)}
	n.Node = environmenttest.NewClusterNode(layout, 1, 1, func(config *link.Config) {
		config.Hops, config.GetBundleDelay = n, func(peer ident.NodeID) time.Duration {
			n.checkCount++
			return n.delays[n.hops[peer]]
		}
	})
	for peer := firstRelayedID; int(peer) < len(n.hops); peer++ {
		n.ConnectTo(environmenttest.NewClusterNode(layout, peer, link.Incarnation(peer)))
		n.hops[peer] = 2 + peer%2
		n.delays[n.hops[peer]] = 200 * time.Millisecond
		n.Links.Send(peer, &protocol.RouteQuery{Group: 1})
		if frames := n.TakeFrames(); len(frames) > 0 {
			t.Fatalf("setup: a frame for node %d has left before its bundle", frames[0].To)
		}
	}
	return n
}

func TestFlushChecksOneLinkForEachHop(t *testing.T) {
	const peerCount = 20
	n := newBundlingNode(t, peerCount)
	n.checkCount = 0
	if n.TakeFrames(); n.checkCount != 2 {
		t.Errorf("a flush checks %d links, expected 2", n.checkCount)
	}
	n.delays[2] = 0
	frames := n.TakeFrames()
	for _, frame := range frames {
		if n.hops[frame.To] != 2 {
			t.Errorf("the frame for node %d has left before its bundle", frame.To)
		}
	}
	if len(frames) != peerCount/2 {
		t.Errorf("%d frames have left with the bundle, expected %d", len(frames), peerCount/2)
	}
}

func TestWaitingLinkFollowsItsNewPath(t *testing.T) {
	const movedID = firstRelayedID + 2
	n := newBundlingNode(t, 4)
	n.delays[3] = 0
	n.TakeFrames()
	n.hops[movedID] = 3
	n.AdvanceClock(10 * time.Millisecond)
	if frames := n.TakeFrames(); len(frames) != 1 || frames[0].To != movedID {
		t.Errorf("%d frames have left, expected one for node %d", len(frames), movedID)
	}
}
