package overload

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

const siteCount, steadyRate = 8, 1000.0

// requireBoundedQueues checks the median, because the tail consists of retries.
func (f *fixture) requireBoundedQueues(summary harness.LoadSummary) {
	f.t.Helper()
	if summary.P50 > 600*time.Millisecond {
		f.t.Errorf("the median is %s, expected a queue that does not grow", summary.P50)
	}
}

func TestEvenOverloadKeepsGoodputAndBoundsQueues(t *testing.T) {
	f := startFixture(t, siteCount, false)
	load := f.startBookings(steadyRate)
	f.limitProcessors()
	load.SetRate(3 * steadyRate)
	f.requireGoodput(f.measureLoads("onset", 3*time.Second, load)[0], 0.95*steadyRate)
	f.RunFor(12 * time.Second)
	late := f.measureLoads("after 15 s", 3*time.Second, load)[0]
	f.requireGoodput(late, 0.9*headroom*steadyRate)
	f.requireBoundedQueues(late)
	load.SetRate(steadyRate)
	f.RunFor(1500 * time.Millisecond)
	f.requireServiceLevel(f.measureLoads("recovery", time.Second, load)[0])
}

func TestOverloadDoesNotStarveWideFanOuts(t *testing.T) {
	const wideSiteCount = 16
	f := startFixture(t, wideSiteCount, false)
	startWidth := func(width int) *harness.Load {
		return f.startLoad(steadyRate/2, func() *txerror.Error { return f.runFanOut(f.drawSite(0), "", f.drawCalls(0, width)) })
	}
	narrow, wide := startWidth(3), startWidth(12)
	f.limitProcessors()
	narrow.SetRate(1.5 * steadyRate)
	wide.SetRate(1.5 * steadyRate)
	f.RunFor(2 * time.Second)
	summaries := f.measureLoads("overload", 3*time.Second, narrow, wide)
	f.requireGoodput(summaries[1], summaries[0].Goodput/3)
}

func TestRushForFewRecordsSparesOtherTransactions(t *testing.T) {
	f := startFixture(t, siteCount, false)
	others := f.startLoad(steadyRate, func() *txerror.Error {
		calls := f.drawCalls(0, f.drawWidth())
		if f.GetRandom().IntN(5) == 0 {
			// A record that has always been popular is no part of the rush.
			calls[0] = f.newAdd(1, "0")
		}
		return f.runFanOut(f.drawSite(0), "", calls)
	})
	f.limitProcessors()
	f.RunFor(3 * time.Second)
	rush := f.startLoad(2*steadyRate, func() *txerror.Error {
		return f.runFanOut(f.drawSite(0), "", append(f.drawCalls(1, f.drawWidth()-1), f.newAdd(0, strconv.Itoa(f.GetRandom().IntN(4)))))
	})
	f.measureLoads("onset", 2*time.Second, others, rush)
	f.requireGoodput(f.measureLoads("rush", 4*time.Second, others, rush)[0], 0.85*steadyRate)
}

func TestOverloadByOnePrincipalSparesAnother(t *testing.T) {
	f := startFixture(t, siteCount, false)
	startPrincipal := func(name string, rate float64) *harness.Load {
		return f.startLoad(rate, func() *txerror.Error { return f.runFanOut(f.drawSite(0), name, f.drawCalls(0, f.drawWidth())) })
	}
	light, heavy := startPrincipal("light", 0.3*steadyRate), startPrincipal("heavy", 0.7*steadyRate)
	f.limitProcessors()
	heavy.SetRate(4 * steadyRate)
	f.RunFor(2 * time.Second)
	summaries := f.measureLoads("overload", 3*time.Second, light, heavy)
	f.requireGoodput(summaries[0], 0.8*0.3*steadyRate)
	f.requireGoodput(summaries[1], 0.7*steadyRate)
}

