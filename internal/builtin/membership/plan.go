package membership

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Goal is a state of the cluster. It is the result of Change or, if Change is the zero value, an even
// load on the nodes of each site. The removal of a node or a site includes the moves of its replicas.
type Goal struct {
	Change topology.Change
	// Source names the node whose replica a move takes. If it is empty, selectSource chooses it.
	Source string
	// SkipsHandover makes a leader whose replica goes hand over at once. That aborts the transactions that depend on it.
	SkipsHandover bool
}

// move gives target the element of its group's placement with the given index.
type move struct {
	group  *topology.Group
	index  int
	target ident.NodeID
}

// plan is the work that a goal still needs.
type plan struct {
	moves []move
	// awaited are the groups that must converge, apart from those of moves.
	awaited []*topology.Group
	// changes are committed once there is no move and no awaited group.
	changes []topology.Change
}

// planner derives plans from one node's directory, which may be out of date.
type planner struct {
	self   ident.NodeID
	layout *topology.Topology
	probe  Prober
}

func (p planner) planGoal(goal Goal) (plan, error) {
	layout, change := p.layout, goal.Change
	node := layout.FindNode(change.Node)
	isGoal := func(committed topology.Change) bool { return committed.GetGoal() == change }
	switch {
	case change == topology.Change{}:
		return p.planRebalance(), nil
	case change.Kind == topology.ChangeMoveReplica:
		return p.planMove(goal)
	case change.Kind == topology.ChangeRemoveSite:
		if site := layout.FindSite(change.Site); site != nil {
			return p.planRemoval(site.Nodes)
		}
		return plan{}, fmt.Errorf("site %.64q is unknown", change.Site)
	case change.Kind == topology.ChangeRecordVoters:
		return plan{}, fmt.Errorf("a change of kind %q is not a goal", change.Kind)
	case node == nil:
	case change.Kind == topology.ChangeRemoveNode && !node.IsRemoved:
		return p.planRemoval([]ident.NodeID{node.ID})
	case change.Kind == topology.ChangeRemoveNode, !node.IsRemoved && slices.ContainsFunc(layout.Changes, isGoal):
		return plan{}, nil
	}
	return plan{changes: []topology.Change{change}}, nil
}

// isDisplaced reports that id is no voter of d and cannot become one now.
func (p planner) isDisplaced(d *topology.Descriptor, id ident.NodeID) bool {
	return !d.HasVoter(id) && p.probe(id).IsSuspected
}

// isConverged reports that the members are the placement, apart from substitutes.
func (p planner) isConverged(d *topology.Descriptor) bool {
	isPending := func(id ident.NodeID) bool { return !d.HasVoter(id) && !p.isDisplaced(d, id) }
	return d.IsStable() && !slices.ContainsFunc(d.Placement, isPending)
}

func (p planner) planMove(goal Goal) (plan, error) {
	target, err := p.layout.FindMember(goal.Change.Node)
	if err != nil {
		return plan{}, err
	}
	group := p.layout.FindGroup(goal.Change.Group)
	if group == nil {
		return plan{}, fmt.Errorf("group %.64q is unknown", goal.Change.Group)
	}
	d, source := &group.Descriptor, p.layout.FindNode(goal.Source)
	if source == nil && goal.Source != "" {
		return plan{}, fmt.Errorf("source node %.64q is unknown", goal.Source)
	}
	switch {
	case !slices.Contains(d.Placement, target.ID):
		index, err := p.selectSource(group, source, target)
		return plan{moves: []move{{group, index, target.ID}}}, err
	case source != nil && slices.Contains(d.Placement, source.ID):
		return plan{}, fmt.Errorf("node %s already has a replica of group %s", target.Name, group.Name)
	case d.HasVoter(target.ID) && p.isConverged(d):
		return plan{}, nil
	default:
		return plan{awaited: []*topology.Group{group}}, nil
	}
}

// selectSource returns the index in the group's placement that target takes. If source is nil, it is that of the
// node on the site of target, or else of a node that is no voter, or else the last.
func (p planner) selectSource(group *topology.Group, source, target *topology.Node) (int, error) {
	d := &group.Descriptor
	siteIndex := p.layout.FindSiteIndex(d.Placement, target.Site)
	if source == nil {
		if siteIndex >= 0 {
			return siteIndex, nil
		}
		unfilled := findNode(d.Placement, func(id ident.NodeID) bool { return !d.HasVoter(id) })
		return slices.Index(d.Placement, cmp.Or(unfilled, d.Placement[len(d.Placement)-1])), nil
	}
	switch index := slices.Index(d.Placement, source.ID); {
	case index < 0:
		return 0, fmt.Errorf("node %s is not in the placement of group %s, which is %q",
			source.Name, group.Name, p.layout.GetNodeNames(d.Placement))
	case siteIndex >= 0 && siteIndex != index:
		return 0, fmt.Errorf("group %s would have two replicas on site %s", group.Name, p.layout.Sites[target.Site].Name)
	default:
		return index, nil
	}
}

