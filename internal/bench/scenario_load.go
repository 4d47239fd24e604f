package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/driver"
	"github.com/galloway-freight/fencetx/internal/bench/measure"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
)

const (
	outageStart, outageEnd = 1.0 / 3, 2.0 / 3
	goalOutageRecovery     = time.Second
	// The limits of the failed bookings and of the slowest request.
	maxOutageFailureRatio                    = 0.0001
	requiredOutageLatency, goalOutageLatency = 2 * time.Second, time.Second
)

func planSiteOutage(r *run) error {
	details := r.addDetails()
	o := &outage{run: r, nodes: r.bed.GetSiteNodes(r.faultSite)}
	r.plan.affectedSites = []int{r.faultSite}
	// end leaves room to observe a recovery that meets the target, if the run is long enough.
	end := min(max(r.getTime(outageEnd), r.getTime(outageStart)+2*requiredRecovery), r.getTime(1))
	r.plan.runScript = func(ctx context.Context) error {
		if err := r.waitUntil(ctx, r.getTime(outageStart)); err != nil {
			return err
		}
		return o.runOutage(ctx, func() {}, func() time.Duration { return end })
	}
	r.plan.evaluateResults = func(timelines measure.Timelines) {
		details.BaselineGoodput = timelines.Bookings.GetGoodput(r.getTime(0), o.start)
		details.DisturbedGoodput = timelines.Bookings.GetGoodput(o.start, end)
		details.Recovery = findRecovery(timelines.Affected, o.start, end, recoveryRatio)
		o.countHealthyBookings(timelines)
		r.describeDisturbance(timelines, o.start, end)
		details.addTimeCriteria("90% of all bookings timely", findRecovery(timelines.Bookings, o.start, end, recoveryRatio), requiredRecovery, goalOutageRecovery)
		details.addTimeCriteria("90% of bookings for the site timely", details.Recovery, requiredRecovery, goalOutageRecovery)
		details.addTimeCriteria(enteringCriterion, details.Entering.Recovery, requiredRecovery, goalOutageRecovery)
		details.addOutageLimits(timelines, r.getTime(0), r.getTime(1))
	}
	return nil
}

// addOutageLimits judges the requests that arrived from start to end. That must be the whole measured period, because an
// outage also delays the requests that precede it, and the site's return those that follow it.
func (d *scenarioDetails) addOutageLimits(timelines measure.Timelines, start, end time.Duration) {
	counts := timelines.Bookings.SumCounts(start, end)
	d.addCriterion(columnRequired, "under 0.01% of bookings fail", measure.Divide(counts.Failures, counts.Arrivals) < maxOutageFailureRatio,
		"%d of %d", counts.Failures, counts.Arrivals)
	d.addCriterion(columnGoal, "no booking fails", counts.Failures == 0, "%d of %d", counts.Failures, counts.Arrivals)
	var maxLatency *float64
	if samples, _ := timelines.Peaks.FindSlowest(start, end); len(samples) > 0 {
		maxLatency = new(samples[0].GetLatency().Seconds())
	}
	d.addTimeCriteria("slowest request ended", maxLatency, requiredOutageLatency, goalOutageLatency)
}

const (
	longBookingCount     = 100_000
	longBookingSiteCount = 30
	// The steps, as fractions of the measured period. The long bookings end after it.
	longOpeningStart, longOpeningEnd, longSteadyStart = 0.2, 0.65, 0.7
	// longClosingDelay separates the last measurement from the first end of a long booking.
	longClosingDelay = 500 * time.Millisecond
)

