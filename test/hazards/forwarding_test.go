package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/network/peers"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// nodeRemote has no replica, and is neither a fixed witness nor an overlay peer of a member of shardX.
const nodeRemote ident.NodeID = 80

// forwarders are the first nodes without replicas at the site of nodeRemote.
var forwarders = []ident.NodeID{nodeQ + 1, nodeQ + 2, nodeQ + 3, nodeQ + 4, nodeQ + 5}

// newLargeScenario is newLossScenario with too many nodes for a full mesh.
func newLargeScenario(t *testing.T) *scenario {
	var names []string
	for node := nodeQ + 1; node <= peers.MaxFullMeshNodes+2; node++ {
		names = append(names, fmt.Sprint("spare-", node))
	}
	return newScenario(t, func(config *harness.Config) { config.Topology = buildTopology(t, names...) },
		withFixedPlacement, withReplicas(shardX, lossMembers...))
}

// cloneOtherDisks is cloneDisks for all nodes but nodeRemote.
func (s *scenario) cloneOtherDisks() (rollBack func()) {
	var nodes []ident.NodeID
	for _, node := range s.cluster.GetNodes() {
		if node.GetID() != nodeRemote {
			nodes = append(nodes, node.GetID())
		}
	}
	return s.cloneDisks(nodes...)
}

func (s *scenario) isShardXServed() bool { return slices.ContainsFunc(lossMembers, s.isServing) }

func TestEvidenceOpensAllLinks(t *testing.T) {
	const maxConnections = 40
	s := newLargeScenario(t)
	s.restartNodes(lossMembers...)
	s.waitUntilSettled()
	for _, member := range lossMembers {
		if count := s.getStatus(member).ConnectionCount; count > maxConnections {
			t.Errorf("node %d has %d connections, expected at most %d", member, count, maxConnections)
		}
	}
}

// Only nodeRemote, which has read the commit, keeps its disk.
func TestForwardedEvidenceOmitted(t *testing.T) {
	s := newLargeScenario(t)
	s.runFor(time.Second)
	rollBack := s.cloneOtherDisks()
	s.commitWriter(x)
	s.submitBody(nodeRemote, protocol.Request{Kind: protocol.RequestRunSnapshot}, func(a *activity.Activity) error {
		_, err := a.Access(a.GetContext(), x.shard, x.newGet())
		return err
	})
	s.runFor(evidenceDelay)
	s.restartNode(nodeRemote)
	rollBack()
	if s.runUntil(stepTimeout, s.isShardXServed) {
		t.Fatal("the shard serves from old disks")
	}
	s.requireLossReported(shardX)
}

// Only nodeRemote keeps the descriptor, and it reaches no overlay peer.
func TestForwardedQueryHidesDescriptor(t *testing.T) {
	s := newLargeScenario(t)
	s.runFor(time.Second)
	rollBack := s.cloneOtherDisks()
	s.cluster.GetNode(nodeX).GetEngine().RequestPlacement(consensus.PlacementRequest{
		Group: shardX, Previous: lossMembers, Next: []ident.NodeID{nodeX, nodeZ, nodeY}})
	getEpoch := func(node ident.NodeID) uint64 { return s.getStatus(node).Topology.GetGroup(shardX).Descriptor.Epoch }
	s.requireSetup(s.runUntil(progressTimeout, func() bool { return getEpoch(nodeRemote) > 0 }), "the descriptor does not spread")
	s.runFor(evidenceDelay)
	s.restartNode(nodeRemote)
	layout := s.getStatus(nodeRemote).Topology
	for _, node := range append(forwarders, nodeRemote) {
		s.partitionNode(node, layout.ListOverlayPeers(node)...)
	}
	s.partitionNode(nodeRemote, forwarders...)
	rollBack()
	s.runFor(2 * progressTimeout)
	s.requireSetup(!s.isShardXServed() && getEpoch(nodeX) == 0, "the leader does not wait for the witness")
	s.restoreLinks()
	s.partitionNode(nodeRemote, layout.ListOverlayPeers(nodeRemote)...)
	for _, node := range forwarders {
		s.partitionNode(node, layout.ListOverlayPeers(node)...)
	}
	s.requireSetup(s.runUntil(3*progressTimeout, s.isShardXServed), "the shard does not serve")
	if getEpoch(nodeX) == 0 {
		t.Fatal("the shard serves without the descriptor that a witness has")
	}
}

// declareLost stops lostNodes, declares them lost, and requires that the restarted shard serves without them.
func (s *scenario) declareLost(lostNodes ...ident.NodeID) {
	crashNodes(lostNodes...)(s)
	s.restartNodes(lossMembers...)
	s.runFor(stepTimeout)
	s.recoverAt(nodeX)
	if !s.runUntil(2*progressTimeout, s.isShardXServed) {
		s.t.Fatal("the shard waits for nodes that run")
	}
	s.runFor(evidenceDelay)
}

func TestLostForwarderHidesWitnesses(t *testing.T) {
	newLargeScenario(t).declareLost(forwarders...)
}

// Only the overlay peers of nodeRemote know of its return.
func TestForwardedEvidenceOmitsReturn(t *testing.T) {
	s := newLargeScenario(t)
	s.declareLost(nodeRemote)
	s.wipeDisks(nodeRemote)
	s.runFor(2 * evidenceDelay)
	s.crashNode(nodeRemote)
	s.restartNodes(lossMembers...)
	if s.runUntil(2*stepTimeout, s.isShardXServed) {
		t.Fatal("the shard serves without the evidence of a node that has returned")
	}
}
