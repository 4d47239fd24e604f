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
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

const testEpoch = clock.Timestamp(700 * time.Millisecond)

const testMinProbedDecreases = 64

// newSchedulingFixture returns a fixture whose counter can become scarce.
func newSchedulingFixture(t *testing.T, counter int64) *fixture {
	f := newFixture(t, counter)
	f.table.Scarcity = ScarcityConfig{Epochs: protocol.Epochs{Period: time.Duration(testEpoch)}, MinProbedDecreases: testMinProbedDecreases,
		Report: func(_ ident.NodeID, report protocol.ScarceCounter) {
			f.contenderRatios = append(f.contenderRatios, report.ContenderRatio)
		}}
	return f
}

// advanceTime sets the time and inspects the waiters.
func (f *fixture) advanceTime(now clock.Timestamp) {
	f.table.SetTime(now)
	f.table.Inspect(now, &f.inquiries)
	f.table.Advance()
}

func (f *fixture) submitRequired(age int, amount int64) *testRequest {
	operation := newWithdrawal(amount)
	operation.IsRequired = true
	return f.submitOperation(newTransaction(age), "", operation)
}

// newScarceFixture returns a counter of 1 with a holder, a waiter for the same unit, and a deferred refund. The first
// intake has ended.
func newScarceFixture(t *testing.T) (f *fixture, holder, waiter, refund *testRequest) {
	f = newSchedulingFixture(t, 1)
	holder, waiter = f.submitRequired(1, 1), f.requireWaiting(f.submitRequired(int(testEpoch/2)+1, 1))
	for age := range scarceIncreaseCount - 1 {
		aborted := f.submitOperation(newTransaction(2+age), "", newRefund(1))
		f.requireResult(aborted, succeeded)
		f.table.Release(aborted.Transaction)
	}
	f.table.SetTime(testEpoch / 2)
	return f, holder, waiter, f.requireWaiting(f.submitRefund(testEpoch / 2))
}

