package membership

import (
	"cmp"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// maxUndecidedProbes bounds the candidates for one replica that are probed at once.
const maxUndecidedProbes = 16

// Prober is consensus.Host.ProbeNode.
type Prober func(ident.NodeID) consensus.Liveness

// replicaClass separates replicas whose costs differ. A replica at its group's home leads, and so costs most.
type replicaClass struct {
	role   topology.Role
	isHome bool
}

var replicaClasses = []replicaClass{
	{topology.RoleShard, true}, {topology.RoleCoordinator, true}, {topology.RoleShard, false}, {topology.RoleCoordinator, false},
}

// nodeLoad has the groups of one node's replicas.
type nodeLoad struct {
	topology.Node
	groups       map[replicaClass][]*topology.Group
	replicaCount int
}

func (l *nodeLoad) getClass(group *topology.Group) replicaClass {
	return replicaClass{role: group.Role, isHome: group.Site == l.Site}
}

func (l *nodeLoad) addReplica(group *topology.Group) {
	class := l.getClass(group)
	l.groups[class] = append(l.groups[class], group)
	l.replicaCount++
}

func (l *nodeLoad) removeLastReplica(class replicaClass) *topology.Group {
	groups := l.groups[class]
	l.groups[class] = groups[:len(groups)-1]
	l.replicaCount--
	return groups[len(groups)-1]
}

// compareLoads puts the node with the fewest replicas of class first.
func compareLoads(left, right *nodeLoad, class replicaClass) int {
	return cmp.Or(cmp.Compare(len(left.groups[class]), len(right.groups[class])),
		cmp.Compare(left.replicaCount, right.replicaCount), cmp.Compare(left.ID, right.ID))
}

// measureLoads returns the load of each node by its ID minus 1. listNodes selects the nodes that a group counts for.
func measureLoads(layout *topology.Topology, listNodes func(*topology.Descriptor) []ident.NodeID) []*nodeLoad {
	loads := make([]*nodeLoad, len(layout.Nodes))
	for index, node := range layout.Nodes {
		loads[index] = &nodeLoad{Node: node, groups: map[replicaClass][]*topology.Group{}}
	}
	for index := range layout.Groups {
		group := &layout.Groups[index]
		for _, node := range listNodes(&group.Descriptor) {
			loads[node-1].addReplica(group)
		}
	}
	return loads
}

func getPlacement(d *topology.Descriptor) []ident.NodeID { return d.Placement }

// listTargets returns the members of the cluster whose site has none of occupied.
func listTargets(layout *topology.Topology, occupied []ident.NodeID) (targets []ident.NodeID) {
	for index, site := range layout.Sites {
		if layout.FindSiteIndex(occupied, index) < 0 {
			targets = append(targets, site.Nodes...)
		}
	}
	return targets
}

// sortTargets puts the best node for a new replica of group first: one on a site of its placement, then one that
// has its data, then one near its preferred leader, then one with few replicas.
func sortTargets(layout *topology.Topology, loads []*nodeLoad, group *topology.Group, targets []ident.NodeID) {
	d := &group.Descriptor
	getTier := func(load *nodeLoad) (tier int) {
		if layout.FindSiteIndex(d.Placement, load.Site) < 0 {
			tier += 2
		}
		if !d.HasMember(load.ID) {
			tier++
		}
		return tier
	}
	leaderSite := layout.GetNode(d.GetPreferredLeader()).Site
	slices.SortFunc(targets, func(leftID, rightID ident.NodeID) int {
		left, right := loads[leftID-1], loads[rightID-1]
		return cmp.Or(cmp.Compare(getTier(left), getTier(right)),
			cmp.Compare(layout.GetRoundTrip(leaderSite, left.Site), layout.GetRoundTrip(leaderSite, right.Site)),
			cmp.Compare(len(left.groups[left.getClass(group)]), len(right.groups[right.getClass(group)])),
			cmp.Compare(left.replicaCount, right.replicaCount), cmp.Compare(leftID, rightID))
	})
}

// selectTarget returns the first of targets that is not suspected, if it answers, and otherwise 0.
func selectTarget(targets []ident.NodeID, probe Prober) ident.NodeID {
	undecidedCount := 0
	for _, id := range targets {
		liveness := probe(id)
		switch {
		case liveness.IsAnswering && undecidedCount == 0:
			return id
		case liveness.IsAnswering || undecidedCount == maxUndecidedProbes:
			return 0
		case !liveness.IsSuspected:
			undecidedCount++
		}
	}
	return 0
}

func excludeNodes(nodes []ident.NodeID, excluded ...ident.NodeID) []ident.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(id ident.NodeID) bool { return slices.Contains(excluded, id) })
}

// findNode returns the first of nodes that matches, or 0.
func findNode(nodes []ident.NodeID, matches func(ident.NodeID) bool) ident.NodeID {
	if index := slices.IndexFunc(nodes, matches); index >= 0 {
		return nodes[index]
	}
	return 0
}

func describeSilence(layout *topology.Topology, id ident.NodeID) string {
	return "node " + layout.GetNode(id).Name + " does not answer"
}
