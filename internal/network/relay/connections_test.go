package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

func TestCutLinkBetweenSitesIsBypassedThroughTheRelays(t *testing.T) {
	n := newNetwork(t)
	// The third replicas of their groups are at the last site.
	n.isDropped = func(p packet) bool { return cutLink(sourceID, replicaPeerID)(p) || p.from > 12 || p.to > 12 }
	if path := n.tracePath(replicaPeerID, time.Second); len(path) == 0 || path[len(path)-1] != replicaPeerID {
		t.Errorf("the path is %v, expected one that ends at node %d", path, replicaPeerID)
	}
}

func TestReplacedRelayKeepsConnections(t *testing.T) {
	const replacedID = 8
	n := newPlannedNetwork(t)
	router := n.routers[replacedID-1]
	var expected, closed []ident.NodeID
	for _, partner := range router.partners {
		expected = append(expected, partner.id)
	}
	router.config.Disconnect = func(peer ident.NodeID) {
		closed = append(closed, peer)
		router.HandleLinkDown(peer)
	}
	n.isDropped = isolateNodes(replacedID)
	n.runFor(4 * time.Second)
	n.isDropped = isolateNodes()
	n.runFor(3 * idlePeriod)
	if expected = slices.DeleteFunc(expected, router.IsDirect); len(expected) == 0 || !slices.Equal(closed, expected) {
		t.Errorf("the replaced relay has closed its connections to %v, expected those to %v", closed, expected)
	}
}