func planLongBookings(r *run) error {
	details, count := r.addDetails(), r.scaleCount(longBookingCount)
	r.plan.spec.Holders = workload.HolderSpec{Count: count, SiteCount: workload.ScaleSiteCount(longBookingSiteCount, len(r.bed.Sites))}
	start, end := r.getTime(longSteadyStart), r.getTime(1)
	r.plan.runScript = func(ctx context.Context) error {
		openingStart, openingEnd := r.getTime(longOpeningStart), r.getTime(longOpeningEnd)
		events := spreadEvents(count, openingStart, openingEnd, func(number int, at time.Duration) (workload.Event, bool) {
			index := r.standard.GetHolderIndex(number)
			// They close at twice the rate at which they opened, because the other load has ended by then.
			closingTime := end + longClosingDelay + (at-openingStart)/2
			outcome := [...]workload.HoldOutcome{workload.HoldCommit, workload.HoldAbort}[number%2]
			return workload.Event{Operation: workload.OperationLongBook, Index: index, Home: r.standard.GetHome(index), Hold: closingTime - at, Outcome: outcome}, true
		})
		var stream sync.WaitGroup
		defer stream.Wait()
		stream.Go(func() { r.driver.RunEvents(ctx, driver.Stream{Events: events, MaxInFlight: count}) })
		_, err := r.observeHolders(ctx, start, end)
		return err
	}
	r.plan.evaluateResults = func(timelines measure.Timelines) {
		bookings := timelines.Bookings
		details.BaselineGoodput, details.DisturbedGoodput = bookings.GetGoodput(r.getTime(0), r.getTime(longOpeningStart)), bookings.GetGoodput(start, end)
		details.addHealthyCounts(bookings.SumCounts(r.getTime(0), end))
		// Timely answers per arrival, unlike commits a second, do not depend on the Poisson noise or on
		// the rejections, which increase during a run.
		before, during := bookings.SumCounts(r.getTime(0), r.getTime(longOpeningStart)), bookings.SumCounts(start, end)
		goodputRatio := measure.Divide(measure.Divide(during.Timely, during.Arrivals), measure.Divide(before.Timely, before.Arrivals))
		extensionRatio, extensionByteRatio := details.HolderTraffic.ExtensionMessageRatio, details.HolderTraffic.ExtensionByteRatio
		details.addCriterion(columnRequired, fmt.Sprintf("%d bookings open at %d sites each", count, r.plan.spec.Holders.SiteCount),
			float64(details.OpenHolderCount) >= minOpenRatio*float64(count), "%d", details.OpenHolderCount)
		r.describeDisturbance(timelines, start, end)
		details.addCriterion(columnRequired, "90% of goodput", goodputRatio >= 0.9, "%s", formatRatio(goodputRatio))
		details.addCriterion(columnRequired, "extensions at most 1% of messages", extensionRatio <= 0.01, "%s", formatRatio(extensionRatio))
		details.addCriterion(columnRequired, "extensions at most 3% of bytes", extensionByteRatio <= 0.03, "%s", formatRatio(extensionByteRatio))
		details.addCriterion(columnGoal, "97% of goodput", goodputRatio >= 0.97, "%s", formatRatio(goodputRatio))
		_, lostCount := r.driver.GetHolderCounts()
		ends := r.recorder.GetSummary(measure.EndHold)
		lostCount += ends.Count - ends.SuccessCount
		details.addCriterion(columnRequired, "no live booking expires", lostCount == 0, "%d lost or not ended", lostCount)
	}
	return nil
}

const (
	overloadFactor             = 3
	overloadStart, overloadEnd = 0.25, 0.75
	goalOverloadRecovery       = time.Second
	memoryPollInterval         = 250 * time.Millisecond
	// maxGeneratorLag keeps a backlog in the generator from prolonging the overload.
	maxGeneratorLag = 500 * time.Millisecond
	// minSentRatio is the share of the overload's bookings that the generator must send for a run to be valid.
	minSentRatio = 0.95
	// maxMemoryGrowth bounds the peak of the overload's second half relative to that of its first. A
	// queue without a bound approaches 2; stored bookings and garbage collection account for the rest.
	maxMemoryGrowth = 1.5
)

