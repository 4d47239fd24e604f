package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/network/relay"
	"github.com/galloway-freight/fencetx/internal/network/siteplan"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// Rule N14: the messages between A and the shards X and Y pass two relays.

const (
	// relayedDelay is deliveryDelay for a message that waits for three bundles.
	relayedDelay = 3 * deliveryDelay
	// briefCut loses the bundles of a hop, and ends before the source leaves the path.
	briefCut = 60 * time.Millisecond
)

// relayedScenario has two relays without replicas at each site.
type relayedScenario struct {
	*scenario
	layout *topology.Topology
}

func addRelays(layout *topology.Topology) {
	for index := range layout.Sites {
		site := &layout.Sites[index]
		layout.GetNode(site.Nodes[0]).Machine = "first"
		for _, machine := range []string{"first", "second"} {
			id := ident.NodeID(len(layout.Nodes) + 1)
			layout.Nodes = append(layout.Nodes, topology.Node{ID: id, Name: fmt.Sprint(site.Name, "-", machine), Site: index, Machine: machine})
			site.Nodes = append(site.Nodes, id)
		}
	}
}

// newRelayedScenario has committed a transaction from A at X and Y, so all links on their paths are connected.
func newRelayedScenario(t *testing.T) *relayedScenario {
	s := &relayedScenario{}
	s.scenario = newScenario(t, withFixedPlacement, func(config *harness.Config) {
		addRelays(config.Topology)
		s.layout, config.Settings.MaxDirectMachines = config.Topology, 0
	})
	for range 2 {
		s.runFor(time.Second)
		root := s.beginRoot(nodeA)
		root.writeRecords(0, x, y)
		root.commitTransaction()
	}
	s.runFor(relayedDelay)
	for _, node := range []ident.NodeID{nodeX, nodeY} {
		s.requireSetup(s.getStatus(s.getPath(node).Ingress).Counters.RelayedFrames > 0, "no frame for node %d has passed its relay", node)
	}
	return s
}

// getPath returns the first path from A to node.
func (s *relayedScenario) getPath(node ident.NodeID) siteplan.Path {
	return siteplan.New(s.layout, 0).ListPaths(s.layout.GetNode(nodeA).Site, s.layout.GetNode(node).Site)[0]
}

// loseBundles loses what send causes A to send to node, on the last hop.
func (s *relayedScenario) loseBundles(node ident.NodeID, send func()) {
	s.cutLink(s.getPath(node).Ingress, node)
	send()
	s.runFor(briefCut)
	s.restoreLinks()
}

func TestEmptyOutcomesOmitsFrom(t *testing.T) {
	s := newRelayedScenario(t)
	root := s.beginRoot(nodeA)
	root.writeRecords(1, x)
	s.loseBundles(nodeX, root.unparkBody)
	s.requireSetup(s.waitForResponse(root.request).Err == nil, "the transaction has not committed")
	// Other commits of A close later timestamps.
	for end := s.cluster.GetTime() + 2*deadline; s.cluster.GetTime() < end; {
		other := s.beginRoot(nodeA)
		other.writeRecords(1, y)
		other.commitTransaction()
	}
	s.requireCommittedValue(1, x)
}

func TestQuiesceEntersHopBatch(t *testing.T) {
	s := newRelayedScenario(t)
	root := s.beginRoot(nodeA)
	first := root.readRecord(x)
	var reader *actor
	s.loseBundles(nodeY, func() { reader = root.startCall(activity.Call{Shard: shardY}) })
	s.requireSetup(reader.activity == nil, "the call was not lost")
	root.abortTransaction()
	s.commitWriter(x, y)
	s.runUntil(stepTimeout, func() bool { return reader.activity != nil })
	s.requireConsistentView(first, reader.tryRead(y))
}

// requireHoldSurvives calls injectFault while a renewed transaction without calls has a lock at X.
func (s *relayedScenario) requireHoldSurvives(injectFault func()) {
	s.t.Helper()
	handle := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAccess, Handle: handle, Shard: shardX, Operation: x.newPut(1)})
	for round := range 5 * deadline / cohortPeriod {
		if round == 4 {
			injectFault()
		}
		s.runFor(cohortPeriod)
		ended := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestRenew, Handles: []protocol.Handle{handle}}).Ended
		if len(ended) > 0 {
			s.t.Fatalf("the hold has ended at renewal %d: %v", round, ended[0].Cause)
		}
	}
}

func TestHoldSurvivesFailureOfItsPath(t *testing.T) {
	for name, injectFault := range map[string]func(*relayedScenario, siteplan.Path){
		"killed near relay":   func(s *relayedScenario, path siteplan.Path) { s.crashNode(path.Egress) },
		"silent far relay":    func(s *relayedScenario, path siteplan.Path) { s.cluster.GetNode(path.Ingress).Crash(true) },
		"cut last hop":        func(s *relayedScenario, path siteplan.Path) { s.cutLink(path.Ingress, nodeX) },
		"cut last hop of ack": func(s *relayedScenario, path siteplan.Path) { s.cutLink(path.Egress, nodeA) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newRelayedScenario(t)
			s.requireHoldSurvives(func() { injectFault(s, s.getPath(nodeX)) })
		})
	}
}

// loseBatches makes the frames of X's relay malformed, and leaves those that it forwards.
func (s *relayedScenario) loseBatches() {
	ingress := s.getPath(nodeX).Ingress
	s.cluster.GetLink(ingress, nodeX).DropsFrame = func(data []byte) (isDropped bool) {
		relay.VisitOwnFrames(ingress, data, func(frame []byte) { clear(frame) })
		return false
	}
}

func TestLostRoundStaysInBatches(t *testing.T) {
	s := newRelayedScenario(t)
	s.requireHoldSurvives(s.loseBatches)
}

func TestCommitReachesShardWithoutBatches(t *testing.T) {
	s := newRelayedScenario(t)
	s.loseBatches()
	root := s.beginRoot(nodeA)
	root.writeRecords(1, x)
	root.commitTransaction()
	if read := s.beginSnapshot(nodeB).tryRead(x); read.err != nil || read.value != 1 {
		t.Errorf("a snapshot after the commit reads x=%d with the error %v", read.value, read.err)
	}
}

func TestNodeWithoutCoordinatorForwardsSnapshots(t *testing.T) {
	s := newRelayedScenario(t)
	spare := s.layout.Sites[0].Nodes[2]
	s.commitWriter(x)
	readSnapshot := func() (hostCount uint64) {
		before := s.getStatus(nodeA).Counters.Commits
		root := s.beginSnapshot(spare)
		if read := root.readRecord(x); read.value != 1 {
			t.Errorf("a snapshot reads x=%d, expected 1", read.value)
		}
		root.commitTransaction()
		return s.getStatus(nodeA).Counters.Commits - before
	}
	readSnapshot()
	if count := readSnapshot(); count != 1 {
		t.Errorf("the coordinator's node has run %d of 1 snapshots", count)
	}
	s.crashNode(nodeA)
	s.runFor(deliveryDelay)
	s.beginSnapshot(spare).readRecord(y)
}

func TestElectionStaysUnannounced(t *testing.T) {
	s := newRelayedScenario(t)
	s.cluster.GetNode(nodeX).Crash(true)
	s.runFor(stepTimeout)
	root, start := s.beginRoot(nodeA), s.cluster.GetTime()
	if read := root.tryRead(x); read.err != nil || s.cluster.GetTime()-start > relayedDelay {
		t.Errorf("the first call after the election took %v and ended with %v", s.cluster.GetTime()-start, read.err)
	}
}
