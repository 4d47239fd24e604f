package measure

import (
	"maps"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Snapshot is the samples of a Recorder, in a form that another process can merge.
type Snapshot struct {
	Operations [operationCount]OperationSnapshot
	Timelines  Timelines
	Lags       *hdrhistogram.Snapshot
}

// OperationSnapshot is the measured samples of one Operation.
type OperationSnapshot struct {
	Latencies                 *hdrhistogram.Snapshot
	Rejected, Failed, Retried int
	Large, LargeFailed        int
	BerthCount, FallbackCount int
	Failures                  map[string]int
}

// TakeSnapshot returns a copy of the recorded samples.
func (r *Recorder) TakeSnapshot() Snapshot {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	snapshot := Snapshot{Lags: r.lags.Export()}
	snapshot.Timelines.mergeTimelines(&r.timelines)
	for operation := range r.totals {
		snapshot.Operations[operation] = r.totals[operation].takeSnapshot()
	}
	return snapshot
}

func (t *totals) takeSnapshot() OperationSnapshot {
	return OperationSnapshot{
		Latencies: t.latencies.Export(), Rejected: t.rejected, Failed: t.failed, Retried: t.retried, Large: t.large, LargeFailed: t.largeFailed,
		BerthCount: t.berthCount, FallbackCount: t.fallbackCount, Failures: maps.Clone(t.failures),
	}
}

// MergeSnapshot adds the samples of another Recorder with the same start and warm-up.
func (r *Recorder) MergeSnapshot(snapshot Snapshot) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for operation, other := range snapshot.Operations {
		r.totals[operation].mergeSnapshot(other)
	}
	r.lags.Merge(hdrhistogram.Import(snapshot.Lags))
	r.timelines.mergeTimelines(&snapshot.Timelines)
}

func (t *totals) mergeSnapshot(other OperationSnapshot) {
	t.latencies.Merge(hdrhistogram.Import(other.Latencies))
	t.rejected += other.Rejected
	t.failed += other.Failed
	t.retried += other.Retried
	t.large += other.Large
	t.largeFailed += other.LargeFailed
	t.berthCount += other.BerthCount
	t.fallbackCount += other.FallbackCount
	for cause, count := range other.Failures {
		t.failures[cause] += count
	}
}

func (t *Timelines) mergeTimelines(other *Timelines) {
	t.Bookings.mergeCounts(other.Bookings)
	t.Healthy.mergeCounts(other.Healthy)
	t.Affected.mergeCounts(other.Affected)
	t.Entering.mergeCounts(other.Entering)
	t.Probes.mergeCounts(other.Probes)
	t.Others.mergeCounts(other.Others)
	for index := range other.Peaks {
		peak := &other.Peaks[index]
		getOrAppend(&t.Peaks, index).raisePeak(&peak.Slowest, peak.Lag)
	}
}

func (t *Timeline) mergeCounts(other Timeline) {
	for index, counts := range other {
		getOrAppend(t, index).addCounts(counts)
	}
}
