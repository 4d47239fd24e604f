package membership

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// The silences of a node that is suspected, and of one that is replaced.
const (
	shortSilence = 5 * time.Second
	longSilence  = time.Minute
)

// fakeCluster commits a change or a descriptor at once. A node is healthy unless a field names it.
type fakeCluster struct {
	t        *testing.T
	layout   *topology.Topology
	silences map[string]time.Duration
	// lagging never catches up, and holding hands over only on a request that skips the handover.
	lagging, holding string
	// yielded is the last node that handed over each group.
	yielded            map[ident.GroupID]ident.NodeID
	hasNoTopologyShard bool
}

// newFakeCluster returns sites with four shards each, on a line. Site a has three nodes, of which a2 and a3 are empty.
func newFakeCluster(t *testing.T, siteNames ...string) *fakeCluster {
	var sites []topology.SiteSpec
	for _, name := range siteNames {
		sites = append(sites, topology.SiteSpec{Name: name, Nodes: []string{name + "1"}, ShardCount: 4})
	}
	layout, err := topology.Build(sites, func(from, to int) time.Duration { return time.Duration(max(from-to, to-from)) })
	if err != nil {
		t.Fatal(err)
	}
	c := &fakeCluster{t: t, layout: layout, silences: map[string]time.Duration{}, yielded: map[ident.GroupID]ident.NodeID{}}
	for _, name := range []string{"a2", "a3"} {
		c.reachGoal(Goal{Change: topology.Change{Kind: topology.ChangeAddNode, Site: "a", Node: name}})
	}
	return c
}

func (c *fakeCluster) ProbeNode(id ident.NodeID) consensus.Liveness {
	silence := c.silences[c.layout.GetNode(id).Name]
	return consensus.Liveness{Silence: silence, IsAnswering: silence == 0, IsSuspected: silence >= shortSilence}
}

func (c *fakeCluster) newReconciler(id ident.GroupID) *Reconciler {
	d := c.layout.GetGroup(id).Descriptor
	r := &Reconciler{Topology: c.layout, Group: id, Probe: c.ProbeNode, ReplacementDelay: longSilence, MayAddLearner: true}
	r.Descriptor = d
	r.Current = slices.DeleteFunc(d.ListMembers(), func(node ident.NodeID) bool {
		return !c.ProbeNode(node).IsAnswering || c.layout.GetNode(node).Name == c.lagging
	})
	r.Leader = findNode(d.Voters, func(node ident.NodeID) bool { return slices.Contains(r.Current, node) && node != c.yielded[id] })
	return r
}

func (c *fakeCluster) commitDescriptor(id ident.GroupID, next topology.Descriptor) {
	next.Epoch++
	c.layout = c.layout.MergeDescriptors(func(group ident.GroupID) *topology.Descriptor {
		return map[ident.GroupID]*topology.Descriptor{id: &next}[group]
	})
}

// reconcileGroup takes one step, and returns its description or "" if the group waits.
func (c *fakeCluster) reconcileGroup(id ident.GroupID) string {
	r := c.newReconciler(id)
	step := r.PlanStep()
	if step.NeedsHandover && r.getName(r.Leader) != c.holding {
		c.yielded[id] = r.Leader
		return "handover"
	}
	if step.Next == nil {
		return ""
	}
	c.commitDescriptor(id, *step.Next)
	description := strings.Join(c.layout.GetNodeNames(step.Next.Voters), " ")
	for _, name := range c.layout.GetNodeNames(step.Next.Learners) {
		description += " +" + name
	}
	return description
}

// requireSteps reconciles a group until it waits. In expected, "+" marks a learner, and the last element is the wait reason.
func (c *fakeCluster) requireSteps(group string, expected ...string) {
	c.t.Helper()
	id := c.layout.FindGroup(group).ID
	var actual []string
	for step := c.reconcileGroup(id); step != "" && len(actual) < 20; step = c.reconcileGroup(id) {
		actual = append(actual, step)
	}
	if actual = append(actual, c.newReconciler(id).PlanStep().WaitReason); !slices.Equal(actual, expected) {
		c.t.Fatalf("steps of %s = %q, expected %q", group, actual, expected)
	}
}

