package bench

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/measure"
	"github.com/galloway-freight/fencetx/internal/bench/testbed"
)

// report is the result of a run. The top-level latencies and ratios are those of bookings.
type report struct {
	Scenario    string  `json:"scenario"`
	Workload    string  `json:"workload"`
	Protocol    string  `json:"protocol"`
	RankSeed    uint64  `json:"rank_seed"`
	Seed        uint64  `json:"seed"`
	SiteCount   int     `json:"sites"`
	NodeCount   int     `json:"nodes"`
	RecordCount int     `json:"records"`
	Elimination string  `json:"orphan_elimination"`
	WarmUp      float64 `json:"warm_up_s"`
	Duration    float64 `json:"duration_s"`

	OfferedRate           float64 `json:"offered_rate"`
	Goodput               float64 `json:"goodput"`
	P50                   float64 `json:"p50_ms"`
	P99                   float64 `json:"p99_ms"`
	P999                  float64 `json:"p999_ms"`
	SystemAbortRatio      float64 `json:"system_abort_ratio"`
	LargeSystemAbortRatio float64 `json:"large_booking_system_abort_ratio"`
	RejectionRatio        float64 `json:"rejection_ratio"`
	FallbackRatio         float64 `json:"fallback_ratio"`
	MeetsServiceLevel     bool    `json:"meets_service_level"`
	IsVerified            bool    `json:"verified"`
	// IsVoid reports that Lag exceeds measure.MaxLag, so that the latencies are partly the generator's.
	IsVoid bool               `json:"void"`
	Lag    measure.LagSummary `json:"generator_lag"`
	// Exhausted has the bookings, repeats and cancels for exhausted records, which the latencies and ratios above omit.
	Exhausted *measure.Summary `json:"exhausted,omitempty"`

	Operations   []measure.Summary `json:"operations"`
	Resources    resources         `json:"resources"`
	Traffic      traffic           `json:"traffic"`
	Verification verification      `json:"verification"`
	Details      *scenarioDetails  `json:"details,omitempty"`
	Stored       *storeReport      `json:"stored,omitempty"`
	Feed         *feedReport       `json:"feed,omitempty"`
	Idle         *idleReport       `json:"idle,omitempty"`
	Timeline     []timelineRow     `json:"timeline"`
	attribution
}

type resources struct {
	NodeCores      float64 `json:"node_cores"`
	GeneratorCores float64 `json:"generator_cores"`
	// The CPU times and byte counts are for each committed booking, and include its share of the other operations.
	NodeCPU         float64 `json:"node_cpu_ms_per_booking"`
	GeneratorCPU    float64 `json:"generator_cpu_ms_per_booking"`
	PeerBytes       float64 `json:"peer_bytes_per_booking"`
	DiskBytes       float64 `json:"disk_bytes_per_booking"`
	MaxNodeMemory   uint64  `json:"max_node_memory_bytes"`
	MeanLiveHeap    uint64  `json:"mean_node_live_heap_bytes"`
	MeanConnections float64 `json:"mean_node_connections"`
	MaxConnections  uint64  `json:"max_node_connections"`
	// IsComplete is false if a node missed a reading, which makes the nodes' CPU and traffic wrong.
	IsComplete bool `json:"complete"`
}

// traffic is what the nodes sent to each other.
type traffic struct {
	Messages              uint64  `json:"messages"`
	SocketFrames          uint64  `json:"socket_frames"`
	Bytes                 uint64  `json:"bytes"`
	ExtensionMessageRatio float64 `json:"extension_message_ratio"`
	ExtensionByteRatio    float64 `json:"extension_byte_ratio"`
}

func newTraffic(totals testbed.Totals) traffic {
	return traffic{
		Messages: totals.Messages, SocketFrames: totals.SocketFrames, Bytes: totals.Bytes,
		ExtensionMessageRatio: measure.Divide(totals.ExtensionMessages, totals.Messages),
		ExtensionByteRatio:    measure.Divide(totals.ExtensionBytes, totals.Bytes),
	}
}

func (t traffic) formatText() string {
	return fmt.Sprintf("%d messages, %.1f MB; extensions are %s of messages and %s of bytes",
		t.Messages, float64(t.Bytes)/1e6, formatRatio(t.ExtensionMessageRatio), formatRatio(t.ExtensionByteRatio))
}

// timelineRow describes one second from Time, which counts from the start of the warm-up.
type timelineRow struct {
	Time     float64 `json:"time_s"`
	Arrivals int     `json:"arrivals"`
	Goodput  int     `json:"goodput"`
	// Timely and Failures count this second's arrivals, whenever they ended.
	Timely          int `json:"timely"`
	Failures        int `json:"failures"`
	AffectedGoodput int `json:"affected_goodput,omitempty"`
	EnteringGoodput int `json:"entering_goodput,omitempty"`
	ProbeArrivals   int `json:"probe_arrivals,omitempty"`
	ProbeTimely     int `json:"probe_timely,omitempty"`
	// Exhausted counts the bookings for exhausted records, which are not among Arrivals.
	Exhausted  int     `json:"exhausted,omitempty"`
	MaxLatency float64 `json:"max_latency_ms"`
	MaxLag     float64 `json:"max_lag_ms"`
}

