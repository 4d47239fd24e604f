package membership

import (
	"fmt"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// The node of a new site has no data directory yet. So the site's groups start on three nodes that run, whose
// directories the change names, and their leaders then move them to their placement.

// addSite commits goal with its creators. planned is the result of goal without them.
func (c Controller) addSite(goal Goal, planned *topology.Topology) (Progress, error) {
	nodes := c.selectCreators(&planned.Groups[len(c.Topology.Groups)])
	if nodes == nil {
		return Progress{WaitReason: "no node on a third site has answered yet"}, nil
	}
	return c.commitWithCreators(goal, nodes)
}

// commitWithCreators commits the change of goal, whose groups start on nodes, once all of those have the current version.
func (c Controller) commitWithCreators(goal Goal, nodes []ident.NodeID) (Progress, error) {
	change := goal.Change
	for index, node := range nodes {
		state := c.fetchState(node)
		if state == nil {
			return Progress{WaitReason: describeSilence(c.Topology, node)}, nil
		}
		if expected := c.Topology.GetVersion(); state.Version != expected {
			name := c.Topology.GetNode(node).Name
			return Progress{WaitReason: fmt.Sprintf("node %s has topology version %d, expected %d", name, state.Version, expected)}, nil
		}
		change.Creators[index] = state.Creator
	}
	next, err := c.applyChanges([]topology.Change{change})
	if err != nil {
		return c.confirmError(goal, err)
	}
	return c.commitTopology(next), nil
}

// selectCreators returns the two followers of group, and the nearest node on a third site. It omits that if every
// such node is suspected, because the new site may replace a lost one. The result is nil while the probes are undecided.
func (c Controller) selectCreators(group *topology.Group) []ident.NodeID {
	followers := excludeNodes(group.Replicas, group.Replicas[0])
	targets := listTargets(c.Topology, followers)
	interim := &topology.Group{Role: group.Role, Site: group.Site, Descriptor: topology.NewDescriptor(followers...)}
	sortTargets(c.Topology, measureLoads(c.Topology, getPlacement), interim, targets)
	if third := selectTarget(targets, c.Cluster.ProbeNode); third != 0 {
		return append(followers, third)
	}
	if findNode(targets, func(id ident.NodeID) bool { return !c.Cluster.ProbeNode(id).IsSuspected }) != 0 {
		return nil
	}
	return followers
}
