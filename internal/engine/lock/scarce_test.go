package lock

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/txerror"
)

const testEpoch = clock.Timestamp(300 * time.Millisecond)

func (f *fixture) submitRequired(age int, amount int64) *testRequest {
	operation := newWithdrawal(amount)
	operation.IsRequired = true
	return f.submitOperation(newTransaction(age), "", operation)
}

// newScarceFixture returns a counter of 1 with a holder, a waiter for the same unit, and a deferred refund.
func newScarceFixture(t *testing.T) (f *fixture, holder, waiter, refund *testRequest) {
	f = newFixture(t, 1)
	f.table.EpochPeriod = time.Duration(testEpoch)
	holder, waiter = f.submitRequired(1, 1), f.requireWaiting(f.submitRequired(20, 1))
	for age := range scarceIncreaseCount - 1 {
		aborted := f.submitOperation(newTransaction(2+age), "", newRefund(1))
		f.requireResult(aborted, succeeded)
		f.table.Release(aborted.Transaction)
	}
	return f, holder, waiter, f.requireWaiting(f.submitOperation(newTransaction(10), "", newRefund(1)))
}

func TestRefundWaitsOnlyForEarlierRequiredFailures(t *testing.T) {
	f := newFixture(t, 0)
	earlier := f.submitRequired(1, 1)
	f.requireResult(earlier, txerror.OutOfBounds)
	refund := f.requireWaiting(f.submitOperation(newTransaction(2), "", newRefund(1)))
	later := f.requireWaiting(f.submitRequired(3, 1))
	f.table.Release(earlier.Transaction)
	f.requireResult(refund, succeeded)
	f.commitTransaction(refund.Transaction)
	f.requireResult(later, succeeded)
}

func TestScarceCounterAdmitsRefundsAtAnEpoch(t *testing.T) {
	f, holder, waiter, refund := newScarceFixture(t)
	f.commitTransaction(holder.Transaction)
	f.requireResult(waiter, txerror.OutOfBounds)
	f.table.Release(waiter.Transaction)
	f.table.SetTime(testEpoch - 1)
	f.requireWaiting(refund)
	// Its calls might not reach other shards before the epoch.
	young := f.submitOperation(newTransaction(int(testEpoch-1)), "", newRefund(1))
	f.table.SetTime(testEpoch)
	f.requireResult(refund, succeeded)
	f.requireWaiting(young)
	late := f.submitOperation(newTransaction(11), "", newRefund(1))
	f.requireResult(late, succeeded)
	f.table.SetTime(2 * testEpoch)
	f.requireResult(young, succeeded)
	for _, request := range []*testRequest{refund, young, late} {
		f.commitTransaction(request.Transaction)
	}
	f.table.SetTime(scarceEpochCount * testEpoch)
	if f.record.IsLocked() {
		t.Error("the record stays locked after its scarcity")
	}
}

func TestScarceCounterSkipsAnOddEpochForLongWaits(t *testing.T) {
	f, _, _, refund := newScarceFixture(t)
	f.table.SetTime(testEpoch)
	f.requireWaiting(refund)
	f.table.SetTime(2 * testEpoch)
	f.requireResult(refund, succeeded)
}

func TestScarceCounterPreemptsOnlyDisplacedHolders(t *testing.T) {
	f := newFixture(t, 3)
	f.table.EpochPeriod = time.Duration(testEpoch)
	served, displaced := f.submitRequired(2, 1), f.submitRequired(3, 2)
	f.table.Prepare(served.Transaction, 0)
	f.table.Prepare(displaced.Transaction, 0)
	f.requireWaiting(f.submitRequired(1, 2))
	for age := range scarceWaiterCount {
		f.requireWaiting(f.submitRequired(10+age, 1))
	}
	f.table.Inspect(clock.Timestamp(displacementDelay), &f.inquiries)
	urgencies := f.inquiries.urgencies
	if urgencies[displaced.Transaction] != protocol.UrgencyPreempt || urgencies[served.Transaction] == protocol.UrgencyPreempt {
		t.Errorf("questions = %v, expected a preemption of only the holder of age 3", urgencies)
	}
	if len(f.inquiries.notified) != 1 {
		t.Errorf("scarcity reports = %v, expected one for the only coordinator", f.inquiries.notified)
	}
}

func TestDisplacingWaiterCollectsSeparateReleases(t *testing.T) {
	f := newFixture(t, 2)
	f.table.EpochPeriod = time.Duration(testEpoch)
	first, second, large := f.submitRequired(2, 1), f.submitRequired(3, 1), f.submitRequired(1, 2)
	for age := range scarceWaiterCount {
		f.submitRequired(10+age, 1)
	}
	f.table.Inspect(clock.Timestamp(displacementDelay), &f.inquiries)
	f.table.Release(first.Transaction)
	f.requireWaiting(large)
	f.table.Release(second.Transaction)
	f.requireResult(large, succeeded)
}

func TestPendingRefundReservesStockForOlderWaiter(t *testing.T) {
	f := newFixture(t, 1)
	refund := f.submitOperation(newTransaction(1), "", newRefund(1))
	older, younger := f.requireWaiting(f.submitRequired(2, 2)), f.requireWaiting(f.submitRequired(3, 1))
	f.table.Release(refund.Transaction)
	f.requireResult(older, txerror.OutOfBounds)
	f.requireResult(younger, succeeded)
}

