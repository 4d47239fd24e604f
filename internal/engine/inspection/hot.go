package inspection

import (
	"cmp"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// SampleInterval is the mean number of accesses for each one that an AccessLog keeps.
	SampleInterval = 16
	// ringCapacity bounds the events of each kind that an AccessLog keeps.
	ringCapacity = 512
	// maxWindow is the age from which an event no longer counts.
	maxWindow = 10 * time.Second
	// minSampleCount is the number of samples below which a record without contention is not hot.
	minSampleCount = 2
	// goldenRatioStep steps through the 32-bit integers without a short period, so that sampling does
	// not select the same access of every transaction.
	goldenRatioStep = 0x9e3779b9
)

// Location identifies a record in the cluster.
type Location struct {
	Shard ident.GroupID
	Key   protocol.Key
}

type event struct {
	Location
	time time.Duration
}

type ring struct {
	events [ringCapacity]event
	count  uint64
}

func (r *ring) addSample(location Location, now time.Duration) {
	r.events[r.count%ringCapacity] = event{location, now}
	r.count++
}

// countEvents returns the number of recent events of each record, and the seconds that they span.
func (r *ring) countEvents(now time.Duration) (counts map[Location]int, windowSeconds float64) {
	window := min(maxWindow, now)
	if r.count > ringCapacity {
		window = min(window, now-r.events[r.count%ringCapacity].time)
	}
	counts = map[Location]int{}
	for _, e := range r.events[:min(r.count, ringCapacity)] {
		if now-e.time <= window {
			counts[e.Location]++
		}
	}
	return counts, max(window, time.Millisecond).Seconds()
}

// AccessLog keeps a node's latest contended accesses and a sample of all its accesses, in constant
// memory. The zero value is empty, and a copy is independent of its original.
type AccessLog struct {
	samples, contentions ring
	phase                uint32
}

// TakeSample counts an access and reports whether the caller must pass it to AddSample.
func (l *AccessLog) TakeSample() bool {
	l.phase += goldenRatioStep
	return l.phase < 1<<32/SampleInterval
}

// AddSample records an access that TakeSample selected. now is a local time.
func (l *AccessLog) AddSample(location Location, now time.Duration) {
	l.samples.addSample(location, now)
}

// AddContention records an access that had to wait or was refused because of a lock.
func (l *AccessLog) AddContention(location Location, now time.Duration) {
	l.contentions.addSample(location, now)
}

// HotRecord is a record with its recent rates, per second. AccessRate is an estimate.
type HotRecord struct {
	Location
	AccessRate, ContentionRate float64
}

// GetScore ranks hot records. Contention weighs more, because it delays or fails a transaction.
func GetScore(accessRate, contentionRate float64) float64 {
	const contentionWeight = 10
	return accessRate + contentionWeight*contentionRate
}

// FindHotRecords returns the limit records with the highest scores.
func (l *AccessLog) FindHotRecords(now time.Duration, limit int) []HotRecord {
	samples, sampleSeconds := l.samples.countEvents(now)
	contentions, contentionSeconds := l.contentions.countEvents(now)
	for location, count := range samples {
		if count >= minSampleCount && contentions[location] == 0 {
			contentions[location] = 0
		}
	}
	records := make([]HotRecord, 0, len(contentions))
	for location, count := range contentions {
		rate := float64(count) / contentionSeconds
		records = append(records, HotRecord{location, max(float64(samples[location]*SampleInterval)/sampleSeconds, rate), rate})
	}
	return SelectHottest(records, limit)
}

// SelectHottest sorts records, and returns the limit with the highest GetScore.
func SelectHottest(records []HotRecord, limit int) []HotRecord {
	slices.SortFunc(records, func(left, right HotRecord) int {
		return cmp.Or(cmp.Compare(GetScore(right.AccessRate, right.ContentionRate), GetScore(left.AccessRate, left.ContentionRate)),
			cmp.Compare(left.Shard, right.Shard), cmp.Compare(left.Key.Name, right.Key.Name))
	})
	return records[:min(len(records), limit)]
}
