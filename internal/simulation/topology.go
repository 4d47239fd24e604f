package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/membership"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// changeFaultProbability is the chance that a new descriptor starts a fault at one of its members.
	changeFaultProbability = 0.08
	storeStallProbability  = 0.15
	// maxAbsence bounds the outage of a node that misses the move of its replicas.
	maxAbsence = 15 * time.Second
)

// changer changes the topology while faults occur.
type changer struct {
	*workload
	nameCount, reachedCount int
	movedGroup              ident.GroupID
}

// runGoals reaches goalCount random goals in turn. Sometimes two controllers work on one goal at once.
func (c *changer) runGoals(goalCount int) {
	for range goalCount {
		c.cluster.Sleep(c.drawDuration(time.Millisecond, 2*time.Second))
		goal := c.drawGoal(c.faults.topology)
		goal.SkipsHandover = c.drawBool(0.3)
		c.cluster.Tracef("topology goal %+v", goal)
		if c.faults.isActive && c.drawBool(0.5) {
			absence := c.drawDuration(time.Second, maxAbsence)
			for _, source := range listSources(c.faults.topology, goal) {
				c.faults.scheduleUndo(absence, c.faults.startOutage(c.cluster.GetNode(source)))
			}
		}
		nodeCount := len(c.cluster.GetNodes())
		controllers := []*harness.ClientTask{c.cluster.Spawn(func() { c.reachGoal(goal) })}
		if c.drawBool(0.3) {
			controllers = append(controllers, c.cluster.Spawn(func() { c.reachGoal(goal) }))
		}
		for _, controller := range controllers {
			controller.Wait()
		}
		if goal.Change.AddsNode() && len(c.cluster.GetNodes()) == nodeCount {
			c.startNewNode()
		}
		c.reachedCount++
	}
}

// listSources returns the nodes from which goal takes replicas, as far as it names them.
func listSources(layout *topology.Topology, goal membership.Goal) []ident.NodeID {
	switch {
	case goal.Change.Kind == topology.ChangeRemoveNode:
		return []ident.NodeID{layout.FindNode(goal.Change.Node).ID}
	case goal.Change.Kind == topology.ChangeRemoveSite:
		return layout.FindSite(goal.Change.Site).Nodes
	case goal.Source != "":
		return []ident.NodeID{layout.FindNode(goal.Source).ID}
	default:
		return nil
	}
}

// drawGoal returns a goal that is possible in layout. The zero value is a rebalance.
func (c *changer) drawGoal(layout *topology.Topology) membership.Goal {
	c.nameCount++
	name, node := fmt.Sprintf("added-%d", c.nameCount), drawElement(c.generator, layout.ListMembers()...)
	sites := c.listLiveSites()
	var change topology.Change
	switch choice := c.IntN(12); {
	case choice == 0:
		order := c.Perm(len(sites))
		change = topology.Change{Kind: topology.ChangeAddSite, Site: name, Node: name, ShardCount: uint32(c.drawInt(1, 2)), CoordinatorCount: 1,
			ReplicaSites: [...]string{sites[order[0]].Name, sites[order[1]].Name}}
	case choice < 3:
		// The first site is the home of the topology's record.
		change = topology.Change{Kind: topology.ChangeAddNode, Node: name, Site: layout.Sites[drawElement(c.generator, 0, c.IntN(len(layout.Sites)))].Name}
	case choice == 3:
	case choice == 4 && len(sites) > topology.ReplicaCount:
		change = topology.Change{Kind: topology.ChangeRemoveSite, Site: layout.Sites[node.Site].Name}
	case choice < 7 && isReplaceable(layout, node.ID):
		change = topology.Change{Kind: topology.ChangeRemoveNode, Node: node.Name}
	default:
		return c.drawMove(layout, node)
	}
	return membership.Goal{Change: change}
}

// isReplaceable reports that layout has enough sites without the node.
func isReplaceable(layout *topology.Topology, id ident.NodeID) bool {
	sites := map[int]bool{}
	for _, node := range layout.ListMembers() {
		if node.ID != id {
			sites[node.Site] = true
		}
	}
	return len(sites) >= topology.ReplicaCount
}

