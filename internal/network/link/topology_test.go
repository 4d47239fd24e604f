package link_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

func newNodeWithAdditions(t *testing.T, self ident.NodeID, names []string) *environmenttest.Node {
	t.Helper()
	node := environmenttest.NewNode(t, self, link.Incarnation(self))
	for _, name := range names {
		change := topology.Change{Kind: topology.ChangeAddNode, Site: node.Topology.Sites[0].Name, Node: name}
		if err := node.HandleChanges([]topology.Change{change}); err != nil {
			t.Fatal(err)
		}
	}
	return node
}

// exchangeMessages returns the bytes of the messages that the two nodes accept from each other.
func exchangeMessages(nodes [2]*environmenttest.Node) (byteCount int) {
	for round := range 10 {
		sender, receiver := nodes[round%2], nodes[1-round%2]
		sender.Links.Connect(receiver.Self)
		sender.Links.Send(receiver.Self, &protocol.RouteQuery{Group: environmenttest.Shard})
		sender.AdvanceClock(time.Second)
		for _, frame := range sender.TakeFrames() {
			byteCount += len(receiver.Receive(frame.From, frame.Data))
		}
	}
	return byteCount
}

func TestConflictingTopologiesExchangeNothing(t *testing.T) {
	for _, c := range []struct {
		first, second []string
		isCompatible  bool
	}{
		{[]string{"x"}, []string{"x"}, true},
		{[]string{"x"}, []string{"x", "z"}, true},
		{[]string{"x"}, []string{"y"}, false},
		{[]string{"x"}, []string{"y", "z"}, false},
		{[]string{"x", "z"}, []string{"y", "z"}, false},
	} {
		t.Run(fmt.Sprint(c.first, c.second), func(t *testing.T) {
			first := newNodeWithAdditions(t, 1, c.first)
			byteCount := exchangeMessages([2]*environmenttest.Node{first, newNodeWithAdditions(t, 2, c.second)})
			expectedVersion := len(c.first)
			if c.isCompatible {
				expectedVersion = len(c.second)
			}
			if version := first.Topology.GetVersion(); (byteCount > 0) != c.isCompatible || version != expectedVersion {
				t.Errorf("%d bytes were accepted, and node 1 has version %d; expected messages %t and version %d",
					byteCount, version, c.isCompatible, expectedVersion)
			}
		})
	}
}

func TestTopologyChangesAfterRestart(t *testing.T) {
	node := newNodeWithAdditions(t, 1, []string{"x"})
	node.LinkSet.Restart(3)
	peer := newNodeWithAdditions(t, 2, []string{"x", "y"})
	exchangeMessages([2]*environmenttest.Node{peer, node})
	if version := node.Topology.GetVersion(); version != 2 {
		t.Errorf("the node has topology version %d, expected 2", version)
	}
}
