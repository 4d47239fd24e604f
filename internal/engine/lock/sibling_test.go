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

func TestAddsOfSiblingsCommute(t *testing.T) {
	f, parent := newFixture(t, 10), newTransaction(1)
	for index, delta := range []int64{-3, 4, -3, -4} {
		f.requireResult(f.submitOperation(parent, newPath(uint32(index)), newAdd(delta, 0, 14)), succeeded)
	}
	f.requireResult(f.submitOperation(parent, newPath(4), newWithdrawal(15)), txerror.OutOfBounds)
	f.endChild(parent, newPath(2), nesting.Undone)
	f.commitTransaction(parent)
	f.requireCounter(7)
}

func TestEscrowCountsSiblingAsAccepted(t *testing.T) {
	f, parent := newFixture(t, 1), newTransaction(1)
	f.requireResult(f.submitOperation(parent, newPath(0), newWithdrawal(1)), succeeded)
	second := f.requireWaiting(f.submitOperation(parent, newPath(1), newWithdrawal(1)))
	if len(f.inquiries.owners) != 1 {
		t.Fatalf("the ancestor was asked about %v, expected one sibling", f.inquiries.owners)
	}
	f.endChild(parent, newPath(0), nesting.Aborted)
	f.requireResult(second, succeeded)
}

func TestLastingWaitAsksAboutAllSiblingsOnce(t *testing.T) {
	const holderCount, waiterCount = 50, 3
	f, parent := newFixture(t, holderCount), newTransaction(1)
	for index := range uint32(holderCount + waiterCount) {
		f.submitOperation(parent, newPath(index), newWithdrawal(1))
	}
	f.inquiries.owners = nil
	f.table.Inspect(clock.Timestamp(questionDelay), &f.inquiries)
	owners := f.inquiries.owners
	if len(owners) != holderCount+waiterCount-1 || len(slices.Compact(slices.Sorted(slices.Values(owners)))) != holderCount {
		t.Fatalf("the ancestor was asked about %v, expected each holder once, and the first once for each waiter", owners)
	}
}

// The later Adds have no floor of their own, and the first may be serialized after both.
func TestEscrowIgnoresResultOfSibling(t *testing.T) {
	f, parent := newFixture(t, 2), newTransaction(1)
	unbounded := newAdd(-1, math.MinInt64, math.MaxInt64)
	f.requireResult(f.submitOperation(parent, newPath(0), newWithdrawal(1)), succeeded)
	f.requireResult(f.submitOperation(parent, newPath(1), unbounded), succeeded)
	f.requireWaiting(f.submitOperation(newTransaction(2), "", unbounded))
	f.requireWaiting(f.submitOperation(parent, newPath(2), unbounded))
}

func TestUndoneBlindWriteLeavesNoLock(t *testing.T) {
	f, parent := newFixture(t, 1), newTransaction(1)
	f.requireResult(f.submitOperation(parent, newPath(0), newPut(2)), succeeded)
	writer := f.requireWaiting(f.submitOperation(newTransaction(2), "", newPut(3)))
	f.endChild(parent, newPath(0), nesting.Undone)
	f.requireResult(writer, succeeded)
	if !parent.IsParticipant() {
		t.Fatal("the transaction is no longer a participant, although its root may ask for a vote")
	}
}

func TestUndoneWriteDropsItsRead(t *testing.T) {
	for _, read := range []protocol.Operation{newGet(), {Kind: protocol.OperationGetForUpdate}, newAdd(0, math.MinInt64, math.MaxInt64)} {
		f, parent := newFixture(t, 1), newTransaction(1)
		f.requireResult(f.submitOperation(parent, newPath(0), read), succeeded)
		f.requireResult(f.submitOperation(parent, newPath(0), newPut(2)), succeeded)
		f.endChild(parent, newPath(0), nesting.Undone)
		f.requireWaiting(f.submitOperation(newTransaction(2), "", newPut(3)))
	}
}

// takeLastTwoUnits lets the children of parent take them, and returns a decrease that must then wait.
func (f *fixture) takeLastTwoUnits(t *Transaction, parent ident.Path) protocol.Operation {
	unbounded := newAdd(-1, math.MinInt64, math.MaxInt64)
	f.requireResult(f.submitOperation(t, parent.AppendChild(0), unbounded), succeeded)
	f.requireResult(f.submitOperation(t, parent.AppendChild(1), newWithdrawal(1)), succeeded)
	return unbounded
}

func TestEscrowForgetsSettledSibling(t *testing.T) {
	f, root := newFixture(t, 2), newTransaction(1)
	decrease := f.takeLastTwoUnits(root, "")
	f.endChild(root, newPath(0), nesting.Settled)
	f.requireWaiting(f.submitOperation(root, newPath(2), decrease))
}

func TestEscrowUndoForgetsSiblings(t *testing.T) {
	f, root := newFixture(t, 2), newTransaction(1)
	decrease := f.takeLastTwoUnits(root, newPath(0))
	f.endChild(root, newPath(0), nesting.Undone)
	f.requireWaiting(f.submitOperation(newTransaction(2), "", decrease))
}

func TestSettledAlternativeLosesItsLock(t *testing.T) {
	f, root := newFixture(t, 2), newTransaction(1)
	f.requireResult(f.submitOperation(root, newPath(0, 0), newGet()), succeeded)
	f.endChild(root, newPath(0, 0), nesting.Undone)
	f.endChild(root, newPath(0, 1), nesting.Undone)
	f.endChild(root, newPath(0, 0), nesting.Aborted)
	f.requireResult(f.submitOperation(newTransaction(2), "", newPut(1)), succeeded)
}
