package lock

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// pendingAdd is a granted Add. side is -1 below the floor, 0 for a success and 1 above the ceiling.
type pendingAdd struct {
	transaction *Transaction
	operation   protocol.Operation
	side        int
}

// findSide returns the result of operation, and whether it is the same after every subset of others.
func findSide(counter int64, operation protocol.Operation, others []pendingAdd) (side int, isCertain bool) {
	sides := map[int]bool{}
	for subset := range 1 << len(others) {
		result := counter + operation.Delta
		for index, other := range others {
			if subset>>index&1 == 1 && other.side == 0 {
				result += other.operation.Delta
			}
		}
		side = cmp.Compare(result, min(max(result, operation.Floor), operation.Ceiling))
		sides[side] = true
	}
	return side, len(sides) == 1
}

// The table must neither grant more nor less than an enumeration of all outcomes allows.
func TestEscrowMatchesEnumerationOfOutcomes(t *testing.T) {
	const maxPendingCount = 6
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(nil, rapid.Int64Range(0, 12).Draw(t, "counter"))
		var pending []pendingAdd
		add := func(t *rapid.T) {
			if len(pending) == maxPendingCount {
				return
			}
			operation := newAdd(rapid.Int64Range(-4, 4).Draw(t, "delta"), rapid.Int64Range(0, 4).Draw(t, "floor"),
				12-rapid.Int64Range(0, 8).Draw(t, "headroom"))
			operation.NoWait = true
			counter := f.record.Value.Counter
			side, isGranted := findSide(counter, operation, pending)
			next := append(slices.Clone(pending), pendingAdd{transaction: newTransaction(1), operation: operation, side: side})
			for index, other := range pending {
				_, isCertain := findSide(counter, other.operation, slices.Delete(slices.Clone(next), index, index+1))
				isGranted = isGranted && isCertain
			}
			expected := txerror.Conflict
			if isGranted {
				pending, expected = next, []txerror.Code{txerror.OutOfBounds, succeeded, txerror.OutOfBounds}[side+1]
			}
			if request := f.submitOperation(next[len(next)-1].transaction, "", operation); getCode(request.Err) != expected {
				t.Fatalf("%+v on counter %d returned %v, expected code %s", operation, counter, request.Err, expected)
			}
		}
		end := func(t *rapid.T) {
			if len(pending) == 0 {
				return
			}
			index := rapid.IntRange(0, len(pending)-1).Draw(t, "index")
			if rapid.Bool().Draw(t, "isCommitted") {
				f.commitTransaction(pending[index].transaction)
			} else {
				f.table.Release(pending[index].transaction)
			}
			pending = slices.Delete(pending, index, index+1)
		}
		t.Repeat(map[string]func(*rapid.T){"add": add, "addAgain": add, "end": end})
	})
}

func TestEscrowFailureUnprotected(t *testing.T) {
	f, observer := newFixture(t, 1), newTransaction(1)
	f.requireResult(f.submitOperation(observer, "", newAdd(1, 0, 1)), txerror.OutOfBounds)
	withdrawal := f.requireWaiting(f.submitOperation(newTransaction(2), "", newWithdrawal(1)))
	f.commitTransaction(observer)
	f.requireResult(withdrawal, succeeded)
}

func TestEscrowUndoDropsObservation(t *testing.T) {
	f, parent := newFixture(t, 1), newTransaction(1)
	f.requireResult(f.submitOperation(parent, newPath(0), newWithdrawal(1)), succeeded)
	f.endChild(parent, newPath(0), nesting.Undone)
	withdrawal := f.requireWaiting(f.submitOperation(newTransaction(2), "", newWithdrawal(1)))
	f.commitTransaction(parent)
	f.requireCounter(1)
	f.requireResult(withdrawal, succeeded)
}

func TestEscrowNetsChildDeltas(t *testing.T) {
	f, parent := newFixture(t, 0), newTransaction(1)
	f.requireResult(f.submitOperation(parent, newPath(0), newAdd(1, 0, 1)), succeeded)
	f.endChild(parent, newPath(0), nesting.Settled)
	f.requireResult(f.submitOperation(parent, newPath(1), newWithdrawal(1)), succeeded)
	withdrawal := f.requireWaiting(f.submitOperation(newTransaction(2), "", newWithdrawal(1)))
	f.endChild(parent, newPath(1), nesting.Undone)
	f.commitTransaction(parent)
	f.requireResult(withdrawal, succeeded)
}

func TestEscrowOrSiblingDeadlock(t *testing.T) {
	t.Run("escrow waits preempt in one direction", func(t *testing.T) {
		older, younger := newTransaction(1), newTransaction(2)
		younger.Age = older.Age
		for _, test := range []struct {
			holder, waiter *Transaction
			expected       protocol.Urgency
		}{{younger, older, protocol.UrgencyPreempt}, {older, younger, protocol.UrgencyBlocking}} {
			f := newFixture(t, 1)
			f.requireResult(f.submitOperation(test.holder, "", newWithdrawal(1)), succeeded)
			f.requireWaiting(f.submitOperation(test.waiter, "", newWithdrawal(1)))
			f.table.Inspect(clock.Timestamp(questionDelay), &f.inquiries)
			if actual := f.inquiries.urgencies[test.holder]; actual != test.expected {
				t.Errorf("holder %s was asked with urgency %d, expected %d", test.holder.ID, actual, test.expected)
			}
		}
	})
	t.Run("a sibling wait reaches the ancestor and ends at its deadline", func(t *testing.T) {
		f, parent := newFixture(t, 1), newTransaction(1)
		f.requireResult(f.submitOperation(parent, newPath(1), newWithdrawal(1)), succeeded)
		request := f.requireWaiting(f.submitOperation(parent, newPath(0), newWithdrawal(1)))
		if !slices.Contains(f.inquiries.owners, newPath(1)) {
			t.Errorf("the ancestor was asked about %v, expected /1", f.inquiries.owners)
		}
		f.table.Inspect(waitDeadline-1, &f.inquiries)
		f.requireWaiting(request)
		f.table.Inspect(waitDeadline, &f.inquiries)
		f.requireResult(request, txerror.Conflict)
	})
}