// drawMove often repeats a group, so that replicas return to nodes that have deleted them.
func (c *changer) drawMove(layout *topology.Topology, target topology.Node) membership.Goal {
	if c.movedGroup == 0 || c.drawBool(0.5) {
		c.movedGroup = drawElement(c.generator, layout.Groups...).ID
	}
	group := layout.GetGroup(c.movedGroup)
	goal := membership.Goal{Change: topology.Change{Kind: topology.ChangeMoveReplica, Group: group.Name, Node: target.Name}}
	placement := group.Descriptor.Placement
	source := drawElement(c.generator, placement...)
	if index := layout.FindSiteIndex(placement, target.Site); index >= 0 {
		source = placement[index]
	}
	if source != target.ID {
		goal.Source = layout.GetNode(source).Name
	}
	return goal
}

// reachGoal takes each step at a random node, with the topology that this node knows.
func (c *changer) reachGoal(goal membership.Goal) {
	for ; ; c.cluster.Sleep(c.drawDuration(time.Millisecond, 200*time.Millisecond)) {
		node := c.drawNode()
		if !node.IsRunning() {
			continue
		}
		c.startAwaitedNode(node.GetEngine())
		layout := node.GetEngine().GetTopology()
		progress, err := membership.Controller{Self: node.GetID(), Topology: layout, Cluster: controlledCluster{c, node.GetEngine(), node}}.Advance(goal)
		c.cluster.Tracef("topology step at node %d in version %d: %+v", node.GetID(), layout.GetVersion(), progress)
		if err != nil && layout.GetNode(node.GetID()).IsRemoved {
			continue
		}
		if err != nil {
			c.cluster.Failf("goal %+v failed: %v", goal, err)
		}
		if err != nil || progress.IsDone {
			return
		}
	}
}

// startAwaitedNode is the operator's reaction to a leader that waits only for the node that is being added. The leader
// cannot know that this node has never run.
func (c *changer) startAwaitedNode(node *engine.Engine) {
	status := node.GetStatus()
	for _, group := range status.Groups {
		awaited := status.Progress[group.Group].AwaitedWitnesses
		if !c.faults.isActive && len(awaited) == 1 && int(awaited[0]) > len(c.cluster.GetNodes()) {
			c.startNewNode()
		}
	}
}

// startNewNode starts the last node of the topology. If it starts a site, the workload gets records there.
func (c *changer) startNewNode() {
	layout := c.faults.buildClusterFile()
	node := c.cluster.AddNode(layout)
	c.faults.nodes[node] = &nodeFaults{}
	node.Start()
	for _, shard := range layout.Sites[layout.GetNode(node.GetID()).Site].Shards {
		if layout.GetGroup(shard).Source == 0 && !slices.Contains(c.shards, shard) {
			c.shards = append(c.shards, shard)
			c.records.unpaired = slices.Insert(c.records.unpaired, 0, c.records.addRecord("r", shard))
		}
	}
}

func (w *workload) runTopologyProcedure(a *activity.Activity, arguments []byte) ([]byte, error) {
	w.cleanup.topologyTransactions[a.GetTransactionID()] = true
	return membership.RunProcedure(a, arguments)
}

// controlledCluster implements membership.Cluster for one step, which node takes. Only the transaction takes time.
type controlledCluster struct {
	*changer
	*engine.Engine
	node *harness.Node
}

func (c controlledCluster) isReachable(id ident.NodeID) bool {
	return int(id) <= len(c.cluster.GetNodes()) && c.cluster.GetNode(id).IsRunning() &&
		!c.cluster.GetLink(c.node.GetID(), id).IsBlocked() && !c.cluster.GetLink(id, c.node.GetID()).IsBlocked()
}

func (c controlledCluster) FetchState(id ident.NodeID) *membership.NodeState {
	if !c.isReachable(id) {
		return nil
	}
	return GetNodeState(c.cluster.GetNode(id))
}

// GetNodeState returns what a running node tells a controller.
func GetNodeState(node *harness.Node) *membership.NodeState {
	status := node.GetEngine().GetStatus()
	state := &membership.NodeState{Version: status.Topology.GetVersion(), Creator: status.Creator,
		Replicas: map[ident.GroupID]membership.ReplicaState{}}
	for _, group := range status.Groups {
		step := status.Steps[group.Group]
		state.Replicas[group.Group] = membership.ReplicaState{Role: group.Role, Epoch: group.Epoch, WaitReason: step.WaitReason, NeedsHandover: step.NeedsHandover}
	}
	return state
}

