package hazards

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Rule F7: a child's outcome.

// finishWriter returns a tentative child of a that has set r to 1.
func (a *actor) finishWriter(r record) *actor {
	a.s.t.Helper()
	child := a.callShard(r.shard)
	child.writeRecords(1, r)
	child.returnFromBody(nil)
	return child
}

func TestCancelledCallCommits(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	root.writeRecords(1, x2)
	root.finishWriter(x).child.Cancel()
	root.commitTransaction()
	s.requireCommittedValue(0, x)
	s.requireCommittedValue(1, x2)
}

func TestLateCancelGoesUnnoticed(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	writer := root.finishWriter(x)
	s.requireSetup(root.readRecord(x).value == 1, "the parent's read has not caused the child's acceptance")
	writer.child.Cancel()
	root.tryCommit()
	s.requireCommittedValue(0, x)
}

func TestFailedChildGoesUnnoticed(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	root.writeRecords(1, x)
	root.callShard(shardY).returnFromBody(errApplication)
	root.tryCommit()
	s.requireCommittedValue(0, x)
}

type failingDecoder struct{}

func (failingDecoder) DecodeOutput([]byte) error { return errApplication }

func TestUndecodableOutputCommits(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	writer := root.finishWriter(x)
	received := s.waitForResult(s.startTask(x, func() (protocol.Value, error) {
		_, err := writer.child.WaitAndDecode(context.Background(), failingDecoder{})
		return protocol.Value{}, err
	}))
	s.requireSetup(received.isDone() && received.err != nil, "Wait returned the error %v", received.err)
	root.commitTransaction()
	s.requireCommittedValue(0, x)
}

func TestPendingOperationCommits(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	releaseLinks := s.holdLinks(nodeA, nodeX)
	write := root.startAccess(x, x.newPut(1))
	s.runFor(deliveryDelay)
	root.returnFromBody(nil)
	releaseLinks()
	s.waitForResponse(root.request)
	s.requireSetup(write.isDone() && write.err != nil, "the write returned the error %v", write.err)
	s.requireCommittedValue(0, x)
}

// X forgets the transaction and its vote with the cancelled call. The later write is too late to vote with its reply.
func TestVoteOfCancelledCallCounts(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	root.finishWriter(x).child.Cancel()
	s.runFor(cohortPeriod)
	root.writeRecords(1, x2)
	s.partitionNode(nodeX, nodeA, nodeP, nodeQ)
	root.returnFromBody(nil)
	if root.request.IsDone() && root.request.WaitForResponse().Err == nil {
		t.Fatal("the transaction committed although X has not voted for its write")
	}
}

// The root is extended beyond the release time of the cancelled call's lock.
func TestReplyOfCancelledCallIsData(t *testing.T) {
	t.Run("before the revocation", func(t *testing.T) { newScenario(t).deliverReplyAfterCancel(0) })
	t.Run("after the revocation", func(t *testing.T) { newScenario(t).deliverReplyAfterCancel(deadline / 2) })
}

// deliverReplyAfterCancel delivers a success delay after its call was cancelled. With 0 it precedes the revocation.
func (s *scenario) deliverReplyAfterCancel(delay time.Duration) {
	root := s.beginRoot(nodeA)
	child := root.callShard(shardX)
	first := child.readRecord(x)
	releaseLinks := s.holdLinks(nodeA, nodeX)
	child.returnFromBody(nil)
	s.cutLink(nodeA, nodeX)
	child.child.Cancel()
	s.runFor(delay)
	releaseLinks()
	first.err = child.receiveReply()
	s.commitWriter(x, y)
	s.requireConsistentView(first, root.tryRead(y))
}

// Only the aborted call knew that Z has a lock.
func TestExtensionProlongsFailedDescendant(t *testing.T) {
	t.Run("Z leaves the cohort", func(t *testing.T) {
		runAtTimerOffsets(t, func(s *scenario) { checkFailedDescendant(s, deadline) })
	})
	t.Run("Z stays in the view", func(t *testing.T) {
		runAtTimerOffsets(t, func(s *scenario) { checkFailedDescendant(s, 4*cohortPeriod, record{shardZ, "z2"}) })
	})
}

func checkFailedDescendant(s *scenario, bound time.Duration, parentReads ...record) {
	parent := s.beginRoot(nodeA).callLongRunning(shardX)
	for _, r := range parentReads {
		parent.readRecord(r)
	}
	parent.callWithTimeout(shardY, cohortPeriod).writeRecords(1, z)
	// Z can then learn of the failure only from the root.
	s.partitionNode(nodeZ, nodeX, nodeY)
	// A single attempt starts at the bound. The last of repeated ones could start before it.
	s.runFor(bound)
	if err := s.tryWriter(0, 1, z).Err; err != nil {
		s.t.Fatalf("z is not writable after %s: %v", bound, err)
	}
	parent.readRecord(x)
}

func TestLateCallExpiresEarly(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	root.writeRecords(1, x)
	for _, parent := range []*actor{root, root.callLongRunning(shardZ)} {
		s.runFor(cohortPeriod * 17 / 10)
		child := parent.callShard(shardY)
		s.runFor(deadline * 9 / 10)
		if read := child.tryRead(y); read.err != nil {
			t.Fatalf("a call failed before it had run for one deadline: %v", read.err)
		}
		child.returnFromBody(nil)
	}
}

