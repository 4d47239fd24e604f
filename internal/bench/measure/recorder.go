// Package measure aggregates the latencies and results of a benchmark run.
//
// Invariant: every scheduled operation is recorded exactly once, whatever its result, with its latency
// from the scheduled arrival. The caller must also record operations that it could not send.
package measure

import (
	"maps"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Operation is a class of requests with its own statistics.
type Operation uint8

// The operations.
const (
	Book Operation = iota
	Quote
	Cancel
	Repeat
	// Hold opens a long booking, and EndHold commits or aborts it.
	Hold
	EndHold
	// Probe is a booking that needs a berth window of an orphan.
	Probe
	// These are Book, Repeat and Cancel for a record that the workload has exhausted.
	ExhaustedBook
	ExhaustedRepeat
	ExhaustedCancel
	operationCount
)

// String returns the operation's name in reports.
func (o Operation) String() string {
	return [...]string{"book", "quote", "cancel", "repeat", "hold", "end_hold", "probe",
		"exhausted_book", "exhausted_repeat", "exhausted_cancel"}[o]
}

// The service level.
const (
	// MaxFailureRatio bounds the system aborts, refusals and timeouts.
	MaxFailureRatio       = 0.01
	latencyLimit          = 250 * time.Millisecond
	cancelLatencyLimit    = 400 * time.Millisecond
	exhaustedLatencyLimit = time.Second
)

// GetLatencyLimit returns the bound on the operation's 99th percentile.
func (o Operation) GetLatencyLimit() time.Duration {
	switch o {
	case Cancel:
		return cancelLatencyLimit
	case ExhaustedBook, ExhaustedRepeat, ExhaustedCancel:
		return exhaustedLatencyLimit
	default:
		return latencyLimit
	}
}

// Sample is one finished operation. Times are relative to the start of the run.
type Sample struct {
	Operation           Operation
	Scheduled, Finished time.Duration
	// Lag is the delay from Scheduled until the generator had the request ready, or dropped it.
	Lag time.Duration
	// Index and Home are those of the workload's event.
	Index, Home int
	// Failure names the cause of a system abort, refusal or timeout. It is empty after an answer.
	Failure string
	// IsRejected marks a business rejection, or a cancel of a booking that does not exist.
	IsRejected bool
	IsRetried  bool
	// IsLarge marks a booking of 25 or more of 40 sites.
	IsLarge bool
	// IsAffected marks a booking that needs a site at which the scenario injects its fault, or the records that it overloads.
	IsAffected bool
	// IsEntering marks a booking whose home is such a site.
	IsEntering bool
	// BerthCount is the number of berths taken, of which FallbackCount are not the first choice.
	BerthCount, FallbackCount int
}

// GetLatency returns the time from the scheduled arrival to the end.
func (s *Sample) GetLatency() time.Duration { return s.Finished - s.Scheduled }

// maxLatency is the largest latency that the histograms distinguish.
const maxLatency = 10 * time.Minute

type totals struct {
	latencies                 *hdrhistogram.Histogram
	rejected, failed, retried int
	large, largeFailed        int
	berthCount, fallbackCount int
	failures                  map[string]int
}

func newHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, maxLatency.Microseconds(), 3) }

func recordDuration(histogram *hdrhistogram.Histogram, duration time.Duration) {
	// The clamped value is within the histogram's range, which is the only cause of an error.
	_ = histogram.RecordValue(min(max(duration, 0), maxLatency).Microseconds())
}

func getMilliseconds(histogram *hdrhistogram.Histogram, percentile float64) float64 {
	return float64(histogram.ValueAtPercentile(percentile)) / 1000
}

func newTotals() totals { return totals{latencies: newHistogram(), failures: map[string]int{}} }

// Recorder collects Samples. Its methods are safe for concurrent use.
type Recorder struct {
	warmUp time.Duration

	mutex     sync.Mutex
	totals    [operationCount]totals
	timelines Timelines
	lags      *hdrhistogram.Histogram
}

// NewRecorder returns a Recorder whose summaries omit operations scheduled before warmUp.
func NewRecorder(warmUp time.Duration) *Recorder {
	r := &Recorder{warmUp: warmUp, lags: newHistogram()}
	for index := range r.totals {
		r.totals[index] = newTotals()
	}
	return r
}

