package hazards

import (
	"errors"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

// Rule N15. In every committed state x + y is 1.

var epochs = new(protocol.NewSettings()).GetEpochs()

var (
	errOutOfBounds    = &txerror.Error{Code: txerror.OutOfBounds}
	errOversubscribed = &txerror.Error{Code: txerror.Conflict, Reason: protocol.ReasonOversubscribed}
)

// runUntilPhase runs until the fence clock of A is phase past the start of an epoch.
func (s *scenario) runUntilPhase(phase time.Duration) {
	s.t.Helper()
	now := s.getNow(nodeA)
	s.runFor((epochs.GetStart(now).Add(phase).Sub(now) + epochs.Period) % epochs.Period)
}

func (s *scenario) getProbeCount() uint64 { return s.getStatus(nodeA).Counters.Probes }

func withEarlyProbes(config *harness.Config) { config.Settings.MinProbedDecreases = 1 }

// newProbeScenario returns at the start of an epoch, in which each batch at A that needs the empty x follows a probe.
func newProbeScenario(t *testing.T, options ...option) *scenario {
	t.Helper()
	s := newScenario(t, append(options, withEarlyProbes)...)
	s.oversubscribeCounter(x, y)
	return s
}

// oversubscribeCounter sets empty to 0 and stocked to 1, and returns once the batches at A that need empty follow a probe.
func (s *scenario) oversubscribeCounter(empty, stocked record) {
	s.t.Helper()
	s.createCounters(0, empty)
	s.createCounters(1, stocked)
	for start := s.cluster.GetTime(); s.getProbeCount() == 0; {
		s.requireSetup(s.cluster.GetTime()-start < progressTimeout, "no batch has followed a probe of %s", empty.name)
		buyer := s.beginRoot(nodeA)
		buyer.startDecrements(empty)
		buyer.abortTransaction()
	}
	s.runFor(epochs.GetRound())
}

// beginBorrower returns a root whose decrement of empty has failed under the lock of a probe.
func (s *scenario) beginBorrower(empty record) *actor {
	s.t.Helper()
	buyer, probeCount := s.beginRoot(nodeA), s.getProbeCount()
	err := s.waitForResult(buyer.startDecrements(empty)).err
	s.requireSetup(errors.Is(err, errOutOfBounds) && s.getProbeCount() > probeCount, "the decrement of %s has the result %v, or no probe", empty.name, err)
	return buyer
}

// submitTransfer moves the unit from y to x.
func (s *scenario) submitTransfer() *harness.Call { return s.submitTransferBetween(y, x) }

func (s *scenario) submitTransferBetween(stocked, empty record) *harness.Call {
	return s.submitBody(nodeB, protocol.Request{Kind: protocol.RequestRun}, func(a *activity.Activity) error {
		if _, err := a.Access(a.GetContext(), empty.shard, empty.newIncrement()); err != nil {
			return err
		}
		return putRecords(a, false, 0, []record{stocked})
	})
}

// requireTransferWaits fails if a transfer changes the view of a, which has borrowed a failure of empty.
func (a *actor) requireTransferWaits(stocked, empty record) {
	s := a.s
	s.t.Helper()
	transfer := s.submitTransferBetween(stocked, empty)
	s.runFor(epochs.Period)
	if read := a.tryRead(stocked); read.err != nil || read.value != 1 {
		s.t.Fatalf("the read of %s after the failure of %s has the value %d and the error %v, expected 1", stocked.name, empty.name, read.value, read.err)
	}
	a.abortTransaction()
	if err := s.waitForResponse(transfer).Err; err != nil {
		s.t.Fatalf("the transfer failed after the buyer's abort: %v", err)
	}
}

func TestBorrowedFailureLeavesView(t *testing.T) {
	newProbeScenario(t).beginBorrower(x).requireTransferWaits(y, x)
}

func TestNewLeaderDropsBorrowedLock(t *testing.T) {
	for name, changeLeader := range map[string]func(*scenario){
		"handover": (*scenario).handOverShardX,
		"failover": func(s *scenario) { s.crashNode(nodeX); s.runFor(time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newProbeScenario(t)
			buyer := s.beginBorrower(x)
			changeLeader(s)
			buyer.requireTransferWaits(y, x)
		})
	}
}

func TestBorrowedLockStaysAtSource(t *testing.T) {
	s := newSplitScenario(t, withEarlyProbes)
	s.oversubscribeCounter(moving, remote)
	buyer := s.beginBorrower(moving)
	s.splitSource()
	buyer.requireTransferWaits(remote, moving.addressToTarget())
}

func TestForwardedProbeReleasesLock(t *testing.T) {
	s := newSplitScenario(t, withEarlyProbes)
	s.oversubscribeCounter(moving, remote)
	s.splitSource()
	s.beginBorrower(moving).requireTransferWaits(remote, moving.addressToTarget())
	buyer, probeCount := s.beginRoot(nodeA), s.getProbeCount()
	if err := s.waitForResult(buyer.startDecrements(moving)).err; err != nil {
		t.Fatalf("the decrement failed after the transfer was acknowledged: %v", err)
	}
	s.requireSetup(s.getProbeCount() > probeCount, "the decrement has followed no probe")
	buyer.commitTransaction()
	s.requireCommittedValue(0, moving)
}

func TestBorrowedFailureOutlivesLock(t *testing.T) {
	s := newProbeScenario(t)
	buyer := s.beginBorrower(x)
	s.runFor(deadline + cohortPeriod)
	err := s.waitForResponse(s.submitTransfer()).Err
	s.requireSetup(err == nil, "the transfer failed after the release time of the probe: %v", err)
	if read := buyer.tryRead(y); read.err == nil {
		t.Fatalf("the read of y after the failure of x has the value %d, expected a fence", read.value)
	}
}

// The clock of A stands still, so the reply to its probe is still valid there when the lock has expired.
func TestFollowerJoinsSentProbe(t *testing.T) {
	s := newProbeScenario(t, withFixedPlacement)
	early, late := s.beginRoot(nodeA), s.beginRoot(nodeA)
	s.holdLinks(nodeA, nodeX)
	first := early.startDecrements(x)
	deliverReply := s.cluster.GetLink(nodeX, nodeA).TakeHeld()
	s.setClockRate(nodeA, 0.001)
	s.cutLink(nodeX, nodeA)
	s.holdLinks(nodeA, nodeB, nodeY, nodeZ, nodeP, nodeQ)
	s.runFor(deadline + cohortPeriod)
	err := s.waitForResponse(s.submitTransfer()).Err
	s.requireSetup(err == nil, "the transfer failed after the release time of the probe: %v", err)
	decrement := late.startDecrements(x)
	deliverReply()
	s.runFor(deliveryDelay)
	s.requireSetup(errors.Is(first.err, errOutOfBounds), "the delayed reply has given the earlier decrement the result %v", first.err)
	if errors.Is(decrement.err, errOutOfBounds) {
		t.Fatal("the decrement of x is out of bounds after the value 1 was acknowledged")
	}
}

func TestFollowerWithRunningCallBorrowsFailure(t *testing.T) {
	s := newProbeScenario(t)
	buyer := s.beginRoot(nodeA)
	callee := buyer.callLongRunning(shardY)
	err := s.waitForResult(buyer.startDecrements(x)).err
	s.requireSetup(errors.Is(err, errOutOfBounds), "the decrement of x has the result %v", err)
	s.runFor(deadline + cohortPeriod)
	s.submitTransfer()
	s.runFor(epochs.Period)
	if read := callee.tryRead(y); read.err != nil || read.value != 1 {
		t.Fatalf("the callee's read of y has the value %d and the error %v, expected 1", read.value, read.err)
	}
}

// beginStockHolder gives x one unit, and returns a root that has taken it. No report tells A of that unit yet.
func (s *scenario) beginStockHolder() *actor {
	s.t.Helper()
	s.createCounters(1, x)
	holder := s.beginRoot(nodeB)
	holder.executeAccess(x, x.newRequiredDecrement())
	return holder
}

func TestFollowerHoldsOtherStock(t *testing.T) {
	s := newProbeScenario(t)
	s.beginStockHolder()
	decrement := s.beginRoot(nodeA).startDecrements(x, y)
	s.requireSetup(!decrement.isDone(), "the decrement of x has the result %v, expected a wait", decrement.err)
	rival := s.beginRoot(nodeB)
	if taken := rival.startDecrements(y); taken.err != nil {
		t.Fatalf("the decrement of y beside a follower has the result %v, expected a success", taken.err)
	}
	if err := s.waitForResult(decrement).err; !errors.Is(err, errOversubscribed) {
		t.Fatalf("the undecided decrement of x has the result %v, expected oversubscribed", err)
	}
}

func TestFollowerTakesFreeStock(t *testing.T) {
	s := newProbeScenario(t)
	holder, buyer, probeCount := s.beginStockHolder(), s.beginRoot(nodeA), s.getProbeCount()
	decrement := buyer.startDecrements(x, y)
	s.requireSetup(!decrement.isDone() && s.getProbeCount() > probeCount, "the decrement of x has the result %v, or no probe", decrement.err)
	holder.abortTransaction()
	if err := s.waitForResult(decrement).err; err != nil {
		t.Fatalf("the decrement of x has the result %v after its holder's abort, expected a success", err)
	}
	buyer.commitTransaction()
	reader := s.beginRoot(nodeB)
	if sum := reader.readRecord(x).value + reader.readRecord(y).value; sum != 0 {
		t.Fatalf("x + y is %d after the commit of both decrements, expected 0", sum)
	}
}

func TestWaitingRefundStaysPending(t *testing.T) {
	s := newScenario(t)
	s.createCounters(1, x, y)
	holder, waiter := s.beginRoot(nodeA), s.beginRoot(nodeA)
	holder.executeAccess(x, x.newRequiredDecrement())
	waiter.startDecrements(x)
	// These make x defer its increases, and tell B so.
	for range 3 {
		refund := s.beginRoot(nodeB)
		refund.startBatch(record.newIncrement, x)
		refund.abortTransaction()
	}
	holder.commitTransaction()
	waiter.abortTransaction()
	s.beginRoot(nodeA).readRecord(y)
	refund := s.beginRoot(nodeB).startBatch(record.newIncrement, x, y)
	s.runFor(epochs.Period)
	s.requireSetup(!refund.isDone(), "the batch has the result %v, expected a wait for y", refund.err)
	if !s.beginRoot(nodeA).isOutOfBounds(x) {
		t.Fatal("the decrement of the empty x is undecided while a batch that refunds it waits for y")
	}
}

// startDecrease starts a batch that takes amount from x.
func (a *actor) startDecrease(amount int64) *result {
	return a.startBatch(func(r record) protocol.Operation {
		operation := r.newRequiredDecrement()
		operation.Delta = -amount
		return operation
	}, x)
}

// startUnequalFollowers returns the results of two followers of the same probes, for 1 and 2 units of x. holder has its only unit.
func (s *scenario) startUnequalFollowers() (holder, largeBuyer *actor, small, large *result) {
	s.t.Helper()
	holder, largeBuyer = s.beginStockHolder(), s.beginRoot(nodeA)
	small = s.beginRoot(nodeA).startDecrease(1)
	large = largeBuyer.startDecrease(2)
	s.runFor(epochs.GetRound())
	return holder, largeBuyer, small, large
}

func TestSmallFollowerBorrowsBound(t *testing.T) {
	s := newProbeScenario(t)
	holder, largeBuyer, small, large := s.startUnequalFollowers()
	if !errors.Is(large.err, errOutOfBounds) {
		t.Fatalf("the decrease by 2 beside a holder of the only unit has the result %v, expected out of bounds", large.err)
	}
	largeBuyer.abortTransaction()
	holder.abortTransaction()
	if err := s.waitForResult(small).err; err != nil {
		t.Fatalf("the decrease by 1 has the result %v after its holder's abort, expected a success", err)
	}
}

func TestBorrowedBoundLeavesView(t *testing.T) {
	s := newProbeScenario(t)
	holder, largeBuyer, small, large := s.startUnequalFollowers()
	s.requireSetup(errors.Is(large.err, errOutOfBounds) && !small.isDone(), "the decreases have the results %v and %v", small.err, large.err)
	holder.abortTransaction()
	largeBuyer.requireTransferWaits(y, x)
}

func TestWaitingRetryLocksFailure(t *testing.T) {
	s := newProbeScenario(t)
	reader := s.beginRoot(nodeA)
	reader.readRecord(y)
	retry := s.startRoot(nodeA, protocol.Request{Kind: protocol.RequestRun, Timeout: protocol.DefaultTimeout, Age: s.getNow(nodeA)}).waitUntilStarted()
	batch := retry.startBatch(func(r record) protocol.Operation {
		if r == y {
			return r.newIncrement()
		}
		return r.newRequiredDecrement()
	}, x, y)
	s.requireSetup(!batch.isDone(), "the batch has the result %v, expected a wait for y", batch.err)
	if refund := s.beginRoot(nodeB).startBatch(record.newIncrement, x); !refund.isDone() || refund.err != nil {
		t.Fatalf("the refund of x has no result or the error %v while a retry that needs x waits for y", refund.err)
	}
}