// planRebalance makes the replica counts of the nodes differ by at most 1, in each site and class.
func (p planner) planRebalance() (result plan) {
	allLoads := measureLoads(p.layout, getPlacement)
	for siteIndex, site := range p.layout.Sites {
		loads := container.ConvertSlice(site.Nodes, func(id ident.NodeID) *nodeLoad { return allLoads[id-1] })
		for _, class := range replicaClasses {
			compare := func(left, right *nodeLoad) int { return compareLoads(left, right, class) }
			for len(loads) > 1 {
				source, target := slices.MaxFunc(loads, compare), slices.MinFunc(loads, compare)
				if len(source.groups[class]) <= len(target.groups[class])+1 {
					break
				}
				group := source.removeLastReplica(class)
				target.addReplica(group)
				result.moves = append(result.moves, move{group, p.layout.FindSiteIndex(group.Descriptor.Placement, siteIndex), target.ID})
			}
		}
	}
	for index := range p.layout.Groups {
		if group := &p.layout.Groups[index]; !p.isConverged(&group.Descriptor) {
			result.awaited = append(result.awaited, group)
		}
	}
	return result
}

// planRemoval moves the replicas of all of leaving, and removes one of them.
func (p planner) planRemoval(leaving []ident.NodeID) (result plan, err error) {
	if len(leaving) == 0 {
		return plan{}, nil
	}
	layout, loads := p.layout, measureLoads(p.layout, getPlacement)
	isLeaving := func(id ident.NodeID) bool { return slices.Contains(leaving, id) }
	remainingSites := slices.DeleteFunc(slices.Clone(layout.Sites), func(site topology.Site) bool {
		return len(excludeNodes(site.Nodes, leaving...)) == 0
	})
	// A removed node can commit no further change.
	first := layout.GetNode(cmp.Or(findNode(leaving, func(id ident.NodeID) bool { return id != p.self }), p.self))
	if len(remainingSites) < topology.ReplicaCount {
		return plan{}, fmt.Errorf("site %s would have no node, and a cluster needs nodes at %d sites; add its replacement first",
			layout.Sites[first.Site].Name, topology.ReplicaCount)
	}
	for index := range layout.Groups {
		group := &layout.Groups[index]
		d := &group.Descriptor
		hasLeavingMember, isInitialVoter := slices.ContainsFunc(d.ListMembers(), isLeaving), group.Initial.HasVoter(first.ID)
		// A leaving member stays for as long as the node that should replace it does not answer.
		vacated := slices.IndexFunc(d.Placement, func(id ident.NodeID) bool {
			return isLeaving(id) || hasLeavingMember && p.isDisplaced(d, id)
		})
		// If a substitute has replaced the leaving node, the requested move is all that remains of its replica.
		isMoving := !p.isConverged(d) && (isInitialVoter || layout.FindSiteIndex(excludeNodes(d.Placement, d.Voters...), first.Site) >= 0)
		if target := p.selectReplacement(loads, group, vacated, leaving); target != 0 {
			loads[target-1].addReplica(group)
			result.moves = append(result.moves, move{group, vacated, target})
		} else if vacated >= 0 || hasLeavingMember || isMoving || isInitialVoter && !p.isRecordable(d) {
			result.awaited = append(result.awaited, group)
		} else if isInitialVoter {
			voters := [topology.ReplicaCount]string(layout.GetNodeNames(d.Voters))
			result.changes = append(result.changes, topology.Change{Kind: topology.ChangeRecordVoters, Group: group.Name, Voters: voters})
		}
	}
	result.changes = append(result.changes, topology.Change{Kind: topology.ChangeRemoveNode, Node: first.Name})
	return result, nil
}

// isRecordable reports that the voters of d can be a group's initial voters.
func (p planner) isRecordable(d *topology.Descriptor) bool {
	isRemoved := func(id ident.NodeID) bool { return p.layout.GetNode(id).IsRemoved }
	return d.IsStable() && p.layout.HasDistinctSites(d.Voters) && !slices.ContainsFunc(d.Voters, isRemoved)
}

// selectReplacement returns the node for the element of the group's placement with the given index, or 0 if there
// is none or index is negative. The replica stays on its site unless that has no other node, or only silent ones and
// the group already has a substitute.
func (p planner) selectReplacement(loads []*nodeLoad, group *topology.Group, index int, leaving []ident.NodeID) ident.NodeID {
	if index < 0 {
		return 0
	}
	layout, placement := p.layout, group.Descriptor.Placement
	excluded := append(slices.Clip(leaving), placement[index])
	targets := excludeNodes(layout.Sites[layout.GetNode(placement[index]).Site].Nodes, excluded...)
	substitute := p.findSubstitute(&group.Descriptor, index, leaving)
	if substitute != 0 && len(targets) > 0 && !slices.ContainsFunc(targets, func(id ident.NodeID) bool { return !p.probe(id).IsSuspected }) {
		return substitute
	}
	if len(targets) == 0 {
		targets = excludeNodes(listTargets(layout, excludeNodes(placement, placement[index])), excluded...)
	}
	if len(targets) == 0 {
		return 0
	}
	sortTargets(layout, loads, group, targets)
	return cmp.Or(selectTarget(targets, p.probe), targets[0])
}

// findSubstitute returns a voter that has replaced the element of the placement with the given index, or 0.
func (p planner) findSubstitute(d *topology.Descriptor, index int, leaving []ident.NodeID) ident.NodeID {
	if !p.isDisplaced(d, d.Placement[index]) {
		return 0
	}
	staying := excludeNodes(d.Placement, d.Placement[index])
	return findNode(excludeNodes(d.Voters, leaving...), func(id ident.NodeID) bool {
		return p.layout.FindSiteIndex(staying, p.layout.GetNode(id).Site) < 0 && p.probe(id).IsAnswering
	})
}
