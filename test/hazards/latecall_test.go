package hazards

import (
	"cmp"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// renewFor renews the transaction of handle at A for duration, and returns the cause of its end or nil.
func (s *scenario) renewFor(handle protocol.Handle, duration time.Duration) *txerror.Error {
	s.t.Helper()
	for end := s.cluster.GetTime() + duration; s.cluster.GetTime() < end; s.runFor(deliveryDelay) {
		if ended := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestRenew, Handles: []protocol.Handle{handle}}).Ended; len(ended) > 0 {
			return ended[0].Cause
		}
	}
	return nil
}

// A slow call ends with a nested call to Y, which gets no round before the release time of that lock.
func TestLateReplyExpiresRenewedTransaction(t *testing.T) {
	s := newScenario(t, withFixedPlacement)
	handle := s.openHold()
	for _, isDelayed := range []bool{true, false} {
		callee := s.startRoot(nodeA, protocol.Request{Kind: protocol.RequestCall, Handle: handle, Shard: shardX}).waitUntilStarted()
		s.requireSetup(s.renewFor(handle, deadline-2*cohortPeriod) == nil, "the transaction ended during its call")
		releaseLinks := func() {}
		if isDelayed {
			releaseLinks = s.holdLinks(nodeY, nodeA)
		}
		callee.writeRecords(1, y)
		callee.returnFromBody(nil)
		if cause := s.renewFor(handle, deadline); cause != nil {
			t.Fatalf("the renewed transaction has ended: %v", cause)
		}
		if err := s.waitForResponse(callee.request).Err; (err != nil) != isDelayed {
			t.Fatalf("the call has the error %v with isDelayed=%t", err, isDelayed)
		}
		releaseLinks()
	}
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestCommit, Handle: handle})
	s.requireCommittedValue(1, x, y)
}

// Overlapping slow calls keep the transaction enrolled at Y, which drops it while the rounds are delayed.
func TestExpiredEarlyMembershipCounts(t *testing.T) {
	s := newScenario(t, withFixedPlacement)
	handle := s.openHold()
	for range deadline / cohortPeriod {
		s.startRoot(nodeA, protocol.Request{Kind: protocol.RequestCall, Handle: handle, Shard: shardZ, Timeout: 4 * cohortPeriod}).
			waitUntilStarted().readRecord(y)
		s.requireSetup(s.renewFor(handle, cohortPeriod) == nil, "the transaction ended during its calls")
	}
	releaseLinks := s.holdLinks(nodeY, nodeA)
	for range (deadline + cohortPeriod) / cohortPeriod {
		s.submitRequest(nodeA, protocol.Request{Kind: protocol.RequestAccess, Handle: handle, Shard: shardY, Operation: y.newGet(), Timeout: 4 * cohortPeriod})
		s.requireSetup(s.renewFor(handle, cohortPeriod) == nil, "the transaction ended while Y was silent")
	}
	reader := s.startRoot(nodeA, protocol.Request{Kind: protocol.RequestCall, Handle: handle, Shard: shardZ}).waitUntilStarted()
	reader.readRecord(y)
	reader.returnFromBody(nil)
	releaseLinks()
	s.requireSetup(s.renewFor(handle, deadline+cohortPeriod) == nil, "the transaction ended after its read")
	if s.tryWriter(0, 1, y).Err == nil {
		t.Fatal("a writer of y committed while an open transaction had read it")
	}
}

func TestTimelyReplyTimesOut(t *testing.T) {
	const timeout = 2 * time.Second
	s := newScenario(t, withFixedPlacement)
	handle := s.openHold()
	callee := s.startRoot(nodeA, protocol.Request{Kind: protocol.RequestCall, Handle: handle, Shard: shardX, Timeout: timeout}).waitUntilStarted()
	s.requireSetup(s.renewFor(handle, timeout-4*deliveryDelay) == nil, "the transaction ended during its call")
	s.holdLinks(nodeY, nodeA)
	callee.writeRecords(1, y)
	callee.returnFromBody(nil)
	if err := s.waitForResponse(callee.request).Err; err != nil {
		t.Fatalf("a call that replied before its timeout failed: %v", err)
	}
}