func TestEscrowFailuresDoNotOvertakeWaitingRefund(t *testing.T) {
	f, observer := newFixture(t, 0), newTransaction(1)
	f.requireResult(f.submitOperation(observer, "", newWithdrawal(1)), txerror.OutOfBounds)
	refunder := newTransaction(2)
	refund := f.requireWaiting(f.submitOperation(refunder, "", newAdd(1, 0, 1)))
	withdrawal := f.requireWaiting(f.submitOperation(newTransaction(3), "", newWithdrawal(1)))
	f.commitTransaction(observer)
	f.requireResult(refund, succeeded)
	f.commitTransaction(refunder)
	f.requireResult(withdrawal, succeeded)
}

func TestInDoubtIntentRefusesOnlyUncertainWork(t *testing.T) {
	f, holder := newFixture(t, 3), newTransaction(1)
	f.requireResult(f.submitOperation(holder, "", newWithdrawal(2)), succeeded)
	uncertain := f.requireWaiting(f.submitOperation(newTransaction(2), "", newWithdrawal(2)))
	f.table.Prepare(holder, 0)
	f.table.SetInDoubt(holder, true)
	f.requireResult(uncertain, txerror.Conflict)
	f.requireResult(f.submitOperation(newTransaction(3), "", newPut(9)), txerror.Conflict)
	f.requireResult(f.submitOperation(newTransaction(4), "", newGet()), txerror.Conflict)
	f.requireResult(f.submitOperation(newTransaction(5), "", newWithdrawal(1)), succeeded)
	f.requireResult(f.submitOperation(newTransaction(6), "", newWithdrawal(4)), txerror.OutOfBounds)
}

func TestWideMatchesBigIntegers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		number := rapid.OneOf(rapid.Int64(), rapid.SampledFrom(extremeNumbers))
		first, second, third := number.Draw(t, "first"), number.Draw(t, "second"), number.Draw(t, "third")
		actual, sum := newWide(first).addWide(newWide(second)).subtractWide(newWide(third)), big.NewInt(first)
		sum.Sub(sum.Add(sum, big.NewInt(second)), big.NewInt(third))
		expected := sum.Int64()
		if !sum.IsInt64() {
			expected = []int64{math.MinInt64, 0, math.MaxInt64}[sum.Sign()+1]
		}
		if actual.clampToInt64() != expected || actual.isNarrow() != sum.IsInt64() || actual.isBelow(newWide(first)) != (second < third) {
			t.Fatalf("the sum is %+v, expected %s", actual, sum)
		}
	})
}

// BenchmarkAdd measures one Add with its prepare, commit and release, beside pending holders. With
// distinct bounds each holder adds an element to the record's boundSet.
func BenchmarkAdd(b *testing.B) {
	for _, bounds := range []string{"shared", "distinct"} {
		for _, holderCount := range []int{1, 100, 10_000, 100_000} {
			b.Run(fmt.Sprintf("bounds=%s/holders=%d", bounds, holderCount), func(b *testing.B) {
				f := newFixture(b, math.MaxInt64/2)
				holders := make([]Transaction, holderCount)
				access := &Access{}
				add := func(index int) {
					holder := &holders[index%holderCount]
					*access = Access{Transaction: holder, Record: &f.record, Operation: newWithdrawal(int64(index%7 + 1))}
					if bounds == "distinct" {
						access.Operation.Floor = int64(index % holderCount)
					}
					if !f.table.Try(access) || access.Err != nil {
						b.Fatalf("Add %d waits or fails: %v", index, access.Err)
					}
					f.table.Prepare(holder, 1)
				}
				for index := range holderCount {
					add(index)
				}
				b.ReportAllocs()
				for index := 0; b.Loop(); index++ {
					f.commitTransaction(&holders[index%holderCount])
					add(index)
				}
			})
		}
	}
}

// BenchmarkAdvance measures the retry of escrow waiters of which none can proceed.
func BenchmarkAdvance(b *testing.B) {
	for _, waiterCount := range []int{10, 100, 1000} {
		b.Run(fmt.Sprintf("waiters=%d", waiterCount), func(b *testing.B) {
			f := newFixture(b, 1)
			for age := range waiterCount + 1 {
				f.submitOperation(newTransaction(age), "", newWithdrawal(1))
			}
			for b.Loop() {
				f.table.settleRecord(f.record.locks)
				f.table.Advance()
			}
		})
	}
}

func TestRefusalReachesDecreaseBehindBlockedDecrease(t *testing.T) {
	f, hold, blocked := newFixture(t, 3), newTransaction(2), newTransaction(3)
	hold.IsInteractive, blocked.IsInteractive = true, true
	f.requireResult(f.submitOperation(newTransaction(1), "", newAdd(0, 3, 3)), succeeded)
	f.requireWaiting(f.submitOperation(blocked, "", newWithdrawal(1)))
	oneShot := f.requireWaiting(f.submitOperation(newTransaction(4), "", newWithdrawal(1)))
	f.requireResult(f.submitOperation(hold, "", newAdd(0, 3, 3)), succeeded)
	f.requireResult(oneShot, txerror.Conflict)
}
