package activity

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const (
	// maxScarceCounters bounds the reports that a runtime keeps, and so the cost of a fan-out.
	maxScarceCounters = 64
	// scarcityEpochCount is the number of epochs for which a report is valid.
	scarcityEpochCount = 16
	// maxScarcityRank bounds tree.scarcityRank.
	maxScarcityRank = 3
)

// scarceCounter is a shard's report, which is valid until the local time expiry.
type scarceCounter struct {
	protocol.Scarcity
	expiry time.Duration
}

// HandleScarcity records a report. Runtime.scarceCounters is in order of expiry.
func (r *Runtime) HandleScarcity(message *protocol.Scarcity) {
	counters := slices.DeleteFunc(r.scarceCounters, func(counter scarceCounter) bool { return counter.Scarcity == *message })
	if len(counters) == maxScarceCounters {
		counters = counters[1:]
	}
	expiry := r.env.Clock.GetElapsed() + scarcityEpochCount*r.env.Settings.GetEpochPeriod()
	r.scarceCounters = append(counters, scarceCounter{Scarcity: *message, expiry: expiry})
}

// rankByScarcity lowers the priority of a root whose calls need several scarce counters. It would hold one while it
// waits for another, and so delay all waiters of the first.
func (t *tree) rankByScarcity(calls []Call) {
	r := t.runtime
	for len(r.scarceCounters) > 0 && r.scarceCounters[0].expiry <= r.env.Clock.GetElapsed() {
		r.scarceCounters = r.scarceCounters[1:]
	}
	if len(r.scarceCounters) < 2 || t.root == nil || t.isSnapshot() || t.scarcityRank > 0 {
		return
	}
	scarceCount := 0
	for _, counter := range r.scarceCounters {
		for index := range calls {
			if calls[index].Shard == counter.Shard && hasRequiredDecrease(&calls[index], counter.Key) {
				scarceCount++
				break
			}
		}
	}
	t.scarcityRank = uint8(min(max(scarceCount-1, 0), maxScarcityRank))
}

func hasRequiredDecrease(call *Call, key protocol.Key) bool {
	r := wire.Reader{Data: call.Arguments}
	for (call.IsOperation || call.IsSequence) && r.HasMore() && r.Data[0] != protocol.FallbackMarker {
		operation := protocol.GetOperation(&r)
		if operation.IsRequired && operation.Delta < 0 && operation.Key == key {
			return true
		}
	}
	return false
}

// getLockAge returns the age by which shards order the transaction's waits. Each rank adds the longest epoch.
func (t *tree) getLockAge() clock.Timestamp {
	if t.scarcityRank == 0 {
		return t.age
	}
	return t.age.Add(2 * time.Duration(t.scarcityRank) * t.runtime.env.Settings.GetEpochPeriod())
}