func (c controlledCluster) RunTransaction(request *protocol.Request) *txerror.Error {
	return c.node.Submit(request).WaitForResponse().Err
}

// mergeTopology receives each topology that a node adopts, and fails if two nodes disagree on a version or an epoch.
func (i *injector) mergeTopology(node ident.NodeID, adopted *topology.Topology) {
	previous := i.topology
	if i.hasLostChange(node, adopted) {
		if _, err := previous.MergeChanges(adopted.Changes[:i.keptVersion]); err != nil {
			i.cluster.Failf("node %d: %v", node, err)
		}
		return
	}
	next, err := previous.MergeChanges(adopted.Changes)
	if err != nil {
		i.cluster.Failf("node %d: %v", node, err)
		return
	}
	// No member pulls from a removed node, so a descriptor that only such a node has kept is lost with the quorum's disks.
	mayBeLost := func(group ident.GroupID) bool {
		d := adopted.FindDescriptor(group)
		precedesLoss := d != nil && d.GetVersion() <= i.versionsAtLoss[group]
		return i.hasLostQuorum[group] && precedesLoss && int(node) <= len(next.Nodes) && next.GetNode(node).IsRemoved
	}
	i.topology = next.MergeDescriptors(func(group ident.GroupID) *topology.Descriptor {
		if mayBeLost(group) {
			return nil
		}
		return adopted.FindDescriptor(group)
	})
	if next != previous {
		i.stallStores(i.cluster.GetNodes()...)
	}
	for _, group := range adopted.Groups {
		d, known := &group.Descriptor, next.FindDescriptor(group.ID)
		if d.GetVersion() == known.GetVersion() && fmt.Sprint(*d) != fmt.Sprint(*known) {
			i.cluster.Failf("node %d has descriptor %+v of group %d, and another node %+v", node, *d, group.ID, *known)
		}
		for _, member := range d.ListMembers() {
			i.memberships[groupMember{group.ID, member}] = true
		}
		if d.GetVersion() > known.GetVersion() && !mayBeLost(group.ID) {
			i.descriptorCount++
			i.disturbMembers(d)
		}
	}
}

// buildClusterFile returns the topology with every change and no logged descriptor.
func (i *injector) buildClusterFile() *topology.Topology {
	return i.buildLayout(i.topology.GetVersion())
}

// buildLayout returns the topology with the changes up to version and no logged descriptor.
func (i *injector) buildLayout(version int) *topology.Topology {
	layout, err := i.topology.GetInitial().ApplyChanges(i.topology.Changes[:version]...)
	if err != nil {
		i.cluster.Failf("the committed changes are invalid: %v", err)
		return i.topology
	}
	return layout
}

// recordLostQuorums precedes the loss of the disks of failedNodes. No node may then have the last descriptors of a group
// with two present or former members among them. A node that starts reports its own.
func (i *injector) recordLostQuorums(failedNodes []ident.NodeID, isPowerLoss bool) {
	i.hasLostQuorum, i.versionsAtLoss = map[ident.GroupID]bool{}, map[ident.GroupID]uint64{}
	for _, group := range i.topology.Groups {
		members := slices.DeleteFunc(slices.Clone(failedNodes), func(id ident.NodeID) bool { return !i.memberships[groupMember{group.ID, id}] })
		i.hasLostQuorum[group.ID], i.versionsAtLoss[group.ID] = len(members) > 1, group.Descriptor.GetVersion()
	}
	previous := i.topology
	i.topology = i.buildClusterFile().MergeDescriptors(func(group ident.GroupID) *topology.Descriptor {
		if i.hasLostQuorum[group] {
			return nil
		}
		return previous.FindDescriptor(group)
	})
	for _, node := range i.cluster.GetNodes() {
		if !node.IsStopped() && !isPowerLoss && !slices.Contains(failedNodes, node.GetID()) {
			i.mergeTopology(node.GetID(), node.GetEngine().GetTopology())
		}
	}
}

