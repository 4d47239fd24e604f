package membership

import (
	"cmp"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const maxWitnessCount = 5

// SelectWitnesses returns the witnesses for the suspension of a voter of the group with the given members: an odd
// number of nodes on distinct sites, most of which answer, or none. No witness shares a machine with a member, because
// one old disk image could then hide both a promise and the end of the suspension.
func SelectWitnesses(layout *topology.Topology, members []ident.NodeID, isAnswering func(ident.NodeID) bool) (witnesses []ident.NodeID) {
	candidates := slices.DeleteFunc(layout.ListMembers(), func(node topology.Node) bool {
		return slices.ContainsFunc(members, func(id ident.NodeID) bool { return sharesMachine(layout.GetNode(id), &node) })
	})
	// A witness on a member's site fails with that member.
	getPenalty := func(node topology.Node) (penalty int) {
		if !isAnswering(node.ID) {
			penalty += 2
		}
		if layout.FindSiteIndex(members, node.Site) >= 0 {
			penalty++
		}
		return penalty
	}
	slices.SortStableFunc(candidates, func(left, right topology.Node) int { return cmp.Compare(getPenalty(left), getPenalty(right)) })
	for _, node := range candidates {
		// One silent node may complete an odd count, and helps if it returns together with the suspended voter.
		isUseful := isAnswering(node.ID) || len(witnesses) > 0 && len(witnesses)%2 == 0
		if isUseful && len(witnesses) < maxWitnessCount && layout.FindSiteIndex(witnesses, node.Site) < 0 {
			witnesses = append(witnesses, node.ID)
		}
	}
	return witnesses[:max(len(witnesses)-1+len(witnesses)%2, 0)]
}

func sharesMachine(left, right *topology.Node) bool {
	return left.ID == right.ID || left.Site == right.Site && left.Machine != "" && left.Machine == right.Machine
}
