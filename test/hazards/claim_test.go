package hazards

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

// slowAttemptTime exceeds the time for which a claim lasts without a renewal.
const slowAttemptTime = 8 * time.Second

// readInHold reads x in an interactive transaction of coordinator B, which then stays open for duration.
func (s *scenario) readInHold(duration time.Duration) *txerror.Error {
	runRequest := func(request protocol.Request) protocol.Response {
		return s.submitRequest(nodeB, request).WaitForResponse()
	}
	handle := runRequest(protocol.Request{Kind: protocol.RequestBegin}).Handle
	err := runRequest(protocol.Request{Kind: protocol.RequestAccess, Handle: handle, Shard: x.shard, Operation: x.newGet()}).Err
	for end := s.cluster.GetTime() + duration; err == nil && s.cluster.GetTime() < end; s.cluster.Sleep(cohortPeriod) {
		runRequest(newRenewal(handle))
	}
	runRequest(protocol.Request{Kind: protocol.RequestAbort, Handle: handle})
	return err
}

// startOverlappingHolds keeps x locked by readers, each for longer than a lock wait.
func (s *scenario) startOverlappingHolds() *harness.Load {
	load := s.cluster.StartLoad(5, func() *txerror.Error { return s.readInHold(deadline) })
	s.t.Cleanup(func() {
		load.SetRate(0)
		s.runFor(2 * deadline)
	})
	s.runFor(deadline)
	return load
}

// submitSlowWriter starts an attempt that writes x after delay.
func (s *scenario) submitSlowWriter(age clock.Timestamp, delay time.Duration) *harness.Call {
	return s.submitBody(nodeA, protocol.Request{Kind: protocol.RequestRun, Age: age}, func(a *activity.Activity) error {
		s.cluster.Sleep(delay)
		return putRecords(a, false, 1, []record{x})
	})
}

func (s *scenario) runSlowWriter(age clock.Timestamp) protocol.Response {
	attempt := s.submitSlowWriter(age, slowAttemptTime)
	s.runFor(slowAttemptTime)
	return s.waitForResponse(attempt)
}

// refuseSlowWriter returns the age of a writer of x that younger holds have refused.
func (s *scenario) refuseSlowWriter() clock.Timestamp {
	s.t.Helper()
	response := s.runSlowWriter(0)
	s.requireSetup(response.Err != nil && response.Err.Code == txerror.Conflict, "the first attempt has the error %v", response.Err)
	return response.Age
}

func TestSlowRetryStarves(t *testing.T) {
	s := newScenario(t)
	s.startOverlappingHolds()
	if err := s.runSlowWriter(s.refuseSlowWriter()).Err; err != nil {
		t.Errorf("the retry has failed: %v", err)
	}
}

// requireHoldWithin fails unless a new hold gets its lock on x within timeout.
func (s *scenario) requireHoldWithin(timeout time.Duration) {
	s.t.Helper()
	client := s.cluster.Spawn(func() {
		for err := s.readInHold(0); err != nil; {
			err = s.readInHold(0)
		}
	})
	if !s.runUntil(timeout, client.IsDone) {
		s.t.Errorf("a claim still blocks holds after %s", timeout)
	}
}

func TestRenewedClaimOutlivesRetry(t *testing.T) {
	s := newScenario(t)
	s.startOverlappingHolds()
	retry := s.submitSlowWriter(s.refuseSlowWriter(), slowAttemptTime)
	s.runFor(slowAttemptTime - time.Second)
	retry.Cancel()
	s.requireHoldWithin(deadline + deliveryDelay)
}

func TestOpenRetryKeepsUnusedClaim(t *testing.T) {
	s := newScenario(t)
	s.startOverlappingHolds()
	handle := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin, Age: s.refuseSlowWriter()}).Handle
	s.requireRenewals(handle, 2*slowAttemptTime)
	s.requireHoldWithin(time.Second)
}