func TestDecreaseConflictsOnlyIfAHoldDecidesIt(t *testing.T) {
	f, hold := newFixture(t, 5), newTransaction(1)
	hold.IsInteractive = true
	f.requireResult(f.submitOperation(hold, "", newWithdrawal(1)), succeeded)
	holder, refund := f.submitRequired(2, 4), f.submitOperation(newTransaction(3), "", newRefund(1))
	small, large := f.requireWaiting(f.submitRequired(4, 1)), f.requireWaiting(f.submitRequired(5, 2))
	f.table.Release(refund.Transaction)
	f.requireResult(small, txerror.Conflict)
	f.requireWaiting(large)
	f.commitTransaction(holder.Transaction)
	f.requireResult(large, txerror.OutOfBounds)
}

func TestRefundBesideAHoldWaitsOnlyForOneShotFailures(t *testing.T) {
	f, hold := newFixture(t, 1), newTransaction(1)
	hold.IsInteractive = true
	f.requireResult(f.submitOperation(hold, "", newWithdrawal(1)), succeeded)
	failure := f.submitRequired(2, 2)
	refund := f.requireWaiting(f.submitOperation(newTransaction(3), "", newRefund(1)))
	later := f.requireWaiting(f.submitRequired(4, 3))
	f.table.Release(failure.Transaction)
	f.requireResult(refund, succeeded)
	f.requireResult(later, txerror.OutOfBounds)
	f.table.Release(later.Transaction)
	f.requireResult(f.submitOperation(hold, "", newWithdrawal(2)), txerror.OutOfBounds)
	f.requireResult(f.submitOperation(newTransaction(5), "", newRefund(1)), txerror.Conflict)
}

func TestFullQueueRefusesWithTheRecordsName(t *testing.T) {
	f := newFixture(t, 1)
	for age := range maxWaiters {
		f.submitRequired(age, 1)
	}
	f.requireWaiting(f.submitRequired(maxWaiters, 1))
	refused := f.submitRequired(maxWaiters+1, 1)
	f.requireResult(refused, txerror.Conflict)
	if !strings.Contains(refused.Err.Message, `"counter"`) || refused.Err.RetryAfter == 0 {
		t.Errorf("the refusal is %+v, expected the record's name and a retry hint", *refused.Err)
	}
	visitCount, pass := 0, retryPass{table: &f.table, locks: f.record.locks}
	findWaiter(pass.locks.waiters.root, nil, 0, func(waiters *waiterSummary) bool {
		visitCount++
		return pass.mayDecide(waiters)
	})
	if visitCount != 1 {
		t.Errorf("a retry that can decide no waiter visits %d, expected 1", visitCount)
	}
}

func TestWaiterTreeMatchesSortedSlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var tree waiterTree
		var sorted []*Request
		t.Repeat(map[string]func(*rapid.T){"change": func(t *rapid.T) {
			limit, transaction := rapid.Int64Range(1, 9).Draw(t, "limit"), newTransaction(rapid.IntRange(0, 9).Draw(t, "age"))
			if index := rapid.IntRange(0, 60).Draw(t, "index"); index%3 == 0 && index/3 < len(sorted) {
				tree.removeWaiter(sorted[index/3])
				sorted = slices.Delete(sorted, index/3, index/3+1)
			} else {
				request := &Request{Access: Access{Transaction: transaction, Operation: newWithdrawal(int64(1 + index%10))}}
				tree.addWaiter(request)
				sorted = append(sorted, request)
				slices.SortStableFunc(sorted, func(left, right *Request) int { return left.Transaction.compareAge(right.Transaction) })
			}
			expected := slices.DeleteFunc(slices.Clone(sorted), func(r *Request) bool { return -r.Operation.Delta > limit })
			actual := slices.Collect(tree.iterateWaiters(func(s *waiterSummary) bool { return s.hasThresholdUpTo(limit) }))
			older := tree.summarizeOlder(transaction, math.MaxUint64)
			hasOlder := len(expected) > 0 && expected[0].Transaction.compareAge(transaction) <= 0
			if !slices.Equal(actual, expected) || older.hasThresholdUpTo(limit) != hasOlder || tree.count != len(sorted) {
				t.Fatalf("the tree selects %d waiters with the older ones %+v, expected %d", len(actual), older, len(expected))
			}
		}})
	})
}

func TestOldTransactionsLateRefundWaitsForTheNextEpoch(t *testing.T) {
	f, holder, first, refund := newScarceFixture(t)
	f.commitTransaction(holder.Transaction)
	f.requireResult(first, txerror.OutOfBounds)
	f.table.Release(first.Transaction)
	f.table.SetTime(testEpoch + testEpoch/2)
	f.requireResult(refund, succeeded)
	waiter := f.requireWaiting(f.submitRequired(30, 1))
	doomed := f.requireWaiting(f.submitRequired(31, 1))
	retry := newTransaction(11)
	retry.CalledAt = testEpoch + 1
	late := f.requireWaiting(f.submitOperation(retry, "", newRefund(1)))
	f.commitTransaction(refund.Transaction)
	f.requireResult(waiter, succeeded)
	f.commitTransaction(waiter.Transaction)
	f.requireResult(doomed, txerror.OutOfBounds)
	f.table.Release(doomed.Transaction)
	f.table.SetTime(2 * testEpoch)
	f.requireResult(late, succeeded)
}

func TestTimeoutInALongQueueHasARetryHint(t *testing.T) {
	for waiterCount, expected := range map[int]time.Duration{scarceWaiterCount: 0, longQueueWaiterCount: fullQueueRetryAfter} {
		f, _, waiter, _ := newScarceFixture(t)
		for index := range waiterCount {
			f.submitRequired(30+index, 1)
		}
		f.table.Inspect(waiter.deadline, &f.inquiries)
		f.requireResult(waiter, txerror.Conflict)
		if waiter.Err.RetryAfter != expected {
			t.Errorf("the retry hint among %d waiters is %s, expected %s", waiterCount, waiter.Err.RetryAfter, expected)
		}
	}
}
