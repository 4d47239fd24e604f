package bench

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/measure"
	"github.com/galloway-freight/fencetx/internal/bench/testbed"
)

// The columns of a target.
const (
	columnRequired = "required"
	columnGoal     = "goal"
)

// scenarioDetails is the part of a report that only the fault and overload scenarios have. Times are
// in seconds, and nil if the event was not observed.
type scenarioDetails struct {
	Scale   float64 `json:"scale"`
	Fault   string  `json:"fault,omitempty"`
	Orphans string  `json:"orphans,omitempty"`
	Events  []event `json:"events"`
	// FaultCounts has the number of random faults of each kind.
	FaultCounts map[string]int `json:"fault_counts,omitempty"`

	// BaselineGoodput precedes the disturbance, and DisturbedGoodput is during or after it.
	BaselineGoodput  float64 `json:"baseline_goodput"`
	DisturbedGoodput float64 `json:"disturbed_goodput"`
	// Recovery is that of the bookings that need the orphans' windows or the failed site, or of the service level.
	Recovery *float64 `json:"recovery_s"`

	// TimelyRecovery, in congestion, is Recovery for answers within the latency limit.
	TimelyRecovery *float64 `json:"timely_recovery_s,omitempty"`
	// Entering describes the bookings whose home is a disturbed site.
	Entering *enteringBookings `json:"entering,omitempty"`
	// Slowest has the slowest requests that arrived during the disturbance, at most one of each 100 ms.
	Slowest []slowRequest `json:"slowest,omitempty"`

	// HealthyCount counts the bookings that no injected crash or partition touches.
	HealthyCount      int `json:"healthy_bookings"`
	HealthyAbortCount int `json:"healthy_aborts"`
	HealthyRetryCount int `json:"healthy_retries"`
	// OpenHolderCount and LostHolderCount count the long bookings just before the fault or their end.
	OpenHolderCount int `json:"open_long_bookings"`
	LostHolderCount int `json:"lost_long_bookings"`
	// LossCauses counts the lost ones by error message.
	LossCauses map[string]int `json:"loss_causes,omitempty"`
	// HolderTraffic is the traffic while all long bookings are open.
	HolderTraffic *traffic `json:"traffic_with_long_bookings,omitempty"`

	AtFault *testbed.Holdings `json:"at_fault,omitempty"`
	Cleanup *testbed.Cleanup  `json:"cleanup,omitempty"`

	Criteria      []criterion `json:"criteria"`
	MeetsRequired bool        `json:"meets_required"`
	MeetsGoal     bool        `json:"meets_goal"`
}

// event is a step of the scenario. Time counts from the start of the warm-up.
type event struct {
	Time        float64 `json:"time_s"`
	Description string  `json:"description"`
}

type criterion struct {
	Column   string `json:"column"`
	Target   string `json:"target"`
	Measured string `json:"measured"`
	IsMet    bool   `json:"met"`
}

func (d *scenarioDetails) addCriterion(column, target string, isMet bool, format string, arguments ...any) {
	d.Criteria = append(d.Criteria, criterion{Column: column, Target: target, IsMet: isMet, Measured: fmt.Sprintf(format, arguments...)})
}

// addTimeCriterion requires that an event was observed within limit.
func (d *scenarioDetails) addTimeCriterion(column, description string, seconds *float64, limit time.Duration) {
	d.addCriterion(column, fmt.Sprintf("%s in %v", description, limit), seconds != nil && *seconds <= limit.Seconds(), "%s", formatSeconds(seconds))
}

// addTimeCriteria is addTimeCriterion for both columns.
func (d *scenarioDetails) addTimeCriteria(description string, seconds *float64, required, goal time.Duration) {
	d.addTimeCriterion(columnRequired, description, seconds, required)
	d.addTimeCriterion(columnGoal, description, seconds, goal)
}

func (d *scenarioDetails) addHealthyCounts(counts measure.Counts) {
	d.HealthyCount += counts.Arrivals
	d.HealthyAbortCount += counts.Failures
	d.HealthyRetryCount += counts.Retries
}

