package lock

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
)

func (f *fixture) lockRange(t *Transaction, record *Record) {
	f.table.Try(&Access{Transaction: t, Record: record, Operation: newGet()})
}

func newRangeRecord(start, end string) *Record {
	return &Record{Key: NewRangeKey(protocol.KeyRange{Start: protocol.Key{Name: start}, End: protocol.Key{Name: end}})}
}

func TestLockedRangesMatchModel(t *testing.T) {
	f, random := newFixture(t, 0), rand.New(rand.NewPCG(1, 1))
	var records []*Record
	for start := range 100 {
		for _, length := range []int{1, 3, 20} {
			records = append(records, newRangeRecord(fmt.Sprintf("%03d", 5*start), fmt.Sprintf("%03d", 5*start+length)))
		}
	}
	holders := make([]Transaction, len(records))
	for range 5000 {
		if index := random.IntN(len(records)); holders[index].HasLocks() {
			f.table.Release(&holders[index])
		} else if random.IntN(4) == 0 {
			f.lockRange(&holders[index], records[index])
		}
		key := protocol.Key{Name: fmt.Sprintf("%03d", random.IntN(530))}
		expected := slices.ContainsFunc(records, func(record *Record) bool { return record.IsLocked() && record.getRange().Contains(key) })
		if actual := f.table.IsInLockedRange(key); actual != expected {
			t.Fatalf("IsInLockedRange(%q) is %t, expected %t", key.Name, actual, expected)
		}
	}
}

func TestWriterWaitsForAllRangeHoldersAndPreemptsYoungerOnes(t *testing.T) {
	f := newFixture(t, 10)
	var readers []*Transaction
	for index := range 2 * maxImpliedLocks {
		readers = append(readers, newTransaction(index+2))
		f.lockRange(readers[index], newRangeRecord("c", fmt.Sprintf("d%03d", index)))
	}
	writer := f.submitOperation(newTransaction(1), "", newWithdrawal(1))
	f.table.Inspect(waitDeadline/2, &f.inquiries)
	if urgency := f.inquiries.urgencies[readers[0]]; urgency != protocol.UrgencyPreempt {
		t.Errorf("a younger holder of the range was questioned with urgency %d", urgency)
	}
	for _, reader := range readers {
		f.requireWaiting(writer)
		f.table.Release(reader)
	}
	f.requireResult(writer, succeeded)
}

func TestRangeLockOfTransactionInDoubtBlocksNothing(t *testing.T) {
	f, reader := newFixture(t, 10), newTransaction(1)
	f.lockRange(reader, newRangeRecord("c", "d"))
	writer := f.requireWaiting(f.submitOperation(newTransaction(2), "", newPut(1)))
	f.table.SetInDoubt(reader, true)
	f.requireResult(writer, succeeded)
}

// The waiter would otherwise give the transaction a new implied lock after each step, which the next step removes.
func TestCommitInStepsEndsBesideWaiterInItsRange(t *testing.T) {
	f, reader := newFixture(t, 10), newTransaction(1)
	f.lockRange(reader, newRangeRecord("c", "d"))
	writer := f.requireWaiting(f.submitOperation(newTransaction(2), "", newPut(1)))
	for range reader.GetRecordCount() {
		f.table.CommitLastRecord(reader, Decision{}, nil)
		f.table.Advance()
	}
	if reader.HasLocks() {
		t.Errorf("the transaction has %d locks after a step for each", reader.GetRecordCount())
	}
	f.requireResult(writer, succeeded)
}

func TestParentInheritsUnsweptWrite(t *testing.T) {
	for _, status := range []nesting.Status{nesting.Undone, nesting.Aborted} {
		for _, write := range []protocol.Operation{newPut(1), newWithdrawal(1)} {
			f, parent := newFixture(t, 10), newTransaction(1)
			f.lockRange(parent, newRangeRecord("c", "d"))
			f.requireResult(f.submitOperation(parent, newPath(0), write), succeeded)
			f.table.Budget.Limit = 1
			f.endChild(parent, newPath(0), status)
			if !parent.IsSweeping() {
				t.Fatal("setup: the failure has started no sweep")
			}
			f.requireWaiting(f.submitOperation(newTransaction(2), "", newPut(2)))
			decision := NewDecision(&protocol.Commit{Failures: []nesting.Fact{nesting.NewFact(status, newPath(0))}})
			f.table.Commit(parent, decision, func(*Record, protocol.Value, bool) {})
			f.requireCounter(10)
		}
	}
}
