package shard

import (
	"cmp"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

// timerBound tracks the records of durable timers in constant memory, so that a shard without any is never scanned.
type timerBound struct {
	// earliest is the lowest due time that was written since the last TakeTimerBound, or 0.
	earliest protocol.DueTime
	// checkpointTerm is the term in which TakeTimerBound last included the checkpoint.
	checkpointTerm uint64
}

func (b *timerBound) addTimer(recordName []byte) {
	b.earliest = min(cmp.Or(b.earliest, protocol.NeverDue), protocol.ParseDueTime(string(recordName)))
}

// TakeTimerBound returns a function that gives a lower bound on the due times of the timers that no earlier result
// for this replica has covered. The function may read the disk. Call it once, without an executor's mutex.
func (l *Leader) TakeTimerBound() func() protocol.DueTime {
	store := &l.replica.store
	previous := store.timers
	store.timers = timerBound{checkpointTerm: l.term}
	earliest := cmp.Or(previous.earliest, protocol.NeverDue)
	if previous.checkpointTerm == l.term {
		return func() protocol.DueTime { return earliest }
	}
	// After a read error any timer may be due, and the scan reports that error.
	checkpoint, err := store.checkpointed.NewIterator(getPrefixRange(protocol.NewPrefix(protocol.SpaceTimer, "")))
	if err != nil {
		return func() protocol.DueTime { return 0 }
	}
	return func() protocol.DueTime {
		key, _, exists := checkpoint.Next()
		if exists {
			earliest = min(earliest, protocol.ParseDueTime(string(key[1:])))
		}
		if err := checkpoint.Close(); err != nil {
			return 0
		}
		return earliest
	}
}
