package overload

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/network/siteplan"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

func (f *fixture) countConnections() (counts []int) {
	for _, node := range f.GetNodes() {
		counts = append(counts, node.GetEngine().GetStatus().ConnectionCount)
	}
	return counts
}

// The harness also fails at any dial that the topology does not permit. The placement is fixed only for paused relays,
// because their replacement would need other connections.
func TestLateNodesDrawConnections(t *testing.T) {
	for _, siteCount := range []int{4, 10, 22} {
		for name, listPaused := range map[string]func(*fixture) []ident.NodeID{
			"leader": func(f *fixture) []ident.NodeID { return []ident.NodeID{f.getHomeNode(2).GetID()} },
			"relays": func(f *fixture) []ident.NodeID {
				plan := siteplan.New(f.layout, 0)
				return slices.Concat(plan.GetRelays(0), plan.GetRelays(2))
			},
		} {
			t.Run(fmt.Sprint(name, "/", siteCount), func(t *testing.T) {
				f := startFixture(t, siteCount, true, func(config *harness.Config) { config.Settings.IsPlacementFixed = name == "relays" })
				f.startBookings(50)
				f.RunFor(time.Second)
				before := f.countConnections()
				for _, id := range listPaused(f) {
					f.GetNode(id).StallProcessor(3 * time.Second)
				}
				f.RunFor(4 * time.Second)
				for index, count := range f.countConnections() {
					if limit := before[index] + len(f.layout.Sites[0].Nodes) - 1; count > limit {
						t.Errorf("node %d has %d connections, expected at most %d", index+1, count, limit)
					}
				}
			})
		}
	}
}

// The bookings have no retry, like holds. New ones may be refused until the frames take the standbys.
func TestLossOfAllRelaysAbortsNoTransaction(t *testing.T) {
	for name, sites := range map[string][]int{"near": {0}, "far": {3}, "both": {0, 3}} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, 6, true, func(config *harness.Config) { config.Settings.IsPlacementFixed = true })
			var aborts []*txerror.Error
			load := f.startLoad(100, func() *txerror.Error {
				err := f.runHotBooking(0)
				if err != nil && err.RetryAfter == 0 {
					aborts = append(aborts, err)
				}
				return err
			})
			f.RunFor(3 * time.Second)
			for _, site := range sites {
				for _, id := range siteplan.New(f.layout, 0).GetRelays(site) {
					f.GetNode(id).Crash(true)
				}
			}
			f.RunFor(6 * time.Second)
			if t.Log(load.Summarize(0, f.GetTime())); len(aborts) > 0 {
				t.Errorf("%d bookings have aborted, the first with: %v", len(aborts), aborts[0])
			}
			if summary := load.Summarize(f.GetTime()-4*time.Second, f.GetTime()); summary.ErrorRatio > 0 {
				t.Errorf("%s from 2s after the fault, expected no error", summary)
			}
			f.requireServiceLevel(load.Summarize(f.GetTime()-4*time.Second, f.GetTime()-time.Second))
		})
	}
}
