package loadbench

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/measure"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// allChecks selects every check.
const allChecks = "all"

// Verdict compares one figure of a check's run with its threshold. The thresholds are those of 40 sites with 25 machines each,
// at 60 bookings a second for each machine.
type Verdict struct {
	Check  string `json:"check"`
	Figure string `json:"figure"`
	// Value is nil for an event that did not happen, and Limit for a figure that is only reported.
	Value *float64 `json:"value"`
	Limit *float64 `json:"limit,omitempty"`
}

// IsMissed reports that the figure has a limit and exceeds it.
func (v *Verdict) IsMissed() bool { return v.Limit != nil && (v.Value == nil || *v.Value > *v.Limit) }

func newVerdict(figure string, value, limit float64) Verdict {
	return Verdict{Figure: figure, Value: &value, Limit: &limit}
}

// check is one run, whose Config differs from the caller's only in its fault.
type check struct {
	name     string
	setFault func(*Config)
	judgeRun func(*Config, *Report) []Verdict
}

var checks = []check{
	{"steady", func(c *Config) { c.Fault = "" }, judgeSteadyLoad},
	{"relay-kill", selectFault("kill", targetRelayNode), judgeRelayFailure},
	{"relay-pause", selectFault("pause", targetRelayNode), judgeRelayFailure},
	{"relay-cut", selectFault("cut-off", targetRelayNode), judgeRelayFailure},
	{"slow-relays", slowDownRelays, judgeSlowRelays},
	{"site-outage", selectFault("kill", targetSite), judgeOutage},
	{"coordinator-crash", selectFault("kill", targetCoordinator), judgeOutage},
}

func selectFault(fault, target string) func(*Config) {
	return func(c *Config) { c.Fault, c.Target, c.TargetRatio = fault, target, 0 }
}

// slowDownRelays gives the sources 1 s before the measured period.
func slowDownRelays(c *Config) {
	c.Fault, c.Target, c.TargetRatio = "slow-node", targetRelayNode, 0.1
	c.SlowRunTime, c.FaultStart, c.FaultDuration = slowCycleTime/2, -time.Second, 0
}

func judgeSteadyLoad(c *Config, r *Report) []Verdict {
	cost, highest, probeCount := r.PerBooking, r.findHighestLoad(), 0.0
	for _, kind := range []protocol.MessageKind{protocol.MessageCreditProbe, protocol.MessageRouteQuery, protocol.MessageRouteInfo,
		protocol.MessageInquiry} {
		probeCount += cost.findKind(kind).Messages
	}
	return []Verdict{
		newVerdict("messages a booking", cost.Messages, 70),
		{Figure: "hop batches among them", Value: new(cost.findKind(protocol.MessageHopBatch).Messages)},
		{Figure: "elements of hop batches a booking", Value: &cost.Elements},
		newVerdict("frames a booking", cost.Frames, 62),
		newVerdict("socket writes a booking", cost.SocketWrites, 8),
		newVerdict("probes and inquiries, % of messages", 100*measure.Divide(probeCount, cost.Messages), 20),
		newVerdict("booking p99, ms", r.Operations[measure.Book].P99, 220),
		newVerdict("quote p99, ms", r.Operations[measure.Quote].P99, 300),
		newVerdict("failed bookings, %", 100*r.Operations[measure.Book].SystemAbortRatio, 1),
		{Figure: "goodput, % of the offered rate", Value: new(100 * r.Goodput / c.Rate)},
		newVerdict("loaded peers of a machine", float64(highest.LoadedPeerCount), 45),
		newVerdict("socket writes of a machine, 1/s", highest.WriteRate, 3200),
		newVerdict("links of a node after the cold start", float64(r.ColdStart.Links.MaxPerNode), 40),
	}
}

func judgeRelayFailure(_ *Config, r *Report) []Verdict {
	return []Verdict{newVerdict("attempts that ended unavailable or expired", float64(r.OutageAborts), 0),
		{Figure: "booking p99, ms", Value: &r.Operations[measure.Book].P99}}
}

func judgeSlowRelays(_ *Config, r *Report) []Verdict {
	return []Verdict{newVerdict("booking p99 after 1 s, ms", r.Operations[measure.Book].P99, 300)}
}

// judgeOutage takes the last period before the fault for the steady one.
func judgeOutage(c *Config, r *Report) []Verdict {
	start, _ := c.getFaultInterval()
	faultIndex, peakBytes := max(int(start/period), 1), 0
	for _, row := range r.Timeline[faultIndex:] {
		peakBytes = max(peakBytes, row.Bytes)
	}
	ratio := measure.Divide(float64(peakBytes), float64(r.Timeline[faultIndex-1].Bytes))
	return []Verdict{{Figure: "time until 90% of bookings are timely, s", Value: r.Recovery, Limit: new(2.0)},
		newVerdict("peak bytes in 500 ms, times the steady ones", ratio, 1.5)}
}

// ListChecks returns the names that RunChecks accepts.
func ListChecks() []string {
	names := []string{allChecks}
	for _, c := range checks {
		names = append(names, c.name)
	}
	return names
}

// RunChecks runs each named check on the cluster and the load of base. It validates all of them before the first run.
func RunChecks(base *Config, names []string, progress io.Writer) (verdicts []Verdict, err error) {
	for _, name := range names {
		if !slices.Contains(ListChecks(), name) {
			return nil, fmt.Errorf("-checks %q is not one of %v", name, ListChecks())
		}
	}
	if base.Rate <= 0 {
		return nil, fmt.Errorf("-checks needs a positive -rate, not %v", base.Rate)
	}
	selected := slices.DeleteFunc(slices.Clone(checks), func(c check) bool {
		return !slices.Contains(names, c.name) && !slices.Contains(names, allChecks)
	})
	configs := slices.Repeat([]Config{*base}, len(selected))
	for index, c := range selected {
		c.setFault(&configs[index])
		if err := configs[index].validateFields(); err != nil {
			return nil, fmt.Errorf("check %s: %w", c.name, err)
		}
	}
	for index, c := range selected {
		report, err := Run(&configs[index], progress)
		if err != nil {
			return nil, fmt.Errorf("check %s: %w", c.name, err)
		}
		// Progress is no part of the result.
		_, _ = fmt.Fprintf(progress, "\ncheck %s\n%s\n", c.name, report.FormatText())
		for _, verdict := range c.judgeRun(&configs[index], report) {
			verdict.Check = c.name
			verdicts = append(verdicts, verdict)
		}
	}
	return verdicts, nil
}

// FormatVerdicts returns verdicts as a table.
func FormatVerdicts(verdicts []Verdict) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	// A strings.Builder does not fail.
	_, _ = fmt.Fprintln(table, "check\tfigure\tvalue\tat most\tresult")
	for _, v := range verdicts {
		value, limit, result := "never", "", ""
		if v.Value != nil {
			value = fmt.Sprint(math.Round(*v.Value*100) / 100)
		}
		if v.Limit != nil {
			limit, result = fmt.Sprint(*v.Limit), "met"
		}
		if v.IsMissed() {
			result = "MISSED"
		}
		_, _ = fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", v.Check, v.Figure, value, limit, result)
	}
	_ = table.Flush()
	return text.String()
}
