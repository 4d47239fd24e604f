package admission

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// baselinePeriod is how long a minimum counts. It lets a path that has become longer be accepted.
const baselinePeriod = 10 * time.Second

// Path identifies calls whose overhead is equal on an idle cluster.
type Path struct {
	Shard ident.GroupID
	// IsReplicated reports that the reply waited for a log entry.
	IsReplicated bool
}

// baseline is the minimum overhead on one path, over the last one to two baselinePeriods.
type baseline struct {
	node              ident.NodeID
	current, previous time.Duration
	rotatesAt         time.Duration
}

// updateMinimum returns the minimum.
func (b *baseline) updateMinimum(now time.Duration, node ident.NodeID, overhead time.Duration) time.Duration {
	switch {
	case node != b.node || now >= b.rotatesAt+baselinePeriod:
		*b = baseline{node: node, current: overhead, previous: overhead, rotatesAt: now + baselinePeriod}
	case now >= b.rotatesAt:
		b.previous, b.current, b.rotatesAt = b.current, overhead, now+baselinePeriod
	}
	b.current = min(b.current, overhead)
	return min(b.current, b.previous)
}

// Sample accumulates the calls of one transaction. A fan-out waits for its slowest call, so one
// overloaded shard counts for every transaction that calls it, and not only for its share of the calls.
type Sample struct {
	// overhead and baseline are the highest of any call.
	overhead, baseline time.Duration
	startedAt          time.Duration
}

// StartSample returns the sample of a transaction that has just been admitted.
func (g *Gate) StartSample() Sample { return Sample{startedAt: g.now} }

// ObserveCall adds a call to the leader on node. overhead is its duration without the time that its
// procedure took, so that slow user code and lock waits do not look like overload.
func (g *Gate) ObserveCall(sample *Sample, now time.Duration, path Path, node ident.NodeID, overhead time.Duration) {
	index := 2 * int(path.Shard)
	if path.IsReplicated {
		index++
	}
	sample.overhead, sample.baseline = max(sample.overhead, overhead, 1), max(sample.baseline, g.baselines[index].updateMinimum(now, node, overhead))
}

// ObserveStalledCall adds a call during which this node stalled. Local time omits most of a stall, so
// the call's duration could become a baseline that no later call reaches.
func (s *Sample) ObserveStalledCall() { s.overhead = max(s.overhead, s.baseline+2*targetDelay) }

// intervalTotals describe the transactions that finished in one adjustmentInterval.
type intervalTotals struct {
	duration, delay time.Duration
	// delayCount of the count transactions made a call.
	count, delayCount int
}

// Record counts the duration of a finished transaction and, if it made a call, its queueing delay.
func (g *Gate) Record(sample Sample) {
	g.finished.count++
	g.finished.duration += g.now - sample.startedAt
	if sample.overhead > 0 {
		g.finished.delay += min(sample.overhead-sample.baseline, maxDelay)
		g.finished.delayCount++
	}
}
