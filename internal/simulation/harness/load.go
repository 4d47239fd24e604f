package harness

import (
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/txerror"
)

// Load is an open loop of operations.
type Load struct {
	cluster *Cluster
	operate func() *txerror.Error
	rate    float64
	// epoch counts the calls of SetRate.
	epoch   int
	samples []loadSample
}

type loadSample struct {
	startedAt, endedAt time.Duration
	err                *txerror.Error
}

// StartLoad runs operate as a new ClientTask, rate times a second on average.
func (c *Cluster) StartLoad(rate float64, operate func() *txerror.Error) *Load {
	l := &Load{cluster: c, operate: operate}
	l.SetRate(rate)
	return l
}

// SetRate replaces the rate. 0 starts no further operation.
func (l *Load) SetRate(rate float64) {
	l.rate = rate
	l.epoch++
	l.scheduleArrival()
}

func (l *Load) scheduleArrival() {
	if l.rate == 0 {
		return
	}
	// A uniform interval avoids math.Log, whose rounding depends on the platform.
	c, epoch := l.cluster, l.epoch
	c.Schedule(c.DrawDuration(time.Duration(2*float64(time.Second)/l.rate)), func() {
		if epoch != l.epoch {
			return
		}
		startedAt := c.now
		c.Spawn(func() {
			err := l.operate()
			l.samples = append(l.samples, loadSample{startedAt: startedAt, endedAt: c.now, err: err})
		})
		l.scheduleArrival()
	})
}

// LoadSummary describes the operations of a Load that ended in one interval.
type LoadSummary struct {
	// Goodput is the successful operations a second, and ErrorRatio the share of the others.
	Goodput, ErrorRatio float64
	// P50 and P99 are percentiles of the latency of the successful operations.
	P50, P99    time.Duration
	ErrorCounts map[txerror.Code]int
}

// Summarize describes the operations that ended from the simulated time start to before end.
func (l *Load) Summarize(start, end time.Duration) LoadSummary {
	summary, count := LoadSummary{ErrorCounts: map[txerror.Code]int{}}, 0
	var latencies []time.Duration
	for _, sample := range l.samples {
		if sample.endedAt < start || sample.endedAt >= end {
			continue
		}
		count++
		if sample.err != nil {
			summary.ErrorCounts[sample.err.Code]++
		} else {
			latencies = append(latencies, sample.endedAt-sample.startedAt)
		}
	}
	summary.Goodput = float64(len(latencies)) / (end - start).Seconds()
	summary.ErrorRatio = float64(count-len(latencies)) / float64(max(count, 1))
	if len(latencies) > 0 {
		slices.Sort(latencies)
		summary.P50, summary.P99 = latencies[len(latencies)/2], latencies[len(latencies)*99/100]
	}
	return summary
}

func (s LoadSummary) String() string {
	return fmt.Sprintf("goodput %.0f/s, p50 %s, p99 %s, errors %.1f%% %v",
		s.Goodput, s.P50.Round(time.Millisecond), s.P99.Round(time.Millisecond), 100*s.ErrorRatio, s.ErrorCounts)
}
