package measure

import (
	"cmp"
	"slices"
	"time"
)

// Resolution is the width of a Timeline's elements.
const Resolution = 100 * time.Millisecond

const (
	// recoveryWindow is the span of arrivals over which FindRecovery computes one ratio.
	recoveryWindow = 500 * time.Millisecond
	// recoveryPersistence is how long the ratio must then hold.
	recoveryPersistence = 2 * time.Second
)

// Counts describe the bookings of one period. Commits are counted when they are acknowledged, and the
// others at the scheduled arrival.
type Counts struct {
	Arrivals, Commits, Failures, Retries int
	// Timely counts the arrivals that were committed or rejected within the latency limit.
	Timely int
	// Exhausted counts the bookings for exhausted records, which are not among Arrivals.
	Exhausted int
}

func (c *Counts) addCounts(other Counts) {
	c.Arrivals += other.Arrivals
	c.Commits += other.Commits
	c.Failures += other.Failures
	c.Retries += other.Retries
	c.Exhausted += other.Exhausted
	c.Timely += other.Timely
}

func (c Counts) isTimely(ratio float64) bool { return float64(c.Timely) >= ratio*float64(c.Arrivals) }

// Timeline has the Counts of consecutive periods of length Resolution.
type Timeline []Counts

// Timelines are the requests of a run over time.
type Timelines struct {
	// Bookings is the sum of Healthy and Affected. Entering has those with Sample.IsEntering.
	Bookings, Healthy, Affected, Entering Timeline
	// Others has the quotes, cancels and repeats.
	Probes, Others Timeline
	Peaks          Peaks
}

// Peak has the slowest booking, quote, cancel or repeat that arrived in one period, and the highest lag of any.
type Peak struct {
	Slowest Sample
	Lag     time.Duration
}

func (p *Peak) raisePeak(sample *Sample, lag time.Duration) {
	p.Lag = max(p.Lag, lag)
	if sample.GetLatency() > p.Slowest.GetLatency() {
		p.Slowest = *sample
	}
}

// Peaks has the Peak of consecutive periods of length Resolution.
type Peaks []Peak

// FindSlowest returns the slowest request of each period from start to end, by descending latency, and the highest lag.
func (p Peaks) FindSlowest(start, end time.Duration) (samples []Sample, lag time.Duration) {
	for index := max(int(start/Resolution), 0); index < min(int(end/Resolution), len(p)); index++ {
		if peak := &p[index]; peak.Slowest.GetLatency() > 0 {
			samples, lag = append(samples, peak.Slowest), max(lag, peak.Lag)
		}
	}
	slices.SortStableFunc(samples, func(left, right Sample) int { return cmp.Compare(right.GetLatency(), left.GetLatency()) })
	return samples, lag
}

// getOrAppend appends zero elements until the slice has the given index, and returns that element.
func getOrAppend[Slice ~[]Element, Element any](slice *Slice, index int) *Element {
	if index >= len(*slice) {
		*slice = append(*slice, make(Slice, index+1-len(*slice))...)
	}
	return &(*slice)[index]
}

func (t *Timelines) addSample(sample *Sample) {
	switch sample.Operation {
	case Probe:
		t.Probes.addSample(sample)
	case Quote, Cancel, Repeat:
		t.Others.addSample(sample)
	case Book, ExhaustedBook:
		t.Bookings.addSample(sample)
		if sample.IsAffected {
			t.Affected.addSample(sample)
		} else {
			t.Healthy.addSample(sample)
		}
		if sample.IsEntering {
			t.Entering.addSample(sample)
		}
	}
	if sample.Operation <= Repeat {
		getOrAppend(&t.Peaks, int(sample.Scheduled/Resolution)).raisePeak(sample, sample.Lag)
	}
}

func (t *Timeline) addSample(sample *Sample) {
	isAnswered := sample.Failure == ""
	getOrAppend(t, int(sample.Finished/Resolution)).Commits += countIf(isAnswered && !sample.IsRejected)
	counts := getOrAppend(t, int(sample.Scheduled/Resolution))
	if sample.Operation == ExhaustedBook {
		counts.Exhausted++
		return
	}
	counts.Arrivals++
	counts.Retries += countIf(sample.IsRetried)
	counts.Failures += countIf(!isAnswered)
	counts.Timely += countIf(isAnswered && sample.GetLatency() <= sample.Operation.GetLatencyLimit())
}

// SumCounts adds the periods from start to end, both rounded down to the Resolution.
func (t Timeline) SumCounts(start, end time.Duration) Counts {
	var sum Counts
	for index := max(int(start/Resolution), 0); index < min(int(end/Resolution), len(t)); index++ {
		sum.addCounts(t[index])
	}
	return sum
}

// GetGoodput returns the commits a second from start to end.
func (t Timeline) GetGoodput(start, end time.Duration) float64 {
	start, end = start.Truncate(Resolution), end.Truncate(Resolution)
	return Divide(float64(t.SumCounts(start, end).Commits), max(end-start, 0).Seconds())
}

// IgnoreLatency returns a copy in which every answered arrival counts as timely.
func (t Timeline) IgnoreLatency() Timeline {
	t = slices.Clone(t)
	for index := range t {
		t[index].Timely = t[index].Arrivals - t[index].Failures
	}
	return t
}

// FindRecovery finds the first time from which at least ratio of the arrivals are timely, in every
// window of the next 2 s, and in sum up to end. It returns the delay from start until the answers to that time's
// arrivals are due, which is 0 if no window misses the ratio, or false if there is no such time. Counting
// arrivals, and not commits, keeps a burst of delayed commits from passing for a recovery.
func (t Timeline) FindRecovery(start, end time.Duration, ratio float64) (time.Duration, bool) {
	first := start.Truncate(Resolution)
	candidate := first
	for at := first; at+recoveryWindow <= end && at < candidate+recoveryPersistence; at += Resolution {
		// After a miss, a period without timely arrivals is no evidence of a recovery.
		lacksEvidence := at == candidate && at > first && t.SumCounts(at, at+Resolution).Timely == 0
		hasRelapse := at == candidate && !t.SumCounts(at, end).isTimely(ratio)
		if lacksEvidence || hasRelapse || !t.SumCounts(at, at+recoveryWindow).isTimely(ratio) {
			candidate = at + Resolution
		}
	}
	isObserved := candidate+recoveryWindow <= end && t.SumCounts(candidate, end).Timely > 0
	if candidate == first {
		return 0, isObserved
	}
	return candidate + latencyLimit - start, isObserved
}
