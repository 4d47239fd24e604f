package lock

import (
	"bytes"
	"math"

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
	// Caller is the node that hears of a scarce counter, or 0.
	Caller ident.NodeID
	// Followers is nil except in a probe. That is a required decrease which, where it would succeed, changes nothing and
	// returns a protocol.ProbeResult. So does one that is undecided while its largest follower would fail.
	Followers *protocol.Demand

	// Value is the result of a read. HasWritten reports that the operation left a tentative write.
	Value      protocol.Value
	HasWritten bool
	// isBlockedBySibling reports that the last verdict was verdictSibling.
	isBlockedBySibling bool
	// isDeferred reports that Try found an increase that must wait for an epoch.
	isDeferred bool
	// skipQuery is nil unless the access has SkipsLocked and is queued.
	skipQuery *skipQuery
	Err       *txerror.Error
}

// HasFailedRequirement reports whether the result of the access keeps its transaction from committing.
func (a *Access) HasFailedRequirement() bool {
	if a.Err == nil {
		return a.Value.Kind != protocol.ValueAbsent && a.Operation.IsRequired
	}
	return a.Operation.IsRequired && protocol.IsStepResult(&a.Operation, a.Err)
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
	var older waiterSummary
	access.isDeferred = false
	if locks := access.Record.locks; locks != nil && locks.waitQueue != nil {
		table.observeDecrease(access)
		access.isDeferred = table.observeIncrease(access)
		if access.isDeferred {
			return false
		}
		older = locks.summarizePredecessors(access, math.MaxUint64)
	}
	return table.evaluateAccess(access, older) == verdictFinished
}

// evaluateAccess executes or refuses access, or says what it waits for. older has the waiters that precede it.
func (table *Table) evaluateAccess(access *Access, older waiterSummary) verdict {
	t, record, kind := access.Transaction, access.Record, access.Operation.Kind
	record.CheckLoaded()
	if err := table.checkLimits(t, len(access.Operation.Value.Bytes)); err != nil {
		access.Err = err
		return verdictFinished
	}
	if table.HasSweeps() {
		table.reconcileAccess(record)
	}
	if table.ranges.root != nil && kind != protocol.OperationGet {
		table.grantImpliedLocks(access)
	}
	if kind == protocol.OperationAdd && record.locks != nil && record.locks.totals.idle > 0 {
		table.netSettledDeltas(record)
	}
	table.applyPendingFacts(t.findHolder(record))
	e := evaluation{access: access, locks: record.locks, own: &emptySummary, view: &unlockedView, older: older, value: record.Value}
	if e.locks == nil {
		e.locks = &unlockedRecord
	}
	table.addClaimants(access, &e.older)
	e.others, e.holder = e.locks.totals, t.findHolder(record)
	access.isBlockedBySibling = false
	if e.holder != nil {
		// A holder does not queue: the older waiters may be waiting for it.
		e.own, e.older, e.view = &e.holder.summary, waiterSummary{}, &table.evaluationView
		e.others.addSummary(e.own, -1)
		e.holder.entries.buildView(access.Path, e.view)
		e.value = e.view.getValue(record.Value)
		access.isBlockedBySibling = e.mustWaitForSibling()
	}
	if access.isBlockedBySibling {
		return verdictSibling
	}
	// A pending insert of another transaction may precede the floor, so its outcome comes first.
	if e.others.writers == 0 && e.value.Kind == protocol.ValueAbsent && table.CreatesExpiredID(access) {
		access.Err = table.newFloorError(access)
		return verdictFinished
	}
	if table.IsDiskFull && !admitOnFullDisk(access, e.value) {
		access.Err = errDiskFull
		return verdictFinished
	}
	var granted entry
	if e.others.writers == 0 && e.decideGrant(&granted) {
		granted.checkObservation(access)
		if kind == protocol.OperationAdd && e.view.hasBlindWrite {
			granted.removeReadLock()
		}
		table.grantLock(t, e.holder, record, &granted)
		access.HasWritten = granted.mode&modeValue != 0 || granted.delta != 0
		if len(access.Operation.Value.Bytes) > maxSmallBytes {
			table.largeWriteAt = table.pressureSampledAt
		}
		if record.isClaimed {
			table.satisfyClaim(access)
		}
		if access.Err != nil && access.Operation.IsRequiredDecrease() {
			table.observeFailure(record.locks)
		}
		if e.holder == nil && e.locks.waitQueue != nil {
			e.locks.waiters.markHolder(access)
		}
		return verdictFinished
	}
	if kind == protocol.OperationAdd && e.others.idle > 0 {
		table.requestSettlements(e.locks, t)
	}
	switch skip := e.getSkipStatus(); {
	case access.Err != nil:
	case e.others.inDoubt > 0:
		access.Err = table.newConflict(access, "has an in-doubt intent, whose coordinator is unreachable")
	case skip == skipPending:
		return verdictBlocked
	case skip == skipConfirmed:
		access.Err = table.newConflict(access, "is held by an open interactive transaction")
		access.Err.Reason = protocol.ReasonSkipped
	case e.others.idle > 0 && !t.IsInteractive && !e.awaitsOneShotHolders():
		access.Err = table.newConflict(access, "is locked by an open interactive transaction")
		table.claimRecord(access)
	case access.Operation.NoWait:
		access.Err = table.newConflict(access, "is locked by another transaction")
	default:
		return verdictBlocked
	}
	return verdictFinished
}

