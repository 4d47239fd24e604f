package overload

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

// The bookings have no retry, like holds.
func TestRollingRestartAbortsTransaction(t *testing.T) {
	for relayCount, name := range []string{"no relay", "one relay", "two relays"} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, 6, relayCount > 0, func(config *harness.Config) {
				for index := range config.Topology.Sites {
					site := &config.Topology.Sites[index]
					site.Relays = site.Nodes[len(site.Nodes)-relayCount:]
				}
			})
			load := f.startLoad(100, func() *txerror.Error { return f.runHotBooking(0) })
			f.RunFor(2 * time.Second)
			for _, id := range slices.Concat(f.layout.Sites[3].Nodes, f.layout.Sites[0].Relays, f.layout.Sites[2].Relays) {
				f.drainAndRestart(id)
			}
			// The traffic returns to the first relays.
			f.RunFor(12 * time.Second)
			if summary := load.Summarize(0, f.GetTime()); summary.ErrorRatio > 0 {
				t.Errorf("%s, expected no error", summary)
			}
		})
	}
}

func (f *fixture) drainAndRestart(id ident.NodeID) {
	f.t.Helper()
	node := f.GetNode(id)
	node.GetEngine().Drain()
	if !f.PollUntil(time.Minute, 10*time.Millisecond, node.GetEngine().AdvanceDrain) {
		f.t.Fatalf("node %d did not drain", id)
	}
	node.Crash(false)
	f.RunFor(200 * time.Millisecond)
	node.Start()
	if !f.PollUntil(time.Minute, 10*time.Millisecond, func() bool { return node.GetEngine().GetStatus().IsReady }) {
		f.t.Fatalf("node %d did not become ready", id)
	}
}

func TestRestartOfDetourAbortsTransaction(t *testing.T) {
	f := startFixture(t, 6, false)
	caller, callee := f.layout.Sites[0].Nodes[0], f.layout.Sites[3].Nodes[0]
	f.GetLink(caller, callee).Cut()
	f.GetLink(callee, caller).Cut()
	load := f.startLoad(100, func() *txerror.Error { return f.runHotBooking(0) })
	f.RunFor(5 * time.Second)
	start := f.GetTime()
	f.RunFor(5 * time.Second)
	if summary := load.Summarize(start, f.GetTime()); summary.ErrorRatio > 0 {
		t.Fatalf("%s before the restarts, expected no error", summary)
	}
	for _, site := range []int{1, 2, 4, 5} {
		f.drainAndRestart(f.layout.Sites[site].Nodes[0])
	}
	if summary := load.Summarize(start, f.GetTime()); summary.ErrorRatio > 0 {
		t.Errorf("%s, expected no error", summary)
	}
}

// The stall is too short for a detour or an election, and so aborts nothing by itself.
func TestRestartAbortsTransactionOfStalledCaller(t *testing.T) {
	const stallDuration = 420 * time.Millisecond
	f := startFixture(t, 6, false)
	load := f.startLoad(100, func() *txerror.Error { return f.runHotBooking(0) })
	f.RunFor(2 * time.Second)
	callee := f.getHomeNode(3).GetID()
	link := f.GetLink(f.getHomeNode(0).GetID(), callee)
	link.Hold()
	f.Spawn(func() {
		f.Sleep(stallDuration)
		link.Release()
	})
	f.drainAndRestart(callee)
	f.RunFor(4 * time.Second)
	if summary := load.Summarize(0, f.GetTime()); summary.ErrorRatio > 0 {
		t.Errorf("%s, expected no error", summary)
	}
}
