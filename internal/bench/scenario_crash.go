package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx/internal/bench/driver"
	"github.com/galloway-freight/fencetx/internal/bench/measure"
	"github.com/galloway-freight/fencetx/internal/bench/testbed"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
)

// The size and targets of a coordinator crash.
const (
	orphanCount     = 50_000
	orphanSiteCount = 20
	probeRate       = 200
	// orphanProcessorCount sizes the node that opens the orphans, at about ten times the load of any other.
	orphanProcessorCount = 4
	// minProbeDuration follows the fault, and after a cut-off the deadline too.
	minProbeDuration = 3 * time.Second

	requiredCleanupTime = 5 * time.Second
	goalCleanupTime     = 500 * time.Millisecond
	goalCrashRecovery   = 1500 * time.Millisecond
)

// The steps of a coordinator crash, as fractions of the measured period.
const (
	crashOpeningStart = 0.15
	crashOpeningEnd   = 0.45
	crashFaultTime    = 0.7
)

// crash is a coordinator that fails with many open bookings.
type crash struct {
	outage
	probeEnd time.Duration
	// beforeFault, unless nil, runs from the start of the run until shortly before the fault.
	beforeFault func(ctx context.Context) error
	// expiredActivityCount counts the activities that reached their deadline before the fault.
	expiredActivityCount uint64
}

func newCrash(r *run) (*crash, error) {
	c := &crash{outage: outage{run: r, nodes: r.bed.GetSiteNodes(r.faultSite)}}
	r.addDetails().Orphans = r.orphans
	holders := workload.HolderSpec{
		Count: r.scaleCount(orphanCount), SiteCount: workload.ScaleSiteCount(orphanSiteCount, len(r.bed.Sites)), Homes: []int{r.faultSite},
		KeyTime: r.getTime(crashFaultTime),
	}
	r.plan.affectedSites = []int{r.faultSite}
	if r.fault == faultCutOff {
		c.nodes = r.bed.GetCoordinatorReplicas(r.faultSite)
		for _, index := range c.nodes {
			if site := r.bed.Nodes[index].Site; !slices.Contains(r.plan.affectedSites, site) {
				r.plan.affectedSites = append(r.plan.affectedSites, site)
			}
		}
		// The other sites must form majorities among themselves.
		if minSiteCount := len(r.plan.affectedSites) + 2; len(r.bed.Sites) < minSiteCount {
			return nil, fmt.Errorf("--fault %s needs at least %d sites, but the cluster has %d", faultCutOff, minSiteCount, len(r.bed.Sites))
		}
		holders.UnreachableSites, r.plan.divertedSites = r.plan.affectedSites, r.plan.affectedSites
	}
	r.plan.spec.Holders, r.plan.runScript = holders, c.runScript
	return c, nil
}

func planCoordinatorCrash(r *run) error {
	c, err := newCrash(r)
	r.plan.evaluateResults = func(timelines measure.Timelines) {
		c.evaluateCleanup(timelines, goalCleanupTime)
		// Only deadlines free the locks of a coordinator that is cut off, so only the cleanup bound applies.
		if r.fault == faultKill || r.fault == faultPause {
			details := r.report.Details
			details.addTimeCriteria("90% of bookings for the orphans' windows timely", details.Recovery, requiredRecovery, goalCrashRecovery)
			details.addTimeCriteria(enteringCriterion, details.Entering.Recovery, requiredRecovery, goalCrashRecovery)
		}
	}
	return err
}

func (c *crash) runScript(ctx context.Context) error {
	var streams sync.WaitGroup
	defer streams.Wait()
	// The holders have no end of their own, so that the client cannot be what frees their locks.
	holderContext, abandonHolders := context.WithCancel(ctx)
	defer abandonHolders()
	streams.Go(func() { c.driver.RunEvents(holderContext, c.newHolderStream()) })

	initial := c.bed.TakeReading(ctx)
	preparation := make(chan error, 1)
	streams.Go(func() {
		var err error
		if c.beforeFault != nil {
			err = c.beforeFault(ctx)
		}
		preparation <- err
	})
	totals, err := c.observeHolders(ctx, c.getTime(crashOpeningEnd), c.getTime(crashFaultTime))
	if err := errors.Join(err, <-preparation); err != nil {
		return err
	}
	c.expiredActivityCount = totals.Subtract(initial.Totals).ExpiredActivities
	startProbes := func() {
		c.probeEnd = c.start + minProbeDuration
		if c.fault == faultCutOff {
			c.probeEnd += c.bed.Deadline
		}
		c.probeEnd = max(c.probeEnd, c.getTime(1))
		streams.Go(func() { c.driver.RunEvents(ctx, c.newProbeStream()) })
	}
	return c.runOutage(ctx, startProbes, func() time.Duration { return c.probeEnd })
}

