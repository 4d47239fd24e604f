package simulation

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

func TestLostDescriptorOnRemovedNode(t *testing.T) {
	for name, testCase := range map[string]struct{ isRemoved, hasLostQuorum, followsLoss, isMergeExpected bool }{
		"removed node after a lost quorum": {true, true, false, false},
		"descriptor after the loss":        {true, true, true, true},
		"removed node":                     {true, false, false, true},
		"member after a lost quorum":       {false, true, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			s, err := newSimulation(1, nil, &Statistics{})
			if err != nil {
				t.Fatal(err)
			}
			changes := []topology.Change{{Kind: topology.ChangeAddNode, Site: "site-1", Node: "added"}}
			if testCase.isRemoved {
				changes = append(changes, topology.Change{Kind: topology.ChangeRemoveNode, Node: "added"})
			}
			layout, err := s.faults.topology.ApplyChanges(changes...)
			if err != nil {
				t.Fatal(err)
			}
			const group ident.GroupID = 1
			later := *layout.FindDescriptor(group)
			later.Epoch++
			descriptors := map[ident.GroupID]*topology.Descriptor{group: &later}
			s.faults.hasLostQuorum = map[ident.GroupID]bool{group: testCase.hasLostQuorum}
			if !testCase.followsLoss {
				s.faults.versionsAtLoss = map[ident.GroupID]uint64{group: later.GetVersion()}
			}
			s.faults.mergeTopology(layout.FindNode("added").ID, layout.MergeDescriptors(func(id ident.GroupID) *topology.Descriptor { return descriptors[id] }))
			if isMerged := s.faults.topology.FindDescriptor(group).Epoch == later.Epoch; isMerged != testCase.isMergeExpected {
				t.Errorf("isMerged = %t for epoch %d, expected %t", isMerged, later.Epoch, testCase.isMergeExpected)
			}
		})
	}
}

// The recovery has kept version 1, and the cluster has committed version 2 again. Node 1 reports other changes.
func TestLostChangeOnNodeOfEarlierGeneration(t *testing.T) {
	earlier, lossy := generation.ID{Counter: 1, Nonce: 1}, generation.ID{Counter: 2, Nonce: 1}
	for name, testCase := range map[string]struct {
		nodeGeneration, lossyGeneration generation.ID
		addedNodes                      []string
		isFailureExpected               bool
	}{
		"earlier generation":    {earlier, lossy, []string{"kept", "lost"}, false},
		"another kept change":   {earlier, lossy, []string{"other", "lost"}, true},
		"recovered generation":  {lossy, lossy, []string{"kept", "lost"}, true},
		"empty data directory":  {generation.ID{}, lossy, []string{"kept", "lost"}, true},
		"recovery without loss": {earlier, generation.ID{}, []string{"kept", "lost"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s, err := newSimulation(1, nil, &Statistics{})
			if err != nil {
				t.Fatal(err)
			}
			addNodes := func(names ...string) *topology.Topology {
				layout := s.faults.topology.GetInitial()
				for _, name := range names {
					if layout, err = layout.ApplyChanges(topology.Change{Kind: topology.ChangeAddNode, Site: "site-1", Node: name}); err != nil {
						t.Fatal(err)
					}
				}
				return layout
			}
			s.faults.topology, s.faults.keptVersion, s.faults.lossyGeneration = addNodes("kept", "repeated"), 1, testCase.lossyGeneration
			if err := s.cluster.GetNode(1).GetDisk().SaveState(generation.State{Generation: testCase.nodeGeneration}); err != nil {
				t.Fatal(err)
			}
			s.faults.mergeTopology(1, addNodes(testCase.addedNodes...))
			if err := s.cluster.Close(time.Second); (err != nil) != testCase.isFailureExpected {
				t.Errorf("error = %v, expected a failure: %t", err, testCase.isFailureExpected)
			}
		})
	}
}
