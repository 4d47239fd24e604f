package membership

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// NodeState is what a node reports at one instant.
type NodeState struct {
	// Version is that of the node's topology.
	Version int
	// Creator identifies the node's data directory and process.
	Creator  topology.Creator
	Replicas map[ident.GroupID]ReplicaState
}

// ReplicaState describes one replica. A leader has the WaitReason and NeedsHandover of its last Step.
type ReplicaState struct {
	Role          consensus.Role
	Epoch         uint64
	WaitReason    string
	NeedsHandover bool
}

// Cluster is a Controller's access to the nodes. Its methods may block for a bounded time.
type Cluster interface {
	// FetchState returns nil if node does not answer.
	FetchState(node ident.NodeID) *NodeState
	// ProbeNode and RequestPlacement are those of a consensus.Host.
	ProbeNode(node ident.NodeID) consensus.Liveness
	RequestPlacement(request consensus.PlacementRequest)
	// RunTransaction returns nil if request has committed.
	RunTransaction(request *protocol.Request) *txerror.Error
}

// Progress is the result of one step. With neither IsDone nor WaitReason, the step has committed Change.
type Progress struct {
	IsDone bool
	Change topology.Change
	// Requested has the moves that the step asked groups for. A later step may repeat them.
	Requested []topology.Change
	// WaitReason says what must happen next.
	WaitReason string
	// IsHandover reports that a leader waits for its transactions before it hands over.
	IsHandover bool
}

// Controller takes one step from a committed topology, which need not be the newest. Several
// controllers may run at once, and any of them may stop at any time.
type Controller struct {
	// Self is the node that takes the step.
	Self     ident.NodeID
	Topology *topology.Topology
	Cluster  Cluster
	// CheckTopology, if not nil, may refuse the result of a change.
	CheckTopology func(*topology.Topology) error

	states map[ident.NodeID]*NodeState
}

// Advance requests the moves that goal needs, or commits one change. The caller repeats it, with the newest
// topology that it knows, until the result is done. An error reports that goal is impossible.
func (c Controller) Advance(goal Goal) (Progress, error) {
	if self := c.Topology.GetNode(c.Self); self != nil && self.IsRemoved {
		return c.confirmOwnRemoval(self, goal.Change)
	}
	goal.Change = goal.Change.GetGoal()
	c.states = map[ident.NodeID]*NodeState{}
	if goal.Change.Kind == topology.ChangeAddGroup {
		return c.advanceAddition(goal)
	}
	work, err := planner{self: c.Self, layout: c.Topology, probe: c.Cluster.ProbeNode}.planGoal(goal)
	if err == nil && len(work.moves)+len(work.awaited) > 0 {
		return c.advanceMoves(work, goal.SkipsHandover), nil
	}
	if err == nil && goal.Change.AddsNode() && len(work.changes) == 0 {
		// No transaction confirms it, because the groups may wait for the node, whose files the caller has yet to write.
		return Progress{IsDone: true}, nil
	}
	var next *topology.Topology
	if err == nil {
		next, err = c.applyChanges(work.changes)
	}
	if err != nil {
		return c.confirmError(goal, err)
	}
	if goal.Change.Kind == topology.ChangeMoveReplica {
		return c.confirmDescriptor(c.Topology.FindGroup(goal.Change.Group)), nil
	}
	if len(next.Groups) > len(c.Topology.Groups) {
		return c.addSite(goal, next)
	}
	if reason := c.checkRemovedNodes(next); reason != "" {
		return Progress{WaitReason: reason}, nil
	}
	return c.commitTopology(next), nil
}

// confirmOwnRemoval is the only step of a removed node, which can run no transaction.
func (c Controller) confirmOwnRemoval(self *topology.Node, change topology.Change) (Progress, error) {
	site := &c.Topology.Sites[self.Site]
	if change.Kind == topology.ChangeRemoveNode && change.Node == self.Name ||
		change.Kind == topology.ChangeRemoveSite && change.Site == site.Name && len(site.Nodes) == 0 {
		return Progress{IsDone: true}, nil
	}
	return Progress{}, fmt.Errorf("node %s is removed from the cluster; send the command to another node", self.Name)
}

// confirmError returns err unless a later version or descriptor exists, which may make goal possible.
func (c Controller) confirmError(goal Goal, err error) (Progress, error) {
	progress := c.commitTopology(c.Topology)
	if group := c.Topology.FindGroup(goal.Change.Group); progress.IsDone && group != nil && goal.Source != "" {
		progress = c.confirmDescriptor(group)
	}
	if progress.IsDone {
		return Progress{}, err
	}
	return progress, nil
}

