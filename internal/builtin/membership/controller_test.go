package membership

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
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
	c.requireWait(newSiteGoal(), "node c1 does not answer")
}

func TestNewSiteStartsOnRunningNodesAndMovesHome(t *testing.T) {
	for silentNode, expected := range map[string][]string{"": {"b1", "c1", "a2"}, "a2": {"b1", "c1", "a3"}} {
		c := newFakeCluster(t, "a", "b", "c")
		c.silences[silentNode], c.silences["d1"] = shortSilence, longSilence
		goal := newSiteGoal()
		goal.Change.Creators[0].Node = "ignored"
		change := c.takeStep(goal).Change
		for index, name := range expected {
			if creator := newCreator(c.layout.FindNode(name)); change.Creators[index] != creator {
				t.Fatalf("creator %d is %+v, expected %+v", index, change.Creators[index], creator)
			}
		}
		if !c.takeStep(goal).IsDone {
			t.Fatal("the repeated goal is not done")
		}
		c.requireSteps("d/shard-1", "node d1 does not answer")
		clear(c.silences)
		c.reachGoal(Goal{})
		c.requireVoters("d/shard-1", "d1", "b1", "c1")
	}
}

func TestNewSiteReplacesOneOfThree(t *testing.T) {
	c := newFakeCluster(t, "a", "b", "c")
	c.silences = map[string]time.Duration{"a1": shortSilence, "a2": shortSilence, "a3": time.Millisecond}
	c.requireWait(newSiteGoal(), "no node on a third site has answered yet")
	c.silences["a3"] = shortSilence
	if progress := c.takeStep(newSiteGoal()); !progress.Change.HasCreators() {
		t.Fatalf("progress = %+v, expected the addition of the site", progress)
	}
	c.requireSteps("d/shard-1", "b1 c1 +d1", "d1 b1 c1", "")
}

// No topology change replaces a voter, because the group may have started with it.
func TestRemovalOfUnstartedSiteChangesNoInitialVoter(t *testing.T) {
	c := newFakeCluster(t, "a", "b", "c")
	c.silences["d1"] = longSilence
	c.reachGoal(newSiteGoal())
	version := c.layout.GetVersion()
	c.reachGoal(newRemovalGoal("d1"))
	if changes := c.layout.Changes[version:]; len(changes) != 1 || changes[0].Kind != topology.ChangeRemoveNode {
		t.Errorf("the removal has committed %v, expected only the removal of the node", changes)
	}
}

// leaderlessCluster has replicas that have no leader, and that execute no move.
type leaderlessCluster struct{ *fakeCluster }

func (leaderlessCluster) FetchState(ident.NodeID) *NodeState { return &NodeState{Version: 2} }

func (leaderlessCluster) RequestPlacement(consensus.PlacementRequest) {}

// A follower may have committed with a1 before it lost its disk.
func TestRemovalWaitsForGroupWithoutLeader(t *testing.T) {
	c := newFakeCluster(t, "a", "b", "c")
	c.silences["a1"] = shortSilence
	progress, err := Controller{Topology: c.layout, Cluster: leaderlessCluster{c}}.Advance(newRemovalGoal("a1"))
	if err != nil || !strings.Contains(progress.WaitReason, "no leader answers") {
		t.Errorf("progress = %+v, %v; expected a wait for a leader", progress, err)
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

// The groups may wait for the added node, which cannot start before the command has ended.
func TestCommittedAdditionNeedsNoTransaction(t *testing.T) {
	for _, goal := range []Goal{newSiteGoal(), {Change: topology.Change{Kind: topology.ChangeAddNode, Site: "a", Node: "a4"}}} {
		c := newFakeCluster(t, "a", "b", "c")
		if progress := c.takeStep(goal); !progress.Change.AddsNode() {
			t.Fatalf("progress = %+v, expected the commit of %s", progress, goal.Change)
		}
		c.hasNoTopologyShard = true
		if progress := c.takeStep(goal); !progress.IsDone {
			t.Errorf("progress = %+v after the commit of %s, expected IsDone", progress, goal.Change)
		}
	}
}

// The only node of a site is dead and has substitutes, and the operator has started another node there.
func TestRemovalAwaitsReplacingMachine(t *testing.T) {
	c := newFakeCluster(t, "a", "b", "c", "d")
	c.silences["b1"] = longSilence
	expectedCount := len(c.layout.ListHostedGroups(c.layout.FindNode("b1").ID))
	for attemptCount := 0; len(c.layout.ListHostedGroups(c.layout.FindNode("b1").ID)) > 0; attemptCount++ {
		if attemptCount == 10 {
			t.Fatal("setup: node b1 has no substitutes")
		}
		for index := range c.layout.Groups {
			c.reconcileGroup(c.layout.Groups[index].ID)
		}
	}
	c.reachGoal(Goal{Change: topology.Change{Kind: topology.ChangeAddNode, Site: "b", Node: "b2"}})
	// The second step precedes the groups' first reaction to the requests.
	c.takeStep(newRemovalGoal("b1"))
	c.takeStep(newRemovalGoal("b1"))
	c.reachGoal(newRemovalGoal("b1"))
	rebuilt, err := c.layout.GetInitial().ApplyChanges(c.layout.Changes...)
	if err != nil {
		t.Fatal(err)
	}
	for name, layout := range map[string]*topology.Topology{"running": c.layout, "rebuilt": rebuilt} {
		isNoVoter := func(group *topology.Group) bool { return !group.Descriptor.HasVoter(layout.FindNode("b2").ID) }
		if count := len(slices.DeleteFunc(layout.ListHostedGroups(layout.FindNode("b2").ID), isNoVoter)); count != expectedCount {
			t.Errorf("node b2 votes in %d groups of the %s cluster, expected %d", count, name, expectedCount)
		}
	}
}
