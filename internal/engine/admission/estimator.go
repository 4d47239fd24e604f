package admission

import (
	"cmp"
	"slices"
	"time"
)

const (
	// estimateInterval separates the updates of an estimator.
	estimateInterval = 100 * time.Millisecond
	// These are the weights of one interval in a smoothed value. idleWeight applies to the delay without a sample.
	rateWeight, delayWeight, idleWeight = 0.25, 0.4, 0.1
	// A baseline is the minimum of the current and the previous baselinePeriod, so a path that has become longer is accepted.
	// In a lasting overload, all callers let the queue empty in the first drainDuration of each period. The baselines
	// would otherwise rise by its delay again and again.
	baselinePeriod, drainDuration = 3 * time.Second, 250 * time.Millisecond
	// maxBaselineRise bounds the rise in one period. A long queue after a fault would otherwise become part of the path.
	maxBaselineRise = 150 * time.Millisecond
)

// minimum is the lowest of some positive durations, or 0 for none.
type minimum time.Duration

func (m minimum) merge(other minimum) minimum { return min(cmp.Or(m, other), cmp.Or(other, m)) }

// Class identifies calls that pass the same queues.
type Class struct {
	// IsReplicated reports that the reply waited for a log entry, and IsProcedure that the call needed a task.
	IsReplicated, IsProcedure bool
}

// path has the overhead of one Class.
type path struct {
	interval, period, previousPeriod minimum
	// sampleCount is the number of calls that interval covers.
	sampleCount int
}

func (p *path) getBaseline() time.Duration { return time.Duration(p.period.merge(p.previousPeriod)) }

// estimator measures the throughput and the queueing delay of the calls to one group.
type estimator struct {
	// acknowledgedCount counts the credits since startedAt.
	acknowledgedCount uint32
	paths             [4]path
	startedAt         time.Duration
	period            int64
	// roundTrip is the lowest baseline. That of a rare class may include a queue.
	roundTrip time.Duration
	// rate is in credits a second, and lastActiveRate its value after the last interval with an acknowledgement.
	rate, lastActiveRate float64
	// delay is that of each interval's fastest call, so it omits batching and short stalls.
	// A window ends its burst at any delay, and otherwise treats only the excess over tolerance as congestion.
	delay, tolerance time.Duration
}

func (e *estimator) addSample(class Class, overhead time.Duration) {
	index := 0
	if class.IsReplicated {
		index++
	}
	if class.IsProcedure {
		index += 2
	}
	p := &e.paths[index]
	p.interval = p.interval.merge(minimum(max(overhead, 1)))
	p.sampleCount++
}

func (e *estimator) forgetPath() {
	clear(e.paths[:])
	e.delay, e.rate = 0, max(e.rate, e.lastActiveRate)
}

func (e *estimator) restartInterval(now time.Duration) { e.startedAt, e.acknowledgedCount = now, 0 }

// finishInterval has no effect before estimateInterval has passed. period numbers the current baselinePeriod.
// The interval of a path with fewer than minSampleCount samples continues.
func (e *estimator) finishInterval(now time.Duration, period int64, minSampleCount int) {
	if now-e.startedAt < estimateInterval {
		return
	}
	e.rate += rateWeight * (float64(e.acknowledgedCount)/(now-e.startedAt).Seconds() - e.rate)
	if e.acknowledgedCount > 0 {
		e.lastActiveRate = e.rate
	}
	delay, weight := time.Duration(0), idleWeight
	// The baselines outlast a silence, because the first calls after it have queued.
	isRotating := period != e.period && slices.ContainsFunc(e.paths[:], func(p path) bool { return p.period != 0 })
	var roundTrip minimum
	for index := range e.paths {
		p := &e.paths[index]
		if isRotating {
			p.period, p.previousPeriod = 0, min(p.period, minimum(p.getBaseline()+maxBaselineRise))
		}
		p.period = p.period.merge(p.interval)
		if p.sampleCount >= minSampleCount {
			delay, weight = max(delay, time.Duration(p.interval)-p.getBaseline()), delayWeight
			p.interval, p.sampleCount = 0, 0
		}
		roundTrip = roundTrip.merge(minimum(p.getBaseline()))
	}
	e.delay += time.Duration(weight * float64(min(delay, maxDelay+e.tolerance)-e.delay))
	e.period, e.roundTrip = period, time.Duration(roundTrip)
	e.restartInterval(now)
}