// summarizeLoad fills in the figures that every scenario has. elapsed is when the last operation ended.
func (r *run) summarizeLoad(timelines measure.Timelines, elapsed time.Duration) {
	result, bookings := &r.report, r.recorder.GetSummary(measure.Book)
	result.Scenario, result.Seed, result.Elimination = r.scenario, r.seed, r.bed.Elimination
	result.SiteCount, result.NodeCount, result.RecordCount = len(r.bed.Sites), len(r.bed.Nodes), r.source.GetRecordCount()
	result.WarmUp, result.Duration = r.warmUp.Seconds(), r.duration.Seconds()
	result.OfferedRate = measure.Divide(float64(bookings.Count+r.recorder.GetSummary(measure.ExhaustedBook).Count), result.Duration)
	result.Goodput = timelines.Bookings.GetGoodput(r.getTime(0), r.getTime(1))
	if r.replay != nil {
		// A file may be a single burst, whose commits all follow its last arrival.
		result.Goodput = measure.Divide(float64(bookings.SuccessCount), max(elapsed-r.warmUp, 0).Seconds())
	}
	result.Workload, result.RankSeed, result.Lag = r.workload, r.rankSeed, r.recorder.GetLag()
	result.Protocol = r.protocol
	result.IsVoid = result.Lag.P99 > convertToMilliseconds(measure.MaxLag)
	if r.workload == workloadUneven {
		bookings = r.recorder.GetSummary(measure.Book, measure.Repeat)
	}
	if exhausted := r.recorder.GetSummary(measure.ExhaustedBook, measure.ExhaustedRepeat, measure.ExhaustedCancel); exhausted.Count > 0 {
		exhausted.Operation = "exhausted"
		// The cancels are too few to show in the sum.
		exhausted.MeetsServiceLevel = exhausted.MeetsServiceLevel && r.recorder.GetSummary(measure.ExhaustedCancel).MeetsServiceLevel
		result.Exhausted = &exhausted
	}
	result.P50, result.P99, result.P999 = bookings.P50, bookings.P99, bookings.P999
	result.SystemAbortRatio, result.LargeSystemAbortRatio = bookings.SystemAbortRatio, bookings.LargeSystemAbortRatio
	result.RejectionRatio, result.FallbackRatio = bookings.RejectionRatio, bookings.FallbackRatio
	result.Operations, result.MeetsServiceLevel = r.recorder.GetSummaries(), bookings.MeetsServiceLevel
	for _, operation := range []measure.Operation{measure.Quote, measure.Cancel} {
		result.MeetsServiceLevel = result.MeetsServiceLevel && r.recorder.GetSummary(operation).MeetsServiceLevel
	}
	result.Resources.NodeCPU = measure.Divide(1000*result.Resources.NodeCores, result.Goodput)
	result.Resources.GeneratorCPU = measure.Divide(1000*result.Resources.GeneratorCores, result.Goodput)
	for _, node := range result.Nodes {
		result.Resources.PeerBytes += measure.Divide(float64(node.PeerBytes), result.Goodput*result.Duration)
		result.Resources.DiskBytes += measure.Divide(float64(node.DiskBytes), result.Goodput*result.Duration)
	}
	for at := time.Duration(0); at < time.Duration(max(len(timelines.Bookings), len(timelines.Probes)))*measure.Resolution; at += time.Second {
		all, probes := timelines.Bookings.SumCounts(at, at+time.Second), timelines.Probes.SumCounts(at, at+time.Second)
		slowest, lag := timelines.Peaks.FindSlowest(at, at+time.Second)
		var latency time.Duration
		if len(slowest) > 0 {
			latency = slowest[0].GetLatency()
		}
		result.Timeline = append(result.Timeline, timelineRow{
			Time: at.Seconds(), Arrivals: all.Arrivals, Goodput: all.Commits, Timely: all.Timely, Failures: all.Failures,
			AffectedGoodput: timelines.Affected.SumCounts(at, at+time.Second).Commits, ProbeArrivals: probes.Arrivals, ProbeTimely: probes.Timely,
			EnteringGoodput: timelines.Entering.SumCounts(at, at+time.Second).Commits, Exhausted: all.Exhausted,
			MaxLatency: convertToMilliseconds(latency), MaxLag: convertToMilliseconds(lag),
		})
	}
}

// writeFile does nothing if path is empty.
func (r *report) writeFile(path string) error {
	if path == "" {
		return nil
	}
	content, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(content, '\n'), 0o644)
}

