package recovery

import (
	"cmp"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// hostSelector chooses the nodes of the replicas that a plan adds.
type hostSelector struct {
	layout      *topology.Topology
	survivors   []ident.NodeID
	addedCounts map[ident.NodeID]int
}

func newHostSelector(layout *topology.Topology, reports []Report) *hostSelector {
	return &hostSelector{layout: layout, survivors: listNodes(reports), addedCounts: map[ident.NodeID]int{}}
}

func listNodes(reports []Report) (nodes []ident.NodeID) {
	for _, report := range reports {
		nodes = append(nodes, report.Node)
	}
	return nodes
}

// addVoter prefers a site that voters lacks, then a node of placement, and then the node that has received the fewest.
func (s *hostSelector) addVoter(voters, placement []ident.NodeID) []ident.NodeID {
	candidates := slices.DeleteFunc(slices.Clone(s.survivors), func(id ident.NodeID) bool { return slices.Contains(voters, id) })
	addsSite := func(id ident.NodeID) bool { return s.layout.FindSiteIndex(voters, s.layout.GetNode(id).Site) < 0 }
	selected := slices.MaxFunc(candidates, func(left, right ident.NodeID) int {
		return cmp.Or(compareBools(addsSite(left), addsSite(right)),
			compareBools(slices.Contains(placement, left), slices.Contains(placement, right)),
			cmp.Compare(s.addedCounts[right], s.addedCounts[left]))
	})
	s.addedCounts[selected]++
	return append(slices.Clone(voters), selected)
}

// compareBools orders false before true.
func compareBools(left, right bool) int {
	switch {
	case left == right:
		return 0
	case left:
		return 1
	default:
		return -1
	}
}
