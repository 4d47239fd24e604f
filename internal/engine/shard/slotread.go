package shard

import (
	"math/bits"

	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// slotBitCount is the size of lock.Record.SlotOrigins. Its bit for an origin is the index in Leader.originList modulo
// that. A grant sets the bit. It stays until the record has no slot, or a snapshot read finds that it is stale.
const slotBitCount = 64

// findSlotWriter is findUndecidedWriter for the slots of record. It too prefers the lowest closed timestamp.
func (l *Leader) findSlotWriter(record *lock.Record, timestamp clock.Timestamp) (writer ident.TransactionID, exists bool) {
	if !record.HasMutatingSlots() {
		return ident.TransactionID{}, false
	}
	for candidates := record.SlotOrigins; ; {
		bit, lowest := 0, timestamp
		for mask := candidates; mask != 0; mask &= mask - 1 {
			for index := bits.TrailingZeros64(mask); index < len(l.installed); index += slotBitCount {
				if l.installed[index] < lowest {
					bit, lowest = index, l.installed[index]
				}
			}
		}
		if lowest == timestamp {
			return ident.TransactionID{}, false
		}
		bit %= slotBitCount
		isStale := true
		for index := bit; index < len(l.originList); index += slotBitCount {
			o := l.originList[index]
			// The slots of a record are either all reads or all mutations, and the first has the lowest vote.
			first := o.findFirstSlot(record)
			if first != nil && first.grantedAt <= timestamp && o.getClosed(o.slots.term) < timestamp {
				return o.getSlotID(first.sequence), true
			}
			isStale = isStale && first == nil
		}
		candidates &^= 1 << bit
		if isStale {
			record.SlotOrigins &^= 1 << bit
		}
	}
}

// findFirstSlot returns the coordinator's oldest slot on record, or nil.
func (o *coordinatorState) findFirstSlot(record *lock.Record) *slot {
	if index := o.slots.findRecord(record.Reference, 0); index >= 0 {
		return &o.slots.slots.GetElements()[index]
	}
	return nil
}

// addPreparedCoordinators adds the coordinators of the prepared writers of record to writers. It follows a findSlotWriter
// without a result, so one that it adds for a stale bit has closed that timestamp, and is not unreachable.
func (l *Leader) addPreparedCoordinators(record *lock.Record, writers *ident.GroupSet) {
	record.AddPreparedCoordinators(writers)
	if !record.HasMutatingSlots() {
		return
	}
	for mask := record.SlotOrigins; mask != 0; mask &= mask - 1 {
		for index := bits.TrailingZeros64(mask); index < len(l.coordinators); index += slotBitCount {
			if len(l.coordinators) <= slotBitCount || l.originList[index].findFirstSlot(record) != nil {
				writers.Add(l.coordinators[index])
			}
		}
	}
}
