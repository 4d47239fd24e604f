package hazards

import (
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

func TestIdlePartitionIsUnreported(t *testing.T) {
	// Node Z has no replica, and so gets no heartbeat.
	s := newScenario(t, withReplicas(shardZ, nodeY, nodeP, nodeQ), withFixedPlacement)
	requireStatus := func(isReady bool, expected ...ident.NodeID) {
		t.Helper()
		for range 8 {
			s.cluster.GetNode(nodeZ).GetEngine().ProbePeers()
			s.runFor(engine.PeerProbeInterval)
		}
		if status := s.getStatus(nodeZ); status.IsReady != isReady || !slices.Equal(status.SilentPeers, expected) {
			t.Errorf("IsReady = %t with the silent peers %v, expected %t and %v", status.IsReady, status.SilentPeers, isReady, expected)
		}
	}
	requireStatus(true)
	s.cutLink(nodeB, nodeZ)
	requireStatus(true, nodeB)
	peers := []ident.NodeID{nodeA, nodeB, nodeX, nodeY, nodeP, nodeQ}
	s.partitionNode(nodeZ, peers...)
	requireStatus(false, peers...)
	s.restoreLinks()
	requireStatus(true)
}
