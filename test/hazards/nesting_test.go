package hazards

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

// Rule F7: nesting.

func TestParentResumesBeforeChildQuiesced(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	child := root.callWithTimeout(shardX, 2*time.Second)
	first, reader := child.readRecord(x), child.callShard(shardY)
	s.cutLink(nodeX, nodeY)
	child.child.Cancel()
	root.returnFromBody(nil)
	s.commitWriter(x, y)
	s.requireConsistentView(first, reader.tryRead(y))
}

func TestReplyWithOutstandingCall(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	child := root.callShard(shardX)
	first, reader := child.readRecord(x), child.callShard(shardY)
	s.cutLink(nodeX, nodeY)
	child.returnFromBody(nil)
	root.returnFromBody(nil)
	s.commitWriter(x, y)
	s.requireConsistentView(first, reader.tryRead(y))
}

func TestFailedChildReadLocksDropped(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	child := root.callShard(shardX)
	first := child.readRecord(x)
	child.writeRecords(1, x2)
	child.returnFromBody(errApplication)
	s.requireSetup(child.receiveReply() != nil, "the parent has not received the child's error")
	s.tryWriter(2*deadline, 1, x, y)
	s.requireConsistentView(first, root.readRecord(y))
}

func TestLocalChildDropsReadLocks(t *testing.T) {
	s := newScenario(t)
	parent := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle
	child := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBeginChild, Handle: parent, Timeout: 200 * time.Millisecond}).Handle
	first := s.submitRead(nodeA, child, x)()
	s.tryWriter(deadline/2, 1, x, y)
	s.requireConsistentView(first, s.submitRead(nodeA, parent, y)())
}

func TestFinishedTakenAsAccepted(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	child := root.callWithTimeout(shardX, 200*time.Millisecond)
	// The root never learns of Y, so only the retry's call can tell it of the failure.
	child.writeRecords(1, y)
	releaseLinks := s.holdLinks(nodeA, nodeX)
	child.returnFromBody(nil)
	s.requireSetup(child.receiveReply() != nil, "the call has not timed out")
	releaseLinks()
	if retry := root.tryRead(y); retry.err != nil || retry.value != 0 {
		t.Fatalf("the retry of an aborted child read y=%d with error %v, expected y=0", retry.value, retry.err)
	}
}

func TestParentSkipsLockCheck(t *testing.T) {
	s := newScenario(t)
	parent := s.beginRoot(nodeA).callShard(shardX)
	parent.writeRecords(1, x)
	child := parent.callShard(0)
	first := child.readRecord(x)
	parent.startAccess(x, x.newPut(2))
	s.runFor(deliveryDelay)
	s.requireConsistentView(first, child.readRecord(x))
}

// The siblings are long-running, so extension would keep the cycle alive.
func TestSiblingDeadlock(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	left, right := root.callLongRunning(shardX), root.callLongRunning(shardX)
	left.writeRecords(1, x)
	right.writeRecords(1, x2)
	leftWrite, rightWrite := left.startAccess(x2, x2.newPut(1)), right.startAccess(x, x.newPut(1))
	if !s.runUntil(progressTimeout, func() bool { return leftWrite.isDone() || rightWrite.isDone() }) {
		t.Fatalf("two siblings still wait for each other after %s", progressTimeout)
	}
}

// The only write at X is undone, so X has no lock when the root asks its next leader for a vote.
func TestNewLeaderForgetsUndoneWrite(t *testing.T) {
	for name, changeLeader := range map[string]func(*scenario){"crash": func(s *scenario) { s.crashNode(nodeX) }, "handover": (*scenario).handOverShardX} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			root := s.beginRoot(nodeA)
			s.runFor(2 * cohortPeriod)
			callee := root.callShard(shardX)
			child := callee.callShard(0)
			child.writeRecords(1, x)
			child.returnFromBody(errApplication)
			s.requireSetup(child.receiveReply() != nil, "the child did not fail")
			callee.returnFromBody(nil)
			root.writeRecords(1, y)
			changeLeader(s)
			s.runFor(deadline)
			root.requireCommit()
			s.requireCommittedValue(0, x)
			s.requireCommittedValue(1, y)
		})
	}
}
