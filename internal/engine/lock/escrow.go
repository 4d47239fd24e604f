package lock

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// decideAdd grants an Add whose result is the same under every outcome of the other holders.
func (e *evaluation) decideAdd(granted *entry) (isGranted bool) {
	access := e.access
	operation := &access.Operation
	delta, floor, ceiling := newWide(operation.Delta), newWide(operation.Floor), newWide(operation.Ceiling)
	if e.own.writers > 0 {
		*granted = newExclusiveEntry(access)
		if result := newWide(e.value.Counter).addWide(delta); result.isBelow(floor) || ceiling.isBelow(result) {
			access.Err = newOutOfBounds(operation, result.isBelow(floor))
		} else {
			granted.mode, granted.value = granted.mode|modeValue, &protocol.Value{Kind: protocol.ValueCounter, Counter: result.clampToInt64()}
		}
		return true
	}
	if e.older.hasAny(classShared | classExclusive) {
		return false
	}
	// The value before this transaction is in [lowest, highest]. The Add succeeds for [minimum, maximum].
	committed := access.Record.Value.Counter
	lowest, highest := newWide(committed+e.others.negative), newWide(committed+e.others.positive)
	total := newWide(e.own.negative).addWide(newWide(e.own.positive)).addWide(delta)
	lowestTotal, highestTotal := total.subtractWide(newWide(e.siblings.positive)), total.subtractWide(newWide(e.siblings.negative))
	minimum, maximum := floor.subtractWide(lowestTotal), ceiling.subtractWide(highestTotal)
	// It fails outside [failureFloor, failureCeiling], which is wider only if siblings have pending deltas.
	failureFloor, failureCeiling := floor.subtractWide(highestTotal), ceiling.subtractWide(lowestTotal)
	if e.siblings.exist {
		minimum, maximum = e.holder.protectSiblings(operation.Delta, minimum, maximum)
	}
	*granted = newEntry(access.Path, 0)
	switch isBelowFloor := highest.isBelow(failureFloor); {
	case isBelowFloor || failureCeiling.isBelow(lowest):
		if operation.IsRequired {
			// The transaction cannot commit, so the failure needs no lock.
			access.Err = newOutOfBounds(&access.Operation, isBelowFloor)
			return false
		}
		// A protected failure blocks deltas of the opposite sign, so a stream of failures must not overtake one.
		if (isBelowFloor && e.older.hasAny(classIncrease)) || (!isBelowFloor && e.older.hasAny(classDecrease)) {
			return false
		}
		if isBelowFloor {
			granted.high = failureFloor.subtractWide(newWide(1)).clampToInt64()
		} else {
			granted.low = failureCeiling.addWide(newWide(1)).clampToInt64()
		}
		access.Err = newOutOfBounds(operation, isBelowFloor)
		return true
	case lowest.isBelow(minimum) || maximum.isBelow(highest):
		return false
	case operation.Delta < 0 && e.older.hasThresholdUpTo(e.getReservationLimit()):
		// The free amount is reserved for an older waiter that the pending increases will serve.
		return false
	case operation.Delta > 0 && e.older.hasAny(classDecrease) && e.others.idle == 0 && !e.locks.defersIncreases():
		// A stream of pending increases would keep a waiting decrease uncertain until its deadline.
		return false
	default:
		granted.delta, granted.low, granted.high = operation.Delta, minimum.clampToInt64(), maximum.clampToInt64()
		return operation.Delta == 0 || (e.others.readers == 0 && e.admitsDelta(lowest, highest))
	}
}

func (e *evaluation) getReservationLimit() int64 {
	return e.locks.getReservationLimit(e.access.Record.Value.Counter + e.others.negative + e.others.positive)
}

// awaitsOneShotHolders reports whether the access is a decrease that one-shot holders may still decide, although open
// interactive transactions hold a part of the counter: it succeeds if they all commit, or fails with any such part.
func (e *evaluation) awaitsOneShotHolders() bool {
	operation := &e.access.Operation
	if operation.Delta >= 0 || e.holder != nil || e.value.Kind != protocol.ValueCounter || !e.others.hasOnlyIdleDecreases() {
		return false
	}
	threshold, lowest := getThreshold(operation), e.value.Counter+e.others.negative
	limit := e.getReservationLimit()
	awaitsIncreases := limit > lowest && threshold <= limit
	return !e.older.hasAny(^classDecrease) && (awaitsIncreases || threshold > lowest-e.others.idleNegative)
}

// admitsDelta reports whether the other holders' results still hold with the access's delta pending.
func (e *evaluation) admitsDelta(lowest, highest wide) bool {
	access := e.access
	negative, positive, delta := newWide(e.own.negative), newWide(e.own.positive), newWide(access.Operation.Delta)
	if e.holder != nil {
		// The deltas of one activity have one outcome, so they are netted.
		if last := &e.holder.entries[len(e.holder.entries)-1]; last.owner == access.Path {
			negative, positive = negative.subtractWide(newWide(min(last.delta, 0))), positive.subtractWide(newWide(max(last.delta, 0)))
			delta = delta.addWide(newWide(last.delta))
		}
	}
	if delta.high < 0 {
		negative = negative.addWide(delta)
	} else {
		positive = positive.addWide(delta)
	}
	lowest, highest = lowest.addWide(negative), highest.addWide(positive)
	if !negative.isNarrow() || !positive.isNarrow() || !lowest.isNarrow() || !highest.isNarrow() {
		access.Err = txerror.New(txerror.InvalidArgument, "delta %d makes the pending changes of counter %q overflow 64 bits", access.Operation.Delta, access.Operation.Key.Name)
		return false
	}
	if access.Operation.Delta < 0 {
		return lowest.clampToInt64() >= e.locks.floors.getMaximum(e.own.floor)
	}
	return highest.clampToInt64() <= ^e.locks.ceilings.getMaximum(^e.own.ceiling)
}

func newOutOfBounds(operation *protocol.Operation, isBelowFloor bool) *txerror.Error {
	if isBelowFloor {
		return txerror.New(txerror.OutOfBounds, "counter %q plus %d is below the floor %d", operation.Key.Name, operation.Delta, operation.Floor)
	}
	return txerror.New(txerror.OutOfBounds, "counter %q plus %d is above the ceiling %d", operation.Key.Name, operation.Delta, operation.Ceiling)
}