// The rounds to Y are delayed from the reply until after the release time that the call carried.
func (s *scenario) checkCommitAfterLateCall(isNestedCallLast bool) error {
	root := s.beginRoot(nodeA)
	callee := root.callShard(shardX)
	if !isNestedCallLast {
		callee.writeRecords(1, y)
	}
	s.runFor(deadline - cohortPeriod + 2*deliveryDelay)
	releaseLinks := s.holdLinks(nodeY, nodeA)
	callee.writeRecords(1, y)
	callee.returnFromBody(nil)
	s.requireSetup(callee.receiveReply() == nil, "the call failed")
	s.runFor(cohortPeriod - 2*deliveryDelay)
	releaseLinks()
	s.runFor(deadline)
	if err := root.tryCommit().Err; err != nil {
		return err
	}
	s.requireCommittedValue(1, y)
	return nil
}

func TestLateReplyExpiresOneShotTransaction(t *testing.T) {
	if err := newScenario(t, withFixedPlacement).checkCommitAfterLateCall(false); err != nil {
		t.Fatal(err)
	}
}

func TestLastNestedCallExpiresOneShotTransaction(t *testing.T) {
	if err := newScenario(t, withFixedPlacement).checkCommitAfterLateCall(true); err != nil {
		t.Fatal(err)
	}
}

func TestLastNestedCallExpiresRenewedTransaction(t *testing.T) {
	const timeout = 2 * time.Second
	s := newScenario(t, withFixedPlacement)
	handle := s.openHold()
	callee := s.startRoot(nodeA, protocol.Request{Kind: protocol.RequestCall, Handle: handle, Shard: shardX, Timeout: timeout}).waitUntilStarted()
	s.requireSetup(s.renewFor(handle, timeout-4*deliveryDelay) == nil, "the transaction ended during its call")
	releaseLinks := s.holdLinks(nodeY, nodeA)
	callee.writeRecords(1, y)
	callee.returnFromBody(nil)
	cause := s.renewFor(handle, deadline/2)
	releaseLinks()
	if cause = cmp.Or(cause, s.renewFor(handle, deadline)); cause != nil {
		t.Fatalf("the renewed transaction has ended: %v", cause)
	}
}

// The first use of Y is two calls below the root.
func TestGrantMissesRunningNestedCall(t *testing.T) {
	s := newScenario(t, withFixedPlacement)
	root := s.beginRoot(nodeA)
	outer := root.callShard(shardX)
	inner := outer.callShard(shardZ)
	s.runFor(deadline - cohortPeriod)
	releaseLinks := s.holdLinks(nodeY, nodeA)
	inner.writeRecords(1, y)
	for _, callee := range []*actor{inner, outer} {
		callee.returnFromBody(nil)
		s.requireSetup(callee.receiveReply() == nil, "a call failed")
	}
	s.runFor(cohortPeriod)
	releaseLinks()
	if err := root.tryCommit().Err; err != nil {
		t.Fatal(err)
	}
}

// The call reads y before its grant, and no round reaches Y.
func TestGrantCoversEarlierLock(t *testing.T) {
	s := newScenario(t, withFixedPlacement)
	s.holdLinks(nodeY, nodeA)
	root := s.beginRoot(nodeA)
	callee := root.callShard(shardX)
	first := callee.readRecord(y)
	s.runFor(deadline - cohortPeriod)
	callee.returnFromBody(nil)
	s.requireSetup(callee.receiveReply() == nil, "the call failed")
	s.runFor(cohortPeriod + deliveryDelay)
	s.commitWriter(y, z)
	s.requireConsistentView(first, root.tryRead(z))
}

// The callee does not learn that its root has aborted.
func TestNestedCallOutlastsCleanupBound(t *testing.T) {
	s := newScenario(t, withFixedPlacement)
	root := s.beginRoot(nodeA)
	callee := root.callShard(shardX)
	s.partitionNode(nodeA, nodeX, nodeY)
	root.abortTransaction()
	s.runFor(deadline - cohortPeriod)
	callee.readRecord(y)
	s.partitionNode(nodeX, nodeY)
	s.requireReleasedWithin(cohortPeriod+deliveryDelay, y)
}