// planSpike multiplies the rate by overloadFactor from start to end.
func (r *run) planSpike(start, end time.Duration) {
	spike := workload.Phase{Rate: overloadFactor * r.rate, Duration: end - start}
	if r.isOverloadTargeted {
		spike.TargetedRatio, spike.TargetSite = 1-1.0/overloadFactor, r.faultSite
	}
	r.plan.spec.Phases = []workload.Phase{{Rate: r.rate, Duration: start}, spike, {Rate: r.rate, Duration: r.getTime(1) - end}}
	r.plan.maxLag = maxGeneratorLag
}

func (r *run) announceSpike(ctx context.Context, start, end time.Duration) error {
	if err := r.waitUntil(ctx, start); err != nil {
		return err
	}
	r.recordEvent("%d times the rate until %.1f s", overloadFactor, end.Seconds())
	return nil
}

// compareGoodput returns the goodput from start to end as a share of that before start. Exhausted records lower
// the goodput of any system during a run, so with them it compares the answers to the other bookings.
func (r *run) compareGoodput(timeline measure.Timeline, start, end time.Duration) float64 {
	getRate := timeline.GetGoodput
	if r.report.Exhausted != nil {
		getRate = func(start, end time.Duration) float64 {
			counts := timeline.SumCounts(start, end)
			return measure.Divide(counts.Arrivals-counts.Failures, counts.Arrivals) * float64(counts.Arrivals+counts.Exhausted) / (end - start).Seconds()
		}
	}
	return measure.Divide(getRate(start, end), getRate(r.getTime(0), start))
}

func planOverload(r *run) error {
	details := r.addDetails()
	start, end := r.getTime(overloadStart), r.getTime(overloadEnd)
	r.planSpike(start, end)
	var peakMemory [2]uint64
	r.plan.runScript = func(ctx context.Context) error {
		if err := r.announceSpike(ctx, start, end); err != nil {
			return err
		}
		for at := start; at < end; at = max(at+memoryPollInterval, time.Since(r.driver.GetStart())) {
			if err := r.waitUntil(ctx, at); err != nil {
				return err
			}
			half := 2 * (at - start) / (end - start)
			peakMemory[half] = max(peakMemory[half], r.bed.TakeReading(ctx).MaxNodeMemory)
		}
		return nil
	}
	r.plan.evaluateResults = func(timelines measure.Timelines) {
		bookings := timelines.Bookings
		details.BaselineGoodput, details.DisturbedGoodput = bookings.GetGoodput(r.getTime(0), start), bookings.GetGoodput(start, end)
		details.Recovery = findServiceRecovery(timelines, end, r.getTime(1))
		r.describeDisturbance(timelines, start, end)
		details.addHealthyCounts(bookings.SumCounts(r.getTime(0), start-r.timeout))
		goodputRatio := r.compareGoodput(bookings, start, end)
		sentRatio := 1 - measure.Divide(r.recorder.GetSummary(measure.Book).Failures[driver.FailureNotSent], bookings.SumCounts(start, end).Arrivals)
		details.addCriterion(columnRequired, "95% of the overload sent", sentRatio >= minSentRatio, "%s", formatRatio(sentRatio))
		details.addCriterion(columnRequired, "80% of peak goodput", goodputRatio >= 0.8, "%s", formatRatio(goodputRatio))
		details.addCriterion(columnRequired, "bounded memory", peakMemory[1] > 0 && float64(peakMemory[1]) <= maxMemoryGrowth*float64(peakMemory[0]),
			"largest node %d MiB in the first half, %d MiB in the second", peakMemory[0]>>20, peakMemory[1]>>20)
		details.addCriterion(columnGoal, "95% of peak goodput", goodputRatio >= 0.95, "%s", formatRatio(goodputRatio))
		if r.isOverloadTargeted {
			otherRatio := r.compareGoodput(timelines.Healthy, start, end)
			details.addCriterion(columnRequired, "80% of goodput for other voyages", otherRatio >= 0.8, "%s", formatRatio(otherRatio))
			details.addCriterion(columnGoal, "95% of goodput for other voyages", otherRatio >= 0.95, "%s", formatRatio(otherRatio))
		}
		details.addTimeCriterion(columnGoal, "service level back", details.Recovery, goalOverloadRecovery)
	}
	return nil
}
