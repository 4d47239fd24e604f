package recovery

import (
	"fmt"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Below cluster version 8, each side of a partition could recover a group, and drew a random Generation for it. The
// values therefore do not show which replicas of different groups belong together, and only the operator can choose.

// listGenerations returns the distinct generations of the group's data on nodes.
func (v *groupView) listGenerations(nodes []ident.NodeID) (generations []uint64) {
	for _, r := range v.replicas {
		if r.HasData && slices.Contains(nodes, r.node) && !slices.Contains(generations, r.Generation) {
			generations = append(generations, r.Generation)
		}
	}
	return generations
}

// checkChoice fails if the group has data of several generations, unless preferred has data of exactly one.
func (v *groupView) checkChoice(layout *topology.Topology, preferred []ident.NodeID) error {
	generations := v.listGenerations(v.survivors)
	if len(generations) < 2 || len(v.listGenerations(preferred)) == 1 {
		return nil
	}
	var sides []string
	for _, generation := range generations {
		var nodes []ident.NodeID
		for _, r := range v.replicas {
			if r.HasData && r.Generation == generation {
				nodes = append(nodes, r.node)
			}
		}
		slices.Sort(nodes)
		sides = append(sides, strings.Join(layout.GetNodeNames(nodes), ","))
	}
	return fmt.Errorf("%s has one history on %s; give --from the nodes of the side to keep, for every disputed group",
		layout.GetGroup(v.id).Name, strings.Join(sides, " and another on "))
}
