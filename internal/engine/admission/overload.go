package admission

import "time"

const (
	// burstTimeout is how long work waits before a first refusal. In an overload, waiting would only add latency,
	// and overloadTimeout applies.
	burstTimeout, overloadTimeout = 400 * time.Millisecond, 30 * time.Millisecond
	// overloadMemory is how long an overload lasts after a refusal.
	overloadMemory = time.Second
	// The retry hint grows with the backlog of refused work, which bounds the cost of refusing retries.
	minRetryAfter, maxRetryAfter = 100 * time.Millisecond, time.Second
	// failoverTime is how long the hint stays short for a silent node, whose shards soon get other leaders.
	failoverTime = 1500 * time.Millisecond
)

// overload is the latest period of refusals for one resource.
type overload struct {
	start, end time.Duration
	// arrivalDuration is the time from start to the last refusal of a first attempt. Retries alone end by themselves.
	arrivalDuration time.Duration
	// refusedPriority is the mean of the latest refusals.
	refusedPriority Priority
	// arrivalCount and refusedCount count first attempts since start. Only Gate.anyOverload has an arrivalCount.
	arrivalCount, refusedCount int
}

// getBacklog returns the refused first attempts, as the time in which that many arrive. A failover that refuses a
// few of them for seconds leaves a small backlog, which the clients can still retry.
func (o *overload) getBacklog() time.Duration {
	if o.refusedCount >= o.arrivalCount {
		return o.arrivalDuration
	}
	return time.Duration(float64(o.arrivalDuration) * float64(o.refusedCount) / float64(o.arrivalCount))
}

// CountFirstAttempt follows the arrival of a transaction that is no retry, whether it runs here or is forwarded.
func (g *Gate) CountFirstAttempt() { g.anyOverload.arrivalCount++ }

// getDuration returns 0 outside an overload.
func (o *overload) getDuration(now time.Duration) time.Duration {
	if now >= o.end {
		return 0
	}
	return now - o.start
}

// isLasting reports refusals that have spanned overloadMemory and have not ended. Only they justify a window's drain.
func (o *overload) isLasting(now time.Duration) bool {
	lastRefusal := o.end - overloadMemory
	return lastRefusal-o.start > overloadMemory && now-lastRefusal < burstTimeout
}

// getTimeout lets work whose priority is far above the refused one outlast a fluctuation or a drain.
func (o *overload) getTimeout(now time.Duration, priority Priority) time.Duration {
	lastRefusal := o.end - overloadMemory
	if lastRefusal-o.start > burstTimeout && now-lastRefusal < burstTimeout {
		const minLead, maxLead = 0.2, 0.6
		lead := getFraction(float32(priority-o.refusedPriority), minLead, maxLead)
		return overloadTimeout + time.Duration(lead*float64(burstTimeout-overloadTimeout))
	}
	return burstTimeout
}

// recordRefusal returns the retry hint.
func (o *overload) recordRefusal(now time.Duration, waiter *Waiter, isSilent bool) time.Duration {
	if now >= o.end {
		*o = overload{start: now, refusedPriority: waiter.Priority}
	}
	const refusalWeight = 0.1
	o.refusedPriority += refusalWeight * (waiter.Priority - o.refusedPriority)
	o.end = now + overloadMemory
	if !waiter.IsRetry {
		o.arrivalDuration = now - o.start
		o.refusedCount++
	}
	duration := o.getBacklog()
	if isSilent {
		duration -= failoverTime
	}
	return min(max(duration/3, minRetryAfter), maxRetryAfter)
}

// recordRefusal returns the retry hint. The bottleneck of a general overload moves, so the hint of one resource would
// start low again and again.
func (g *Gate) recordRefusal(resource *overload, waiter *Waiter, isSilent bool) time.Duration {
	retryAfter := resource.recordRefusal(g.now, waiter, isSilent)
	if isSilent || waiter.IsScarce {
		return retryAfter
	}
	return g.anyOverload.recordRefusal(g.now, waiter, false)
}
