package overload

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/engine/health"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

// recoveryTime is how long work may take to leave a slow machine.
const recoveryTime = 3 * time.Second

// getShardStatus returns the state of the shard of site at its home node.
func (f *fixture) getShardStatus(site int) consensus.GroupStatus {
	groups := f.getStatus(site).Groups
	return groups[slices.IndexFunc(groups, func(group consensus.GroupStatus) bool { return group.Group == f.getShard(site) })]
}

// sumTerms grows by 3 with each election.
func (f *fixture) sumTerms() (sum uint64) {
	for site := range f.layout.Sites {
		for _, group := range f.getStatus(site).Groups {
			sum += group.Term
		}
	}
	return sum
}

func (f *fixture) requireElectionCount(initialTerms, expected uint64) {
	f.t.Helper()
	if count := (f.sumTerms() - initialTerms) / 3; count != expected {
		f.t.Errorf("the cluster has had %d elections, expected %d", count, expected)
	}
}

// requireSlowCause requires that site 0 has the expected cause, and that no other site is slow.
func (f *fixture) requireSlowCause(expected health.Cause) {
	f.t.Helper()
	for site := range f.layout.Sites {
		if actual := f.getStatus(site).Health.SlowCause; actual != expected {
			f.t.Errorf("site %d has the cause %q, expected %q", site, actual, expected)
		}
		expected = health.CauseNone
	}
}

func (f *fixture) delayLinks(node *harness.Node, delay time.Duration) (undo func()) {
	for _, peer := range f.GetNodes() {
		f.GetLink(node.GetID(), peer.GetID()).Fault.ExtraDelay = delay
	}
	return func() { f.delayLinks(node, 0) }
}

// drawFastSite is the choice of a Go client, which avoids a slow node.
func (f *fixture) drawFastSite() int {
	site := f.drawSite(0)
	if node := f.getHomeNode(site); node.IsStopped() || !node.GetEngine().IsSlow() {
		return site
	}
	return f.drawSite(1)
}

func TestHandoverFailsNoRequest(t *testing.T) {
	f := startFixture(t, 6, false)
	loads := f.startMix(300, f.drawFastSite)
	f.RunFor(3 * time.Second)
	f.measureLoads("before", time.Second, loads...)
	initialTerms := f.sumTerms()
	for site := range f.layout.Sites {
		f.getHomeNode(site).GetEngine().YieldLeadership(f.getShard(site))
		for _, summary := range f.measureLoads("handover", 500*time.Millisecond, loads...) {
			f.requireLatency(summary, 450*time.Millisecond)
		}
	}
	f.RunFor(4 * time.Second)
	f.requireElectionCount(initialTerms, 2*uint64(len(f.layout.Sites)))
	for _, load := range loads {
		if summary := load.Summarize(0, f.GetTime()); summary.ErrorRatio > 0 {
			t.Errorf("%s, expected no error", summary)
		}
	}
}

func TestWorkLeavesSlowMachineAndReturns(t *testing.T) {
	fast := harness.Processor{MessageCost: 20 * time.Microsecond, CallCost: 500 * time.Microsecond}
	for _, test := range []struct {
		name   string
		cause  health.Cause
		inject func(f *fixture, node *harness.Node) (undo func())
	}{
		{"runs 10 ms in 100", health.CauseProcessor, func(_ *fixture, node *harness.Node) func() {
			return node.CycleProcessor(10*time.Millisecond, 90*time.Millisecond)
		}},
		{"runs 200 ms in 400", health.CauseProcessor, func(_ *fixture, node *harness.Node) func() {
			return node.CycleProcessor(200*time.Millisecond, 200*time.Millisecond)
		}},
		{"delay of 250 ms", health.CauseNetwork, func(f *fixture, node *harness.Node) func() { return f.delayLinks(node, 250*time.Millisecond) }},
		{"syncs of 250 ms", health.CauseDisk, func(_ *fixture, node *harness.Node) func() {
			return node.CycleDisk(20*time.Millisecond, 250*time.Millisecond)
		}},
		{"saturated executors", health.CauseOverload, func(_ *fixture, node *harness.Node) func() {
			node.SetProcessor(harness.Processor{MessageCost: 8 * fast.MessageCost, CallCost: 8 * fast.CallCost})
			return func() { node.SetProcessor(fast) }
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := startFixture(t, 6, false)
			if test.cause == health.CauseOverload {
				f.setProcessors(fast)
			}
			loads, node := f.startMix(300, f.drawFastSite), f.getHomeNode(0)
			f.RunFor(2 * time.Second)
			initialTerms, undo := f.sumTerms(), test.inject(f, node)
			for range recoveryTime / time.Second {
				f.measureLoads("onset", time.Second, loads...)
			}
			f.requireSlowCause(test.cause)
			f.requireMixServiceLevel("fault", 4*time.Second, loads)
			f.requireElectionCount(initialTerms, 1)

			undo()
			for _, load := range loads {
				load.SetRate(10)
			}
			if !f.PollUntil(time.Minute, 100*time.Millisecond, func() bool { return f.getShardStatus(0).Leader == node.GetID() }) {
				t.Fatal("the shard did not return")
			}
			f.RunFor(3 * time.Second)
			f.requireSlowCause(health.CauseNone)
			f.requireElectionCount(initialTerms, 2)
		})
	}
}