func (f *fixture) submitRefund(age clock.Timestamp) *testRequest {
	return f.submitOperation(newTransaction(int(age)), "", newRefund(1))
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

func TestScarceCounterAdmitsRefundsDuringAnIntake(t *testing.T) {
	f, holder, waiter, refund := newScarceFixture(t)
	f.commitTransaction(holder.Transaction)
	f.requireResult(waiter, txerror.OutOfBounds)
	f.table.Release(waiter.Transaction)
	f.table.SetTime(testEpoch - 1)
	f.requireWaiting(refund)
	f.table.SetTime(testEpoch)
	f.requireResult(refund, succeeded)
	epochs := f.table.Scarcity.Epochs
	lastAge := testEpoch.Add(epochs.GetIntake()-epochs.GetRound()) - 1
	f.table.SetTime(testEpoch + testEpoch/2)
	late := f.submitRefund(lastAge)
	f.requireResult(late, succeeded)
	// Its calls might not reach other shards within the intake.
	young := f.requireWaiting(f.submitRefund(lastAge + 1))
	f.table.SetTime(2 * testEpoch)
	f.requireResult(young, succeeded)
	for _, request := range []*testRequest{refund, young, late} {
		f.commitTransaction(request.Transaction)
	}
	f.table.SetTime((scarceEpochCount + 1) * testEpoch)
	if f.record.IsLocked() {
		t.Error("the record stays locked after its scarcity")
	}
}

func TestIntakeWaitsForTheDecreasesOfThePreviousEpoch(t *testing.T) {
	f, holder, waiter, refund := newScarceFixture(t)
	f.advanceTime(testEpoch)
	f.requireWaiting(refund)
	f.commitTransaction(holder.Transaction)
	f.requireResult(waiter, txerror.OutOfBounds)
	f.table.Release(waiter.Transaction)
	f.advanceTime(testEpoch + testEpoch/20)
	f.requireResult(refund, succeeded)
}

func TestPostponementOfAnIntakeIsBounded(t *testing.T) {
	f, _, _, refund := newScarceFixture(t)
	limit := testEpoch.Add(f.table.Scarcity.Epochs.GetMaxPostponement())
	f.advanceTime(limit - 1)
	f.requireWaiting(refund)
	f.advanceTime(limit)
	f.requireResult(refund, succeeded)
}

func (f *fixture) submitProbe(amount int64, followers protocol.Demand) *testRequest {
	request := &testRequest{}
	request.Access = Access{Transaction: newTransaction(math.MaxInt32), Record: &f.record, Operation: newWithdrawal(amount), Followers: &followers}
	request.Operation.IsRequired = true
	request.OnFinish = func() { request.isFinished = true }
	if request.isFinished = f.table.Try(&request.Access); !request.isFinished {
		f.table.Wait(&request.Request, 0, waitDeadline, &f.inquiries)
	}
	return request
}

func TestProbeTakesNoStock(t *testing.T) {
	f := newSchedulingFixture(t, 5)
	holder, probe := f.submitRequired(1, 2), f.submitProbe(1, protocol.Demand{})
	f.requireResult(probe, succeeded)
	if result := protocol.DecodeProbeResult(probe.Value); result != (protocol.ProbeResult{Lowest: 3, Highest: math.MaxInt64}) || probe.HasWritten {
		t.Errorf("the probe has the result %+v and HasWritten %t, expected the lowest value 3, no bound and no write", result, probe.HasWritten)
	}
	last := f.submitRequired(2, 3)
	f.requireResult(last, succeeded)
	undecided := f.requireWaiting(f.submitProbe(1, protocol.Demand{}))
	f.commitTransaction(holder.Transaction)
	f.commitTransaction(last.Transaction)
	f.requireResult(undecided, txerror.OutOfBounds)
	f.requireWaiting(f.submitRefund(3))
}

func TestProbeLocksABoundForItsLargeFollowers(t *testing.T) {
	f := newSchedulingFixture(t, 5)
	first, last := f.submitRequired(1, 3), f.submitRequired(2, 2)
	probe := f.requireWaiting(f.submitProbe(1, protocol.Demand{MaxThreshold: 4}))
	f.commitTransaction(first.Transaction)
	f.requireResult(probe, succeeded)
	if result := protocol.DecodeProbeResult(probe.Value); result != (protocol.ProbeResult{Lowest: 0, Highest: 2}) {
		t.Errorf("the probe has the result %+v, expected the values with and without the last holder", result)
	}
	refund := f.requireWaiting(f.submitRefund(3))
	f.table.Release(probe.Transaction)
	f.requireResult(refund, succeeded)
	f.commitTransaction(last.Transaction)
}

// newIntakeFixture returns an empty counter at the start of an intake. A refund of 1 waits for the lock of failure.
func newIntakeFixture(t *testing.T) (f *fixture, failure, refund *testRequest) {
	f, holder, failure, refund := newScarceFixture(t)
	f.commitTransaction(holder.Transaction)
	f.requireResult(failure, txerror.OutOfBounds)
	f.advanceTime(testEpoch)
	return f, failure, f.requireWaiting(refund)
}

func TestProbeLocksNoBoundDuringAnIntake(t *testing.T) {
	f, failure, refund := newIntakeFixture(t)
	f.table.Release(failure.Transaction)
	f.requireResult(refund, succeeded)
	f.requireWaiting(f.submitProbe(1, protocol.Demand{MaxThreshold: 100}))
	f.requireResult(f.submitRefund(testEpoch), succeeded)
}

func TestOldDecreaseDoesNotProlongTheWaitOfAnIntake(t *testing.T) {
	f, failure, refund := newIntakeFixture(t)
	old := f.requireWaiting(f.submitRequired(5, 1))
	f.table.Release(failure.Transaction)
	f.requireResult(refund, succeeded)
	f.commitTransaction(refund.Transaction)
	f.requireResult(old, succeeded)
}

func TestSmallDecreasePassesOnlyAfterAnIntake(t *testing.T) {
	f, failure, refund := newIntakeFixture(t)
	second := f.submitOperation(newTransaction(int(testEpoch)), "", newRefund(2))
	f.table.Release(failure.Transaction)
	for _, request := range []*testRequest{refund, second} {
		f.requireResult(request, succeeded)
		f.commitTransaction(request.Transaction)
	}
	f.requireResult(f.submitRequired(5, 2), succeeded)
	// A later refund of this intake may serve large.
	large, small := f.requireWaiting(f.submitOperation(newTransaction(6), "", newWithdrawal(2))), f.requireWaiting(f.submitOperation(newTransaction(7), "", newWithdrawal(1)))
	epochs := f.table.Scarcity.Epochs
	f.advanceTime(testEpoch.Add(epochs.GetIntake() + epochs.GetRound()/2))
	f.requireWaiting(large)
	f.requireResult(small, succeeded)
}

func TestPendingIncreaseExtendsTheTimeoutOfADecrease(t *testing.T) {
	f, failure, refund := newIntakeFixture(t)
	f.table.Release(failure.Transaction)
	f.requireResult(refund, succeeded)
	waiter := f.requireWaiting(f.submitRequired(5, 1))
	limit := clock.Timestamp(f.table.Scarcity.Epochs.GetTimeout()) + testEpoch/2
	f.advanceTime(limit - 1)
	f.requireWaiting(waiter)
	f.advanceTime(limit)
	f.requireResult(waiter, txerror.Conflict)
}

func TestPendingIncreaseExtendsNoWaitFromBeforeTheScarcity(t *testing.T) {
	f, failure, refund := newIntakeFixture(t)
	f.table.Release(failure.Transaction)
	f.requireResult(refund, succeeded)
	waiter := f.requireWaiting(f.submitRequired(5, 1))
	waiter.deadline = clock.Timestamp(f.table.Scarcity.Epochs.GetTimeout()) + testEpoch
	if extension := f.table.getTimeoutExtension(&waiter.Request); extension != 0 {
		t.Errorf("a wait that already exceeds the extended timeout gets %v more", extension)
	}
}

func TestBlockedIntakeRetriesOneIncrease(t *testing.T) {
	f, failure, first := newIntakeFixture(t)
	refunds := []*testRequest{first}
	for range 100 {
		refunds = append(refunds, f.requireWaiting(f.submitRefund(testEpoch)))
	}
	visitCount, pass := 0, retryPass{table: &f.table, locks: f.record.locks}
	for request := range pass.locks.waiters.iterateWaiters(pass.mayDecide) {
		visitCount++
		pass.retryWaiter(request)
	}
	if visitCount != 1 {
		t.Errorf("a retry visits %d blocked increases, expected 1", visitCount)
	}
	f.table.Release(failure.Transaction)
	for _, refund := range refunds {
		f.requireResult(refund, succeeded)
	}
}

func TestRushIsReportedWithinItsFirstEpoch(t *testing.T) {
	f := newSchedulingFixture(t, 1)
	var last protocol.ScarceCounter
	f.table.Scarcity.Report = func(_ ident.NodeID, report protocol.ScarceCounter) { last = report }
	for age := range 1 + scarceWaiterCount + testMinProbedDecreases {
		f.submitRequired(age, 1)
	}
	if last.ContenderRatio >= 1 || last.Key != f.record.Key {
		t.Errorf("the last report is %+v, expected a ratio below 1", last)
	}
	for range scarceIncreaseCount {
		f.submitRefund(0)
	}
	if !last.DefersIncreases {
		t.Errorf("the last report is %+v, expected deferred increases", last)
	}
}

func TestContenderRatioFollowsSupplyAndDemand(t *testing.T) {
	f := newSchedulingFixture(t, 0)
	var failures []*testRequest
	for age := range testMinProbedDecreases {
		failures = append(failures, f.submitRequired(age, 1))
	}
	for _, failure := range failures {
		f.table.Release(failure.Transaction)
	}
	runEpoch := func(epoch clock.Timestamp, refundAmount int64) {
		f.table.SetTime(epoch * testEpoch)
		f.table.Release(f.submitProbe(1, protocol.Demand{Count: 10_000, Amount: 10_000}).Transaction)
		if refundAmount > 0 {
			f.commitTransaction(f.submitOperation(newTransaction(0), "", newRefund(refundAmount)).Transaction)
		}
	}
	for epoch, refundAmount := range []int64{0, 400, 100_000, 0} {
		runEpoch(clock.Timestamp(epoch), refundAmount)
	}
	// The supply of the third report is the refund, and twice the stock that it has left.
	if ratios := f.contenderRatios; len(ratios) != 4 || ratios[0] != 1 || ratios[1] != 0 || ratios[2] < 0.16 || ratios[2] > 0.2 || ratios[3] != 1 {
		t.Errorf("the contender ratios are %v, expected 1 without an estimate, 0 without supply, about 0.18, and 1 after a restock", ratios)
	}
}

func TestScarceCounterPreemptsOnlyDisplacedHolders(t *testing.T) {
	f := newSchedulingFixture(t, 3)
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
	if len(f.contenderRatios) != 1 {
		t.Errorf("scarcity reports = %v, expected one for the only coordinator", f.contenderRatios)
	}
}

func TestDisplacingWaiterCollectsSeparateReleases(t *testing.T) {
	f := newSchedulingFixture(t, 2)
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
	retry.CalledAt = testEpoch.Add(f.table.Scarcity.Epochs.GetIntake())
	late := f.requireWaiting(f.submitOperation(retry, "", newRefund(1)))
	f.commitTransaction(refund.Transaction)
	f.requireResult(waiter, succeeded)
	f.commitTransaction(waiter.Transaction)
	f.requireResult(doomed, txerror.OutOfBounds)
	f.table.Release(doomed.Transaction)
	f.table.SetTime(2 * testEpoch)
	f.requireResult(late, succeeded)
}

func TestRequiredDecreaseOfScarceCounterEndsAsOversubscribed(t *testing.T) {
	f, _, _, _ := newScarceFixture(t)
	required := f.requireWaiting(f.submitRequired(30, 1))
	optional := f.requireWaiting(f.submitOperation(newTransaction(31), "", newWithdrawal(1)))
	timeout := clock.Timestamp(f.table.Scarcity.Epochs.GetTimeout())
	f.table.Inspect(timeout-1, &f.inquiries)
	f.requireWaiting(required)
	f.table.Inspect(timeout, &f.inquiries)
	f.requireResult(required, txerror.Conflict)
	if required.Err.Reason != protocol.ReasonOversubscribed || !strings.Contains(required.Err.Message, `"counter"`) {
		t.Errorf("the error is %+v, expected the reason oversubscribed and the record's name", *required.Err)
	}
	f.requireWaiting(optional)
	f.table.Inspect(waitDeadline, &f.inquiries)
	f.requireResult(optional, txerror.Conflict)
	if optional.Err.Reason != "" {
		t.Errorf("the decrease that is not required has the reason %q, expected none", optional.Err.Reason)
	}
}
