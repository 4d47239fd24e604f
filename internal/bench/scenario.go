package bench

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/bench/history"
	"github.com/galloway-freight/fencetx/internal/bench/measure"
	"github.com/galloway-freight/fencetx/internal/bench/testbed"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
)

// plan is what a scenario adds to its workload at a constant rate.
type plan struct {
	spec workload.Spec
	// affectedSites are hit by the fault. divertedSites lose their traffic at the fault.
	affectedSites, divertedSites []int
	// maxLag is driver.Stream.MaxLag for the workload's events.
	maxLag time.Duration
	// sendEvents, unless nil, replaces the open loop over the workload's events.
	sendEvents func(ctx context.Context)
	// runScript, unless nil, runs beside the load. It must undo its faults before it returns.
	runScript func(ctx context.Context) error
	// evaluateResults, unless nil, completes the report once every operation has ended.
	evaluateResults func(timelines measure.Timelines)
}

type scenario struct {
	adjustPlan  func(*run) error
	needsFaults bool
	// faults, unless empty, has the values of --fault in place of those of an outage. The first is the default.
	faults []string
	// workload, unless empty, is the only value of --workload that the scenario accepts.
	workload string
	// isSaturating means that local nodes would take the processors that the generator needs for its schedule.
	isSaturating bool
	// faultSiteProcessorCount, unless 0, is the minimum GOMAXPROCS of the local nodes of faultSite.
	faultSiteProcessorCount int
}

var scenarios = addWorkloadScenarios(map[string]scenario{
	"coordinator-crash": {adjustPlan: planCoordinatorCrash, needsFaults: true, faultSiteProcessorCount: orphanProcessorCount},
	"clock-skew":        {adjustPlan: planClockSkew, needsFaults: true, faultSiteProcessorCount: orphanProcessorCount},
	"site-outage":       {adjustPlan: planSiteOutage, needsFaults: true},
	scenarioApplication: {adjustPlan: func(*run) error { return nil }, needsFaults: true, workload: workloadPlain},
	"slow-node":         {adjustPlan: planSlowNode, needsFaults: true, faults: []string{faultSlowProcessor, faultLinkDelay, faultSlowDisk, faultCutLink}},
	"congestion":        {adjustPlan: planCongestion, needsFaults: true, faults: []string{faultStall, faultCutOffSite, faultSpike}},
	"long-bookings":     {adjustPlan: planLongBookings},
	"mass-expiry":       {adjustPlan: planMassExpiry},
	scenarioFaults:      {adjustPlan: planFaults, needsFaults: true},
	"node-rebuild":      {adjustPlan: planNodeRebuild},
	"rolling-restart":   {adjustPlan: planRollingRestart},
	"double-fault":      {adjustPlan: planDoubleFault, faults: []string{faultRestartOne, faultRestartAll}},
	"overload":          {adjustPlan: planOverload, isSaturating: true},
	"idle":              {adjustPlan: planIdle, workload: workloadPlain},
})

const (
	// requiredRecovery applies after a crash, an outage or the start of a slow node.
	requiredRecovery = 3 * time.Second
	// cleanupTimeoutFactor times the cleanup bound is how long a scenario waits for orphans to go.
	cleanupTimeoutFactor = 3
	// recoveryRatio is the share of timely bookings that counts as recovered.
	recoveryRatio = 0.9
	// minOpenRatio is the share of its long bookings that a scenario must have open to be valid.
	minOpenRatio   = 0.99
	restoreTimeout = 10 * time.Second
	// maxEventNames bounds the nodes that an event names.
	maxEventNames = 3
)

// addDetails adds the scenario's part of the report.
func (r *run) addDetails() *scenarioDetails {
	r.report.Details = &scenarioDetails{Scale: r.scale}
	return r.report.Details
}

// recordEvent adds a step of the scenario, which happens now, to the progress output, report and history.
func (r *run) recordEvent(format string, arguments ...any) {
	now, description := time.Now(), fmt.Sprintf(format, arguments...)
	seconds := now.Sub(r.driver.GetStart()).Round(time.Millisecond).Seconds()
	r.progress.Printf("%5.1f s: %s", seconds, description)
	r.report.Details.Events = append(r.report.Details.Events, event{Time: seconds, Description: description})
	if r.history != nil {
		r.history.WriteEntry(history.Entry{Operation: history.OperationFault, Fault: description}, now, now)
	}
}

