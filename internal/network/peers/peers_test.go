package peers

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// selectForFirstNode returns the selection of node 1 among nodeCount nodes, which four sites get in rotation.
func selectForFirstNode(t *testing.T, nodeCount int) Selection {
	sites := []topology.SiteSpec{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}}
	for index := range nodeCount {
		site := &sites[index%len(sites)]
		site.Nodes = append(site.Nodes, fmt.Sprint(index))
	}
	layout, err := topology.Build(sites, func(int, int) time.Duration { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	return NewSelection(layout, 1)
}

func listProbedPeers(s *Selection) (peers []ident.NodeID) {
	for _, node := range s.layout.Nodes[1:] {
		if s.IsProbed(node.ID) {
			peers = append(peers, node.ID)
		}
	}
	return peers
}

func TestFullMeshSelectsEveryOtherNode(t *testing.T) {
	s := selectForFirstNode(t, MaxFullMeshNodes)
	for index, peers := range [][]ident.NodeID{s.ListPullPeers(), s.ListInstancePeers(), listProbedPeers(&s)} {
		if len(peers) != MaxFullMeshNodes-1 || slices.Contains(peers, 1) {
			t.Errorf("list %d is %v, expected every node except 1", index, peers)
		}
	}
}

func TestLargeClusterSelectsFewPeers(t *testing.T) {
	s := selectForFirstNode(t, MaxFullMeshNodes+1)
	// Nodes 2 and 65 are the overlay peers. The other sites start with nodes 34, 66 and 98.
	for name, lists := range map[string][2][]ident.NodeID{
		"pull":     {s.ListPullPeers(), {2, 65}},
		"instance": {s.ListInstancePeers(), {2, 34, 65, 66, 98}},
		"probed":   {listProbedPeers(&s), {2, 34, 65, 66, 98}},
	} {
		if actual, expected := lists[0], lists[1]; !slices.Equal(actual, expected) {
			t.Errorf("the %s peers are %v, expected %v", name, actual, expected)
		}
	}
}
