package membership

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

func TestRebalanceRequestsTheFewestMovesAtOnce(t *testing.T) {
	c := newFakeCluster(t, "a", "b", "c")
	// Node a1 keeps 2 of 4 home shards, its home coordinator, 3 of 8 other shards and 1 of 2 other coordinators.
	if first, later := len(c.takeStep(Goal{}).Requested), c.reachGoal(Goal{}); first != 8 || later != 0 {
		t.Errorf("the first step requested %d moves and the later ones %d, expected 8 and 0", first, later)
	}
	loads := measureLoads(c.layout, (*topology.Descriptor).ListMembers)
	for _, class := range replicaClasses {
		var counts []int
		for _, id := range c.layout.Sites[0].Nodes {
			counts = append(counts, len(loads[id-1].groups[class]))
		}
		if slices.Max(counts)-slices.Min(counts) > 1 {
			t.Errorf("replica counts of class %+v = %v", class, counts)
		}
	}
}

func TestRemovalAvoidsATargetThatStopsAnswering(t *testing.T) {
	c := newFakeCluster(t, "a", "b", "c")
	c.takeStep(newRemovalGoal("a1"))
	c.silences["a2"] = shortSilence
	c.reachGoal(newRemovalGoal("a1"))
	if count := len(c.layout.ListHostedGroups(c.layout.FindNode("a3").ID)); count != len(c.layout.Groups) || !c.layout.FindNode("a1").IsRemoved {
		t.Errorf("node a3 has %d replicas, and node a1 is %+v", count, c.layout.FindNode("a1"))
	}
}

func TestRemovedSiteKeepsItsShardsAndIsNotNeededByEmptyDisks(t *testing.T) {
	c := newFakeCluster(t, "a", "b", "c", "d", "e")
	c.reachGoal(Goal{})
	shard := c.layout.LocateKey("a", "record")
	c.silences = map[string]time.Duration{"a1": shortSilence, "a2": shortSilence, "a3": shortSilence}
	c.reachGoal(Goal{Change: topology.Change{Kind: topology.ChangeRemoveSite, Site: "a"}})
	if len(c.layout.Sites[0].Nodes) > 0 || c.layout.LocateKey("a", "record") != shard {
		t.Errorf("site a is %+v, expected no node and shard %d for its record", c.layout.Sites[0], shard)
	}
	restarted, err := c.layout.GetInitial().ApplyChanges(c.layout.Changes...)
	if err != nil {
		t.Fatal(err)
	}
	for _, group := range slices.Concat(c.layout.Groups, restarted.Groups) {
		if c.layout.FindSiteIndex(group.Replicas, 0) >= 0 || !group.Descriptor.IsStable() || !c.layout.HasDistinctSites(group.Replicas) {
			t.Errorf("descriptor of %s = %+v, expected three voters on distinct, remaining sites", group.Name, group.Descriptor)
		}
	}
}

func TestMoveWaitsForTheTargetTheOtherVotersAndTheHandover(t *testing.T) {
	c, goal := newFakeCluster(t, "a", "b", "c"), newMoveGoal("a2")
	c.hasNoTopologyShard, c.holding = true, "a1"
	for _, name := range []string{"a2", "c1"} {
		c.silences[name] = shortSilence
		c.requireWait(goal, "node "+name+" does not answer")
		clear(c.silences)
	}
	c.requireWait(goal, "a/shard-1: node a1 is handing over")
	goal.SkipsHandover = true
	c.reachGoal(goal)
	c.requireVoters("a/shard-1", "a2", "b1", "c1")
}

func TestMoveToAnotherSiteAndItsUndoing(t *testing.T) {
	c := newFakeCluster(t, "a", "b", "c", "d", "e")
	c.reachGoal(newMoveGoal("d1"))
	c.requireVoters("a/shard-1", "a1", "b1", "d1")
	goal := newMoveGoal("e1")
	goal.Source, c.lagging = "a1", "e1"
	c.requireWait(goal, "the replica on e1 is catching up")
	c.reachGoal(newMoveGoal("a1"))
	c.requireVoters("a/shard-1", "a1", "b1", "d1")
	c.lagging = ""
	c.reachGoal(goal)
	c.requireVoters("a/shard-1", "e1", "b1", "d1")
}

func TestNewSiteWaitsForItsFollowers(t *testing.T) {
	c := newFakeCluster(t, "a", "b", "c")
	c.silences["c1"] = shortSilence
	c.requireWait(Goal{Change: topology.Change{Kind: topology.ChangeAddSite, Site: "d", Node: "d1", ShardCount: 1, CoordinatorCount: 1,
		ReplicaSites: [...]string{"b", "c"}}}, "node c1 does not answer")
}

// unconfirmedCluster has nodes that have not confirmed their topology.
type unconfirmedCluster struct{ *fakeCluster }

func (c unconfirmedCluster) FetchState(id ident.NodeID) *NodeState {
	state := c.fakeCluster.FetchState(id)
	state.IsUnconfirmed = true
	return state
}

