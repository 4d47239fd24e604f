package overload

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/network/siteplan"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

// The bookings have no retry, like holds.
func TestRollingRestartAbortsTransaction(t *testing.T) {
	for _, hasRelays := range []bool{false, true} {
		t.Run("relays="+strconv.FormatBool(hasRelays), func(t *testing.T) {
			f := startFixture(t, 6, hasRelays)
			plan := siteplan.New(f.layout, 0)
			load := f.startLoad(100, func() *txerror.Error { return f.runHotBooking(0) })
			f.RunFor(2 * time.Second)
			for _, id := range slices.Concat(f.layout.Sites[3].Nodes, plan.GetRelays(0), plan.GetRelays(2)) {
				f.drainAndRestart(id)
			}
			// The traffic returns to its first paths.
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

// The cluster is so large that the queries for evidence pass the relays, of which the dead node is one.
func TestLargeClusterRestartsBesideDeadNode(t *testing.T) {
	const siteCount = 22
	f := startFixture(t, siteCount, true, func(config *harness.Config) { config.Settings.ReplacementDelay = 3 * time.Second })
	dead := f.GetNode(siteplan.New(f.layout, 0).GetRelays(1)[0])
	dead.Crash(true)
	f.RunFor(6 * time.Second)
	others := slices.DeleteFunc(slices.Clone(f.GetNodes()), func(node *harness.Node) bool { return node == dead })
	for _, node := range others {
		node.Crash(true)
	}
	start := f.GetTime()
	for _, node := range others {
		node.Start()
	}
	var err *txerror.Error
	client := f.Spawn(func() { err = f.runFanOut(0, "", f.drawCalls(0, siteCount)) })
	if !f.RunUntil(10*time.Second, client.IsDone) || err != nil {
		t.Errorf("a transaction at all shards has not committed %v after the restart: %v", f.GetTime()-start, err)
	}
	t.Logf("all shards have committed after %v", f.GetTime()-start)
}
