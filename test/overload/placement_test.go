package overload

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/health"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// The node is paused for 40% of the time, which is too little to make it slow.
func TestWorkLeavesLateMachineAndReturns(t *testing.T) {
	f := startFixture(t, 6, false)
	loads, node := f.startMix(50, f.drawFastSite), f.getHomeNode(0)
	initialTerms, undo := f.sumTerms(), node.CycleProcessor(75*time.Millisecond, 50*time.Millisecond)
	f.RunFor(15 * time.Second)
	initialCommits := f.getStatus(0).Counters.Commits
	f.RunFor(30 * time.Second)
	f.requireSlowCause(health.CauseNone)
	f.requireElectionCount(initialTerms, 1)
	if count := f.getStatus(0).Counters.Commits - initialCommits; count > 0 || f.getShardStatus(0).Leader == node.GetID() {
		t.Errorf("the late node hosted %d transactions, and node %d leads its shard", count, f.getShardStatus(0).Leader)
	}
	for site := range f.layout.Sites {
		if !f.getStatus(site).IsSettled {
			t.Errorf("site %d is not settled", site)
		}
	}

	undo()
	f.RunFor(45 * time.Second)
	f.requireElectionCount(initialTerms, 2)
	if report := f.getStatus(0).Health; report.IsLate || f.getShardStatus(0).Leader != node.GetID() {
		t.Errorf("the node's work has not returned: %+v", report)
	}
	for _, load := range loads {
		if summary := load.Summarize(0, f.GetTime()); summary.ErrorRatio > 0 {
			t.Errorf("%s, expected no error", summary)
		}
	}
}

// The handover entry and the request to campaign arrive after one delay. A wait for the commit would add two more.
func TestDelayedLeaderHandsOverInOneDelay(t *testing.T) {
	const delay = 250 * time.Millisecond
	f := startFixture(t, 6, false)
	f.startMix(300, f.drawFastSite)
	f.RunFor(2 * time.Second)
	node, initialTerms := f.getHomeNode(0), f.sumTerms()
	f.delayLinks(node, delay)
	for _, peer := range f.GetNodes() {
		f.GetLink(peer.GetID(), node.GetID()).Fault.ExtraDelay = delay
	}
	if !f.PollUntil(recoveryTime, time.Millisecond, node.GetEngine().IsSlow) {
		t.Fatal("the node is not slow")
	}
	hasSuccessor := func() bool {
		for _, group := range f.getStatus(1).Groups {
			if group.Group == f.getShard(0) {
				return group.Leader != 0 && group.Leader != node.GetID()
			}
		}
		return false
	}
	if !f.PollUntil(2*delay, 10*time.Millisecond, hasSuccessor) {
		t.Errorf("the shard has no new leader %s after the node became slow", 2*delay)
	}
	f.RunFor(time.Second)
	f.requireElectionCount(initialTerms, 1)
}

// Each node pauses for a tenth of the time, at other moments than its neighbours.
func TestPausesOfAllNodesCauseNoOffloading(t *testing.T) {
	f := startFixture(t, 6, false)
	f.startMix(300, func() int { return f.drawSite(0) })
	for _, node := range f.GetNodes() {
		node.CycleProcessor(720*time.Millisecond, 80*time.Millisecond)
		f.RunFor(130 * time.Millisecond)
	}
	f.RunFor(8 * time.Second)
	for site := range f.layout.Sites {
		if count := f.getStatus(site).Counters.OffloadedRequests; count > 40 {
			t.Errorf("site %d offloaded %d of about 800 requests, expected at most 40", site, count)
		}
	}
}

// The loop runs on time in both cases, and input waits for the executors.
func TestStarvedExecutorsDifferFromSaturatedOnes(t *testing.T) {
	fast := harness.Processor{MessageCost: 20 * time.Microsecond, CallCost: 500 * time.Microsecond}
	for cause, inject := range map[health.Cause]func(node *harness.Node){
		health.CauseProcessor: func(node *harness.Node) {
			for thread := range node.GetEngine().GetExecutors() {
				node.StallThread(thread, 75*time.Millisecond)
			}
		},
		health.CauseOverload: func(node *harness.Node) {
			node.SetProcessor(harness.Processor{MessageCost: 8 * fast.MessageCost, CallCost: 8 * fast.CallCost})
		},
	} {
		t.Run(cause.String(), func(t *testing.T) {
			f := startFixture(t, 6, false, func(config *harness.Config) { config.ProcessorCount = 8 })
			f.setProcessors(fast)
			loads, node := f.startMix(300, f.drawFastSite), f.getHomeNode(0)
			f.RunFor(2 * time.Second)
			initialTerms := f.sumTerms()
			for end := f.GetTime() + recoveryTime; f.GetTime() < end; f.RunFor(100 * time.Millisecond) {
				inject(node)
			}
			f.requireSlowCause(cause)
			f.requireElectionCount(initialTerms, 1)
			f.requireMixServiceLevel("fault", time.Second, loads)
		})
	}
}