// forgetLostChanges follows a forced recovery that has lost commits of the topology's shard. A change that no running member
// has may be one of them, and another may then take its version. A removed node takes no part in a recovery.
func (i *injector) forgetLostChanges() {
	for _, node := range i.cluster.GetNodes() {
		if !node.IsStopped() && !i.topology.GetNode(node.GetID()).IsRemoved {
			i.keptVersion = max(i.keptVersion, node.GetEngine().GetTopology().GetVersion())
		}
	}
	i.lossyGeneration = findLatestGeneration(i.cluster)
	i.topology = i.buildLayout(i.keptVersion).MergeDescriptors(i.topology.FindDescriptor)
}

// hasLostChange reports that the node is in a generation before lossyGeneration, and has a change that this has lost.
func (i *injector) hasLostChange(node ident.NodeID, adopted *topology.Topology) bool {
	return i.lossyGeneration.IsValid() && adopted.GetVersion() > i.keptVersion &&
		i.lossyGeneration.Supersedes(i.cluster.GetNode(node).GetDisk().GetState().Generation)
}

// disturbMembers may start faults at the members of a new descriptor.
func (i *injector) disturbMembers(d *topology.Descriptor) {
	members := slices.DeleteFunc(d.ListMembers(), func(id ident.NodeID) bool { return int(id) > len(i.cluster.GetNodes()) })
	i.stallStores(i.cluster.GetNode(drawElement(i.generator, members...)))
	i.scheduleFaults(changeFaultProbability, 300*time.Millisecond, members...)
}

// stallStores lets nodes use a version or a descriptor that a crash then loses.
func (i *injector) stallStores(nodes ...*harness.Node) {
	for _, node := range nodes {
		if i.isActive && i.drawBool(storeStallProbability) {
			node.StallStore(i.drawDuration(20*time.Millisecond, 3*time.Second))
		}
	}
}

type groupMember struct {
	group ident.GroupID
	node  ident.NodeID
}

// mayLoseDisk reports that no group would then have two present or former members with lost disks, which F10 does not tolerate.
func (i *injector) mayLoseDisk(target ident.NodeID) bool {
	for _, other := range i.cluster.GetNodes() {
		sharesGroup := func(group topology.Group) bool {
			return i.memberships[groupMember{group.ID, target}] && i.memberships[groupMember{group.ID, other.GetID()}]
		}
		if other.GetID() != target && i.hasLostDisk(other) && slices.ContainsFunc(i.topology.Groups, sharesGroup) {
			return false
		}
	}
	return true
}

// hasNewestTopology reports that layout has every change and descriptor that any node has had.
func (i *injector) hasNewestTopology(layout *topology.Topology) bool {
	return layout.GetVersion() == i.topology.GetVersion() && layout.MergeDescriptors(i.topology.FindDescriptor) == layout
}

// findUnreplacedGroup describes a group that has absent as a member or lacks three voters on distinct sites, or returns "".
func (i *injector) findUnreplacedGroup(absent ident.NodeID) string {
	for _, group := range i.topology.Groups {
		if d := &group.Descriptor; d.HasMember(absent) || !d.IsStable() || !i.topology.HasDistinctSites(d.Voters) {
			return fmt.Sprintf("group %d has descriptor %+v", group.ID, *d)
		}
	}
	return ""
}

// findStaleNode describes a group that differs from its placement, a node that lacks the newest topology, or one
// that stores data of a group which it does not host, or returns "".
func (i *injector) findStaleNode() string {
	layout := i.topology
	for _, group := range layout.Groups {
		if !group.Descriptor.IsPlaced() || !layout.HasDistinctSites(group.Replicas) {
			return fmt.Sprintf("group %d has descriptor %+v", group.ID, group.Descriptor)
		}
	}
	for _, node := range i.cluster.GetNodes() {
		if !i.hasNewestTopology(node.GetEngine().GetTopology()) {
			return fmt.Sprintf("node %d lacks a change or a descriptor", node.GetID())
		}
		for _, group := range layout.Groups {
			if !slices.Contains(group.Replicas, node.GetID()) && node.HasStoredGroup(group.ID) {
				return fmt.Sprintf("node %d still stores group %d", node.GetID(), group.ID)
			}
		}
	}
	return ""
}
