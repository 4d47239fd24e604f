// Command plot draws the reports of `fencetx bench --json` as SVG, on standard output.
//
//	plot latency REPORT... > latency.svg
//	plot goodput REPORT > goodput.svg
//	plot table FILE.csv COLUMN > column.svg
package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/galloway-freight/fencetx/internal/bench/measure"
)

const usage = "usage: plot latency REPORT... | plot goodput REPORT | plot table FILE.csv COLUMN"

// report has the fields of a benchmark's result that the charts use.
type report struct {
	Scenario    string  `json:"scenario"`
	SiteCount   int     `json:"sites"`
	WarmUp      float64 `json:"warm_up_s"`
	Duration    float64 `json:"duration_s"`
	OfferedRate float64 `json:"offered_rate"`
	P50         float64 `json:"p50_ms"`
	P99         float64 `json:"p99_ms"`
	IsVerified  bool    `json:"verified"`
	Details     struct {
		Events []struct {
			Time        float64 `json:"time_s"`
			Description string  `json:"description"`
		} `json:"events"`
	} `json:"details"`
	Timeline []struct {
		Time     float64 `json:"time_s"`
		Arrivals float64 `json:"arrivals"`
		Goodput  float64 `json:"goodput"`
	} `json:"timeline"`
}

func main() {
	if err := runCommand(os.Args[1:], os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runCommand(arguments []string, output io.Writer) error {
	if len(arguments) == 3 && arguments[0] == "table" {
		return plotTable(arguments[1], arguments[2], output)
	}
	isLatency, isGoodput := len(arguments) >= 2 && arguments[0] == "latency", len(arguments) == 2 && arguments[0] == "goodput"
	if !isLatency && !isGoodput {
		return errors.New(usage)
	}
	reports := make([]report, len(arguments)-1)
	for index, path := range arguments[1:] {
		if err := readReport(path, &reports[index]); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	var result chart
	if isLatency {
		result = buildLatencyChart(reports)
	} else if result = buildGoodputChart(&reports[0]); len(result.series[0].points) == 0 {
		return fmt.Errorf("%s: the report has no timeline in its measured period", arguments[1])
	}
	_, err := io.WriteString(output, result.renderSVG())
	return err
}

func readReport(path string, result *report) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, result); err != nil {
		return err
	}
	if !result.IsVerified {
		return errors.New(`the field "verified" is not true, so the run has no result`)
	}
	return nil
}

// buildLatencyChart has a point for each report, and two lines for each scenario and cluster size.
func buildLatencyChart(reports []report) chart {
	limit := float64(measure.Book.GetLatencyLimit().Milliseconds())
	result := chart{
		title: "Booking latency against load", xLabel: "offered bookings a second", yLabel: "latency, ms", hasDots: true,
		// An overloaded run takes seconds, which would flatten all others.
		maxY:   2 * limit,
		yMarks: []mark{{limit, "p99 limit"}},
	}
	slices.SortStableFunc(reports, func(left, right report) int { return cmp.Compare(left.OfferedRate, right.OfferedRate) })
	groupIndexes := map[string]int{}
	for _, run := range reports {
		name := fmt.Sprintf("%s, %d sites", run.Scenario, run.SiteCount)
		index, exists := groupIndexes[name]
		if !exists {
			index, groupIndexes[name] = len(groupIndexes), len(groupIndexes)
			result.series = append(result.series, series{name: name + ", p99", colorIndex: index},
				series{name: name + ", p50", colorIndex: index, isDashed: true})
		}
		for offset, latency := range []float64{run.P99, run.P50} {
			line := &result.series[2*index+offset]
			line.points = append(line.points, point{run.OfferedRate, latency})
		}
	}
	return result
}

// buildGoodputChart has a point in the middle of each whole second of the measured period.
func buildGoodputChart(run *report) chart {
	result := chart{title: fmt.Sprintf("Goodput in %s, %d sites", run.Scenario, run.SiteCount),
		xLabel: "seconds after the warm-up", yLabel: "bookings a second"}
	goodput, arrivals := series{name: "committed"}, series{name: "offered", colorIndex: 1, isDashed: true}
	for _, row := range run.Timeline {
		if start := row.Time - run.WarmUp; start >= 0 && start+1 <= run.Duration {
			goodput.points = append(goodput.points, point{start + 0.5, row.Goodput})
			arrivals.points = append(arrivals.points, point{start + 0.5, row.Arrivals})
		}
	}
	result.series = []series{goodput, arrivals}
	for _, event := range run.Details.Events {
		if at := event.Time - run.WarmUp; at >= 0 && at <= run.Duration {
			result.xMarks = append(result.xMarks, mark{at, event.Description})
		}
	}
	return result
}