func (c Controller) applyChanges(changes []topology.Change) (*topology.Topology, error) {
	next, err := c.Topology.ApplyChanges(changes...)
	if err == nil && c.CheckTopology != nil {
		err = c.CheckTopology(next)
	}
	return next, err
}

// fetchState asks a node at most once in a step, and not at all if that would take a timeout.
func (c Controller) fetchState(node ident.NodeID) *NodeState {
	if _, isFetched := c.states[node]; !isFetched && c.Cluster.ProbeNode(node).IsAnswering {
		c.states[node] = c.Cluster.FetchState(node)
	}
	return c.states[node]
}

// fetchLeader returns the state of the group's leader, or one with only a WaitReason.
func (c Controller) fetchLeader(group *topology.Group) ReplicaState {
	for _, node := range group.Descriptor.ListMembers() {
		if state := c.fetchState(node); state != nil && state.Replicas[group.ID].Role == consensus.RoleLeader {
			return state.Replicas[group.ID]
		}
	}
	return ReplicaState{WaitReason: "no leader answers"}
}

func describeWait(group *topology.Group, leader ReplicaState) string {
	return group.Name + ": " + cmp.Or(leader.WaitReason, "its descriptor is changing")
}

// confirmDescriptor is done if the group's leader has the controller's descriptor. It needs no other group.
func (c Controller) confirmDescriptor(group *topology.Group) Progress {
	leader := c.fetchLeader(group)
	if leader.Role == consensus.RoleLeader && leader.Epoch == group.Descriptor.Epoch {
		return Progress{IsDone: true}
	}
	return Progress{WaitReason: describeWait(group, leader)}
}

// advanceMoves requests every move whose target answers. Each group then works on its own.
func (c Controller) advanceMoves(work plan, skipsHandover bool) (progress Progress) {
	for _, m := range work.moves {
		if !c.Cluster.ProbeNode(m.target).IsAnswering {
			progress.WaitReason = cmp.Or(progress.WaitReason, describeSilence(c.Topology, m.target))
			continue
		}
		previous := m.group.Descriptor.Placement
		next := slices.Clone(previous)
		next[m.index] = m.target
		c.Cluster.RequestPlacement(consensus.PlacementRequest{Group: m.group.ID, Previous: previous, Next: next})
		progress.Requested = append(progress.Requested,
			topology.Change{Kind: topology.ChangeMoveReplica, Group: m.group.Name, Node: c.Topology.GetNode(m.target).Name})
	}
	for _, group := range work.awaited {
		leader, placement := c.fetchLeader(group), group.Descriptor.Placement
		progress.WaitReason = cmp.Or(progress.WaitReason, describeWait(group, leader))
		progress.IsHandover = progress.IsHandover || leader.NeedsHandover
		if leader.NeedsHandover && skipsHandover {
			c.Cluster.RequestPlacement(consensus.PlacementRequest{Group: group.ID, Previous: placement, Next: placement, SkipsHandover: true})
		}
	}
	if progress.WaitReason == "" {
		group := work.moves[0].group
		progress.WaitReason = describeWait(group, c.fetchLeader(group))
	}
	return progress
}

// checkRemovedNodes asks a node that next removes, because it may be in a descriptor that the controller lacks.
func (c Controller) checkRemovedNodes(next *topology.Topology) (waitReason string) {
	for _, node := range c.Topology.ListMembers() {
		if !next.GetNode(node.ID).IsRemoved {
			continue
		}
		if liveness := c.Cluster.ProbeNode(node.ID); !liveness.IsAnswering && !liveness.IsSuspected {
			return describeSilence(c.Topology, node.ID)
		}
		if state := c.fetchState(node.ID); state != nil && len(state.Replicas) > 0 {
			return fmt.Sprintf("node %s still has %d replicas", node.Name, len(state.Replicas))
		}
	}
	return ""
}

// commitTopology is done if next is the controller's version and no later one is committed.
func (c Controller) commitTopology(next *topology.Topology) Progress {
	if err := c.Cluster.RunTransaction(NewCommitRequest(c.Topology, next)); err != nil {
		return Progress{WaitReason: "the transaction on the topology failed: " + err.Message}
	}
	if next == c.Topology {
		return Progress{IsDone: true}
	}
	return Progress{Change: next.Changes[next.GetVersion()-1]}
}
