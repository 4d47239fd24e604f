package lock

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// Access is one operation of the activity at Path, and its result.
type Access struct {
	Transaction *Transaction
	Path        ident.Path
	Record      *Record
	Operation   protocol.Operation

	// Value is the result of a read. HasWritten reports that the operation left a tentative write.
	Value      protocol.Value
	HasWritten bool
	Err        *txerror.Error
}

type verdict uint8

const (
	verdictFinished verdict = iota
	// verdictBlocked waits for other transactions.
	verdictBlocked
	// verdictSibling waits for another activity of the same transaction.
	verdictSibling
)

// unlockedRecord stands in for the locks of a record that has none. It is never changed.
var unlockedRecord recordLocks

// Try executes access if it needs no wait, and reports whether it has a result. Otherwise the caller
// passes it to Wait.
func (table *Table) Try(access *Access) (isFinished bool) {
	if access.Transaction.changedBytes > protocol.MaxShardBytes {
		access.Err = txerror.New(txerror.InvalidArgument, "transaction has %d bytes of locks and writes at one shard, above the limit %d",
			access.Transaction.changedBytes, protocol.MaxShardBytes)
		return true
	}
	var older olderWaiters
	if locks := access.Record.locks; locks != nil && locks.waitQueue != nil {
		older = locks.summarizeOlderWaiters(access.Transaction)
	}
	return table.evaluateAccess(access, older) == verdictFinished
}

// evaluateAccess executes or refuses access, or says what it waits for. older has the waiters that precede it.
func (table *Table) evaluateAccess(access *Access, older olderWaiters) verdict {
	t, record, kind := access.Transaction, access.Record, access.Operation.Kind
	e := evaluation{access: access, locks: record.locks, own: &emptySummary, older: older, value: record.Value}
	if e.locks == nil {
		e.locks = &unlockedRecord
	}
	e.others = e.locks.totals
	if e.holder = t.findHolder(record); e.holder != nil {
		if _, exists := e.holder.findSibling(access.Path, kind == protocol.OperationGet); exists {
			return verdictSibling
		}
		// A holder does not queue: the older waiters may be waiting for it.
		e.own, e.older, e.value = &e.holder.summary, olderWaiters{}, e.holder.getValue()
		e.others.addSummary(e.own, -1)
	}
	var granted entry
	if e.others.writers == 0 && e.decideGrant(&granted) {
		table.grantLock(t, e.holder, record, &granted)
		access.HasWritten = granted.mode&modeValue != 0 || granted.delta != 0
		return verdictFinished
	}
	switch {
	case access.Err != nil:
	case e.others.inDoubt > 0:
		access.Err = newConflict(record, "has an in-doubt intent, whose coordinator is unreachable")
	case e.others.idle > 0 && !t.IsInteractive:
		access.Err = newConflict(record, "is locked by an open interactive transaction")
	case access.Operation.NoWait:
		access.Err = newConflict(record, "is locked by another transaction")
	default:
		return verdictBlocked
	}
	return verdictFinished
}

func newConflict(record *Record, state string) *txerror.Error {
	return txerror.New(txerror.Conflict, "record %q %s", record.Key.Name, state)
}

// evaluation is the state of one record as one access sees it.
type evaluation struct {
	access *Access
	locks  *recordLocks
	holder *holder
	own    *summary
	others totals
	older  olderWaiters
	// value is the committed value with the transaction's own changes.
	value protocol.Value
}

// decideGrant sets granted and the access's result if no other transaction prevents it.
func (e *evaluation) decideGrant(granted *entry) (isGranted bool) {
	access := e.access
	operation := &access.Operation
	switch {
	case operation.Kind == protocol.OperationAdd && e.value.Kind == protocol.ValueCounter:
		return e.decideAdd(granted)
	case operation.Kind == protocol.OperationGet || operation.Kind == protocol.OperationAdd:
		if e.others.adders > 0 || e.older.hasAny(^classShared) {
			return false
		}
		*granted = newEntry(access.Path, modeShared)
	default:
		if e.others.holders > 0 || e.older.last != nil {
			return false
		}
		*granted = newEntry(access.Path, modeExclusive)
	}
	switch {
	case operation.Kind == protocol.OperationPut:
		granted.mode, granted.value = granted.mode|modeValue, new(operation.Value)
	case operation.Kind != protocol.OperationAdd:
		access.Value = e.value
	case e.value.Kind == protocol.ValueAbsent:
		access.Err = txerror.New(txerror.NotFound, "counter %q does not exist", operation.Key.Name)
	default:
		access.Err = txerror.New(txerror.InvalidArgument, "record %q is not a counter", operation.Key.Name)
	}
	return true
}

// decideAdd grants an Add whose result is the same under every outcome of the other holders.
func (e *evaluation) decideAdd(granted *entry) (isGranted bool) {
	access := e.access
	operation := &access.Operation
	delta, floor, ceiling := newWide(operation.Delta), newWide(operation.Floor), newWide(operation.Ceiling)
	if e.own.writers > 0 {
		*granted = newEntry(access.Path, modeExclusive)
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
	minimum, maximum := floor.subtractWide(total), ceiling.subtractWide(total)
	*granted = newEntry(access.Path, 0)
	switch isBelowFloor := highest.isBelow(minimum); {
	case isBelowFloor || maximum.isBelow(lowest):
		// A protected failure blocks deltas of the opposite sign, so a stream of failures must not overtake one.
		if (isBelowFloor && e.older.hasAny(classIncrease)) || (!isBelowFloor && e.older.hasAny(classDecrease)) {
			return false
		}
		if isBelowFloor {
			granted.high = minimum.subtractWide(newWide(1)).clampToInt64()
		} else {
			granted.low = maximum.addWide(newWide(1)).clampToInt64()
		}
		access.Err = newOutOfBounds(operation, isBelowFloor)
		return true
	case lowest.isBelow(minimum) || maximum.isBelow(highest):
		return false
	case operation.Delta > 0 && e.older.hasAny(classDecrease) && e.others.idle == 0:
		// A stream of pending increases would keep a waiting decrease uncertain until its deadline.
		return false
	default:
		granted.delta, granted.low, granted.high = operation.Delta, minimum.clampToInt64(), maximum.clampToInt64()
		return operation.Delta == 0 || (e.others.readers == 0 && e.admitsDelta(lowest, highest))
	}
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