func (c *fakeCluster) FetchState(id ident.NodeID) *NodeState {
	if !c.ProbeNode(id).IsAnswering {
		c.t.Errorf("the controller waits for the timeout of node %d", id)
	}
	state := &NodeState{Version: c.layout.GetVersion(), Creator: newCreator(c.layout.GetNode(id)),
		Replicas: map[ident.GroupID]ReplicaState{}}
	for _, group := range c.layout.ListHostedGroups(id) {
		replica := ReplicaState{Role: consensus.RoleFollower, Epoch: group.Descriptor.Epoch}
		if r := c.newReconciler(group.ID); r.Leader == id {
			step := r.PlanStep()
			replica.Role, replica.WaitReason, replica.NeedsHandover = consensus.RoleLeader, step.WaitReason, step.NeedsHandover
		}
		state.Replicas[group.ID] = replica
	}
	return state
}

func (c *fakeCluster) RequestPlacement(request consensus.PlacementRequest) {
	if request.SkipsHandover {
		c.holding = ""
	} else if next := c.layout.GetGroup(request.Group).Descriptor; slices.Equal(next.Placement, request.Previous) {
		next.Placement = request.Next
		c.commitDescriptor(request.Group, next)
	}
}

func (c *fakeCluster) RunTransaction(request *protocol.Request) *txerror.Error {
	if c.hasNoTopologyShard {
		return txerror.New(txerror.Unavailable, "no leader")
	}
	if int(request.Arguments[0]) != c.layout.GetVersion() {
		return txerror.New(txerror.Conflict, "stale version")
	}
	r := wire.Reader{Data: request.Arguments[1:]}
	r.GetUint() // The source of a split.
	changes, err := topologyrecord.DecodeChanges(r.Data)
	if err == nil {
		c.layout, err = c.layout.MergeChanges(changes)
	}
	if err != nil {
		c.t.Fatal(err)
	}
	return nil
}

func (c *fakeCluster) takeStep(goal Goal) Progress {
	c.t.Helper()
	progress, err := Controller{Topology: c.layout, Cluster: c}.Advance(goal)
	if err != nil {
		c.t.Fatal(err)
	}
	return progress
}

// pursueGoal alternates between the controller and the groups. It returns the last progress and the number of moves.
func (c *fakeCluster) pursueGoal(goal Goal) (progress Progress, moveCount int) {
	c.t.Helper()
	for stepCount := 0; stepCount < 40 && !progress.IsDone; stepCount++ {
		progress = c.takeStep(goal)
		moveCount += len(progress.Requested)
		for _, group := range c.layout.Groups {
			c.reconcileGroup(group.ID)
		}
	}
	return progress, moveCount
}

func (c *fakeCluster) reachGoal(goal Goal) (moveCount int) {
	c.t.Helper()
	progress, moveCount := c.pursueGoal(goal)
	if !progress.IsDone {
		c.t.Fatalf("progress of %+v = %+v, expected it to be done", goal, progress)
	}
	return moveCount
}

func (c *fakeCluster) requireWait(goal Goal, expected string) {
	c.t.Helper()
	if progress, _ := c.pursueGoal(goal); !strings.Contains(progress.WaitReason, expected) {
		c.t.Fatalf("progress = %+v, expected a wait for %q", progress, expected)
	}
}

func (c *fakeCluster) requireVoters(group string, expected ...string) {
	c.t.Helper()
	if d := c.layout.FindGroup(group).Descriptor; !d.IsPlaced() || fmt.Sprint(c.layout.GetNodeNames(d.Voters)) != fmt.Sprint(expected) {
		c.t.Fatalf("descriptor of %s = %+v, expected the voters and placement %q", group, d, expected)
	}
}

func newMoveGoal(node string) Goal {
	return Goal{Change: topology.Change{Kind: topology.ChangeMoveReplica, Group: "a/shard-1", Node: node}}
}

func newRemovalGoal(node string) Goal {
	return Goal{Change: topology.Change{Kind: topology.ChangeRemoveNode, Node: node}}
}

func newSiteGoal() Goal {
	return Goal{Change: topology.Change{Kind: topology.ChangeAddSite, Site: "d", Node: "d1", ShardCount: 1, CoordinatorCount: 1,
		ReplicaSites: [...]string{"b", "c"}}}
}

func newCreator(node *topology.Node) topology.Creator {
	return topology.Creator{Node: node.Name, Token: 100 + topology.Nonce(node.ID), Incarnation: 200 + topology.Nonce(node.ID)}
}
