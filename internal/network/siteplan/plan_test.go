package siteplan

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// buildTopology gives each machine a shard and three nodes.
func buildTopology(t *testing.T, machineCounts ...int) *topology.Topology {
	var nodeCounts [][]int
	for _, machineCount := range machineCounts {
		nodeCounts = append(nodeCounts, slices.Repeat([]int{3}, machineCount))
	}
	return buildTopologyFromNodeCounts(t, nodeCounts...)
}

// buildTopologyFromNodeCounts gives each machine a shard. nodeCounts is indexed by site and machine.
func buildTopologyFromNodeCounts(t *testing.T, nodeCounts ...[]int) *topology.Topology {
	var sites []topology.SiteSpec
	for index, machines := range nodeCounts {
		site := topology.SiteSpec{Name: fmt.Sprint(index), ShardCount: len(machines),
			CoordinatorCount: topology.GetDefaultCoordinatorCount(len(machines))}
		for machineIndex, nodeCount := range machines {
			for range nodeCount {
				site.Nodes = append(site.Nodes, fmt.Sprint(index, "-", len(site.Nodes)))
				site.Machines = append(site.Machines, fmt.Sprint(machineIndex))
			}
		}
		sites = append(sites, site)
	}
	layout, err := topology.Build(sites, func(int, int) time.Duration { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	return layout
}

func TestRelaysAreFollowersOnMachinesWithoutCoordinators(t *testing.T) {
	plan := New(buildTopology(t, 8, 8, 8), 0)
	if actual, expected := plan.GetRelays(0), []ident.NodeID{11, 14, 17}; !slices.Equal(actual, expected) {
		t.Errorf("relays = %v, expected %v", actual, expected)
	}
}

func TestOnlySitesWithSeveralMachinesInLargeClustersHaveRelays(t *testing.T) {
	const machineCount = 8
	layout := buildTopology(t, 1, 2, 5)
	for maxDirectMachines, expected := range map[int][]int{machineCount: {0, 0, 0}, machineCount - 1: {0, 2, 3}} {
		for site, expectedCount := range expected {
			if relays := New(layout, maxDirectMachines).GetRelays(site); len(relays) != expectedCount {
				t.Errorf("maxDirectMachines=%d: site %d has relays %v, expected %d", maxDirectMachines, site, relays, expectedCount)
			}
		}
	}
}

func TestPathsAreSymmetricAndSpreadOverTheRelays(t *testing.T) {
	plan := New(buildTopology(t, 4, 2, 3, 5), 0)
	firstRelays := map[ident.NodeID]bool{}
	for site := 1; site <= 3; site++ {
		paths, reverse := plan.ListPaths(0, site), plan.ListPaths(site, 0)
		if len(paths) != RelaysPerSite || !slices.EqualFunc(paths, reverse, isReversePath) {
			t.Fatalf("the paths to site %d are %v, and back %v", site, paths, reverse)
		}
		firstRelays[paths[0].Egress] = true
	}
	if len(firstRelays) != RelaysPerSite {
		t.Errorf("the first paths use the relays %v, expected %d", firstRelays, RelaysPerSite)
	}
}

func isReversePath(left, right Path) bool {
	return left == Path{Egress: right.Ingress, Ingress: right.Egress}
}

func TestTwoDeadMachinesDisconnectNoSites(t *testing.T) {
	shapes := [][]int{{1, 1}, {2, 1}, {1, 3}, {2, 2}, {3, 3}, {1, 1, 1}, {1, 2, 1}, {2, 2, 2}, {1, 1, 1, 1}, {2, 2, 2, 2}, {3, 3, 3, 3, 3}}
	// With an odd len(shapes), six copies give each pair of shapes both orders and every offset modulo 2 and 3.
	layout := buildTopologyFromNodeCounts(t, slices.Repeat(shapes, 6)...)
	plan := New(layout, 0)
	checkPairsOfDeadMachines(t, layout, plan)
	var revisions Revisions
	for site := range layout.Sites {
		relays := slices.Concat(plan.ListCandidates(layout, site), plan.GetRelays(site))[:len(plan.GetRelays(site))]
		slices.Reverse(relays)
		revisions.Revise(site, relays[0], relays)
	}
	checkPairsOfDeadMachines(t, layout, plan.ApplyRevisions(layout, &revisions))
}

// checkPairsOfDeadMachines requires symmetric paths, of which one survives any two dead machines that are not a whole site.
func checkPairsOfDeadMachines(t *testing.T, layout *topology.Topology, plan Plan) {
	t.Helper()
	for from := range layout.Sites {
		for to := range from {
			if paths, reverse := plan.ListStandbyPaths(from, to), plan.ListStandbyPaths(to, from); !slices.EqualFunc(paths, reverse, isReversePath) {
				t.Fatalf("the standby paths from site %d to site %d are %v, and back %v", from, to, paths, reverse)
			}
			paths := slices.Concat(plan.ListPaths(from, to), plan.ListStandbyPaths(from, to))
			machines := slices.Concat(layout.ListMachines(from), layout.ListMachines(to))
			for index, machine := range machines {
				for _, otherMachine := range machines[:index] {
					deadNodes := slices.Concat(machine, otherMachine)
					isLive := func(id ident.NodeID) bool { return !slices.Contains(deadNodes, id) }
					hasLiveNodes := slices.ContainsFunc(layout.Sites[from].Nodes, isLive) && slices.ContainsFunc(layout.Sites[to].Nodes, isLive)
					if hasLiveNodes && !slices.ContainsFunc(paths, func(path Path) bool { return isLive(path.Egress) && isLive(path.Ingress) }) {
						t.Fatalf("dead nodes %v interrupt all paths %v from site %d to site %d", deadNodes, paths, from, to)
					}
				}
			}
		}
	}
}

func TestSitesOfEqualSizeHaveOnePathPerStandby(t *testing.T) {
	for machineCount := 2; machineCount <= 5; machineCount++ {
		if paths := New(buildTopology(t, machineCount, machineCount, machineCount), 0).ListStandbyPaths(0, 1); len(paths) != StandbysPerSite {
			t.Errorf("machineCount=%d: the standby paths are %v, expected %d", machineCount, paths, StandbysPerSite)
		}
	}
}

func TestRevisionsConvergeInAnyOrder(t *testing.T) {
	var first, second Revisions
	first.Revise(0, 1, []ident.NodeID{11, 14, 20})
	second.Revise(0, 4, []ident.NodeID{11, 14, 23})
	first.Revise(1, 25, []ident.NodeID{35, 38, 44})
	encoded := slices.Clone(first.GetEncoded())
	first.Merge(second.GetEncoded())
	second.Merge(encoded)
	layout := buildTopology(t, 8, 8, 8)
	actual := New(layout, 0).ApplyRevisions(layout, &first).GetRelays(0)
	if first.GetDigest() != second.GetDigest() || !slices.Equal(actual, []ident.NodeID{11, 14, 23}) {
		t.Errorf("digests %x and %x, relays %v; expected equal digests and the higher planner's relays", first.GetDigest(), second.GetDigest(), actual)
	}
}

func TestRevisionNamesOnlyMembersOfItsSite(t *testing.T) {
	var revisions Revisions
	revisions.Revise(0, 1, []ident.NodeID{20, 20, 30, 999, 0})
	revisions.Revise(7, 1, []ident.NodeID{1})
	layout := buildTopology(t, 8, 8, 8)
	actual, expected := New(layout, 0).ApplyRevisions(layout, &revisions).GetRelays(0), []ident.NodeID{20, 11, 14}
	if !slices.Equal(actual, expected) {
		t.Errorf("relays = %v, expected %v", actual, expected)
	}
}

func TestUnstartedNodesEnterPlan(t *testing.T) {
	layout := buildTopology(t, 8, 8, 8)
	expected := New(layout, 0)
	// The first address is that of an initial machine.
	for _, address := range []string{"3:1", "a:1", "b:1", "c:1", "d:1", "e:1"} {
		var err error
		if layout, err = layout.ApplyChanges(topology.Change{Kind: topology.ChangeAddNode, Site: "0", Node: address, PeerAddress: address}); err != nil {
			t.Fatal(err)
		}
		if plan := New(layout, 0); !slices.Equal(plan.GetRelays(0), expected.GetRelays(0)) || !slices.Equal(plan.GetStandbys(0), expected.GetStandbys(0)) {
			t.Fatalf("after node %s, the relays are %v and the standbys %v, expected %v and %v",
				address, plan.GetRelays(0), plan.GetStandbys(0), expected.GetRelays(0), expected.GetStandbys(0))
		}
	}
}
