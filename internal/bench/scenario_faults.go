package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx/internal/bench/driver"
	"github.com/galloway-freight/fencetx/internal/bench/faults"
	"github.com/galloway-freight/fencetx/internal/bench/history"
	"github.com/galloway-freight/fencetx/internal/bench/lifecycle"
	"github.com/galloway-freight/fencetx/internal/bench/measure"
	"github.com/galloway-freight/fencetx/internal/bench/probe"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
	"github.com/galloway-freight/fencetx/internal/verify"
)

const (
	scenarioFaults = "faults"
	// noFaults is the value of --faults that leaves the faults to another tool.
	noFaults = "none"

	// The rates, each second, that --scale multiplies.
	viewProbeRate   = 15
	holdRate        = 10
	lateRequestRate = 10
	lifecycleRate   = 3
	staleQuoteRate  = 200
	holdSiteCount   = 20

	finalReadTimeout      = time.Minute
	collectionConcurrency = 256
)

// selectFaultKinds resolves --faults.
func (o *options) selectFaultKinds() ([]string, error) {
	available := faults.ListKinds(o.url == "")
	switch {
	case len(o.faultKinds) == 0:
		return available, nil
	case o.scenario != scenarioFaults:
		return nil, fmt.Errorf("--faults needs --scenario %s", scenarioFaults)
	case slices.Equal(o.faultKinds, []string{noFaults}):
		return nil, nil
	}
	for _, name := range o.faultKinds {
		if !slices.Contains(available, name) {
			return nil, fmt.Errorf("--faults has %q; the faults that are possible here are %s, or %s alone", name, strings.Join(available, ", "), noFaults)
		}
	}
	return o.faultKinds, nil
}

// shortenReplacementDelay applies if a node is to be replaced and --tuning does not set the delay.
func (o *options) shortenReplacementDelay() {
	if o.scenario == scenarioFaults && (len(o.faultKinds) == 0 || slices.Contains(o.faultKinds, faults.KindReplace)) {
		delay := &o.cluster.Tuning.ReplacementDelay
		delay.Duration = cmp.Or(delay.Duration, faults.ReplacementDelay)
	}
}

// planFaults adds random faults, stale quotes, holds, reservations, amendments, archiving, late requests and probes to the mix.
func planFaults(r *run) error {
	details := r.addDetails()
	details.FaultCounts = map[string]int{}
	kinds, err := r.selectFaultKinds()
	r.plan.spec.QuotesRecentBookings = true
	r.plan.spec.Holders = workload.HolderSpec{
		Count: r.scaleCount(int(holdRate * r.duration.Seconds())), SiteCount: workload.ScaleSiteCount(holdSiteCount, len(r.bed.Sites)),
	}
	probes := probe.NewRunner(probe.Config{
		Clients: slices.Concat(r.siteClients...), History: r.history, Seed: r.seed, Deadline: r.bed.Deadline, SkewBound: r.bed.SkewBound,
	})
	r.plan.evaluateResults = func(timelines measure.Timelines) { r.describeDisturbance(timelines, r.getTime(0), r.getTime(1)) }
	r.plan.runScript = func(ctx context.Context) error {
		lateRequests, err := r.driver.NewLateRequests(ctx)
		if err != nil {
			return err
		}
		var streams sync.WaitGroup
		stop := make(chan struct{})
		streams.Go(func() { probes.RunProbes(ctx, r.getScaledInterval(viewProbeRate), stop) })
		streams.Go(func() { lateRequests.RunRounds(ctx, r.getScaledInterval(lateRequestRate), stop) })
		streams.Go(func() { r.driver.RunEvents(ctx, r.newHoldStream()) })
		streams.Go(func() { r.driver.RunEvents(ctx, r.newStaleQuoteStream()) })
		var lifecycleErr error
		streams.Go(func() {
			lifecycleErr = lifecycle.RunGroups(ctx, lifecycle.Config{
				Clients: r.clients, Sites: r.bed.Sites, History: r.history, Seed: r.seed, Interval: r.getScaledInterval(lifecycleRate),
				ClusterClients: slices.Concat(r.siteClients...),
			}, stop)
		})
		err = r.injectFaults(ctx, kinds)
		close(stop)
		streams.Wait()
		err = cmp.Or(err, lifecycleErr)
		if err == nil {
			err = r.collectFinalState(ctx, probes, lateRequests)
		}
		r.isDataKept = r.isDataKept || err != nil && ctx.Err() == nil
		return err
	}
	return err
}

