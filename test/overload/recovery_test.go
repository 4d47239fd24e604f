package overload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/engine/health"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

// minRecoveredRatio is the target of the scenario `congestion`.
const minRecoveredRatio = 0.9

// fault disturbs the cluster for duration.
type fault func(f *fixture, load *harness.Load, duration time.Duration)

func stallNode(f *fixture, _ *harness.Load, duration time.Duration) {
	f.getHomeNode(0).StallProcessor(duration)
	f.RunFor(time.Second)
	f.closedNode = f.getHomeNode(0)
	f.RunFor(duration - time.Second)
	f.closedNode = nil
}

func cutOffSite(f *fixture, _ *harness.Load, duration time.Duration) {
	for _, from := range f.layout.Nodes {
		for _, to := range f.layout.Nodes {
			if link := f.GetLink(from.ID, to.ID); (from.Site == 0) != (to.Site == 0) {
				link.Cut()
				defer link.Restore()
			}
		}
	}
	f.RunFor(duration)
}

func multiplyLoad(f *fixture, load *harness.Load, duration time.Duration) {
	load.SetRate(3 * steadyRate)
	f.RunFor(duration)
	load.SetRate(steadyRate)
}

// requireRecovery expects minRecoveredRatio of the goodput from 5 to 8 s after a fault.
func (f *fixture) requireRecovery(load *harness.Load) {
	f.t.Helper()
	f.measureLoads("until 2 s", 2*time.Second, load)
	f.measureLoads("until 5 s", 3*time.Second, load)
	f.requireGoodput(f.measureLoads("until 8 s", 3*time.Second, load)[0], minRecoveredRatio*steadyRate)
}

// waitForCatchUp runs until the node of site 0 leads its groups again.
func (f *fixture) waitForCatchUp(load *harness.Load) {
	const timeout = 25 * time.Second
	start := f.GetTime()
	// A stalled node reports its old leaderships until it has heard of the elections.
	f.RunFor(3 * time.Second)
	isSettled := f.PollUntil(timeout, 100*time.Millisecond, func() bool {
		// A slow node is settled without its leaderships.
		status := f.getStatus(0)
		return status.IsSettled && status.Health.SlowCause == health.CauseNone
	})
	summary := load.Summarize(start, f.GetTime())
	f.t.Logf("catch-up of %s: %s", f.GetTime()-start, summary)
	f.requireGoodput(summary, 0.5*steadyRate)
	if !isSettled {
		f.t.Errorf("the node has not caught up in %s", timeout)
	}
}

func TestGoodputRecoversUnderLoad(t *testing.T) {
	limits := map[string]func(*fixture){
		"processors": func(f *fixture) { f.limitProcessors() },
		"interfaces": (*fixture).limitInterfaces,
		"relays":     func(f *fixture) { f.limitRelayLinks() },
	}
	for limitName, applyLimit := range limits {
		for faultName, injectFault := range map[string]fault{"stall": stallNode, "cut": cutOffSite, "spike": multiplyLoad} {
			t.Run(fmt.Sprintf("%s/%s", limitName, faultName), func(t *testing.T) {
				f := startFixture(t, siteCount, limitName == "relays")
				load := f.startBookings(steadyRate)
				applyLimit(f)
				injectFault(f, load, 10*time.Second)
				t.Logf("fault: %s", load.Summarize(f.GetTime()-10*time.Second, f.GetTime()))
				if limitName == "interfaces" && faultName != "spike" {
					// One interface carries the groups of two sites, and must first transfer 10 s of their log. That misses the target.
					f.waitForCatchUp(load)
					// The node's other replicas then keep its neighbours' interfaces full for about 15 s.
					f.requireGoodput(f.measureLoads("after the catch-up", 20*time.Second, load)[0], minRecoveredRatio*steadyRate)
					return
				}
				f.requireRecovery(load)
			})
		}
	}
}

func TestGoodputRecoversAfterAllRelayLinksStall(t *testing.T) {
	for _, duration := range []time.Duration{3 * time.Second, 10 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			f := startFixture(t, siteCount, true)
			load := f.startBookings(steadyRate)
			for _, link := range f.limitRelayLinks() {
				link.Stall(duration)
			}
			f.RunFor(duration)
			f.requireRecovery(load)
		})
	}
}

// The route table probes only a group that owes an answer, and a full window admits no call.
func TestFullWindowDoesNotHideNewLeader(t *testing.T) {
	f := startFixture(t, 5, false)
	f.getHomeNode(0).Crash(true)
	f.Spawn(func() {
		// The abort of a snapshot ends its calls at once, and returns no credit.
		calls := slices.Repeat([]activity.Call{f.newCall(0, protocol.Operation{Kind: protocol.OperationGet, Key: protocol.Key{Name: "0"}})}, 50)
		f.getHomeNode(2).Submit(&protocol.Request{Kind: protocol.RequestRunSnapshot, Procedure: "run", Timeout: 100 * time.Millisecond,
			Arguments: f.registerBody(func(a *activity.Activity) ([]byte, error) {
				a.StartCalls(calls)
				return nil, nil
			})})
	})
	f.RunFor(2 * time.Second)
	load := f.startLoad(20, func() *txerror.Error { return f.runFanOut(2, "", []activity.Call{f.newAdd(0, "0")}) })
	f.requireGoodput(f.measureLoads("new leader", 3*time.Second, load)[0], 10)
}

func TestShardOfAFailedSiteGetsItsOwnExecutor(t *testing.T) {
	// That is the default with two or three processors.
	f := startFixture(t, siteCount, false, func(config *harness.Config) { config.DrawExecutorCount = func(*rand.Rand) int { return 4 } })
	f.startBookings(steadyRate / 10)
	cutOffSite(f, nil, 2*time.Second)
	calledCount := 0
	for _, node := range f.GetNodes()[1:] {
		for _, executor := range node.GetEngine().GetExecutors() {
			if _, callCount := executor.GetMessageCounts(); callCount > 0 {
				calledCount++
			}
		}
	}
	if calledCount != siteCount {
		t.Errorf("%d executors of the other nodes have handled calls, expected one for each of the %d shards", calledCount, siteCount)
	}
}
