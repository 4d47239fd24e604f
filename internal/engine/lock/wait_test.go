package lock

import (
	"math"
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

func TestWaitersProceedOldestFirst(t *testing.T) {
	f, holder, older := newFixture(t, 0), newTransaction(1), newTransaction(2)
	f.requireResult(f.submitOperation(holder, "", newGet()), succeeded)
	youngerWrite := f.requireWaiting(f.submitOperation(newTransaction(3), "", newPut(3)))
	olderWrite := f.requireWaiting(f.submitOperation(older, "", newPut(2)))
	lateRead := f.requireWaiting(f.submitOperation(newTransaction(4), "", newGet()))
	f.commitTransaction(holder)
	f.requireResult(olderWrite, succeeded)
	f.requireWaiting(youngerWrite)
	f.table.Cancel(&youngerWrite.Request)
	f.commitTransaction(older)
	if f.requireResult(lateRead, succeeded); lateRead.Value.Counter != 2 {
		t.Errorf("the read returned %d, expected 2", lateRead.Value.Counter)
	}
}

func TestOneShotWorkDoesNotWaitForIdleHolder(t *testing.T) {
	f, holder := newFixture(t, 0), newTransaction(2)
	holder.IsInteractive = true
	f.requireResult(f.submitOperation(holder, "", newPut(1)), succeeded)
	f.requireResult(f.submitOperation(newTransaction(1), "", newGet()), txerror.Conflict)
	f.table.Prepare(holder, 0)
	f.requireWaiting(f.submitOperation(newTransaction(1), "", newGet()))
}

func TestParentWaitsForReadLockOfRunningChild(t *testing.T) {
	f, parent := newFixture(t, 0), newTransaction(1)
	f.requireResult(f.submitOperation(parent, "", newPut(1)), succeeded)
	f.requireResult(f.submitOperation(parent, newPath(0), newGet()), succeeded)
	write := f.requireWaiting(f.submitOperation(parent, "", newPut(2)))
	f.endChild(parent, newPath(0), nesting.Settled)
	f.requireResult(write, succeeded)
}

func TestFailedChildKeepsReadLockAndDowngradesWriteLock(t *testing.T) {
	for _, operation := range []protocol.Operation{newGet(), {Kind: protocol.OperationGetForUpdate}} {
		f, parent, reader := newFixture(t, 0), newTransaction(1), newTransaction(2)
		f.requireResult(f.submitOperation(parent, newPath(0), operation), succeeded)
		f.endChild(parent, newPath(0), nesting.Undone)
		f.requireResult(f.submitOperation(reader, "", newGet()), succeeded)
		f.commitTransaction(reader)
		add := f.requireWaiting(f.submitOperation(newTransaction(3), "", newAdd(1, 0, 1)))
		f.commitTransaction(parent)
		f.requireResult(add, succeeded)
	}
}

func TestRetryInheritsNothingFromTimedOutWaiter(t *testing.T) {
	f, holder, parent := newFixture(t, 5), newTransaction(1), newTransaction(2)
	f.requireResult(f.submitOperation(holder, "", newGet()), succeeded)
	orphan := f.requireWaiting(f.submitOperation(parent, newPath(0, 0), newWithdrawal(1)))
	f.endChild(parent, newPath(0), nesting.Aborted)
	retry := f.requireWaiting(f.submitOperation(parent, newPath(1), newWithdrawal(1)))
	f.commitTransaction(holder)
	f.requireResult(orphan, txerror.Aborted)
	f.requireResult(retry, succeeded)
	f.commitTransaction(parent)
	f.requireCounter(4)
}

func TestWaiterAsksAgainWhenLockPassesToAnotherSibling(t *testing.T) {
	f, parent := newFixture(t, 0), newTransaction(1)
	for index := range uint32(4) {
		f.submitOperation(parent, newPath(index), newPut(1))
	}
	f.inquiries.owners = nil
	f.endChild(parent, newPath(0), nesting.Settled)
	if f.table.Advance(); !slices.Equal(f.inquiries.owners, []ident.Path{newPath(1)}) {
		t.Errorf("the ancestor was asked about %v, expected one query about /1", f.inquiries.owners)
	}
}

func TestSequentialChildrenKeepBoundedEntries(t *testing.T) {
	f, parent := newFixture(t, 1000), newTransaction(1)
	for index := range uint32(1000) {
		f.requireResult(f.submitOperation(parent, newPath(index), newWithdrawal(1)), succeeded)
		f.endChild(parent, newPath(index), nesting.Settled)
	}
	if entryCount := parent.holders[0].entries.getCount(); entryCount > 2 || len(parent.knowledge) > 1 {
		t.Errorf("the transaction has %d entries and %d facts, expected at most 2 and 1", entryCount, len(parent.knowledge))
	}
	f.commitTransaction(parent)
	f.requireCounter(0)
}

func TestIndexedHoldersSurviveAbortedChild(t *testing.T) {
	var table Table
	transaction, records := newTransaction(1), make([]Record, 3*maxUnindexedHolders)
	for index := range records {
		table.Try(&Access{Transaction: transaction, Path: newPath(uint32(index % 2)), Record: &records[index], Operation: newPut(1)})
	}
	table.Learn(transaction, []nesting.Fact{nesting.NewFact(nesting.Aborted, newPath(0))})
	for index := range records {
		if isHeld := transaction.findHolder(&records[index]) != nil; isHeld != (index%2 == 1) || isHeld != records[index].IsLocked() {
			t.Errorf("record %d has held=%t and locked=%t after the abort of the even records' owner", index, isHeld, records[index].IsLocked())
		}
	}
}

func TestTryRefusesTransactionAboveByteLimit(t *testing.T) {
	f, transaction := newFixture(t, 0), newTransaction(1)
	put := protocol.Operation{Kind: protocol.OperationPut, Value: protocol.Value{Kind: protocol.ValueBytes, Bytes: make([]byte, protocol.MaxValueBytes)}}
	for range protocol.MaxShardBytes / protocol.MaxValueBytes {
		f.requireResult(f.submitOperation(transaction, "", put), succeeded)
	}
	f.requireResult(f.submitOperation(transaction, "", put), txerror.InvalidArgument)
}

func FuzzRestore(f *testing.F) {
	seed, transaction := newFixture(f, 5), newTransaction(1)
	seed.submitOperation(transaction, newPath(0), newAdd(-1, 0, 9))
	seed.endChild(transaction, newPath(0), nesting.Undone)
	seed.submitOperation(transaction, newPath(1, 200), newPut(7))
	f.Add(transaction.GetChanges())
	f.Fuzz(func(t *testing.T, changes []byte) {
		target, restored := newFixture(t, 5), newTransaction(1)
		if _, err := target.table.Restore(restored, changes, func(protocol.Key) *Record { return &target.record }); err != nil {
			return
		}
		if target.commitTransaction(restored); target.record.IsLocked() {
			t.Error("the record is locked after the release of its only holder")
		}
	})
}

func TestFullShardRefusesOnlyLargeTransactions(t *testing.T) {
	const recordCount = 4
	f, records := newFixture(t, 0), make([]Record, recordCount)
	f.table.Limits.MaxBytes = recordCount * protocol.MaxValueBytes
	put := protocol.Operation{Kind: protocol.OperationPut, Value: protocol.Value{Kind: protocol.ValueBytes, Bytes: make([]byte, protocol.MaxValueBytes)}}
	var large []*Transaction
	for index := range records {
		large = append(large, newTransaction(index+1))
		f.table.Try(&Access{Transaction: large[index], Record: &records[index], Operation: put})
		f.table.ClearChanges(large[index])
	}
	f.requireResult(f.submitOperation(large[0], "", newGet()), txerror.Conflict)
	f.requireResult(f.submitOperation(newTransaction(recordCount+1), "", newGet()), succeeded)
	f.table.Release(large[1])
	f.requireResult(f.submitOperation(large[0], "", newGet()), succeeded)
	f.table.MemoryPressure = protocol.MemoryCritical
	f.requireResult(f.submitOperation(large[0], "", newGet()), txerror.Conflict)
}

func TestHighMemoryPressureAdmitsOpenTransaction(t *testing.T) {
	f := newFixture(t, 0)
	requireFirstLock := func(age clock.Timestamp, expected txerror.Code) {
		interactive := newTransaction(int(age))
		interactive.IsInteractive = true
		f.requireResult(f.submitOperation(interactive, "", newGet()), expected)
	}
	start := clock.Timestamp(100)
	later := start.Add(2 * pressureGracePeriod)
	f.table.SetMemoryPressure(protocol.MemoryHigh, start)
	f.table.SetMemoryPressure(protocol.MemoryHigh, later)
	requireFirstLock(start-1, succeeded)
	requireFirstLock(later, txerror.Overloaded)
	f.table.SetMemoryPressure(protocol.MemoryCritical, later)
	requireFirstLock(start-2, txerror.Overloaded)
}

func newBytesPut(byteCount int) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationPut, Value: protocol.Value{Kind: protocol.ValueBytes, Bytes: make([]byte, byteCount)}}
}

