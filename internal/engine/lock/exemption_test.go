package lock

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
)

// These tests fix the boundaries of the model's two exemptions: dependsOn and addsToUndoneWrite.

// The order with a child's withdrawal but without its sibling's refund is possible until the parent inherits the refund.
func TestOrderWithoutRefundCountsUntilParentInheritsIt(t *testing.T) {
	for _, statuses := range [][]nesting.Status{nil, {nesting.Aborted}, {nesting.Undone}, {nesting.Settled}} {
		f, holder := newFixture(t, 3), newTransaction(1)
		f.requireResult(f.submitOperation(holder, newPath(0, 0), newWithdrawal(-5)), succeeded)
		// This withdrawal succeeds in every order, so only the observer's own result can make the observer wait.
		withdrawal := newWithdrawal(3)
		withdrawal.Floor = -100
		f.requireResult(f.submitOperation(holder, newPath(0, 1), withdrawal), succeeded)
		isInherited := false
		for _, status := range statuses {
			f.endChild(holder, newPath(0, 0), status)
			isInherited = status == nesting.Settled
		}
		if observer := f.submitOperation(holder, newPath(1), newWithdrawal(3)); isInherited {
			f.requireResult(observer, succeeded)
		} else {
			f.requireWaiting(observer)
		}
	}
}

// A sibling's write passes a Put and the Add to its value only if both are undone and neither follows a read.
func TestSiblingPassesOnlyUndoneBlindWrite(t *testing.T) {
	for _, path := range []ident.Path{newPath(0, 0), newPath(0, 0, 0)} {
		for _, hasRead := range []bool{false, true} {
			for _, status := range []nesting.Status{nesting.Settled, nesting.Undone} {
				f, holder := newFixture(t, 5), newTransaction(1)
				if hasRead {
					f.requireResult(f.submitOperation(holder, newPath(0, 0), newWithdrawal(2)), succeeded)
				}
				f.requireResult(f.submitOperation(holder, newPath(0, 0), newPut(100)), succeeded)
				f.requireResult(f.submitOperation(holder, path, newWithdrawal(50)), succeeded)
				f.endChild(holder, newPath(0, 0), status)
				isGranted := f.submitOperation(holder, newPath(1), newPut(0)).isFinished
				if expected := status == nesting.Undone && !hasRead; isGranted != expected {
					t.Errorf("path=%s hasRead=%t status=%v: isGranted=%t, expected %t", path, hasRead, status, isGranted, expected)
				}
			}
		}
	}
}
