package simulation

import (
	"testing"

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