func TestLargeWriteAfterSmallLockIsLimited(t *testing.T) {
	for name, reachLimit := range map[string]func(*Table){
		"full shard":        func(table *Table) { table.Limits.MaxBytes = 1 },
		"critical pressure": func(table *Table) { table.MemoryPressure = protocol.MemoryCritical },
	} {
		t.Run(name, func(t *testing.T) {
			f, transaction := newFixture(t, 0), newTransaction(1)
			f.requireResult(f.submitOperation(transaction, "", newBytesPut(1)), succeeded)
			reachLimit(&f.table)
			f.requireResult(f.submitOperation(transaction, "", newBytesPut(protocol.MaxValueBytes)), txerror.Conflict)
			f.requireResult(f.submitOperation(transaction, "", newBytesPut(1)), succeeded)
		})
	}
}

func TestHighMemoryPressureBoundsLargeFirstWrites(t *testing.T) {
	const start = 100
	f, age := newFixture(t, 0), 0
	requireFirstWrite := func(byteCount int, expected *txerror.Error) *Transaction {
		t.Helper()
		age++
		access := Access{Transaction: newTransaction(age), Record: new(Record), Operation: newBytesPut(byteCount)}
		access.Transaction.IsInteractive = true
		if !f.table.Try(&access) || access.Err != expected {
			t.Fatalf("write %d of %d bytes returned %v, expected %v", age, byteCount, access.Err, expected)
		}
		return access.Transaction
	}
	fillAllowance := func() (admitted []*Transaction) {
		f.table.SetMemoryPressure(protocol.MemoryHigh, start)
		for range maxExemptGrowthBytes / protocol.MaxValueBytes {
			admitted = append(admitted, requireFirstWrite(protocol.MaxValueBytes, nil))
			f.table.SetMemoryPressure(protocol.MemoryHigh, start)
		}
		requireFirstWrite(maxSmallBytes+1, errMemoryFull)
		requireFirstWrite(maxSmallBytes, nil)
		return admitted
	}
	earlier := requireFirstWrite(protocol.MaxValueBytes, nil)
	for _, transaction := range append(fillAllowance(), earlier) {
		f.table.Release(transaction)
	}
	// The bytes of earlier do not enlarge the allowance.
	for _, transaction := range fillAllowance() {
		f.table.Release(transaction)
	}
	// A large write outdates the memory check of each Begin that precedes it by more than pressureGracePeriod.
	f.table.SetMemoryPressure(protocol.MemoryHigh, clock.Timestamp(start).Add(2*pressureGracePeriod))
	requireFirstWrite(maxSmallBytes+1, nil)
	requireFirstWrite(maxSmallBytes+1, errMemoryFull)
	requireFirstWrite(maxSmallBytes, nil)
}

