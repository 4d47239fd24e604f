package activity

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// maxScarceCounters bounds the reports that a runtime keeps, and so the cost of a fan-out.
	maxScarceCounters = 64
	// scarcityEpochCount is the number of epochs for which a report is valid.
	scarcityEpochCount = 16
	// maxScarceCount bounds tree.scarceCount.
	maxScarceCount = 4
)

// scarceCounter is a counter that ranks transactions until the local time expiry.
type scarceCounter struct {
	shard  ident.GroupID
	key    protocol.Key
	expiry time.Duration
}

// HandleCounterWait records a scarce counter. It aborts a one-shot transaction that needs one and waits for another counter
// that its rank omits, before it gets the former and blocks all its waiters. The rank of the retry includes both.
func (r *Runtime) HandleCounterWait(message *protocol.CounterWait) {
	if message.IsScarce {
		r.env.Gate.ReportScarceCounter(message.Shard)
		r.addScarceCounter(message)
		return
	}
	t := r.findRoot(message.Transaction)
	if t == nil || t.state != rootRunning || t.session != nil || t.scarceCount == 0 || t.flags&protocol.CallRequiredFailed != 0 {
		return
	}
	if r.findScarceCounter(message) < 0 {
		r.addScarceCounter(message)
		r.env.Counters.Preemptions++
		t.fenceTree(txerror.New(txerror.Conflict, "transaction %s needs a scarce counter, and waited for record %q", t.id, message.Key.Name))
	}
}

func (r *Runtime) findScarceCounter(message *protocol.CounterWait) (index int) {
	return slices.IndexFunc(r.scarceCounters, func(c scarceCounter) bool { return c.shard == message.Shard && c.key == message.Key })
}

// addScarceCounter keeps Runtime.scarceCounters in order of expiry.
func (r *Runtime) addScarceCounter(message *protocol.CounterWait) {
	counters := r.scarceCounters
	if index := r.findScarceCounter(message); index >= 0 {
		counters = slices.Delete(counters, index, index+1)
	}
	if len(counters) == maxScarceCounters {
		counters = counters[1:]
	}
	expiry := r.env.Clock.GetElapsed() + scarcityEpochCount*r.env.Settings.GetEpochPeriod()
	r.scarceCounters = append(counters, scarceCounter{shard: message.Shard, key: message.Key, expiry: expiry})
}

// rankByScarcity lowers the priority of a root whose calls need several scarce counters. It would hold one while it
// waits for another, and so delay all waiters of the first.
func (t *tree) rankByScarcity(calls []Call) {
	r := t.runtime
	for len(r.scarceCounters) > 0 && r.scarceCounters[0].expiry <= r.env.Clock.GetElapsed() {
		r.scarceCounters = r.scarceCounters[1:]
	}
	if len(r.scarceCounters) == 0 || t.root == nil || t.isSnapshot() || t.scarceCount > 0 {
		return
	}
	scarceCount := 0
	for _, counter := range r.scarceCounters {
		for index := range calls {
			if calls[index].Shard == counter.shard && hasRequiredDecrease(&calls[index], counter.key) {
				scarceCount++
				break
			}
		}
	}
	if scarceCount > 0 && t.root.isRetry {
		// With its age alone, a preempted holder would get the counter again, and block its waiters again.
		scarceCount++
	}
	t.scarceCount = uint8(min(scarceCount, maxScarceCount))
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

// getLockAge returns the age by which shards order the transaction's waits. Each further scarce counter adds two epochs.
func (t *tree) getLockAge() clock.Timestamp {
	if t.scarceCount <= 1 {
		return t.age
	}
	return t.age.Add(2 * time.Duration(t.scarceCount-1) * t.runtime.env.Settings.GetEpochPeriod())
}

// getCallDelay returns protocol.Call.Delay for a call that is transmitted now. It is 0 while no scarce counter is known.
func (t *tree) getCallDelay() time.Duration {
	if len(t.runtime.scarceCounters) == 0 || t.isSnapshot() {
		return 0
	}
	return max(t.runtime.env.Clock.GetNow().Sub(t.getLockAge()), 0).Truncate(time.Millisecond)
}
