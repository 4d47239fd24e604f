package admin

import (
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
)

func TestRemovedNodeHidesItsData(t *testing.T) {
	for _, problems := range [][]string{nil, {"n4 does not serve"}} {
		removed := startFakeNode(t, 4, &adminv1.NodeStatus{
			Name: "n4", ClusterId: "test", Directory: &adminv1.DirectoryStatus{Problems: problems},
		})
		changes := []topology.Change{
			{Kind: topology.ChangeAddNode, Site: "s1", Node: "n4", PeerAddress: removed.PeerAddress, ClientAddress: removed.ClientAddress},
			{Kind: topology.ChangeRemoveNode, Node: "n4"},
		}
		members := []*adminv1.NodeStatus{newLeaderStatus(1), newLeaderStatus(2), newLeaderStatus(3)}
		for _, member := range members {
			member.TopologyVersion, member.Directory = 2, &adminv1.DirectoryStatus{GenerationCounter: 1}
		}
		status := gatherAfterChanges(t, changes, members...)
		if status.IsHealthy != (problems == nil) || !slices.Equal(status.DataProblems, problems) {
			t.Errorf("IsHealthy is %t with the problems %q, expected the problems %q", status.IsHealthy, status.DataProblems, problems)
		}
	}
}
