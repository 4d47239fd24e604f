package membership

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// advanceAddition takes one step towards a goal of kind topology.ChangeAddGroup. It commits at most that change. The
// leader of the source then carries out a split unaided, and the goal is reached once the topology has the move.
func (c Controller) advanceAddition(goal Goal) (Progress, error) {
	layout, change := c.Topology, goal.Change
	template, err := layout.FindTemplate(change)
	if err != nil {
		return c.confirmError(goal, err)
	}
	existing, number := layout.Sites[template.Site].Coordinators, int(change.CoordinatorCount)
	if template.Role == topology.RoleShard {
		existing, number = layout.ListSplitTargets(template.ID), int(change.ShardCount)
	}
	switch {
	case number < 1 || number > len(existing)+1:
		return c.confirmError(goal, fmt.Errorf("the goal has the number %d, expected 1 to %d", number, len(existing)+1))
	case number <= len(existing):
		return c.confirmAddedGroup(layout.GetGroup(existing[number-1])), nil
	case layout.IsSplitUnfinished(template.ID):
		return c.confirmAddedGroup(template), nil
	}
	nodes, err := c.selectPlacement(template, change.Node)
	if err != nil {
		return c.confirmError(goal, err)
	}
	if nodes == nil {
		return Progress{WaitReason: "no nodes on three sites have answered yet"}, nil
	}
	return c.commitWithCreators(goal, nodes)
}

// confirmAddedGroup is done once group has a leader and, if it is a shard, its records.
func (c Controller) confirmAddedGroup(group *topology.Group) Progress {
	if !c.Topology.IsSplitUnfinished(group.ID) {
		return c.confirmDescriptor(group)
	}
	source := c.Topology.GetGroup(group.Source)
	leader := c.fetchLeader(source)
	return Progress{WaitReason: source.Name + ": " + cmp.Or(leader.WaitReason, "its split is starting")}
}

// selectPlacement returns the least loaded answering node on each site of the placement of template. Another site
// replaces a follower's site whose nodes are all suspected. The result is nil while the probes are undecided.
func (c Controller) selectPlacement(template *topology.Group, leaderName string) (nodes []ident.NodeID, _ error) {
	layout, loads := c.Topology, measureLoads(c.Topology, getPlacement)
	if leaderName != "" {
		leader, err := layout.FindMember(leaderName)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, leader.ID)
	}
	for len(nodes) < topology.ReplicaCount {
		targets := listTargets(layout, nodes)
		if len(nodes) == 0 {
			targets = slices.Clone(layout.Sites[layout.GetNode(template.Descriptor.Placement[0]).Site].Nodes)
		}
		sortByMachineLoad(layout, loads, template, targets)
		target := selectTarget(targets, c.Cluster.ProbeNode)
		if target == 0 {
			return nil, nil
		}
		nodes = append(nodes, target)
	}
	return nodes, nil
}

// sortByMachineLoad orders targets for a new group beside template: by the position of their site in its placement or
// else by distance, then by the load of their machine, and then by their own.
func sortByMachineLoad(layout *topology.Topology, loads []*nodeLoad, template *topology.Group, targets []ident.NodeID) {
	// A leader costs several times as much as a follower.
	const leaderWeight = 4
	machineLoads := map[ident.NodeID]int{}
	for site := range layout.Sites {
		for _, machine := range layout.ListMachines(site) {
			sum := 0
			for _, id := range machine {
				load := loads[id-1]
				leaderCount := len(load.groups[replicaClass{topology.RoleShard, true}]) + len(load.groups[replicaClass{topology.RoleCoordinator, true}])
				sum += load.replicaCount + (leaderWeight-1)*leaderCount
			}
			// The machine of a busy leader loses a tie.
			if slices.Contains(machine, template.Descriptor.Placement[0]) {
				sum++
			}
			for _, id := range machine {
				machineLoads[id] = sum
			}
		}
	}
	// The conversion puts the index -1, of a site outside the placement, last.
	getRank := func(load *nodeLoad) uint { return uint(layout.FindSiteIndex(template.Descriptor.Placement, load.Site)) }
	slices.SortFunc(targets, func(leftID, rightID ident.NodeID) int {
		left, right := loads[leftID-1], loads[rightID-1]
		return cmp.Or(cmp.Compare(getRank(left), getRank(right)),
			cmp.Compare(layout.GetRoundTrip(template.Site, left.Site), layout.GetRoundTrip(template.Site, right.Site)),
			cmp.Compare(machineLoads[leftID], machineLoads[rightID]), compareLoads(left, right, left.getClass(template)))
	})
}
