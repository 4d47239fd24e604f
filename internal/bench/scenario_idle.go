package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/bench/driver"
	"github.com/galloway-freight/fencetx/internal/bench/measure"
	"github.com/galloway-freight/fencetx/internal/bench/request"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
)

const (
	// idleInterval separates an answer from the next booking, so that the outcome has reached every shard.
	idleInterval = 100 * time.Millisecond
	// goalIdleOverhead bounds the median latency beyond the largest round trip.
	goalIdleOverhead = 30 * time.Millisecond
)

// idleReport has the latency of a booking on an idle cluster, less the largest round trip from its home site.
type idleReport struct {
	// NamedSites counts the sites that the request names. AllSites adds the site to which the booking's ID hashes.
	NamedSites overhead `json:"named_sites"`
	AllSites   overhead `json:"all_sites"`
	MeetsGoal  bool     `json:"meets_goal"`
}

type overhead struct {
	Min float64 `json:"min_ms"`
	P50 float64 `json:"p50_ms"`
	P90 float64 `json:"p90_ms"`
	Max float64 `json:"max_ms"`
}

// summarizeOverhead requires at least one sample.
func summarizeOverhead(samples []time.Duration) overhead {
	slices.Sort(samples)
	getPercentile := func(percent int) float64 { return float64(samples[(len(samples)-1)*percent/100].Microseconds()) / 1000 }
	return overhead{Min: getPercentile(0), P50: getPercentile(50), P90: getPercentile(90), Max: getPercentile(100)}
}

func (o overhead) formatText() string {
	return fmt.Sprintf("min %.1f, p50 %.1f, p90 %.1f, max %.1f ms", o.Min, o.P50, o.P90, o.Max)
}

func (i *idleReport) addLines(text *textBuilder) {
	text.addLine("\nlatency less the largest round trip to the named sites\t%s", i.NamedSites.formatText())
	text.addLine("the same with the site of the booking's ID\t%s", i.AllSites.formatText())
	text.addLine("median at most %v beyond the named sites\t%s", goalIdleOverhead, formatResult(i.MeetsGoal))
}

func planIdle(r *run) error {
	if !r.bed.IsLocal() {
		return errors.New("--scenario idle needs the round trips of --rtt, so it cannot be combined with --url")
	}
	// The rate only sizes the inventory. The interval keeps the actual one below it.
	r.plan.spec.Phases[0].Rate = 1 / idleInterval.Seconds()
	r.plan.sendEvents = r.sendSequentialBookings
	return nil
}

// sendSequentialBookings sends one booking at a time until the measured period ends.
func (r *run) sendSequentialBookings(ctx context.Context) {
	var namedSamples, allSamples []time.Duration
	builder := request.NewBuilder(r.source)
	for index := 0; driver.SleepUntil(ctx, time.Now().Add(idleInterval)); index++ {
		successCount := r.recorder.GetSummary(measure.Book).SuccessCount
		event := workload.Event{Operation: workload.OperationBook, Index: index, Home: r.standard.GetHome(index), At: time.Since(r.driver.GetStart())}
		if event.At >= r.getTime(1) {
			break
		}
		r.driver.RunEvents(ctx, driver.Stream{Events: slices.Values([]workload.Event{event}), MaxInFlight: 1})
		latency := time.Since(r.driver.GetStart()) - event.At
		// A rejection needs no commit, so it would understate the latency. The summary also omits the warm-up.
		if r.recorder.GetSummary(measure.Book).SuccessCount > successCount {
			booking := builder.BuildBooking(index)
			roundTrip := r.findLargestRoundTrip(event.Home, booking)
			namedSamples = append(namedSamples, latency-roundTrip)
			allSamples = append(allSamples, latency-max(roundTrip, r.getRoundTrip(event.Home, r.locateBooking(booking.ID))))
		}
	}
	if len(namedSamples) > 0 {
		r.report.Idle = &idleReport{NamedSites: summarizeOverhead(namedSamples), AllSites: summarizeOverhead(allSamples)}
		r.report.Idle.MeetsGoal = r.report.Idle.NamedSites.P50 <= float64(goalIdleOverhead.Milliseconds())
	}
}

func (r *run) getRoundTrip(from, to int) time.Duration {
	return topology.GetRingRoundTrip(from, to, len(r.bed.Sites), r.cluster.RoundTrips.Nearest, r.cluster.RoundTrips.Farthest)
}

func (r *run) findLargestRoundTrip(home int, booking freight.Booking) (largest time.Duration) {
	sites := []string{booking.Payment.Site}
	for _, slot := range booking.Slots {
		sites = append(sites, slot.Site)
	}
	for _, berth := range booking.Berths {
		for _, choice := range berth.Choices {
			sites = append(sites, choice.Site)
		}
	}
	for _, site := range sites {
		largest = max(largest, r.getRoundTrip(home, slices.Index(r.bed.Sites, site)))
	}
	return largest
}
