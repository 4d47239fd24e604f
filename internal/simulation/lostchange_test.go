package simulation_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// newSplitChange returns the change that adds the target of a split of the shard of site.
func (s *scenario) newSplitChange(site int) topology.Change {
	change := topology.NewSplitGoal(nil, s.topology.GetGroup(s.getShard(site)).Name)
	change.Creators = s.selectCreators([...]string{"site-5", "site-6"})
	return change
}

// commitInPartition commits change among informedNodes, which must include nodes 1 and 2, the quorum of the topology's
// shard. The other nodes stay cut off from them until the call of restoreLinks.
func (s *scenario) commitInPartition(change topology.Change, informedNodes ...ident.NodeID) (restoreLinks func()) {
	s.t.Helper()
	isInformed := func(id ident.NodeID) bool { return slices.Contains(informedNodes, id) }
	otherNodes := slices.DeleteFunc([]ident.NodeID{1, 2, 3, 4, 5, 6, 7}, isInformed)
	for _, id := range informedNodes {
		s.cutLinks(id, otherNodes...)
	}
	if err := s.proposeChange(s.topology, change); err != nil {
		s.t.Fatal(err)
	}
	s.RunFor(time.Second)
	s.requireChanges([]topology.Change{change}, informedNodes...)
	s.requireChanges(nil, otherNodes...)
	return func() {
		for _, id := range informedNodes {
			s.restoreLinks(id, otherNodes...)
		}
	}
}

func (s *scenario) requireChanges(expected []topology.Change, nodes ...ident.NodeID) {
	s.t.Helper()
	for _, id := range nodes {
		if actual := s.GetNode(id).GetEngine().GetTopology().Changes; !slices.Equal(actual, expected) {
			s.t.Fatalf("node %d has the topology changes %v, expected %v", id, actual, expected)
		}
	}
}

func (s *scenario) recoverWithoutNodes(gatewayID ident.NodeID, lost ...ident.NodeID) {
	s.t.Helper()
	gateway := s.GetNode(gatewayID)
	if result, err := gateway.Recover(gateway.NewAcceptingRequest(lost)); err != nil || !result.IsApplied {
		s.t.Fatalf("the recovery without nodes %v has the result %+v and the error %v", lost, result, err)
	}
}

// replaceLostChange commits a split of the shard of lostSite on nodes 1 and 2 alone, and recovers without them. It then
// splits the shard of site 5 under the same version and group ID. The shards of sites 4 and 5 have the counter x.
func (s *scenario) replaceLostChange(lostSite int, isStoreStalled bool) (lost topology.Change) {
	s.t.Helper()
	for _, site := range []int{4, 5} {
		s.commitTransaction(1, func(root *activity.Activity) error { return s.writeCounter(root, site, "x", int64(site)) })
	}
	returning, lost := s.GetNode(2), s.newSplitChange(lostSite)
	if isStoreStalled {
		returning.StallStore(time.Hour)
	}
	restoreLinks := s.commitInPartition(lost, 1, 2)
	disk := returning.CloneDisk()
	s.GetNode(1).Crash(true)
	returning.Crash(true)
	returning.ReplaceDisk(disk)
	returning.StallStore(0)
	restoreLinks()

	gateway := s.GetNode(4)
	if _, err := gateway.Recover(gateway.NewAcceptingRequest([]ident.NodeID{1})); err == nil || !strings.Contains(err.Error(), "no answer from node-2") {
		s.t.Fatalf("the recovery that omits node 2 from Lost has the error %v, expected a refusal", err)
	}
	s.recoverWithoutNodes(4, 1, 2)
	s.commitTransaction(7, func(root *activity.Activity) error { return s.writeCounter(root, 1, "x", 1) })
	if err := s.proposeChangeAt(7, s.topology, s.newSplitChange(5)); err != nil {
		s.t.Fatal(err)
	}
	s.waitUntil("the end of the split", func() bool { return gateway.GetEngine().GetTopology().GetVersion() == 2 })
	s.RunFor(time.Second)
	s.topology = gateway.GetEngine().GetTopology()
	return lost
}

// stopLostNode starts node 2, which has the change lost, and requires that the later generation stops it.
func (s *scenario) stopLostNode(lost topology.Change) {
	s.t.Helper()
	node := s.GetNode(2)
	s.cutLinks(2, 3, 4, 5, 6, 7)
	node.Start()
	s.RunFor(time.Second)
	s.requireChanges([]topology.Change{lost}, 2)
	s.restoreLinks(2, 3, 4, 5, 6, 7)
	s.waitUntil("the stop of node 2", func() bool { return node.GetPhase() == generation.PhaseStopped })
	s.requireChanges([]topology.Change{lost}, 2)
	s.requireChanges(s.topology.Changes, 3, 4, 5, 6, 7)
}

func (s *scenario) discardNode(id ident.NodeID) {
	s.t.Helper()
	if err := s.GetNode(id).Discard(); err != nil {
		s.t.Fatal(err)
	}
}

// requireRejoin requires that node 2 routes by the topology of the later generation.
func (s *scenario) requireRejoin() {
	s.t.Helper()
	s.requireCounter(2, 4, "x", 4)
	s.requireCounter(2, 5, "x", 5)
	s.requireChanges(s.topology.Changes, 2, 3, 4, 5, 6, 7)
}