func TestMemoryPressureRefusesOnlyNewTransactions(t *testing.T) {
	f, admitted, interactive := newFixture(t, 0), newTransaction(1), newTransaction(2)
	f.table.MemoryPressure, interactive.IsInteractive = protocol.MemoryHigh, true
	f.requireResult(f.submitOperation(interactive, "", newGet()), txerror.Overloaded)
	f.requireResult(f.submitOperation(admitted, "", newGet()), succeeded)
	f.table.MemoryPressure = protocol.MemoryCritical
	f.requireResult(f.submitOperation(newTransaction(3), "", newGet()), txerror.Overloaded)
	f.requireResult(f.submitOperation(admitted, "", newGet()), succeeded)
}

func TestLoggedFactsAreBounded(t *testing.T) {
	f, transaction := newFixture(t, 0), newTransaction(1)
	parent := newPath(slices.Repeat([]uint32{math.MaxUint32}, protocol.MaxDepth-1)...)
	for index := range uint32(2 * maxBytesWithFacts / len(parent)) {
		f.table.Learn(transaction, []nesting.Fact{{Status: nesting.Settled, Parent: parent, First: index, Last: index}})
	}
	if actual := len(transaction.GetChanges()); actual > maxBytesWithFacts+2*len(parent) {
		t.Errorf("the facts have %d bytes, expected about %d", actual, maxBytesWithFacts)
	}
	f.requireResult(f.submitOperation(transaction, "", newGet()), txerror.InvalidArgument)
}