// isAffected reports whether a booking enters at, or has a record at, one of the plan's affectedSites.
func (r *run) isAffected(home int, booking freight.Booking) bool {
	return slices.ContainsFunc(r.plan.affectedSites, func(site int) bool {
		name := r.bed.Sites[site]
		return home == site || booking.Payment.Site == name || r.locateBooking(booking.ID) == site ||
			slices.ContainsFunc(booking.Slots, func(slot freight.SlotRequest) bool { return slot.Site == name }) ||
			slices.ContainsFunc(booking.Berths, func(berth freight.BerthRequest) bool {
				return slices.ContainsFunc(berth.Choices, func(choice freight.BerthWindow) bool { return choice.Site == name })
			})
	})
}

func (r *run) locateBooking(id string) int {
	return r.bed.LocateGlobalRecord(freight.GetBookingKey(id).Name)
}

// spreadEvents yields count events at equal intervals from start to end. newEvent receives each event's
// number and time, and returns false to omit it.
func spreadEvents(count int, start, end time.Duration, newEvent func(number int, at time.Duration) (workload.Event, bool)) iter.Seq[workload.Event] {
	return func(yield func(workload.Event) bool) {
		for number := range count {
			at := start + time.Duration(float64(end-start)*float64(number)/float64(count))
			event, exists := newEvent(number, at)
			event.At = at
			if exists && !yield(event) {
				return
			}
		}
	}
}

// observeHolders measures the traffic from start to end, when it counts the long bookings. It returns
// the nodes' totals at end.
func (r *run) observeHolders(ctx context.Context, start, end time.Duration) (testbed.Totals, error) {
	if err := r.waitUntil(ctx, start); err != nil {
		return testbed.Totals{}, err
	}
	before := r.bed.TakeReading(ctx)
	err := r.waitUntil(ctx, end)
	details := r.report.Details
	details.OpenHolderCount, details.LostHolderCount = r.driver.GetHolderCounts()
	details.LossCauses = r.driver.GetLossCauses()
	after := r.bed.TakeReading(ctx)
	details.HolderTraffic = new(newTraffic(after.Subtract(before.Totals)))
	return after.Totals, err
}

// outage is the loss of the nodes that serve the coordinators of faultSite.
type outage struct {
	*run
	nodes []int
	// start is when the fault began, since the start of the run.
	start time.Duration
}

// runOutage kills, pauses or cuts off the nodes now, calls onStart, and watches the orphans go. It restores the
// nodes at end, or once the watch has ended if that is later.
func (o *outage) runOutage(ctx context.Context, onStart func(), end func() time.Duration) (err error) {
	terms, holdings, err := o.bed.GetCoordinatorTerms(ctx, o.faultSite)
	if err != nil {
		return err
	}
	details := o.report.Details
	details.Fault, details.AtFault = o.fault, &holdings
	names := make([]string, len(o.nodes))
	for position, index := range o.nodes {
		names[position] = o.bed.Nodes[index].Name
	}
	if len(names) > maxEventNames {
		names = append(names[:maxEventNames], fmt.Sprintf("and %d more", len(names)-maxEventNames))
	}
	defer func() {
		o.recordEvent("restore %v", names)
		err = errors.Join(err, o.restoreNodes(ctx))
	}()
	o.recordEvent("%s %v", o.fault, names)
	faultTime := time.Now()
	o.start = faultTime.Sub(o.driver.GetStart())
	onStart()
	switch {
	case o.fault == faultPause:
		err = o.bed.SilenceNodes(ctx, o.nodes, end()-o.start)
	case o.fault == faultKill && o.bed.IsLocal():
		err = o.bed.KillNodes(o.nodes)
	case o.fault == faultKill:
		err = o.bed.CrashNodes(ctx, o.nodes, max(end()-o.start, 0))
	default:
		err = errors.Join(o.bed.CutOffNodes(ctx, o.nodes), o.divertTraffic())
	}
	if err != nil {
		return err
	}
	details.Cleanup = new(o.bed.WatchCleanup(ctx, terms, faultTime, cleanupTimeoutFactor*(o.bed.Deadline+o.bed.SkewBound)))
	return o.waitUntil(ctx, end())
}

func (o *outage) restoreNodes(ctx context.Context) error {
	switch o.fault {
	case faultKill:
		return o.bed.RestartNodes(o.nodes)
	case faultPause:
		return o.bed.ResumeNodes(o.nodes)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), restoreTimeout)
	defer cancel()
	return o.bed.HealNodes(ctx, o.nodes)
}

// countHealthyBookings counts the bookings that avoid the affected sites or must have ended before the fault.
func (o *outage) countHealthyBookings(timelines measure.Timelines) {
	o.report.Details.addHealthyCounts(timelines.Healthy.SumCounts(o.getTime(0), o.getTime(1)))
	o.report.Details.addHealthyCounts(timelines.Affected.SumCounts(o.getTime(0), o.start-o.timeout))
}