// finishCriteria adds the validity of the run and its verification to the required column. A goal is met only together with that column.
func (r *report) finishCriteria() {
	d := r.Details
	if d == nil {
		return
	}
	d.addCriterion(columnRequired, fmt.Sprintf("generator lag at most %v at p99", measure.MaxLag), !r.IsVoid, "%.1f ms", r.Lag.P99)
	d.addCriterion(columnRequired, "final state verified", r.IsVerified, "%t", r.IsVerified)
	slices.SortStableFunc(d.Criteria, func(left, right criterion) int { return strings.Compare(right.Column, left.Column) })
	d.MeetsRequired = !slices.ContainsFunc(d.Criteria, func(c criterion) bool { return !c.IsMet && c.Column == columnRequired })
	d.MeetsGoal = !slices.ContainsFunc(d.Criteria, func(c criterion) bool { return !c.IsMet })
}

func findRecovery(timeline measure.Timeline, start, end time.Duration, ratio float64) *float64 {
	if delay, isRecovered := timeline.FindRecovery(start, end, ratio); isRecovered {
		return new(delay.Round(time.Millisecond).Seconds())
	}
	return nil
}

func formatSeconds(seconds *float64) string {
	if seconds == nil {
		return "not observed"
	}
	return fmt.Sprintf("%.2f s", *seconds)
}

func (d *scenarioDetails) addLines(text *textBuilder, timeline []timelineRow) {
	text.addLine("\nscale\t%v", d.Scale)
	for _, step := range d.Events {
		text.addLine("at %.1f s\t%s", step.Time, step.Description)
	}
	goodputs := make([]string, len(timeline))
	for index, row := range timeline {
		goodputs[index] = strconv.Itoa(row.Goodput)
	}
	const secondsPerLine = 15
	for start := 0; start < len(goodputs); start += secondsPerLine {
		text.addLine("goodput from %d s\t%s", start, strings.Join(goodputs[start:min(start+secondsPerLine, len(goodputs))], " "))
	}
	if d.FaultCounts == nil {
		text.addLine("mean goodput\t%.0f/s before, %.0f/s disturbed", d.BaselineGoodput, d.DisturbedGoodput)
		text.addLine("healthy bookings\t%d, of which %d aborted and %d were retried", d.HealthyCount, d.HealthyAbortCount, d.HealthyRetryCount)
	}
	d.addDisturbanceLines(text)
	if d.HolderTraffic != nil {
		text.addLine("long bookings\t%d open, %d lost", d.OpenHolderCount, d.LostHolderCount)
		for _, cause := range slices.Sorted(maps.Keys(d.LossCauses)) {
			text.addLine("lost\t%d: %s", d.LossCauses[cause], cause)
		}
		text.addLine("traffic beside them\t%s", d.HolderTraffic.formatText())
	}
	if d.Cleanup != nil {
		text.addLine("at the fault\t%d transactions, %d activities, %d lock holders", d.AtFault.Roots, d.AtFault.Activities, d.AtFault.LockHolders)
		text.addLine("last lock release\t%s; %d lock holders and %d in-doubt intents remain",
			formatSeconds(d.Cleanup.LastLockRelease), d.Cleanup.Remaining.LockHolders, d.Cleanup.Remaining.InDoubt)
		text.addLine("last activity stop\t%s; %d activities remain", formatSeconds(d.Cleanup.LastActivityStop), d.Cleanup.Remaining.Activities)
		text.addLine("recovery\t%s", formatSeconds(d.Recovery))
	}
	text.addLine("")
	for _, c := range d.Criteria {
		text.addLine("%s\t%s\t%s\t%s", c.Column, formatResult(c.IsMet), c.Target, c.Measured)
	}
	text.addLine("\nrequired column %s, goal column %s", formatResult(d.MeetsRequired), formatResult(d.MeetsGoal))
}
