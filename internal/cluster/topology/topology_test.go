package topology

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

func newSites(siteCount, nodeCount int) []SiteSpec {
	sites := make([]SiteSpec, siteCount)
	for index := range sites {
		sites[index].Name = fmt.Sprint("site", index)
		for node := range nodeCount {
			sites[index].Nodes = append(sites[index].Nodes, fmt.Sprint("node", index, "-", node))
		}
	}
	return sites
}

func getZeroRoundTrip(int, int) time.Duration { return 0 }

func buildTopology(t rapid.TB, sites []SiteSpec, getRoundTrip func(from, to int) time.Duration) *Topology {
	cluster, err := Build(sites, getRoundTrip)
	if err != nil {
		t.Fatal(err)
	}
	return cluster
}

func TestReplicasAreAtHomeAndOnNearestSites(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		positions := rapid.SliceOfN(rapid.IntRange(0, 9), ReplicaCount, 9).Draw(t, "positions")
		getRoundTrip := func(from, to int) time.Duration { return time.Duration(positions[from] - positions[to]).Abs() }
		cluster := buildTopology(t, newSites(len(positions), rapid.IntRange(1, 3).Draw(t, "nodeCount")), getRoundTrip)
		for _, group := range cluster.Groups {
			var sites []int
			for _, node := range group.Replicas {
				sites = append(sites, cluster.GetNode(node).Site)
			}
			if sites[0] != group.Site || len(slices.Compact(slices.Sorted(slices.Values(sites)))) != ReplicaCount {
				t.Fatalf("group %s is on sites %v", group.Name, sites)
			}
			for other := range positions {
				for rank := 1; rank < ReplicaCount; rank++ {
					if !slices.Contains(sites[:rank], other) && getRoundTrip(group.Site, other) < getRoundTrip(group.Site, sites[rank]) {
						t.Fatalf("group %s is on sites %v, and site %d is nearer", group.Name, sites, other)
					}
				}
			}
		}
	})
}

func TestEqualRoundTripsSpreadReplicasEvenly(t *testing.T) {
	replicaCounts := map[ident.NodeID]int{}
	for _, group := range buildTopology(t, newSites(8, 2), getZeroRoundTrip).Groups {
		for _, node := range group.Replicas {
			if replicaCounts[node]++; replicaCounts[node] > 2*ReplicaCount {
				t.Fatalf("node %d has more than %d replicas", node, 2*ReplicaCount)
			}
		}
	}
}

func TestBuildRefusesInvalidSites(t *testing.T) {
	for expected, third := range map[string][]SiteSpec{
		"site count 2":        nil,
		`site name "site0"`:   {{Name: "site0", Nodes: []string{"n"}}},
		`site name ""`:        {{Nodes: []string{"n"}}},
		"has 0 nodes":         {{Name: "s"}},
		"-1 shards":           {{Name: "s", Nodes: []string{"n"}, ShardCount: -1}},
		`node name "node0-0"`: {{Name: "s", Nodes: []string{"node0-0"}}},
	} {
		if _, err := Build(append(newSites(2, 1), third...), getZeroRoundTrip); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Build returned %v, expected an error with %q", err, expected)
		}
	}
}

func TestLocateKeySpreadsSequentialNames(t *testing.T) {
	const keyCount = 24_000
	cluster := buildTopology(t, newSites(3, 4), getZeroRoundTrip)
	for site, shardCount := range map[string]int{"": 12, "site1": 4} {
		counts := map[ident.GroupID]int{}
		for index := range keyCount {
			counts[cluster.LocateKey(site, fmt.Sprint("voyage/", index))]++
		}
		for shard, count := range counts {
			if group := cluster.GetGroup(shard); group.Role != RoleShard || (site != "" && group.Site != 1) || count > keyCount/shardCount*11/10 {
				t.Errorf("group %s has %d of the %d keys of site %q", group.Name, count, keyCount, site)
			}
		}
	}
	if cluster.LocateKey("unknown", "key") != 0 || cluster.GetGroup(0) != nil || cluster.GetGroup(25) != nil ||
		cluster.GetNode(0) != nil || cluster.GetNode(13) != nil {
		t.Error("an unknown site, group or node was found")
	}
}

func TestGetRingRoundTrip(t *testing.T) {
	for to, expected := range []time.Duration{0, 10, 20, 30, 20, 10} {
		if forward, back := GetRingRoundTrip(0, to, 6, 10, 30), GetRingRoundTrip(to, 0, 6, 10, 30); forward != expected || back != expected {
			t.Errorf("the round trips to site %d are %d and %d, expected %d", to, forward, back, expected)
		}
	}
}

func TestBuildGivesEachNodeOneShardReplicaWithThreeNodesPerShard(t *testing.T) {
	const siteCount, shardCount = 5, 4
	sites := make([]SiteSpec, siteCount)
	for index := range sites {
		sites[index] = SiteSpec{Name: fmt.Sprint("site-", index), ShardCount: shardCount}
		for number := range ReplicaCount * shardCount {
			sites[index].Nodes = append(sites[index].Nodes, fmt.Sprintf("node-%d-%d", index, number))
		}
	}
	layout, err := Build(sites, func(int, int) time.Duration { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range layout.Nodes {
		shards := slices.DeleteFunc(layout.ListHostedGroups(node.ID), func(group *Group) bool { return group.Role != RoleShard })
		if len(shards) != 1 {
			t.Errorf("node %s hosts %d shard replicas, expected 1", node.Name, len(shards))
		}
	}
}
