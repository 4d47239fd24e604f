package overload

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

// hotCounterCount is the number of a site's records that runHotBooking and runHotQuote use, so that each has prepared writers.
const hotCounterCount = 4

func (f *fixture) getStatus(site int) engine.Status {
	return f.getHomeNode(site).GetEngine().GetStatus()
}

// runAttempt runs calls in one attempt of a transaction.
func (f *fixture) runAttempt(site int, kind protocol.RequestKind, calls []activity.Call) *txerror.Error {
	arguments := f.registerBody(func(a *activity.Activity) ([]byte, error) {
		results := make([]activity.Result, len(calls))
		a.RunCalls(context.Background(), calls, results)
		var err error
		for _, result := range results {
			if result.Err != nil {
				err = result.Err
			}
		}
		return nil, err
	})
	return f.getHomeNode(site).Submit(&protocol.Request{Kind: kind, Procedure: "run", Arguments: arguments}).WaitForResponse().Err
}

// drawHotCalls returns operation on a hot record of each of half of the sites.
func (f *fixture) drawHotCalls(operation protocol.Operation) (calls []activity.Call) {
	random, siteCount := f.GetRandom(), len(f.layout.Sites)
	for _, site := range random.Perm(siteCount)[:siteCount/2] {
		operation.Key.Name = strconv.Itoa(random.IntN(hotCounterCount))
		calls = append(calls, f.newCall(site, operation))
	}
	return calls
}

func (f *fixture) runHotBooking(site int) *txerror.Error {
	return f.runAttempt(site, protocol.RequestRun, f.drawHotCalls(protocol.Operation{Kind: protocol.OperationAdd, Delta: 1, Ceiling: 1 << 60}))
}

func (f *fixture) runHotQuote(site int) *txerror.Error {
	return f.runAttempt(site, protocol.RequestRunSnapshot, f.drawHotCalls(protocol.Operation{Kind: protocol.OperationGet}))
}

// startMix starts a load of bookings and one of quotes, without retries.
func (f *fixture) startMix(rate float64, drawEntrySite func() int) []*harness.Load {
	return []*harness.Load{
		f.startLoad(rate, func() *txerror.Error { return f.runHotBooking(drawEntrySite()) }),
		f.startLoad(rate, func() *txerror.Error { return f.runHotQuote(drawEntrySite()) }),
	}
}

// maxMixP99s is indexed like the result of startMix. At these low rates closed timestamps are rare, so a hot quote
// takes up to 240 ms without any fault.
var maxMixP99s = [...]time.Duration{250 * time.Millisecond, 350 * time.Millisecond}

// requireMixServiceLevel runs for duration, in which no request may fail.
func (f *fixture) requireMixServiceLevel(phase string, duration time.Duration, loads []*harness.Load) {
	f.t.Helper()
	for index, summary := range f.measureLoads(phase, duration, loads...) {
		f.requireLatency(summary, maxMixP99s[index])
		if summary.ErrorRatio > 0 || summary.Goodput == 0 {
			f.t.Errorf("%s: %s, expected no error", phase, summary)
		}
	}
}

// Site 0 gets 4.5 times the mean of the requests, which is more than its coordinators' executor can run.
func TestBusySiteOffloadsToSeveralNeighbours(t *testing.T) {
	f := startFixture(t, 8, false)
	f.setProcessors(harness.Processor{MessageCost: 330 * time.Microsecond})
	isSkewed := false
	loads := f.startMix(400, func() int {
		if isSkewed && f.GetRandom().IntN(2) == 0 {
			return 0
		}
		return f.drawSite(0)
	})
	f.RunFor(3 * time.Second)
	isSkewed = true
	f.measureLoads("onset", time.Second, loads...)
	var commitCounts []uint64
	for site := range f.layout.Sites {
		commitCounts = append(commitCounts, f.getStatus(site).Counters.Commits)
	}
	f.requireMixServiceLevel("skewed", 10*time.Second, loads)
	var total uint64
	for site := range commitCounts {
		commitCounts[site] = f.getStatus(site).Counters.Commits - commitCounts[site]
		total += commitCounts[site]
	}
	t.Logf("commits by site: %v", commitCounts)
	for site, count := range commitCounts[1:] {
		if count > total/5 {
			t.Errorf("site %d hosted %d of %d transactions, expected at most a fifth", site+1, count, total)
		}
	}
	// A sixteenth of the requests enters at each of them.
	for _, site := range []int{1, 2, 6, 7} {
		if count := commitCounts[site]; count < total/14 {
			t.Errorf("site %d hosted %d of %d transactions, expected at least a fourteenth", site, count, total)
		}
	}
}

// The delay is far too short to make the node slow, but every hot quote would wait for its coordinator.
func TestSlightlyDelayedNodeOffloadsItsTransactions(t *testing.T) {
	if count := countCommitsOfDelayedNode(startFixture(t, 6, false)); count > 40 {
		t.Errorf("the delayed node hosted %d of about 200 transactions, expected at most 40", count)
	}
}

// In about half of the seeds a briefly busy neighbour offloads too, and must not select the node.
func TestSlightlyDelayedNodeOffloadsAllTransactions(t *testing.T) {
	const seedCount = 12
	var runCount, commitCount atomic.Uint64
	t.Run("seed", func(t *testing.T) {
		for offset := range uint64(seedCount) {
			t.Run(fmt.Sprint(offset), func(t *testing.T) {
				commitCount.Add(countCommitsOfDelayedNode(startFixture(t, 6, false, func(config *harness.Config) { config.Seed += offset })))
				runCount.Add(1)
			})
		}
	})
	if runCount.Load() < seedCount {
		return // The -short or -run flag may select a subset.
	}
	if count := commitCount.Load(); count > 0 {
		t.Errorf("the delayed node hosted %d transactions in %d seeds, expected none", count, seedCount)
	}
}

func countCommitsOfDelayedNode(f *fixture) uint64 {
	loads := f.startMix(300, f.drawFastSite)
	f.RunFor(2 * time.Second)
	initialTerms := f.sumTerms()
	f.delayLinks(f.getHomeNode(0), 20*time.Millisecond)
	f.RunFor(2 * time.Second)
	initialCommits := f.getStatus(0).Counters.Commits
	f.requireMixServiceLevel("delayed", 2*time.Second, loads)
	f.requireElectionCount(initialTerms, 0)
	return f.getStatus(0).Counters.Commits - initialCommits
}
