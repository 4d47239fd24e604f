package activity

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// maxScarceCounters bounds the reports that a runtime keeps, and so the cost of a fan-out.
	maxScarceCounters = 64
	// scarcityEpochCount is the number of epochs for which a report is valid.
	scarcityEpochCount = 4
	// maxRank bounds tree.rank, except in a probe.
	maxRank = 3
)

// counterID identifies a counter in the cluster.
type counterID struct {
	shard ident.GroupID
	key   protocol.Key
}

// scarceCounter is the last protocol.ScarceCounter of a counter, which is valid until the local time expiry.
type scarceCounter struct {
	counterID
	contenderRatio  float32
	defersIncreases bool
	expiry          time.Duration
	// batchCounts counts the recent batches that need the counter, by their number of other scarce ones: 0, 1 or more.
	batchCounts [3]float32
}

// HandleScarceCounter keeps Runtime.scarceCounters in order of expiry.
func (r *Runtime) HandleScarceCounter(message *protocol.ScarceCounter) {
	counters, counter := r.scarceCounters, &scarceCounter{counterID: counterID{shard: message.Shard, key: message.Key}}
	if index := slices.IndexFunc(counters, func(c *scarceCounter) bool { return c.counterID == counter.counterID }); index >= 0 {
		counter, counters = counters[index], slices.Concat(counters[:index], counters[index+1:])
	}
	if len(counters) == maxScarceCounters {
		counters = counters[1:]
	}
	const retainedShare = 0.75
	for index := range counter.batchCounts {
		counter.batchCounts[index] *= retainedShare
	}
	counter.contenderRatio, counter.defersIncreases = message.ContenderRatio, message.DefersIncreases
	counter.expiry = r.env.Clock.GetElapsed() + scarcityEpochCount*r.env.Settings.GetEpochs().Period
	r.scarceCounters = append(counters, counter)
}

// scarceDecrease is the first required decrease of a scarce counter in a batch.
type scarceDecrease struct {
	counter              *scarceCounter
	operation            protocol.Operation
	callIndex, stepIndex int
	// isCounted reports that a probe has included the decrease in its protocol.Demand, and hasStock that one has found stock for it.
	isCounted, hasStock bool
}

// findScarceDecreases returns nil unless t is a root that has needed no scarce counter so far.
func (t *tree) findScarceDecreases(calls []Call) (decreases []scarceDecrease) {
	r := t.runtime
	for len(r.scarceCounters) > 0 && r.scarceCounters[0].expiry <= r.env.Clock.GetElapsed() {
		r.scarceCounters = r.scarceCounters[1:]
	}
	if t.root == nil || t.isSnapshot() || t.needsScarceCounter {
		return nil
	}
	for _, counter := range r.scarceCounters {
		if decrease, exists := counter.findDecrease(calls); exists {
			decreases = append(decreases, decrease)
		}
	}
	return decreases
}

func (c *scarceCounter) findDecrease(calls []Call) (_ scarceDecrease, exists bool) {
	for callIndex := range calls {
		if calls[callIndex].Shard != c.shard {
			continue
		}
		for stepIndex, operation := range iterateOperations(&calls[callIndex]) {
			if operation.IsRequiredDecrease() && operation.Key == c.key {
				return scarceDecrease{counter: c, operation: operation, callIndex: callIndex, stepIndex: stepIndex}, true
			}
		}
	}
	return scarceDecrease{}, false
}

// hasDeferredIncrease reports whether call increases a counter that admits increases only during intakes.
func (r *Runtime) hasDeferredIncrease(call *Call) bool {
	for _, counter := range r.scarceCounters {
		if counter.shard != call.Shard || !counter.defersIncreases {
			continue
		}
		for _, operation := range iterateOperations(call) {
			if operation.Kind == protocol.OperationAdd && operation.Delta > 0 && operation.Key == counter.key {
				return true
			}
		}
	}
	return false
}

// rankByScarcity lowers the priority of a root whose calls need several scarce counters, unless it arrives early in an
// intake. It would hold one while it waits for another, and so delay all waiters of the first.
func (t *tree) rankByScarcity(decreases []scarceDecrease) {
	if len(decreases) == 0 {
		return
	}
	t.needsScarceCounter = true
	switch {
	case t.root.isRetry:
		// With its age alone, a preempted holder would get the counter again, and block its waiters again.
		t.rank = int8(min(len(decreases), maxRank))
	case t.getArrivalPhase() >= t.runtime.env.Settings.GetEpochs().GetIntake()*2/3:
		t.rank = int8(min(len(decreases)-1, maxRank))
	case len(decreases) > 2:
		// It gets the first increases of every counter, and so keeps none undecided until the slowest has run out.
		t.rank = -1
	}
}

// getArrivalPhase returns the time from the start of an epoch to the arrival of a call that is sent a round from now.
func (t *tree) getArrivalPhase() time.Duration {
	epochs := t.runtime.env.Settings.GetEpochs()
	arrival := t.runtime.env.Clock.GetNow().Add(epochs.GetRound())
	return arrival.Sub(epochs.GetStart(arrival))
}

// drawContention decides whether the root of decreases contends for them. It prefers one that arrives while the counters have
// supply. All counters get the same draw, so they select the same transactions.
func (t *tree) drawContention(decreases []scarceDecrease) (isContender bool) {
	env := t.runtime.env
	epochs := env.Settings.GetEpochs()
	supplyDuration := epochs.GetIntake() + epochs.GetRound()
	supplyShare := float32(supplyDuration) / float32(epochs.Period)
	draw := float32(env.Random.Uint64()>>40) / (1 << 24)
	ticket := float32(supplyShare * draw)
	if t.getArrivalPhase() >= supplyDuration {
		ticket = supplyShare + float32((1-supplyShare)*draw)
	}
	isContender = true
	for _, decrease := range decreases {
		counts, class := &decrease.counter.batchCounts, min(len(decreases), 3)-1
		counts[class]++
		// The batches that need no more counters than this one must suffice, because they take what the others release.
		ratio := decrease.counter.contenderRatio * (sumCounts(counts[:]) / sumCounts(counts[:class+1]))
		isContender = isContender && ticket < ratio
	}
	return isContender
}

func sumCounts(counts []float32) (sum float32) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

// getLockAge returns the age by which shards order the transaction's waits.
func (t *tree) getLockAge() clock.Timestamp {
	if t.rank == 0 {
		return t.age
	}
	return max(t.age.Add(time.Duration(t.rank)*t.runtime.env.Settings.GetEpochs().Period), 1)
}

// getCallDelay returns protocol.Call.Delay for a call that is transmitted now. It is 0 where the age alone selects the epoch.
func (t *tree) getCallDelay() time.Duration {
	env := t.runtime.env
	delay := env.Clock.GetNow().Sub(t.getLockAge())
	if t.isSnapshot() || delay <= env.Settings.GetEpochs().GetRound() {
		return 0
	}
	return delay.Truncate(time.Millisecond)
}