// evaluation is the state of one record as one access sees it.
type evaluation struct {
	access *Access
	locks  *recordLocks
	holder *holder
	own    *summary
	others totals
	older  waiterSummary
	// view has the transaction's own entries, and value is the committed value with the inherited ones.
	view  *entryView
	value protocol.Value
}

// repeatsPendingInsert reports whether the access inserts the value that another holder has written. That holder is
// an earlier attempt of the same request, which a skip would reject because of its own lock (rule N2).
func (e *evaluation) repeatsPendingInsert() bool {
	operation := &e.access.Operation
	if operation.Kind != protocol.OperationInsert {
		return false
	}
	for h := range e.locks.iterateHolders() {
		value, _ := h.getValue(nil)
		if h != e.holder && value.Kind == protocol.ValueBytes && bytes.Equal(value.Bytes, operation.Value.Bytes) {
			return true
		}
	}
	return false
}

// decideGrant sets granted and the access's result if no other transaction prevents it.
func (e *evaluation) decideGrant(granted *entry) (isGranted bool) {
	access := e.access
	operation := &access.Operation
	switch {
	case operation.Kind == protocol.OperationAdd && e.value.Kind == protocol.ValueCounter:
		return e.decideAdd(granted)
	case operation.Kind == protocol.OperationGet || operation.Kind == protocol.OperationAdd,
		operation.Kind == protocol.OperationInsert && e.value.Kind != protocol.ValueAbsent:
		if e.others.adders > 0 || e.older.hasAny(^classShared) {
			return false
		}
		*granted = newEntry(access.Path, modeShared)
	default:
		if e.others.holders > 0 || e.older.classes != 0 {
			return false
		}
		*granted = newExclusiveEntry(access)
	}
	switch {
	case operation.Kind == protocol.OperationPut, operation.Kind == protocol.OperationInsert && e.value.Kind == protocol.ValueAbsent:
		granted.mode, granted.value = granted.mode|modeValue, new(operation.Value)
	case operation.Kind != protocol.OperationAdd:
		access.Value = e.value
	case e.value.Kind == protocol.ValueAbsent:
		access.Err = txerror.New(txerror.NotFound, "counter %q does not exist", operation.Key.Name)
	default:
		access.Err = protocol.NewNotCounterError(operation)
	}
	return true
}
