package overload

import (
	"slices"
	"testing"
	"time"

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
				node := f.GetNode(id)
				node.GetEngine().Drain()
				if !f.PollUntil(time.Minute, 10*time.Millisecond, node.GetEngine().AdvanceDrain) {
					t.Fatalf("node %d did not drain", id)
				}
				node.Crash(false)
				f.RunFor(200 * time.Millisecond)
				node.Start()
				if !f.PollUntil(time.Minute, 10*time.Millisecond, func() bool { return node.GetEngine().GetStatus().IsReady }) {
					t.Fatalf("node %d did not become ready", id)
				}
			}
			// The traffic returns to the first relays.
			f.RunFor(12 * time.Second)
			if summary := load.Summarize(0, f.GetTime()); summary.ErrorRatio > 0 {
				t.Errorf("%s, expected no error", summary)
			}
		})
	}
}