// getScaledInterval returns the time between events at rate times --scale, and at most a second.
func (r *run) getScaledInterval(rate float64) time.Duration {
	return time.Duration(float64(time.Second) / max(rate*r.scale, 1))
}

// newHoldStream opens holds that last up to two deadlines and then commit, abort or are abandoned.
func (r *run) newHoldStream() driver.Stream {
	count := r.plan.spec.Holders.Count
	outcomes := [...]workload.HoldOutcome{workload.HoldCommit, workload.HoldAbort, workload.HoldCommit, workload.HoldAbandon}
	const durationCount = 15
	return driver.Stream{MaxInFlight: count, Events: spreadEvents(count, r.getTime(0), r.getTime(1), func(number int, _ time.Duration) (workload.Event, bool) {
		index := r.standard.GetHolderIndex(number)
		return workload.Event{Operation: workload.OperationLongBook, Index: index, Home: r.standard.GetHome(index),
			Hold: 2 * r.bed.Deadline * time.Duration(number%durationCount) / durationCount, Outcome: outcomes[number%len(outcomes)]}, true
	})}
}

// newStaleQuoteStream quotes the bookings of about a second earlier, so that an answer above its staleness omits them.
// Half of the quotes read only replicated counters, and the others combine those with records at the shards.
func (r *run) newStaleQuoteStream() driver.Stream {
	count := r.scaleCount(int(staleQuoteRate * r.duration.Seconds()))
	return driver.Stream{MaxInFlight: count, Events: spreadEvents(count, r.getTime(0), r.getTime(1), func(number int, at time.Duration) (workload.Event, bool) {
		index := int(r.rate * (at - time.Duration(number%15)*100*time.Millisecond).Seconds())
		return workload.Event{Operation: workload.OperationQuote, Index: index, Home: number / 2 % len(r.bed.Sites),
			IsStale: true, HasOnlyVoyages: number%2 == 0}, index >= 0 && index < r.standard.GetHolderIndex(0)
	})}
}

func (r *run) injectFaults(ctx context.Context, kinds []string) error {
	if err := r.waitUntil(ctx, r.getTime(0)); err != nil {
		return err
	}
	var mutex sync.Mutex
	record := func(fault faults.Fault) {
		description := strings.TrimSpace(fault.Kind + " " + fault.Description)
		r.history.WriteEntry(history.Entry{Operation: history.OperationFault, Fault: description, IsClockFault: fault.IsClockFault,
			WallClockErrors: fault.WallClockErrors, ResidualClockErrors: fault.ResidualClockErrors, RestartedNodes: fault.RestartedNodes}, fault.Start, fault.End)
		step := event{Time: fault.Start.Sub(r.driver.GetStart()).Round(time.Millisecond).Seconds(),
			Description: fmt.Sprintf("%s, for %.1f s", description, fault.End.Sub(fault.Start).Seconds())}
		r.progress.Printf("%5.1f s: %s", step.Time, step.Description)
		mutex.Lock()
		defer mutex.Unlock()
		r.report.Details.Events = append(r.report.Details.Events, step)
		r.report.Details.FaultCounts[fault.Kind]++
	}
	return faults.InjectFaults(ctx, faults.Config{Testbed: r.bed, Kinds: kinds, Seed: r.seed, End: r.driver.GetStart().Add(r.getTime(1)), Record: record})
}

func (r *run) collectFinalState(ctx context.Context, probes *probe.Runner, lateRequests *driver.LateRequests) error {
	ctx, cancel := context.WithTimeout(ctx, finalReadTimeout)
	defer cancel()
	if err := errors.Join(probes.ReadFinalState(ctx), lateRequests.RecordFinalState(ctx)); err != nil {
		return err
	}
	var requests errgroup.Group
	requests.SetLimit(collectionConcurrency)
	for _, node := range r.bed.Nodes {
		requests.Go(func() error {
			damagedCount, err := probes.CollectViews(ctx, node.URL, r.bed.Dial)
			if damagedCount > 0 {
				r.progress.Printf("node %s failed to write %d views completely", node.Name, damagedCount)
			}
			return err
		})
	}
	return requests.Wait()
}

// verifyHistory closes the history and checks it.
func (r *run) verifyHistory(ctx context.Context) error {
	err := r.history.Close()
	if r.history = nil; err != nil {
		return err
	}
	result, err := verify.CheckFile(ctx, r.historyPath)
	if err != nil {
		return err
	}
	if r.report.Verification.History = result; !result.IsVerified {
		return errors.New(result.Violations[0].String())
	}
	return nil
}
