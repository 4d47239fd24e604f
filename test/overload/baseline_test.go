package overload

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/health"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

func TestDistortedRoundTripsLeaveNoNodeSlow(t *testing.T) {
	slowDownClock := func(rate float64, duration time.Duration) func(*fixture, *harness.Node) {
		return func(f *fixture, node *harness.Node) {
			node.GetClock().SetRate(rate)
			f.RunFor(duration)
			node.GetClock().SetRate(1)
		}
	}
	for name, injectFault := range map[string]func(*fixture, *harness.Node){
		"pauses": func(f *fixture, node *harness.Node) {
			for range 60 {
				node.Pause()
				f.RunFor(200 * time.Millisecond)
				node.Resume()
				f.RunFor(120*time.Millisecond + f.DrawDuration(80*time.Millisecond))
			}
		},
		"almost stopped clock": func(f *fixture, node *harness.Node) {
			// Only a peer that answers at once gives such a clock a positive round trip.
			load := f.startLoad(100, func() *txerror.Error { return f.runHotQuote(0) })
			for range 8 {
				slowDownClock(0.05, 8*time.Second)(f, node)
				f.RunFor(time.Second)
			}
			load.SetRate(1)
		},
		"slow clock": slowDownClock(0.3, 40*time.Second),
		"restart with a slow clock": func(f *fixture, node *harness.Node) {
			node.Crash(false)
			node.Start()
			slowDownClock(0.3, 4*time.Second)(f, node)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, 5, false, withUniformRoundTrip(t, 140*time.Millisecond))
			f.RunFor(2 * time.Second)
			injectFault(f, f.getHomeNode(0))
			f.RunFor(time.Minute)
			f.requireSlowCause(health.CauseNone)
			if status := f.getStatus(0); status.Health.OffloadRatio > 0 || f.getShardStatus(0).Leader != f.getHomeNode(0).GetID() {
				t.Errorf("the node's work has not returned: %+v", status.Health)
			}
		})
	}
}

func TestLastingDelayKeepsNodeSlow(t *testing.T) {
	f := startFixture(t, 5, false)
	f.RunFor(2 * time.Second)
	f.delayLinks(f.getHomeNode(0), 200*time.Millisecond)
	f.RunFor(2 * time.Minute)
	f.requireSlowCause(health.CauseNetwork)
}

func withUniformRoundTrip(t *testing.T, roundTrip time.Duration) func(*harness.Config) {
	return func(config *harness.Config) {
		config.GetRoundTrip = func(int, int) time.Duration { return roundTrip }
		var sites []topology.SiteSpec
		for _, site := range config.Topology.Sites {
			sites = append(sites, topology.SiteSpec{Name: site.Name, Nodes: []string{site.Name}, ShardCount: 1, CoordinatorCount: 1})
		}
		layout, err := topology.Build(sites, config.GetRoundTrip)
		if err != nil {
			t.Fatal(err)
		}
		*config.Topology = *layout
	}
}
