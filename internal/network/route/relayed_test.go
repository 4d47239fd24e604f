package route_test

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

func TestRelayedReplicaThatAnswersIsProbedWithoutBackoff(t *testing.T) {
	f := newFixture(t)
	f.IsRelayed = true
	f.ConnectTo(f.home)
	f.ConnectTo(f.successor)
	f.dispatchMessage()
	early, late := f.runFor(400*time.Millisecond, true), f.runFor(200*time.Millisecond, true)
	if early != 0 || late != 4 {
		t.Errorf("a follower that answers got %d probes in 400 ms and %d in the next 200, expected 0 and 4", early, late)
	}
}

func TestProbesToSilentRelayedReplicaBackOff(t *testing.T) {
	for isRelayed, expectedCount := range map[bool]int{false: 20, true: 3} {
		f := newFixture(t)
		f.IsRelayed = isRelayed
		f.ConnectTo(f.home)
		probeCount := 0
		for range 20 {
			f.AdvanceClock(50 * time.Millisecond)
			f.Routes.Probe(environmenttest.Shard)
			if len(f.DeliverTo(f.home)) > 0 {
				probeCount++
			}
		}
		if probeCount != expectedCount {
			t.Errorf("isRelayed %t: %d probes in 1 s, expected %d", isRelayed, probeCount, expectedCount)
		}
	}
}

func TestFirstContactProbesFollowers(t *testing.T) {
	f := newFixture(t)
	f.Routes.SetHasRelays(true)
	f.ConnectTo(f.successor)
	f.dispatchMessage()
	early, late := f.runFor(350*time.Millisecond, true), f.runFor(200*time.Millisecond, true)
	if early != 0 || late == 0 {
		t.Errorf("while the link to the leader connects, a follower got %d probes in 350 ms and %d in the next 200", early, late)
	}
}

func TestFirstCallOpensOneLinkOfItsSite(t *testing.T) {
	var sites []topology.SiteSpec
	for _, name := range []string{"a", "b", "c"} {
		sites = append(sites, topology.SiteSpec{Name: name, Nodes: []string{name + "1", name + "2", name + "3"}, ShardCount: 3, CoordinatorCount: 1})
	}
	layout, err := topology.Build(sites, func(int, int) time.Duration { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		hasRelays     bool
		group         ident.GroupID
		expectedCount int
	}{
		"shard of another site": {true, layout.Sites[1].Shards[1], 3},
		"without relays":        {false, layout.Sites[1].Shards[1], 1},
		"shard of the own site": {true, layout.Sites[0].Shards[1], 1},
		"coordinator":           {true, layout.Sites[1].Coordinators[0], 1},
	} {
		node, m := environmenttest.NewClusterNode(layout, 1, 10), &message{}
		node.Routes.SetHasRelays(c.hasRelays)
		node.Routes.Dispatch(&m.delivery, c.group, m)
		frames := node.TakeFrames()
		hasOtherSite := slices.ContainsFunc(frames, func(frame environmenttest.Frame) bool {
			return layout.GetNode(frame.To).Site != layout.GetGroup(c.group).Site
		})
		if len(frames) != c.expectedCount || hasOtherSite {
			t.Errorf("%s: %d handshakes, hasOtherSite %t; expected %d, all to the group's site", name, len(frames), hasOtherSite, c.expectedCount)
		}
	}
}