func formatRatio(ratio float64) string { return fmt.Sprintf("%.2f%%", 100*ratio) }

func formatResult(isMet bool) string {
	if isMet {
		return "met"
	}
	return "MISSED"
}

// textBuilder aligns the tab-separated cells of adjacent lines.
type textBuilder struct{ lines []string }

func (b *textBuilder) addLine(format string, arguments ...any) {
	b.lines = append(b.lines, fmt.Sprintf(format, arguments...))
}

func (b *textBuilder) buildText() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	// A strings.Builder does not fail.
	_, _ = fmt.Fprintln(table, strings.Join(b.lines, "\n"))
	_ = table.Flush()
	return text.String()
}

func (r *report) formatText() string {
	var text textBuilder
	text.addLine("%s (workload %s, protocol %s), seed %d: %d nodes on %d sites, %d records, %s elimination, %.1f s measured after %.1f s of warm-up\n",
		r.Scenario, r.Workload, r.Protocol, r.Seed, r.NodeCount, r.SiteCount, r.RecordCount, r.Elimination, r.Duration, r.WarmUp)
	text.addLine("operation\tcount\tp50 ms\tp99 ms\tmax ms\tretried\trejected\tsystem aborts")
	for _, operation := range r.Operations {
		failures := formatRatio(operation.SystemAbortRatio)
		for _, code := range slices.Sorted(maps.Keys(operation.Failures)) {
			failures += fmt.Sprintf(" %s=%d", code, operation.Failures[code])
		}
		text.addLine("%s\t%d\t%.1f\t%.1f\t%.1f\t%s\t%s\t%s", operation.Operation, operation.Count, operation.P50, operation.P99, operation.Max,
			formatRatio(operation.RetryRatio), formatRatio(operation.RejectionRatio), failures)
	}
	text.addLine("\ngoodput\t%.0f bookings/s of %.0f offered", r.Goodput, r.OfferedRate)
	text.addLine("service level\t%s; system aborts are %s of bookings and %s of large ones",
		formatResult(r.MeetsServiceLevel), formatRatio(r.SystemAbortRatio), formatRatio(r.LargeSystemAbortRatio))
	text.addLine("booking latency\tp50 %.1f, p99 %.1f, p99.9 %.1f ms", r.P50, r.P99, r.P999)
	if e := r.Exhausted; e != nil {
		text.addLine("exhausted records\t%s; %d requests, p99 %.1f ms, %s system aborts",
			formatResult(e.MeetsServiceLevel), e.Count, e.P99, formatRatio(e.SystemAbortRatio))
	}
	text.addLine("generator lag\tp50 %.1f, p99 %.1f, max %.1f ms", r.Lag.P50, r.Lag.P99, r.Lag.Max)
	if r.IsVoid {
		text.addLine("VOID\tthe generator's lag exceeds %v at p99", measure.MaxLag)
	}
	text.addLine("berth fallbacks\t%s", formatRatio(r.FallbackRatio))
	text.addLine("CPU per booking\t%.3f ms in the nodes (%.1f cores), %.3f ms in the generator (%.1f cores)",
		r.Resources.NodeCPU, r.Resources.NodeCores, r.Resources.GeneratorCPU, r.Resources.GeneratorCores)
	if !r.Resources.IsComplete {
		text.addLine("warning\ta node did not answer a status request, so the nodes' CPU and traffic figures are wrong")
	}
	r.addStealLine(&text)
	text.addLine("bytes per booking\t%.0f between nodes, %.0f to disks", r.Resources.PeerBytes, r.Resources.DiskBytes)
	text.addLine("largest node\t%d MiB", r.Resources.MaxNodeMemory>>20)
	text.addLine("traffic\t%s", r.Traffic.formatText())
	checked := r.Verification
	text.addLine("verified\t%t: %d bookings, %d windows and %d counters checked in %.1f s, %d unknown outcomes resolved",
		r.IsVerified, checked.BookingCount, checked.WindowCount, checked.CounterCount, checked.Duration, checked.ResolvedCount)
	if checked.Error != "" {
		text.addLine("verification\t%s: %s", checked.Outcome, strings.ReplaceAll(checked.Error, "\n", "; "))
	}
	for _, discrepancy := range checked.Discrepancies {
		text.addLine("discrepancy\t%s", discrepancy)
	}
	if r.Feed != nil {
		r.Feed.addLines(&text)
	}
	if r.Stored != nil {
		r.Stored.addLines(&text)
	}
	if r.Idle != nil {
		r.Idle.addLines(&text)
	}
	if checked.History != nil {
		for line := range strings.SplitSeq(checked.History.FormatText(), "\n") {
			text.addLine("history\t%s", line)
		}
	}
	r.addAttributionLines(&text)
	if r.Details != nil {
		r.Details.addLines(&text, r.Timeline)
	}
	return text.buildText()
}