func TestNewSiteWaitsForConfirmedTopology(t *testing.T) {
	c := newFakeCluster(t, "a", "b", "c")
	progress, err := Controller{Topology: c.layout, Cluster: unconfirmedCluster{c}}.Advance(Goal{Change: topology.Change{
		Kind: topology.ChangeAddSite, Site: "d", Node: "d1", ShardCount: 1, CoordinatorCount: 1, ReplicaSites: [...]string{"b", "c"}}})
	if err != nil || !strings.Contains(progress.WaitReason, "has not confirmed its topology") {
		t.Errorf("progress = %+v, %v; expected a wait for the followers' confirmation", progress, err)
	}
}

func TestStaleControllerNeitherCommitsNorFinishesNorFails(t *testing.T) {
	c := newFakeCluster(t, "a", "b", "c")
	stale := Controller{Topology: c.layout.GetInitial(), Cluster: c}
	for _, goal := range []Goal{{}, newMoveGoal("a2"), {Change: topology.Change{Kind: topology.ChangeAddNode, Site: "b", Node: "b2"}}} {
		if progress, err := stale.Advance(goal); err != nil || !strings.Contains(progress.WaitReason, "stale version") {
			t.Errorf("Advance(%+v) = %+v, %v", goal, progress, err)
		}
	}
	stale.Topology = c.layout
	c.reachGoal(newMoveGoal("a2"))
	for _, goal := range []Goal{newMoveGoal("a1"), newRemovalGoal("a2")} {
		if progress, err := stale.Advance(goal); err != nil || progress.WaitReason == "" {
			t.Errorf("Advance(%+v) with an old descriptor = %+v, %v", goal, progress, err)
		}
	}
}

func TestImpossibleGoalsFail(t *testing.T) {
	c := newFakeCluster(t, "a", "b", "c")
	for expected, goal := range map[string]Goal{
		"site b would have no node":  newRemovalGoal("b1"),
		`"x" is not a member`:        newRemovalGoal("x"),
		`site "x" is unknown`:        {Change: topology.Change{Kind: topology.ChangeRemoveSite, Site: "x"}},
		`"a2" is empty or taken`:     {Change: topology.Change{Kind: topology.ChangeAddNode, Node: "a2", Site: "b"}},
		"is not a goal":              {Change: topology.Change{Kind: topology.ChangeRecordVoters}},
		"two replicas on site a":     {Change: newMoveGoal("a2").Change, Source: "b1"},
		"a3 is not in the placement": {Change: newMoveGoal("a2").Change, Source: "a3"},
		"a1 already has a replica":   {Change: newMoveGoal("a1").Change, Source: "b1"},
		`source node "x" is unknown`: {Change: newMoveGoal("a2").Change, Source: "x"},
	} {
		if _, err := (Controller{Topology: c.layout, Cluster: c}).Advance(goal); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Advance(%+v) error = %v, expected it to contain %q", goal, err, expected)
		}
	}
}

func TestRemovalKeepsTheSubstitutesOfASilentSite(t *testing.T) {
	c := newFakeCluster(t, "a", "b", "c", "d")
	c.reachGoal(Goal{})
	c.silences = map[string]time.Duration{"a1": longSilence, "a2": longSilence, "a3": longSilence}
	for _, name := range []string{"a1", "a2", "a3"} {
		c.reachGoal(newRemovalGoal(name))
	}
}

// unstartedCluster has replicas that never joined Raft.
type unstartedCluster struct {
	*fakeCluster
	replica ReplicaState
}

func (c unstartedCluster) FetchState(id ident.NodeID) *NodeState {
	state := c.fakeCluster.FetchState(id)
	for group := range state.Replicas {
		state.Replicas[group] = c.replica
	}
	return state
}

// restartedCluster has replicas in term 0. Those of restartedNode have not run since their groups' creation.
type restartedCluster struct {
	*fakeCluster
	restartedNode string
}

func (c restartedCluster) FetchState(id ident.NodeID) *NodeState {
	return unstartedCluster{c.fakeCluster, ReplicaState{HasBeenCurrent: c.layout.GetNode(id).Name != c.restartedNode}}.FetchState(id)
}

// The restarted follower may have committed with a1 before it lost its disk.
func TestOneFollowerDoesNotProveGroupUnstarted(t *testing.T) {
	for _, restartedNode := range []string{"b1", "c1"} {
		c := newFakeCluster(t, "a", "b", "c")
		c.silences["a1"] = shortSilence
		progress, err := Controller{Topology: c.layout, Cluster: restartedCluster{c, restartedNode}}.Advance(newRemovalGoal("a1"))
		if err != nil || progress.Change.Kind == topology.ChangeRecordVoters {
			t.Errorf("after a restart of %s: progress = %+v, %v; expected no replacement", restartedNode, progress, err)
		}
	}
}

func TestInitialVoterReplacedWithoutProof(t *testing.T) {
	for replica, expected := range map[ReplicaState]bool{{HasBeenCurrent: true}: true, {}: false, {HasBeenCurrent: true, Term: 1}: false} {
		c := newFakeCluster(t, "a", "b", "c")
		c.silences["a1"] = shortSilence
		progress, err := Controller{Topology: c.layout, Cluster: unstartedCluster{c, replica}}.Advance(newRemovalGoal("a1"))
		if isReplaced := progress.Change.Kind == topology.ChangeRecordVoters; err != nil || isReplaced != expected {
			t.Errorf("with the replicas %+v: progress = %+v, %v; expected a replacement: %t", replica, progress, err, expected)
		}
	}
}
