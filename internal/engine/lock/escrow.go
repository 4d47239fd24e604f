package lock

import (
	"math"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// decideAdd grants an Add whose result is the same under every outcome of the other holders.
func (e *evaluation) decideAdd(granted *entry) (isGranted bool) {
	access := e.access
	operation := &access.Operation
	delta, floor, ceiling := newWide(operation.Delta), newWide(operation.Floor), newWide(operation.Ceiling)
	// The value before this transaction is in before.
	before, isBelowExclusive := e.findExclusiveBase()
	if e.own.writers == 0 {
		before = e.others.getValueRange(access.Record.Value.Counter)
	} else if !isBelowExclusive {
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
	lowest, highest := before.low, before.high
	_, concurrent := e.view.summarizeConcurrent()
	total := concurrent.addOffset(e.view.getInheritedDelta().addWide(delta))
	// The Add fails outside [failureFloor, failureCeiling], and succeeds within success. They differ only if siblings have pending deltas.
	failureFloor, failureCeiling := floor.subtractWide(total.high), ceiling.subtractWide(total.low)
	success := interval{floor, ceiling}.subtractInterval(total)
	effect, siblingBounds := e.view.simulateAdd(delta)
	// The earlier results of the siblings must also hold if the Add precedes them.
	required := success.intersectInterval(siblingBounds)
	*granted = newEntry(access.Path, 0)
	switch isBelowFloor := highest.isBelow(failureFloor); {
	case isBelowFloor || failureCeiling.isBelow(lowest):
		// A protected failure blocks deltas of the opposite sign, so a stream of failures must not overtake one.
		if (isBelowFloor && e.followsIncrease()) || (!isBelowFloor && e.older.hasAny(classDecrease)) {
			return false
		}
		if isBelowFloor {
			granted.high = failureFloor.subtractWide(newWide(1)).clampToInt64()
		} else {
			granted.low = failureCeiling.addWide(newWide(1)).clampToInt64()
		}
		access.Err = newOutOfBounds(operation, isBelowFloor)
		return true
	case access.isProbe() && e.mayLockUpperBound(highest):
		granted.high = highest.clampToInt64()
		access.Value = protocol.ProbeResult{Lowest: lowest.clampToInt64(), Highest: granted.high}.EncodeValue()
		return true
	case !required.containsInterval(before):
		return false
	case operation.Delta < 0 && e.older.hasThresholdUpTo(e.getReservationLimit()):
		// The free amount is reserved for an older waiter that the pending increases will serve.
		return false
	case operation.Delta > 0 && e.older.hasAny(classDecrease) && e.others.idle == 0 && !e.locks.defersIncreases():
		// A stream of pending increases would keep a waiting decrease uncertain until its deadline.
		return false
	case access.isProbe():
		access.Value = protocol.ProbeResult{Lowest: lowest.clampToInt64(), Highest: math.MaxInt64}.EncodeValue()
		return true
	default:
		granted.delta = operation.Delta
		granted.low, granted.high = success.clampToInt64()
		return operation.Delta == 0 || isBelowExclusive || (e.others.readers == 0 && e.admitsEffect(before, effect))
	}
}

// followsIncrease reports whether a waiting increase precedes the failure of the access. In an intake that is any
// of them, because each late failure would delay all increases by another round.
func (e *evaluation) followsIncrease() bool {
	return e.older.hasAny(classIncrease) || e.holder == nil && e.access.Operation.IsRequired && e.locks.hasBlockedIntake()
}

// mayLockUpperBound reports whether a probe locks the counter at or below highest, which fails some of its followers.
// During an intake, one large follower would thus delay every increase.
func (e *evaluation) mayLockUpperBound(highest wide) bool {
	return highest.isBelow(newWide(e.access.Followers.MaxThreshold)) && e.holder == nil && !e.locks.expectsSupply() && !e.followsIncrease()
}

// findExclusiveBase reports whether an Add has inherited an exclusive lock, and may still commute with those of its
// relatives. base then replaces the value before the transaction: with the inherited deltas it gives the current one.
func (e *evaluation) findExclusiveBase() (base interval, exists bool) {
	if e.own.writers == 0 || e.holder.entries.hasOnly && e.holder.entries.only.owner == e.access.Path {
		return interval{}, false
	}
	traits, _ := e.view.summarizeConcurrent()
	effect, _ := e.view.simulateAdd(newWide(e.access.Operation.Delta))
	value := newWide(e.value.Counter).subtractWide(e.view.getInheritedDelta())
	return interval{value, value}, traits&traitExclusive == 0 && value.isNarrow() && effect.isNarrow()
}

func (e *evaluation) getReservationLimit() int64 {
	return e.locks.getReservationLimit(e.access.Record.Value.Counter + e.others.negative + e.others.positive)
}

// awaitsOneShotHolders reports whether the access is an Add that one-shot holders may still decide, although open
// interactive transactions hold a part of the counter. An increase waits for their failures. A decrease follows such an
// increase, or succeeds if they all commit, or fails with any such part.
func (e *evaluation) awaitsOneShotHolders() bool {
	operation := &e.access.Operation
	if operation.Delta == 0 || e.holder != nil || e.value.Kind != protocol.ValueCounter ||
		e.others.readers+e.others.writers > 0 || e.older.hasAny(classShared|classExclusive) {
		return false
	}
	ceiling, idleCeiling := ^e.locks.ceilings.getMaximum(math.MinInt64), ^e.locks.idleCeilings.getMaximum(math.MinInt64)
	switch {
	case operation.Delta > 0:
		return ceiling < idleCeiling
	case e.older.hasAny(classIncrease):
		return ceiling < idleCeiling || idleCeiling == math.MaxInt64
	case !e.others.hasOnlyIdleDecreases():
		return false
	}
	threshold, lowest := getThreshold(operation), e.value.Counter+e.others.negative
	limit := e.getReservationLimit()
	awaitsIncreases := limit > lowest && threshold <= limit
	return awaitsIncreases || threshold > lowest-e.others.idleNegative
}

// admitsEffect reports whether the other holders' results still hold if the access's holder has effect.
func (e *evaluation) admitsEffect(before, effect interval) bool {
	access := e.access
	if !effect.isNarrow() || !before.addInterval(effect).isNarrow() {
		access.Err = protocol.NewOverflowError(&access.Operation)
		return false
	}
	lowest, highest := before.addInterval(effect).clampToInt64()
	if access.Operation.Delta < 0 {
		return lowest >= e.locks.floors.getMaximum(e.own.floor)
	}
	return highest <= ^e.locks.ceilings.getMaximum(^e.own.ceiling)
}

// NewShortageError returns the error of a decrease whose result is below its floor.
func NewShortageError(decrease *protocol.Operation) *txerror.Error {
	return newOutOfBounds(decrease, true)
}

func newOutOfBounds(operation *protocol.Operation, isBelowFloor bool) *txerror.Error {
	if isBelowFloor {
		return txerror.New(txerror.OutOfBounds, "counter %q plus %d is below the floor %d", operation.Key.Name, operation.Delta, operation.Floor)
	}
	return txerror.New(txerror.OutOfBounds, "counter %q plus %d is above the ceiling %d", operation.Key.Name, operation.Delta, operation.Ceiling)
}