func TestLostCallWithTimeoutAbortsParent(t *testing.T) {
	for _, call := range []activity.Call{{Shard: shardX, Timeout: time.Hour, IsLongRunning: true}, {Shard: shardX, Timeout: time.Hour}} {
		t.Run("", func(t *testing.T) {
			s := newScenario(t)
			root := s.beginRoot(nodeA)
			root.writeRecords(1, y)
			child := root.startCall(call).waitUntilStarted()
			s.partitionNode(nodeA, nodeX)
			s.runFor(2 * deadline)
			err := child.receiveReply()
			s.requireSetup(err != nil && !errors.Is(err, errNoResult), "the lost call returned the error %v", err)
			if response := root.tryCommit(); response.Err != nil {
				t.Fatalf("the parent of the lost call %+v failed: %v", call, response.Err)
			}
		})
	}
}

// runDeadlockingSiblings returns a body whose three children each increment z, and the age of its failed first attempt.
func (s *scenario) runDeadlockingSiblings() (func(*activity.Activity) error, clock.Timestamp) {
	increment := s.registerBody(func(a *activity.Activity) error {
		value, err := a.Access(a.GetContext(), shardZ, z.newGet())
		if err == nil {
			_, err = a.Access(a.GetContext(), shardZ, z.newPut(value.Counter+1))
		}
		return err
	})
	runSiblings := func(a *activity.Activity) error {
		for _, shard := range []ident.GroupID{shardX, shardY, 0} {
			a.StartCall(activity.Call{Shard: shard, Procedure: scriptProcedure, Arguments: increment})
		}
		return nil
	}
	first := s.waitForResponse(s.submitBody(nodeA, protocol.Request{Kind: protocol.RequestRun}, runSiblings))
	s.requireSetup(first.Err != nil && first.Err.Reason == protocol.ReasonSiblingDeadlock, "the first attempt has the error %v", first.Err)
	return runSiblings, first.Age
}

func TestSiblingDeadlockRepeats(t *testing.T) {
	s := newScenario(t)
	runSiblings, age := s.runDeadlockingSiblings()
	if retry := s.waitForResponse(s.submitBody(nodeA, protocol.Request{Kind: protocol.RequestRun, Age: age}, runSiblings)); retry.Err != nil {
		t.Fatalf("the retry failed: %v", retry.Err)
	}
	s.requireCommittedValue(3, z)
}

func TestOpenChildBlocksSerialRetry(t *testing.T) {
	s := newScenario(t)
	_, age := s.runDeadlockingSiblings()
	root := s.startRoot(nodeA, protocol.Request{Kind: protocol.RequestRun, Age: age}).waitUntilStarted()
	child := root.callShard(0)
	child.readRecord(x)
	read := root.startAccess(y, y.newGet())
	s.runFor(deadline / 3)
	s.requireSetup(!read.isDone(), "the retry is not serial")
	// The child's own operations must not restart the timer, nor take the lock again afterwards.
	child.readRecord(x2)
	s.runFor(deadline / 3)
	child.readRecord(z)
	if second := root.tryRead(y); read.err != nil || second.err != nil {
		t.Fatalf("the parent's reads have the errors %v and %v, expected none", read.err, second.err)
	}
}

func TestAbortUndoesReceivedWrite(t *testing.T) {
	t.Run("after the revocation", func(t *testing.T) { checkOrphanSeesTentativeWrite(t, true) })
	t.Run("before the revocation", func(t *testing.T) {
		s := newScenario(t)
		root := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle
		child := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBeginChild, Handle: root}).Handle
		s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAccess, Handle: child, Shard: shardX, Operation: x.newPut(1), ChildID: 1})
		orphan := s.newActor()
		s.submitRequest(nodeA, protocol.Request{Kind: protocol.RequestCall, Handle: child, Shard: shardY,
			Procedure: scriptProcedure, Arguments: s.registerBody(orphan.runBody)})
		orphan = orphan.waitUntilStarted().callShard(shardX)
		// The shard's question is lost, so the write stays tentative. The root's call then brings the failures.
		s.cutLink(nodeX, nodeA)
		pending := orphan.startAccess(x, x.newGet())
		s.runFor(deliveryDelay)
		s.submitRequest(nodeA, protocol.Request{Kind: protocol.RequestAbort, Handle: child})
		s.submitRequest(nodeA, protocol.Request{Kind: protocol.RequestAccess, Handle: root, Shard: shardX, Operation: x.newGet()})
		if read := s.waitForResult(pending); read.err == nil && read.value != 1 {
			t.Fatalf("the orphan has read x=%d after its parent wrote 1", read.value)
		}
	})
}

func TestShortcutReleasesReceivedWrite(t *testing.T) { checkOrphanSeesTentativeWrite(t, false) }

// checkOrphanSeesTentativeWrite reads x in the orphan of an aborted session. The client had the result of its write
// of x before the call, and the request that would have said so is lost.
func checkOrphanSeesTentativeWrite(t *testing.T, isSubtransaction bool) {
	s := newScenario(t)
	handle := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle
	if isSubtransaction {
		handle = s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBeginChild, Handle: handle}).Handle
	}
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAccess, Handle: handle, Shard: shardX, Operation: x.newPut(1), ChildID: 1})
	orphan := s.newActor()
	s.submitRequest(nodeA, protocol.Request{Kind: protocol.RequestCall, Handle: handle, Shard: shardY,
		Procedure: scriptProcedure, Arguments: s.registerBody(orphan.runBody)})
	orphan.waitUntilStarted()
	s.cutLink(nodeA, nodeY)
	s.submitRequest(nodeA, protocol.Request{Kind: protocol.RequestAbort, Handle: handle})
	s.runFor(deliveryDelay)
	if read := orphan.tryRead(x); read.err == nil && read.value != 1 {
		t.Fatalf("the orphan has read x=%d after its parent wrote 1", read.value)
	}
}