// Without the growing hold time, each of the 12 faults would cause two handovers.
func TestIntermittentFaultCausesFewHandovers(t *testing.T) {
	f := startFixture(t, 4, false)
	initialTerms := f.sumTerms()
	for range 12 {
		undo := f.getHomeNode(0).CycleProcessor(10*time.Millisecond, 90*time.Millisecond)
		f.RunFor(2 * time.Second)
		undo()
		f.RunFor(5 * time.Second)
	}
	f.requireElectionCount(initialTerms, 3)
}

func TestCommonDelayMovesNothing(t *testing.T) {
	for name, inject := range map[string]func(f *fixture, node *harness.Node){
		"processors": func(_ *fixture, node *harness.Node) { node.CycleProcessor(10*time.Millisecond, 90*time.Millisecond) },
		"disks":      func(_ *fixture, node *harness.Node) { node.CycleDisk(20*time.Millisecond, 150*time.Millisecond) },
		"network":    func(f *fixture, node *harness.Node) { f.delayLinks(node, 60*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, 6, false)
			f.startMix(300, func() int { return f.drawSite(0) })
			f.RunFor(time.Second)
			initialTerms := f.sumTerms()
			for _, node := range f.GetNodes() {
				inject(f, node)
			}
			for range 5 {
				f.RunFor(time.Second)
				f.requireSlowCause(health.CauseNone)
			}
			f.requireElectionCount(initialTerms, 0)
			for site := range f.layout.Sites {
				if count := f.getStatus(site).Counters.OffloadedRequests; count > 50 {
					t.Errorf("site %d offloaded %d of about 500 requests, expected at most 50", site, count)
				}
			}
		})
	}
}

func TestGeneralOverloadMovesNoShard(t *testing.T) {
	f := startFixture(t, 6, false)
	load := f.startBookings(300)
	f.limitProcessors()
	initialTerms := f.sumTerms()
	load.SetRate(900)
	for range 12 {
		f.RunFor(500 * time.Millisecond)
		f.requireSlowCause(health.CauseNone)
	}
	f.requireElectionCount(initialTerms, 0)
}

// The p99 of fewer than about 3,000 commits varies by more than the margin. A late reaction would affect under 1% of
// one minute's commits, so the first seconds have their own mean over several runs.
func TestSlowFollowerDelaysNoCommit(t *testing.T) {
	t.Parallel()
	const margin = 5 * time.Millisecond
	for duration, runCount := range map[time.Duration]uint64{time.Minute: 1, 4 * time.Second: 15} {
		var sum atomic.Int64
		t.Run(duration.String(), func(t *testing.T) {
			for index := range runCount {
				t.Run(fmt.Sprint(index), func(t *testing.T) { sum.Add(int64(measureSlowFollowerDelay(t, *seed+index, duration))) })
			}
		})
		if mean := time.Duration(sum.Load()) / time.Duration(runCount); mean > margin {
			t.Errorf("over %v the p99 rises by %v, expected at most %v", duration, mean, margin)
		}
	}
}

// measureSlowFollowerDelay returns the rise of the p99. Site 0 follows the shards and the coordinators of sites 1 and 5.
func measureSlowFollowerDelay(t *testing.T, seed uint64, duration time.Duration) time.Duration {
	f := startFixture(t, 6, false, func(config *harness.Config) { config.Seed = seed })
	load := f.startLoad(50, func() *txerror.Error {
		site := 1 + 4*f.GetRandom().IntN(2)
		return f.runAttempt(site, protocol.RequestRun, []activity.Call{f.newAdd(site, "0")})
	})
	healthy := f.measureLoads("healthy", duration, load)[0]
	f.getHomeNode(0).CycleProcessor(10*time.Millisecond, 90*time.Millisecond)
	f.measureLoads("onset", time.Second, load)
	slow := f.measureLoads("fault", duration, load)[0]
	f.requireServiceLevel(slow)
	return slow.P99 - healthy.P99
}