func (c *crash) newHolderStream() driver.Stream {
	operation, count := workload.OperationLongBook, c.plan.spec.Holders.Count
	if c.orphans == orphansRunning {
		operation = workload.OperationBlockedBook
	}
	// Beside peak load, admission control refuses some of the openings, which may then take until shortly before the fault.
	timeout := (c.getTime(crashFaultTime) - c.getTime(crashOpeningEnd)) * 4 / 5
	return driver.Stream{MaxInFlight: count, Timeout: max(timeout, c.timeout), Events: spreadEvents(count, c.getTime(crashOpeningStart), c.getTime(crashOpeningEnd),
		func(number int, _ time.Duration) (workload.Event, bool) {
			// The holders outlast the script, which abandons them.
			hold := c.getTime(1) + time.Hour
			return workload.Event{Operation: operation, Index: c.standard.GetHolderIndex(number), Home: c.faultSite, Hold: hold}, true
		})}
}

// newProbeStream books windows of holders from all over the opening period, each once.
func (c *crash) newProbeStream() driver.Stream {
	holders := c.plan.spec.Holders
	count := min(holders.Count, int(probeRate*(c.probeEnd-c.start).Seconds()))
	return driver.Stream{MaxInFlight: count, IsProbe: true, Events: spreadEvents(count, c.start, c.probeEnd,
		func(number int, _ time.Duration) (workload.Event, bool) {
			// Locks may go in the order of their age, so the probes alternate between old and young holders.
			const strideCount = 16
			position := number%strideCount*(count/strideCount) + min(number%strideCount, count%strideCount) + number/strideCount
			index := c.standard.GetProbeIndex(position * (holders.Count / count))
			isReachable := !slices.Contains(holders.UnreachableSites, c.locateBooking(c.standard.GetBookingID(index)))
			return workload.Event{Operation: workload.OperationBook, Index: index, Home: c.standard.GetHome(index)}, isReachable
		})}
}

func (c *crash) evaluateCleanup(timelines measure.Timelines, goalTime time.Duration) {
	details, holders := c.report.Details, c.plan.spec.Holders
	details.BaselineGoodput = timelines.Bookings.GetGoodput(c.getTime(0), c.getTime(crashOpeningStart))
	details.DisturbedGoodput = timelines.Bookings.GetGoodput(c.start, c.getTime(1))
	details.Recovery = findRecovery(timelines.Probes, c.start, c.probeEnd, recoveryRatio)
	c.countHealthyBookings(timelines)
	c.describeDisturbance(timelines, c.start, c.getTime(1))

	unit, actual, expected := "lock holders", details.AtFault.LockHolders, holders.Count*holders.SiteCount
	if c.orphans == orphansRunning {
		unit, actual = "remote activities", details.AtFault.Activities-details.AtFault.Roots
	}
	hasOrphans := float64(actual) >= minOpenRatio*float64(expected)
	details.addCriterion(columnRequired, fmt.Sprintf("%d open bookings with %d %s at the fault", holders.Count, expected, unit),
		float64(details.OpenHolderCount) >= minOpenRatio*float64(holders.Count) && hasOrphans,
		"%d with %d", details.OpenHolderCount, actual)
	details.addCleanupCriteria(hasOrphans, goalTime)
}

// addCleanupCriteria counts the times as not observed unless the failed coordinators had the orphans.
func (d *scenarioDetails) addCleanupCriteria(hasOrphans bool, goalTime time.Duration) {
	var lockRelease, activityStop *float64
	if hasOrphans {
		lockRelease, activityStop = d.Cleanup.LastLockRelease, d.Cleanup.LastActivityStop
	}
	d.addTimeCriterion(columnRequired, "last lock free", lockRelease, requiredCleanupTime)
	d.addTimeCriterion(columnRequired, "last activity stopped", activityStop, requiredCleanupTime)
	if d.Fault == faultKill {
		d.addTimeCriterion(columnGoal, "last lock free", lockRelease, goalTime)
	}
}