// Record adds one sample.
func (r *Recorder) Record(sample Sample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.timelines.addSample(&sample)
	if sample.Scheduled < r.warmUp {
		return
	}
	t := &r.totals[sample.Operation]
	recordDuration(t.latencies, sample.GetLatency())
	if sample.Operation != EndHold {
		recordDuration(r.lags, sample.Lag)
	}
	t.rejected += countIf(sample.IsRejected)
	t.retried += countIf(sample.IsRetried)
	t.large += countIf(sample.IsLarge)
	t.berthCount += sample.BerthCount
	t.fallbackCount += sample.FallbackCount
	if sample.Failure != "" {
		t.failed++
		t.largeFailed += countIf(sample.IsLarge)
		t.failures[sample.Failure]++
	}
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// Summary describes all measured operations of one class. Latencies include failed operations.
type Summary struct {
	Operation             string         `json:"operation"`
	Count                 int            `json:"count"`
	SuccessCount          int            `json:"success_count"`
	Mean                  float64        `json:"mean_ms"`
	P50                   float64        `json:"p50_ms"`
	P99                   float64        `json:"p99_ms"`
	P999                  float64        `json:"p999_ms"`
	Max                   float64        `json:"max_ms"`
	SystemAbortRatio      float64        `json:"system_abort_ratio"`
	LargeSystemAbortRatio float64        `json:"large_booking_system_abort_ratio"`
	RejectionRatio        float64        `json:"rejection_ratio"`
	FallbackRatio         float64        `json:"fallback_ratio"`
	RetryRatio            float64        `json:"retry_ratio"`
	Failures              map[string]int `json:"failures,omitempty"`
	MeetsServiceLevel     bool           `json:"meets_service_level"`
}

// GetSummary returns the statistics of operation, in which the samples of others count too.
func (r *Recorder) GetSummary(operation Operation, others ...Operation) Summary {
	t := newTotals()
	for _, part := range append([]Operation{operation}, others...) {
		r.mutex.Lock()
		snapshot := r.totals[part].takeSnapshot()
		r.mutex.Unlock()
		t.mergeSnapshot(snapshot)
	}
	count := int(t.latencies.TotalCount())
	summary := Summary{
		Operation:             operation.String(),
		Count:                 count,
		SuccessCount:          count - t.rejected - t.failed,
		P50:                   getMilliseconds(t.latencies, 50),
		Mean:                  t.latencies.Mean() / 1000,
		P99:                   getMilliseconds(t.latencies, 99),
		P999:                  getMilliseconds(t.latencies, 99.9),
		Max:                   float64(t.latencies.Max()) / 1000,
		SystemAbortRatio:      Divide(t.failed, count),
		LargeSystemAbortRatio: Divide(t.largeFailed, t.large),
		RejectionRatio:        Divide(t.rejected, count),
		FallbackRatio:         Divide(t.fallbackCount, t.berthCount),
		RetryRatio:            Divide(t.retried, count),
		Failures:              maps.Clone(t.failures),
	}
	summary.MeetsServiceLevel = summary.P99 <= float64(operation.GetLatencyLimit().Milliseconds()) &&
		max(summary.SystemAbortRatio, summary.LargeSystemAbortRatio) < MaxFailureRatio
	return summary
}

// MaxLag bounds the 99th percentile of Sample.Lag in a valid run.
const MaxLag = 20 * time.Millisecond

// LagSummary describes Sample.Lag of all measured arrivals.
type LagSummary struct {
	P50 float64 `json:"p50_ms"`
	P99 float64 `json:"p99_ms"`
	Max float64 `json:"max_ms"`
}

// GetLag returns the generator's own delay.
func (r *Recorder) GetLag() LagSummary {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return LagSummary{P50: getMilliseconds(r.lags, 50), P99: getMilliseconds(r.lags, 99), Max: getMilliseconds(r.lags, 100)}
}

// GetSummaries returns the statistics of each operation that has a measured sample.
func (r *Recorder) GetSummaries() []Summary {
	var summaries []Summary
	for operation := range operationCount {
		if summary := r.GetSummary(operation); summary.Count > 0 {
			summaries = append(summaries, summary)
		}
	}
	return summaries
}

// GetTimelines returns a copy of the counts over time, which include the warm-up.
func (r *Recorder) GetTimelines() Timelines {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var timelines Timelines
	timelines.mergeTimelines(&r.timelines)
	return timelines
}

// Divide returns numerator/denominator, or 0 if denominator is 0, because JSON has no NaN.
func Divide[Number int | uint64 | float64](numerator, denominator Number) float64 {
	if denominator == 0 {
		return 0
	}
	return float64(numerator) / float64(denominator)
}