func TestOverloadedShardRefusesOnlyItsTransactions(t *testing.T) {
	runCall := func(call activity.Call) func(*activity.Activity) ([]byte, error) {
		return func(a *activity.Activity) ([]byte, error) { return a.RunCall(context.Background(), call) }
	}
	// Site 0 is overloaded.
	for name, newBody := range map[string]func(f *fixture, last activity.Call) func(*activity.Activity) ([]byte, error){
		"first round": func(_ *fixture, last activity.Call) func(*activity.Activity) ([]byte, error) { return runCall(last) },
		"second round": func(f *fixture, last activity.Call) func(*activity.Activity) ([]byte, error) {
			return func(a *activity.Activity) ([]byte, error) {
				if _, err := runCall(f.drawCalls(1, 1)[0])(a); err != nil {
					return nil, err
				}
				return runCall(last)(a)
			}
		},
		"nested call": func(f *fixture, last activity.Call) func(*activity.Activity) ([]byte, error) {
			return runCall(activity.Call{Shard: f.getShard(f.drawSite(1)), Procedure: "run", Arguments: f.registerBody(runCall(last))})
		},
	} {
		t.Run(name, func(t *testing.T) {
			const capacity = 500
			f := startFixture(t, siteCount, false)
			// The replicas of the shard are equally slow, so that no handover helps.
			for _, site := range []int{siteCount - 1, 0, 1} {
				f.getHomeNode(site).SetProcessor(harness.Processor{MessageCost: time.Microsecond, TaskCost: time.Second / capacity})
			}
			work := activity.Call{Shard: f.getShard(0), Procedure: "run",
				Arguments: f.registerBody(func(*activity.Activity) ([]byte, error) { return nil, nil })}
			drawHome := func() int { return 2 + f.GetRandom().IntN(siteCount-3) }
			unrelated := f.startLoad(capacity, func() *txerror.Error {
				return f.runFanOut(drawHome(), "", []activity.Call{f.newAdd(drawHome(), "1"), f.newAdd(drawHome(), "2")})
			})
			related := f.startLoad(3*capacity, func() *txerror.Error { return f.runTransaction(drawHome(), "", newBody(f, work)) })
			f.requireServiceLevel(f.measureLoads("onset", 3*time.Second, unrelated, related)[0])
			summaries := f.measureLoads("overload", 3*time.Second, unrelated, related)
			f.requireServiceLevel(summaries[0])
			f.requireGoodput(summaries[1], 0.8*capacity)
		})
	}
}

func TestOverloadedEntryNodeKeepsGoodput(t *testing.T) {
	const capacity = 1000
	f := startFixture(t, 3, false)
	f.setProcessors(harness.Processor{MessageCost: 5 * time.Microsecond, TaskCost: time.Second / capacity})
	load := f.startLoad(6*capacity, func() *txerror.Error { return f.runFanOut(0, "", f.drawCalls(0, 2)) })
	f.RunFor(2 * time.Second)
	summary := f.measureLoads("overload", 2*time.Second, load)[0]
	f.requireGoodput(summary, 0.8*capacity)
	f.requireBoundedQueues(summary)
}

func TestCallsThatWaitAtTheirShardHoldNoCredit(t *testing.T) {
	f := startFixture(t, 3, false)
	load := f.startBookings(100)
	f.RunFor(time.Second)
	call := activity.Call{Shard: f.getShard(0), Procedure: "run", Arguments: f.registerBody(func(*activity.Activity) ([]byte, error) {
		f.Sleep(time.Second)
		return nil, nil
	})}
	waiting := f.startLoad(8000, func() *txerror.Error { return f.runFanOut(f.drawSite(0), "", []activity.Call{call}) })
	summaries := f.measureLoads("waits", 2*time.Second, load, waiting)
	f.requireServiceLevel(summaries[0])
	if summaries[1].ErrorRatio > 0 {
		t.Errorf("the waiting calls had %s, expected no error", summaries[1])
	}
}

// startBookingsWithJitter stalls each node for 20 to 75 ms, once in two seconds on average.
func (f *fixture) startBookingsWithJitter() *harness.Load {
	load := f.startBookings(steadyRate)
	f.limitProcessors()
	f.startLoad(siteCount/2, func() *txerror.Error {
		f.getHomeNode(f.drawSite(0)).StallProcessor(20*time.Millisecond + f.DrawDuration(55*time.Millisecond))
		return nil
	})
	return load
}

func TestJitterRefusesNothingAndBurstsLittle(t *testing.T) {
	f := startFixture(t, siteCount, false)
	load := f.startBookingsWithJitter()
	// Without stalls p99 is about 165 ms, and a transaction may meet two of them.
	f.requireLatency(f.measureLoads("jitter", 4*time.Second, load)[0], (165+2*75)*time.Millisecond)
	if count := f.countRefusals(); count > 0 {
		t.Errorf("jitter caused %d refusals", count)
	}
	start := f.GetTime()
	// Each burst exceeds the capacity.
	for range 2 {
		load.SetRate(1.5 * steadyRate)
		f.measureLoads("burst", time.Second, load)
		load.SetRate(steadyRate)
		f.measureLoads("after the burst", 3*time.Second, load)
	}
	if summary := load.Summarize(start, f.GetTime()); summary.ErrorRatio >= 0.01 {
		t.Errorf("the bursts had %s, expected under 1%% errors", summary)
	}
}

func (f *fixture) countRefusals() (count uint64) {
	for _, node := range f.GetNodes() {
		count += node.GetEngine().GetStatus().Counters.RefusedRequests
	}
	return count
}