// A lost node returns with a change under whose version the later generation has committed another one.
func TestLostChangeSurvivesDiscard(t *testing.T) {
	t.Parallel()
	for name, isStoreStalled := range map[string]bool{"stored topology": false, "only in the replica's log": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, protocol.NewSettings())
			s.stopLostNode(s.replaceLostChange(4, isStoreStalled))
			s.discardNode(2)
			s.requireRejoin()
		})
	}
}

// A discard does not change the cluster file, so the node joins the later generation with the lost change. That differs
// from the cluster's change only in its creators, so the later changes are valid after both.
func TestClusterFileSpreadsLostChange(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	node, lost := s.GetNode(2), s.replaceLostChange(5, false)
	outdatedFile, err := s.topology.GetInitial().ApplyChanges(lost)
	if err != nil {
		t.Fatal(err)
	}
	node.SetClusterFile(outdatedFile)
	s.stopLostNode(lost)
	s.discardNode(2)
	s.RunFor(5 * time.Second)
	s.requireChanges([]topology.Change{lost}, 2)
	s.requireChanges(s.topology.Changes, 3, 4, 5, 6, 7)
	call := s.submitTransaction(2, func(root *activity.Activity) error { return s.writeCounter(root, 5, "x", 0) })
	if s.waitForResponse(call).Err == nil || node.GetEngine().GetStatus().IsReady {
		t.Fatal("node 2 has committed a write or is ready, although its topology conflicts with the cluster's")
	}

	node.Crash(false)
	node.ReplaceDisk(memdisk.New())
	node.SetClusterFile(s.topology.GetInitial())
	node.Start()
	s.requireRejoin()
}

// Of the remaining nodes, only the one that runs the recovery has the change, and it fails before it has sent a frame.
// The topology's shard waits for that node's evidence, so no other change takes the version meanwhile.
func TestRecoveredNodesReuseVersion(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	gateway, kept := s.GetNode(4), topology.Change{Kind: topology.ChangeAddNode, Site: "site-4", Node: "kept"}
	restoreLinks := s.commitInPartition(kept, 1, 2, 4)
	s.GetNode(1).Crash(true)
	s.GetNode(2).Crash(true)
	restoreLinks()
	s.recoverWithoutNodes(4, 1, 2, s.AddNode(gateway.GetEngine().GetTopology()).GetID())
	gateway.Crash(true)
	s.RunFor(2 * time.Minute)
	if s.proposeChangeAt(7, s.topology, topology.Change{Kind: topology.ChangeAddNode, Site: "site-5", Node: "added"}) == nil {
		t.Fatal("another change has committed as version 1 while node 4 is down")
	}
	gateway.Start()
	s.commitTransaction(7, func(root *activity.Activity) error { return s.writeCounter(root, 1, "x", 1) })
	s.requireChanges([]topology.Change{kept}, 3, 4, 5, 6, 7)
}

// The source of a split has logged the cut, and no remaining node has stored the split's changes. A repeated split then
// gives the ID of the lost target to an empty shard, which must not answer for the moved records.
func TestRepeatedSplitServesLostRecords(t *testing.T) {
	t.Parallel()
	const recordCount = 8
	s := startScenario(t, protocol.NewSettings())
	remainingNodes, lostNodes := []ident.NodeID{3, 4, 5}, []ident.NodeID{1, 2, 6, 7}
	for index := range recordCount {
		s.commitTransaction(4, func(root *activity.Activity) error { return s.writeCounter(root, 4, fmt.Sprint("record-", index), 1) })
	}
	s.RunFor(2 * time.Second)
	for _, id := range remainingNodes {
		s.GetNode(id).StallStore(time.Hour)
	}
	change := s.newSplitChange(4)
	change.Creators = s.selectCreators([...]string{"site-1", "site-2"})
	if err := s.proposeChange(s.topology, change); err != nil {
		t.Fatal(err)
	}
	s.waitUntil("the end of the split", func() bool { return s.GetNode(4).GetEngine().GetTopology().GetVersion() == 2 })
	s.RunFor(time.Second)
	for _, node := range s.GetNodes() {
		disk := node.CloneDisk()
		node.Crash(true)
		node.ReplaceDisk(disk)
		node.StallStore(0)
	}
	for _, id := range remainingNodes {
		s.GetNode(id).Start()
	}
	s.recoverWithoutNodes(4, lostNodes...)
	s.commitTransaction(4, func(root *activity.Activity) error { return s.writeCounter(root, 1, "x", 1) })
	s.requireChanges(nil, remainingNodes...)
	for index, id := range remainingNodes {
		change.Creators[index] = s.GetNode(id).GetEngine().GetStatus().Creator
	}
	if err := s.proposeChangeAt(4, s.topology, change); err != nil {
		t.Fatal(err)
	}
	// The evidence of the lost target stops the new one, until the operator has accepted that loss too.
	s.RunFor(5 * time.Second)
	s.recoverWithoutNodes(4, lostNodes...)
	s.RunFor(5 * time.Second)

	refusalCount := 0
	for index := range recordCount {
		var value int64
		response := s.waitForResponse(s.submitTransaction(4, func(root *activity.Activity) (err error) {
			value, err = s.readCounter(root, 4, fmt.Sprint("record-", index))
			return err
		}))
		if response.Err != nil {
			refusalCount++
		} else if value != 1 {
			t.Errorf("record %d has the value %d, expected 1 or an error", index, value)
		}
	}
	if refusalCount == 0 || refusalCount == recordCount {
		t.Errorf("%d of %d reads are refused, expected only those of the moved records", refusalCount, recordCount)
	}
}