func TestSinglePauseMovesNothing(t *testing.T) {
	f := startFixture(t, 4, false)
	f.startMix(100, f.drawFastSite)
	f.RunFor(time.Second)
	initialTerms := f.sumTerms()
	f.getHomeNode(0).StallProcessor(240 * time.Millisecond)
	f.RunFor(time.Second)
	f.requireSlowCause(health.CauseNone)
	f.requireElectionCount(initialTerms, 0)
}

func TestFramesBypassCutLink(t *testing.T) {
	for _, test := range []struct {
		name     string
		peerSite int
		isOneWay bool
	}{{"far sites", 3, false}, {"one direction", 3, true}, {"replicas", 1, false}} {
		t.Run(test.name, func(t *testing.T) {
			f := startFixture(t, 6, false)
			loads, node, peer := f.startMix(200, f.drawFastSite), f.getHomeNode(0).GetID(), f.getHomeNode(test.peerSite).GetID()
			links := []*harness.Link{f.GetLink(node, peer), f.GetLink(peer, node)}
			if test.isOneWay {
				links = links[:1]
			}
			f.RunFor(2 * time.Second)
			initialTerms := f.sumTerms()
			for _, link := range links {
				link.Cut()
			}
			f.measureLoads("onset", 1500*time.Millisecond, loads...)
			// A failed attempt to reconnect must not disturb the detour.
			links[0].Reset()
			f.requireMixServiceLevel("cut", 2*time.Second, loads)
			if peers := f.getStatus(0).DetouredPeers; !slices.Equal(peers, []ident.NodeID{peer}) {
				t.Errorf("detoured peers are %v, expected node %d", peers, peer)
			}
			for _, link := range links {
				link.Restore()
			}
			f.requireMixServiceLevel("failback", 5*time.Second, loads)
			if peers := slices.Concat(f.getStatus(0).DetouredPeers, f.getStatus(test.peerSite).DetouredPeers); len(peers) > 0 {
				t.Errorf("detoured peers are %v, expected none", peers)
			}
			f.requireElectionCount(initialTerms, 0)
		})
	}
}

func TestPausedPeerCausesNoDetour(t *testing.T) {
	f := startFixture(t, 4, false)
	f.startMix(100, f.drawFastSite)
	f.getHomeNode(0).StallProcessor(2 * time.Second)
	hasDetour := func(node *harness.Node) bool { return len(node.GetEngine().GetStatus().DetouredPeers) > 0 }
	if f.PollUntil(4*time.Second, 20*time.Millisecond, func() bool { return slices.ContainsFunc(f.GetNodes(), hasDetour) }) {
		t.Error("a node has started a detour")
	}
}

func TestIsolatedNodeSendsItsClientsElsewhere(t *testing.T) {
	f := startFixture(t, siteCount, false)
	cutOffSite(f, nil, 450*time.Millisecond)
	for site := range f.layout.Sites {
		if isSlow := f.getHomeNode(site).GetEngine().IsSlow(); isSlow != (site == 0) {
			t.Errorf("IsSlow is %t at site %d while site 0 is cut off", isSlow, site)
		}
	}
	f.RunFor(2 * time.Second)
	if f.getHomeNode(0).GetEngine().IsSlow() {
		t.Error("IsSlow is true 2 s after the cut-off")
	}
}

// The nodes of site 0 still hear each other.
func TestCutOffSiteFailsItsRequestsEarly(t *testing.T) {
	f := startFixture(t, 4, true)
	f.startMix(50, func() int { return 0 })
	f.RunFor(time.Second)
	var isSlow, hasAnswer bool
	read := f.newCall(1, protocol.Operation{Kind: protocol.OperationGet, Key: protocol.Key{Name: "0"}})
	quote := f.Spawn(func() {
		if err := f.runAttempt(0, protocol.RequestRunSnapshot, []activity.Call{read}); err == nil || err.Code != txerror.Unavailable {
			t.Errorf("the quote ended with %v, expected the code unavailable", err)
		}
	})
	f.Schedule(900*time.Millisecond, func() { isSlow, hasAnswer = f.getHomeNode(0).GetEngine().IsSlow(), quote.IsDone() })
	cutOffSite(f, nil, time.Second)
	if !isSlow || !hasAnswer {
		t.Errorf("900 ms after the cut, IsSlow is %t and the quote's IsDone is %t, expected true for both", isSlow, hasAnswer)
	}
}