const (
	nodesPerSkewedNode    = 10
	driftPPM              = 10_000
	goalSkewedCleanupTime = time.Second
)

// clockSkew is a crash that follows clock faults on a tenth of the nodes.
type clockSkew struct {
	*crash
	skewedNodes []int
	// applied has the sums of the steps of the skewed nodes at even and at odd positions.
	applied [2]testbed.ClockFault
}

func planClockSkew(r *run) error {
	c, err := newCrash(r)
	if err != nil {
		return err
	}
	s := &clockSkew{crash: c}
	// The first skewed node is at the site that takes over the failed coordinator.
	first := r.bed.GetSiteNodes((r.faultSite + 1) % len(r.bed.Sites))[0]
	for offset := 0; offset < len(r.bed.Nodes)-1; offset += nodesPerSkewedNode {
		s.skewedNodes = append(s.skewedNodes, (first+offset)%len(r.bed.Nodes))
	}
	c.beforeFault = s.skewClocks
	r.plan.runScript = func(ctx context.Context) error { return errors.Join(c.runScript(ctx), s.restoreClocks(ctx)) }
	r.plan.evaluateResults = func(timelines measure.Timelines) {
		c.evaluateCleanup(timelines, goalSkewedCleanupTime)
		details := r.report.Details
		abortRatio := max(measure.Divide(details.HealthyAbortCount, details.HealthyCount), measure.Divide(details.LostHolderCount, r.plan.spec.Holders.Count))
		details.addCriterion(columnRequired, "under 1% of healthy bookings abort, short or long", abortRatio < measure.MaxFailureRatio, "%s", formatRatio(abortRatio))
		details.addCriterion(columnGoal, "no extra abort", abortRatio == 0 && c.expiredActivityCount == 0,
			"%d aborted, %d long bookings lost, %d activities expired", details.HealthyAbortCount, details.LostHolderCount, c.expiredActivityCount)
	}
	return nil
}

// skewClocks keeps every error and step within --skew. No wall clock is ahead at the start: under eager
// elimination the cluster would follow it during the warm-up, and no later step would have an effect.
func (s *clockSkew) skewClocks(ctx context.Context) error {
	for _, step := range []struct {
		at          time.Duration
		description string
		faults      [2]testbed.ClockFault
	}{
		{0, "clock offset and 1% drift", [2]testbed.ClockFault{{}, {WallStep: -s.skew}}},
		{s.getTime(0.48), "wall-clock step forward", [2]testbed.ClockFault{{WallStep: s.skew}, {WallStep: s.skew}}},
		{s.getTime(0.54), "wall-clock step back", [2]testbed.ClockFault{{}, {WallStep: -s.skew}}},
		{s.getTime(0.6), "monotonic step", [2]testbed.ClockFault{{MonotonicStep: s.skew}, {MonotonicStep: -s.skew}}},
	} {
		if err := s.waitUntil(ctx, step.at); err != nil {
			return err
		}
		s.recordEvent("%s: %v, among %d nodes", step.description, s.skew, len(s.skewedNodes))
		step.faults[0].DriftPPM, step.faults[1].DriftPPM = driftPPM, -driftPPM
		if err := s.injectFaults(ctx, step.faults); err != nil {
			return err
		}
	}
	return nil
}

// injectFaults alternates faults over the skewed nodes. It ignores the end of ctx, so that s.applied holds for all of them.
func (s *clockSkew) injectFaults(ctx context.Context, faults [2]testbed.ClockFault) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), restoreTimeout)
	defer cancel()
	for parity, fault := range faults {
		s.applied[parity].WallStep += fault.WallStep
		s.applied[parity].MonotonicStep += fault.MonotonicStep
	}
	var requests errgroup.Group
	restartCounts := s.bed.GetRestartCounts()
	for position, index := range s.skewedNodes {
		// A killed node starts again with correct clocks.
		if restartCounts[index] == 0 {
			requests.Go(func() error { return s.bed.InjectClockFault(ctx, index, faults[position%len(faults)]) })
		}
	}
	return requests.Wait()
}

func (s *clockSkew) restoreClocks(ctx context.Context) error {
	if s.bed.IsLocal() {
		return nil
	}
	var inverse [2]testbed.ClockFault
	for parity, sum := range s.applied {
		inverse[parity] = testbed.ClockFault{WallStep: -sum.WallStep, MonotonicStep: -sum.MonotonicStep}
	}
	return s.injectFaults(ctx, inverse)
}
